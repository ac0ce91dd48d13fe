// The join of rows by their keys, which matches each cancellation, correction and repetition with its trade at any
// distance. It compares the bytes of the keys, so a collision of their hashes changes nothing.
#pragma once

#include <cstdint>

#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/external_sorter.hpp"
#include "replay/reconciliation/row_spool.hpp"

namespace rankscan::replay {

struct JoinCounts {
  std::uint64_t cancellation_count = 0;
  std::uint64_t correction_count = 0;
  std::uint64_t reversal_count = 0;
  std::uint64_t duplicate_count = 0;  // Of skipped rows.
};

// Adds at most one edit for each row to `edits`, and reports the rows that are refused.
[[nodiscard]] JoinCounts join_keys(RowSpool& spool, ExternalSorter<RowEdit>& edits, EarliestError& errors);

}  // namespace rankscan::replay
