// Recomputes lost output from state logs, on the ranks whose output it was. They fold and scan on a subgroup.
#pragma once

#include "loop/loop_context.hpp"
#include "loop/repair/logged_steps.hpp"
#include "loop/repair/repair_outcome.hpp"

namespace rankscan::loop {

// Collective over all ranks: runs some or all groups of the store's missing output, and never returns kRunning. After
// kFailed all ranks have to repeat the steps, which also reports the cause if it is permanent. Throws Error if a call
// of all ranks fails. failure_count starts at 0 and outlives recoveries; after a few failures in a row the groups do
// not run again.
RepairOutcome run_repair_groups(LoopContext& context, const VectorDescription& vectors, std::uint64_t& failure_count);

}  // namespace rankscan::loop
