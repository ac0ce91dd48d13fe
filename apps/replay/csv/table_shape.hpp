// Tells the data rows of a table from empty rows, repeated headers, comments, a footer and a trailer. All functions
// throw InputError without the line.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "replay/csv/parse_state.hpp"
#include "replay/csv/tokenizer.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/field_block.hpp"

namespace rankscan::replay::csv {

struct TableShape {
  char delimiter = ',';
  std::vector<std::string> names;  // Of the columns. Without a header, all are empty.
  bool has_header = true;
  std::optional<std::string> comment_prefix;
  std::optional<Trailer> trailer;
  bool may_have_footer = true;  // The rows of a typed file are all data.

  // Whether no earlier row changes the meaning of the next one.
  [[nodiscard]] static bool expects_data_row(const ParseState& state) noexcept {
    return !state.follows_empty_row && state.summary.footer_line == 0 && state.trailer_line == 0;
  }
  // Rejects each row whose first field is of interest to is_data_row() or check_data_row(). If expects_data_row(), they
  // accept any other row that has a value, and leave `state` unchanged.
  void reject_special_rows(FieldBlock& block, const ParseState& state) const noexcept;

  [[nodiscard]] bool is_data_row(const Fields& fields, std::string_view row_text, ParseState& state) const {
    const bool is_ordinary =
        expects_data_row(state) && !trailer && !comment_prefix && !fields.front().empty() && !may_be_header(fields);
    return is_ordinary || classify_row(fields, row_text, state);
  }
  // For a data row that is not skipped. Gives `fields` the size of `names`.
  void check_data_row(Fields& fields, std::string_view row_text, ParseState& state) const {
    const bool has_trailing_delimiter = fields.size() > names.size();
    if (fields.size() != names.size()) {
      fit_row_size(fields, row_text);
    }
    state.record_convention(has_trailing_delimiter ? Convention::kTrailingDelimiter : Convention::kNoTrailingDelimiter);
    if (const std::string_view first = fields.front(); !comment_prefix && !first.empty()) {
      const bool has_mark = first.starts_with('#') || first.starts_with("//");
      if (has_mark) {
        check_marked_field(first);
      }
      state.record_convention(has_mark ? Convention::kCommentMark : Convention::kNoCommentMark);
    }
  }
  // For a row that is skipped or invalid. After another header, the columns would mean something else.
  void check_is_no_header(const Fields& fields) const;
  // After the last row. It includes the line.
  void check_trailer(const ParseState& state) const;

 private:
  [[nodiscard]] bool may_be_header(const Fields& fields) const noexcept {
    const std::string_view name = names.front();
    return has_header && fields.front().size() == name.size() &&
           (name.empty() || to_upper(fields.front()[0]) == to_upper(name[0]));
  }
  [[nodiscard]] bool classify_row(const Fields& fields, std::string_view row_text, ParseState& state) const;
  void fit_row_size(Fields& fields, std::string_view row_text) const;
  static void check_marked_field(std::string_view field);
  [[nodiscard]] bool is_text_row(const Fields& fields, std::string_view row_text) const;
  void read_trailer(const Fields& fields, ParseState& state) const;
};

// Whether `line` has a side and two numbers among a few words, whatever its delimiter is. Such a line is never skipped
// as a title or a footer.
[[nodiscard]] bool resembles_event(std::string_view line);

}  // namespace rankscan::replay::csv
