// Finds the fields of many rows at once, as long as the rows are regular: each has the same field count, ends with LF
// or CRLF, and has quotes only around whole fields that have no quote, escape or line end. The fields are those of
// Tokenizer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "replay/csv/tokenizer.hpp"

namespace rankscan::replay::csv {

class FieldIndex {
 public:
  // Indexes the regular rows at the start of `text`, at most `max_row_count`, and returns their count. Each is followed
  // by kPaddingBytes of `text`.
  std::size_t index_rows(std::string_view text, const Dialect& dialect, std::size_t field_count,
                         std::size_t max_row_count);

  // Fills `fields` with those of one column in the first rows.
  void copy_fields(std::size_t column, std::span<std::string_view> fields) const noexcept;
  // The offset of an indexed row, or of the text after the last one.
  [[nodiscard]] std::size_t get_row_offset(std::size_t row) const noexcept { return offsets_[row * field_count_]; }

 private:
  void find_separators(std::string_view text, const Dialect& dialect, std::size_t max_separator_count) noexcept;
  [[nodiscard]] std::size_t count_regular_rows() const noexcept;

  const char* text_ = nullptr;
  std::size_t field_count_ = 0;
  std::vector<std::uint32_t> offsets_;  // 0, and the offset after each separator.
  std::size_t separator_count_ = 0;
  std::size_t line_end_count_ = 0;  // Among the separators.
  bool has_quotes_ = false;
  bool has_padding_ = false;  // A field may have a byte to trim.
};

}  // namespace rankscan::replay::csv
