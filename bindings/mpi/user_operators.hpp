// The operators that the program has created. MPI has no query that distinguishes them from an implementation's own
// predefined operators, such as MPICH's MPIX_EQUAL, which MPI_Reduce_local does not apply as the collectives do.
// All functions are thread-safe.
#pragma once

#include <mpi.h>

namespace rankscan::mpi {

// Aborts the job if memory is exhausted: this rank would forward calls that the others execute.
void register_user_operator(MPI_Op handle) noexcept;
void unregister_user_operator(MPI_Op handle);
bool is_user_operator(MPI_Op handle);

}  // namespace rankscan::mpi
