// Finds the fields of many rows at once, as long as the rows are regular: each has the same field count, ends with LF
// or CRLF, and has quotes only around whole fields that have no quote, escape or line end. The fields are those of
// Tokenizer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/instruction_set.hpp"
#include "replay/csv/tokenizer.hpp"
#include "replay/schema/field_block.hpp"

namespace rankscan::replay::csv {

// Of the text before the first irregular byte. A flag may also be set for text after it.
struct SeparatorSummary {
  std::size_t count = 0;
  std::size_t line_end_count = 0;  // Among the separators.
  bool has_quotes = false;
  bool has_returns = false;
  bool has_padding = false;  // A field may have a byte to trim.
};

class FieldIndex {
 public:
  // The processor supports `instruction_set`.
  explicit FieldIndex(InstructionSet instruction_set = detect_instruction_set()) noexcept
      : instruction_set_(instruction_set) {}

  // Indexes the regular rows at the start of `text`, at most `max_row_count`, and returns their count. Each is followed
  // by kPaddingBytes of `text`.
  std::size_t index_rows(std::string_view text, const Dialect& dialect, std::size_t field_count,
                         std::size_t max_row_count);

  // Of the indexed rows. It is valid until the next call of index_rows().
  [[nodiscard]] FieldColumn get_column(std::size_t column);
  // The offset of an indexed row, or of the text after the last one.
  [[nodiscard]] std::size_t get_row_offset(std::size_t row) const noexcept { return offsets_[row * field_count_]; }

 private:
  [[nodiscard]] std::size_t count_regular_rows() const noexcept;

  InstructionSet instruction_set_;
  const char* text_ = nullptr;
  std::size_t field_count_ = 0;
  std::vector<std::uint32_t> offsets_;                     // 0, and the offset after each separator.
  std::vector<std::vector<std::uint32_t>> value_offsets_;  // By column, if values differ from their fields.
  std::size_t row_count_ = 0;
  SeparatorSummary separators_;
};

}  // namespace rankscan::replay::csv
