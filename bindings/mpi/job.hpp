// Forms a rankscan job from the processes of MPI_COMM_WORLD.
#pragma once

#include <mpi.h>

#include <cstddef>
#include <cstdint>
#include <exception>
#include <optional>
#include <span>

#include "rankscan/communicator.hpp"

namespace rankscan::mpi {

// Equal on all ranks, so that all forward the same calls.
struct Settings {
  std::size_t max_bytes = 0;  // The least RANKSCAN_MPI_MAX_BYTES, or 0 if any rank lacks has_native_packing().
  // All ranks have RANKSCAN_MPI_EXECUTE=auto. It makes short independent calls several times faster. It is off by
  // default because a forwarded call has no agreement, timeout or fixed bits. See journal/mpi-defaults.md.
  bool forwards_short_vectors = false;
};

// The library's duplicate of MPI_COMM_WORLD, on which the functions below communicate.
void create_private_world();
void free_private_world();
MPI_Comm get_private_world();

// Collective. Throws if a variable has an invalid value.
Settings agree_on_settings();

// Collective. If any rank cannot connect, the cause is printed, and all ranks get nullopt.
std::optional<Communicator> connect_job();

// Collective over `world_ranks`, which have just left an MPI collective together. It has a timeout even if calls have
// none, because a host whose agent is lost or unreachable cannot cancel the wait. Throws Error.
Communicator connect_subgroup(const Communicator& world, std::span<const int> world_ranks, std::uint64_t tag);

// Whether connect_subgroup has failed for lack of memory, descriptors or ports.
bool is_lack_of_resources(const std::exception& exception);

// Runs MPI's progress engine once, because another rank may need this one to advance a transfer before it can enter a
// collective. Returns an MPI error code.
int advance_mpi();

}  // namespace rankscan::mpi
