// Recomputes one rank's outputs of a kSurvivors execution that another lane has committed, without any other process.
#pragma once

#include "protocol/engine/execution_state.hpp"
#include "protocol/engine/pending_call.hpp"
#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {

// Evaluates the endpoint's lane routines on private memory, so the outputs have the bits of a fault-free execution. Of
// shared memory it reads only rank inputs, which no leader writes. `endpoint_inputs` replaces the received messages.
// Writes the outputs that `rank` has to `destinations`, and returns them, with null for the others.
// Exceptions of the operator propagate.
PendingCall::Destinations recompute_outputs(const SharedRegion& region, int rank, const ExecutionState& run,
                                            Bytes endpoint_inputs, PendingCall::Destinations destinations);

}  // namespace rankscan::protocol
