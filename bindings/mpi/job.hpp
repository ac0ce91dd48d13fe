// Forms a rankscan job from the processes of MPI_COMM_WORLD.
#pragma once

#include <mpi.h>

#include <chrono>
#include <cstddef>
#include <optional>

#include "rankscan/communicator.hpp"

namespace rankscan::mpi {

// Equal on all ranks, so that all forward the same calls.
struct Settings {
  std::size_t max_bytes = 0;  // The least RANKSCAN_MPI_MAX_BYTES, or 0 if any rank lacks has_native_packing().
  // All ranks have RANKSCAN_MPI_EXECUTE=auto. It makes short independent calls several times faster. It is off by
  // default because a forwarded call has no agreement, timeout or fixed bits. See journal/bugs/mpi/mpi-defaults.md.
  bool forwards_short_vectors = false;
};

// The library's duplicate of MPI_COMM_WORLD, on which the functions below communicate.
void create_private_world();
void free_private_world();
MPI_Comm get_private_world();

// Collective. Throws if a variable has an invalid value.
Settings agree_on_settings();

// For ranks that have just left an exchange together, so that only the network can delay them. It is kNoTimeout if
// RANKSCAN_RECOVER_TIMEOUT limits the wait instead.
std::chrono::nanoseconds get_connect_timeout(int rank_count);

// Collective. If any rank cannot connect, the cause is printed, and all ranks get nullopt.
std::optional<Communicator> connect_job();

}  // namespace rankscan::mpi
