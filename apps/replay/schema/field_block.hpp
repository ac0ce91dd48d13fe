// The fields of consecutive rows, by column. A reader of a column converts the values that need no decision, and
// rejects the rows of all others. The row converter, which defines the grammar and all errors, then reads those rows.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "replay/schema/short_text.hpp"

namespace rankscan::replay {

inline constexpr std::size_t kMaxBlockRowCount = 256;  // A block and its results stay in the first two caches.

template <typename Value>
using BlockValues = std::array<Value, kMaxBlockRowCount>;

// The fields of one column. Each is padded, as short_text.hpp defines it. By default, all are empty.
struct FieldColumn {
  static constexpr std::array<char, kPaddingBytes> kEmptyText{};
  static constexpr std::array<std::uint32_t, 2> kEmptyOffsets{0, 1};

  const char* text = kEmptyText.data();
  // For each row: the offset of its field, and then that of its end plus 1, at which a next field may begin.
  const std::uint32_t* offsets = kEmptyOffsets.data();
  std::size_t stride = 0;

  [[nodiscard]] std::string_view operator[](std::size_t row) const noexcept {
    const std::uint32_t* const bounds = offsets + row * stride;
    return {text + bounds[0], bounds[1] - bounds[0] - 1};
  }
  // At least the size of the first `row_count` fields together. That count is not 0.
  [[nodiscard]] std::size_t bound_bytes(std::size_t row_count) const noexcept {
    return stride == 0 ? row_count * (*this)[0].size() : offsets[(row_count - 1) * stride + 1];
  }
};

struct FieldBlock {
  std::size_t row_count = 0;
  std::vector<FieldColumn> columns;  // As in ColumnBinding::columns. One that is not read may be empty.
  BlockValues<int> is_rejected{};    // 0 or 1. Loops over a bool are not vectorised.

  void copy_row(std::size_t row, std::vector<std::string_view>& fields) const {
    fields.resize(columns.size());
    std::ranges::transform(columns, fields.begin(), [=](const FieldColumn& column) { return column[row]; });
  }
  template <typename Predicate>
  void reject_rows(const FieldColumn fields, const Predicate& is_rejected_field) {
    for (std::size_t row = 0, count = row_count; row < count; ++row) {
      if (is_rejected_field(fields[row])) [[unlikely]] {
        is_rejected[row] = true;
      }
    }
  }
};

}  // namespace rankscan::replay
