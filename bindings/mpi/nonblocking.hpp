// Executes nonblocking calls behind MPI's generalized requests. MPI's waits and tests advance them through a hook of
// the implementation. A thread that makes no MPI call advances them while the program computes or blocks elsewhere.
#pragma once

#include <mpi.h>

#include "communicator_state.hpp"
#include "reduction.hpp"

namespace rankscan::mpi {

// False if this MPI has no way to poll a generalized request.
bool can_execute_nonblocking_calls();

// `reduction` has a built-in operator. Aborts the job if it cannot start the call.
MPI_Request start_nonblocking_call(const Arguments& arguments, const Reduction& reduction,
                                   CommunicatorState& state) noexcept;

// Advances the calls, and completes the requests of the finished ones.
void complete_nonblocking_requests() noexcept;

// Afterwards no other thread uses the communicator of `state`. Throws MpiError.
void wait_for_nonblocking_calls(const CommunicatorState& state);

// Call it while MPI is finalized.
void stop_progress_thread();

}  // namespace rankscan::mpi
