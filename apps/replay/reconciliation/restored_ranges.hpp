// A reinstatement restores its trade at that trade's index. A replay that begins with the reinstatement's file does not
// know the trade, and books the row at its own index. The two differ if an event such as a split lies between.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/row.hpp"
#include "replay/reconciliation/time_span.hpp"

namespace rankscan::replay {

struct EditedBlock;

// From the first restored trade of a book to its last reinstatement.
struct RestoredRange {
  std::uint32_t book = 0;
  std::uint64_t first_row_index = 0;
  std::uint64_t last_row_index = 0;
  std::int64_t first_ns = 0;  // As in EventTime. A merge orders the events by them.
  std::int64_t last_ns = 0;
  SourceRow source;  // Of that reinstatement.

  static auto get_fields(auto& self) {
    return std::tie(self.book, self.first_row_index, self.last_row_index, self.first_ns, self.last_ns, self.source);
  }
};

[[nodiscard]] RestoredRange make_restored_range(const Row& trade, const Row& reinstatement) noexcept;
// `ranges` has at most one element for each book, in ascending order.
void add_restored_range(std::vector<RestoredRange>& ranges, std::uint32_t book, RestoredRange range);
// Reports the first event of `block` that is in its book's range, and uses the position or settles the fees.
[[nodiscard]] EarliestError check_restored_ranges(const EditedBlock& block, const std::vector<RestoredRange>& ranges);

}  // namespace rankscan::replay
