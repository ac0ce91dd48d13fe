// Keeps a restarted rank that repeats an earlier loop out of a later loop on a new subgroup.
#pragma once

#include "loop/loop_key.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// Collective on a subgroup, once `key` is agreed. Throws Error(kInvalidArgument) on all ranks if one is restarted, and
// may be in a loop that the others have left.
void check_subgroup_sequence(Communicator& communicator, const LoopKey& key, const LoopCall& call, bool has_directory);

// For a loop that has returned or failed permanently. It does nothing on the job's communicator.
void record_subgroup_loop(Communicator& communicator, const LoopKey& key, const LoopCall& call, bool has_directory);

}  // namespace rankscan::loop
