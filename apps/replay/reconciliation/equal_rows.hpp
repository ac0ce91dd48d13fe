// Finds rows that may be one event, where no key can tell: by equal values and times.
#pragma once

#include <array>
#include <cstdint>
#include <tuple>
#include <utility>
#include <vector>

#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/external_sorter.hpp"
#include "replay/reconciliation/hash_filter.hpp"
#include "replay/reconciliation/input_layout.hpp"

namespace rankscan::replay {

struct ValueComparison {
  enum class Kind : std::uint8_t {
    // An event that depends on the position and equals an earlier one of its book, in any file. A column may name
    // two owners.
    kOwners,
    // A split, dividend, financing event or close-out with a time that equals one of an earlier file, if the two have
    // no comparable keys.
    kDatedEvents,
    // Any such row, because the files have different key columns, or are expected to overlap.
    kAllRows,
  };

  Kind kind = Kind::kOwners;
  TimeResolution resolution = TimeResolution::kNone;  // That a row of any file has.

  [[nodiscard]] bool selects_block(const BlockSummary& block) const noexcept {
    return kind == Kind::kAllRows || block.has_other_event;
  }
  // The rows that may be reported together match.
  void add_value_hashes(const RowBlock& block, const BlockIndex::Batch& batch, const PackedBatch& rows,
                        std::uint64_t hash_mask, HashWriter& writer) const;
};

// Those that the input needs.
[[nodiscard]] std::vector<ValueComparison> plan_value_comparisons(const InputLayout& layout);

struct ValueUse {
  ValueUse() = default;
  ValueUse(const ValueComparison& comparison, Row used_row);

  std::array<std::int64_t, 5> values{};  // Equal in any two rows that may be one.
  Row row;

  [[nodiscard]] std::uint64_t get_partition_key() const noexcept;
  static auto get_fields(auto& self) { return std::tie(self.values, self.row); }
  friend bool operator<(const ValueUse& left, const ValueUse& right) {
    return std::tie(left.values, left.row.index) < std::tie(right.values, right.row.index);
  }
};

// Takes all of `uses`.
void check_equal_rows(const InputLayout& layout, const ValueComparison& comparison, ExternalSorter<ValueUse>& uses,
                      EarliestError& errors);

}  // namespace rankscan::replay
