// A rank that is cut off in a loop's final barrier cannot tell whether the loop has returned on the others. They may
// have left it for calls of their own, so the job's next recovery tells it. See
// journal/partition-at-the-end-of-a-loop.md.
#pragma once

#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// Collective. Throws Error, and sets LoopState::unconfirmed_end if the other ranks' outcome is unknown.
void run_final_barrier(Communicator& communicator);

}  // namespace rankscan::loop
