// Connects the program's waits and tests with the nonblocking calls behind their requests. MPI knows those only as
// generalized requests, which have no communicator, and it does not say which of them the program awaits.
#pragma once

#include <mpi.h>

#include "call_queue.hpp"

namespace rankscan::mpi {

// Between these two, a wait or test of call.handle starts the call's timeout.
void register_request(const NonblockingCall& call);
void unregister_request(const NonblockingCall& call) noexcept;

// For the query function of a failed call. Returns true if the wait or test that this thread is in will raise the error
// on the call's communicator, so that MPI must not raise it on MPI_COMM_WORLD.
bool defer_error(const NonblockingCall& call) noexcept;

// Precedes MPI's own freeing of a communicator, whose requests may still fail.
void retain_error_handler(MPI_Comm handle, const CommunicatorState& state);

}  // namespace rankscan::mpi
