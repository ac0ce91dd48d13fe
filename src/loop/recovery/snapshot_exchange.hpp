// Selects the snapshot from which all ranks continue.
#pragma once

#include <optional>

#include "loop/block/block_operator.hpp"
#include "loop/recovery/snapshot.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// Collective. Returns the latest of the ranks' `own` snapshots, which may be null, or nullopt if none is after step 0.
// A short carry takes one call, and a long one three. Without `needs_carry` the result's is empty. Throws Error if a
// call fails.
[[nodiscard]] std::optional<Snapshot> share_latest_snapshot(Communicator& communicator, const BlockOperator& operation,
                                                            const Snapshot* own, bool needs_carry);

}  // namespace rankscan::loop
