// Forms a rankscan job from the processes of MPI_COMM_WORLD.
#pragma once

#include <mpi.h>

#include <cstddef>
#include <optional>

#include "rankscan/communicator.hpp"

namespace rankscan::mpi {

// Collective over `world`, a private duplicate of MPI_COMM_WORLD that must outlive the result. If any rank cannot
// connect, it prints the cause, and all ranks get nullopt.
std::optional<Communicator> connect_job(MPI_Comm world);

// Collective: the least RANKSCAN_MPI_MAX_BYTES of all ranks, so that all forward the same calls. Throws if the
// value is not a number. Returns 0 if any rank lacks has_native_packing().
std::size_t agree_on_max_bytes(MPI_Comm world);

}  // namespace rankscan::mpi
