// Recomputes the output of a lost disk from a state log. Only the ranks that had the disk fold and scan, on a subgroup.
#pragma once

#include "loop/batch_pipeline.hpp"

namespace rankscan::loop {

// In ascending order of precedence.
enum class RepairOutcome : std::uint8_t { kComplete, kRunning, kFailed, kStopped };

// Collective over all ranks: runs the store's repair groups, and never returns kRunning. After kFailed all ranks have
// to repeat the steps, which also reports the cause if it is permanent. Throws Error if a call of all ranks fails.
// failure_count starts at 0 and outlives recoveries; after a few failures in a row the groups do not run again.
RepairOutcome run_repair_groups(LoopContext& context, std::uint64_t& failure_count);

}  // namespace rankscan::loop
