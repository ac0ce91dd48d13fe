// Finds the errors that MPI reports on one rank without communication. Such a call must not reach the communicator,
// where it would match the other ranks' next call.
#pragma once

#include "reduction.hpp"

namespace rankscan::mpi {

// Returns false if the call is to be forwarded: MPI reports an invalid communicator, root or use of MPI_IN_PLACE.
// Throws MpiError for a null buffer, and for aliased buffers that MPI refuses.
bool check_arguments(const Arguments& arguments);

}  // namespace rankscan::mpi
