// The fields of consecutive rows, by column. A reader of a column converts the values that need no decision, and
// rejects the rows of all others. The row converter, which defines the grammar and all errors, then reads those rows.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string_view>
#include <vector>

namespace rankscan::replay {

inline constexpr std::size_t kMaxBlockRowCount = 256;  // A block and its results stay in the first two caches.

template <typename Value>
using BlockValues = std::array<Value, kMaxBlockRowCount>;

struct FieldBlock {
  std::size_t row_count = 0;
  // As in ColumnBinding::columns. Each field is padded, as short_text.hpp defines it. Those of a column that is not
  // read are empty.
  std::vector<BlockValues<std::string_view>> columns;
  BlockValues<bool> is_rejected{};

  [[nodiscard]] std::span<const std::string_view> get_fields(std::size_t column) const noexcept {
    return std::span(columns[column]).first(row_count);
  }
};

}  // namespace rankscan::replay
