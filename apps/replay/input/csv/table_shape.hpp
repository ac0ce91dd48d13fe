// What trade files and opening files have in common: rows as wide as the header, and text above and below them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "replay/input/csv/csv_columns.hpp"
#include "replay/input/csv/csv_row.hpp"

namespace rankscan::replay {

// Whether `line` has a side and the numbers of an event, between any delimiters or spaces.
[[nodiscard]] bool is_event_text(std::string_view line);

// Its methods throw InputError.
class TableShape {
 public:
  // `names` outlives this object. If `has_names` is false, they are the column numbers.
  TableShape(const CsvFields& names, char delimiter, bool has_names)
      : names_(names), delimiter_(delimiter), has_names_(has_names) {}

  [[nodiscard]] bool is_repeated_header(const CsvRow& row) const;
  // Whether `row` is a sentence, and no row of this table or of one with other columns or another delimiter.
  [[nodiscard]] bool is_text_row(const CsvRow& row) const;
  // Returns whether `row` belongs to the footer. Fails if the footer has begun and `row` is not text.
  [[nodiscard]] bool skip_footer(const CsvRow& row, bool is_text);
  void check_field_count(const CsvRow& row);

  [[nodiscard]] bool has_rows() const noexcept { return has_trailing_delimiter_.has_value(); }
  // The first line of the text below the table, or 0.
  [[nodiscard]] std::uint64_t get_footer_line() const noexcept { return footer_line_; }
  // As RowParser::get_revision.
  [[nodiscard]] std::size_t get_revision() const noexcept { return (footer_line_ != 0 ? 1 : 0) + (has_rows() ? 1 : 0); }

 private:
  const CsvFields& names_;
  char delimiter_;
  bool has_names_;
  std::uint64_t footer_line_ = 0;
  std::optional<bool> has_trailing_delimiter_;  // Set by the first row.
};

}  // namespace rankscan::replay
