// Decides whether a call is executed or forwarded to MPI. The ranks of a call must decide alike, and equal calls must
// give equal results, so a decision depends only on values that all ranks share.
#pragma once

#include "communicator_registry.hpp"
#include "job.hpp"
#include "reduction.hpp"

namespace rankscan::mpi {

// All calls are forwarded while the registry is null.
void configure_dispatch(CommunicatorRegistry* new_registry, const Settings& new_settings);

// Returns an MPI error code, after it has called the communicator's error handler.
int dispatch_call(const Arguments& arguments);

// `code` is the result of MPI's own function, which has created `handle` if it has succeeded. Returns `code`.
int dispatch_creation(int code, const MPI_Comm* handle);

// `mpi_function` is MPI's own MPI_Comm_free or MPI_Comm_disconnect. Returns an MPI error code.
int dispatch_free(int (*mpi_function)(MPI_Comm*), MPI_Comm* handle);

}  // namespace rankscan::mpi
