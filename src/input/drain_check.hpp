// The ranks' answer to a drain: they hand over what only the draining hosts have, and then state that the job can
// finish without them. Without that statement a host keeps its ranks. See protocol/policy/release_rule.hpp.
#pragma once

#include "input/host_rounds.hpp"

namespace rankscan::input {

// The output of the running loop.
struct OutputHandover {
  int copy_count = 0;  // The machines that must store it. It is 0 for a shared directory.
  // Collective: copies what the draining hosts store to the others. The loop computes again what no host stores.
  std::function<void()> copy_output = [] {};
};

// Collective, before the recovery for a drain, in a stage that has thrown a DrainRequest.
void answer_drain(Communicator& communicator, const DrainTerms& terms);

// Collective, in a loop that halts. Returns false, without calling `output.copy_output`, unless it halts for a drain.
bool answer_pending_drain(Communicator& communicator, const OutputHandover& output);

}  // namespace rankscan::input
