// From the spooled rows of an input to its final events, with all checks across rows and files.
#pragma once

#include <cstddef>
#include <cstdint>

#include "replay/reconciliation/key_join.hpp"
#include "replay/reconciliation/row_spool.hpp"

namespace rankscan::replay {

struct ReconciledInput {
  std::uint64_t event_count = 0;
  JoinCounts counts;
  InputHistory history;
};

// Passes the events to `sink`, on the calling thread. Throws InputError for the earliest row or file that is refused;
// `sink` may have got earlier events. A spool whose last file is incomplete is checked as far as it goes.
[[nodiscard]] ReconciledInput reconcile_rows(RowSpool& spool, std::size_t kept_column_count, const BatchSink& sink);

}  // namespace rankscan::replay
