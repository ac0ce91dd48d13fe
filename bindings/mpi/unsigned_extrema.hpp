// Open MPI 4.1.4 and MPICH 4.0.2 compare some unsigned types as signed in MPI_MIN and MPI_MAX.
#pragma once

#include <mpi.h>

namespace rankscan::mpi {

// The operator that a forwarded call passes to MPI: for those two on an unsigned type a user's operator of this
// library, and otherwise `operation`.
MPI_Op select_forwarded_operator(MPI_Op operation, MPI_Datatype datatype) noexcept;

// After MPI_Init, and in MPI_Finalize. Both throw MpiError.
void create_unsigned_extrema();
void free_unsigned_extrema();

}  // namespace rankscan::mpi
