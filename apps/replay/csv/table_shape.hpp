// Tells the data rows of a table from empty rows, repeated headers, comments, a footer and a trailer. All functions
// throw InputError without the line.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "replay/csv/parse_state.hpp"
#include "replay/csv/tokenizer.hpp"

namespace rankscan::replay::csv {

struct TableShape {
  char delimiter = ',';
  std::vector<std::string> names;  // Of the columns. Without a header, all are empty.
  bool has_header = true;
  std::optional<std::string> comment_prefix;
  std::optional<Trailer> trailer;

  [[nodiscard]] bool is_data_row(const Fields& fields, std::string_view row_text, ParseState& state) const;
  // For a data row that is not skipped. Gives `fields` the size of `names`.
  void check_data_row(Fields& fields, std::string_view row_text, ParseState& state) const;
  // For a row that is skipped or invalid. After another header, the columns would mean something else.
  void check_is_no_header(const Fields& fields) const;
  // After the last row. It includes the line.
  void check_trailer(const ParseState& state) const;

 private:
  [[nodiscard]] bool is_text_row(const Fields& fields, std::string_view row_text) const;
  void read_trailer(const Fields& fields, ParseState& state) const;
};

// Whether `line` has a side and two numbers among a few words, whatever its delimiter is. Such a line is never skipped
// as a title or a footer.
[[nodiscard]] bool resembles_event(std::string_view line);

}  // namespace rankscan::replay::csv
