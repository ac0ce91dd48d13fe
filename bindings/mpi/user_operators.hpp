// The operators that the program has created. MPI has no query that distinguishes them from an implementation's own
// predefined operators, such as MPICH's MPIX_EQUAL, which MPI_Reduce_local does not apply as the collectives do.
#pragma once

#include <mpi.h>

namespace rankscan::mpi {

// Thread-safe.
bool is_user_operator(MPI_Op handle);

}  // namespace rankscan::mpi
