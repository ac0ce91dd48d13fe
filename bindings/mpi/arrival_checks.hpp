// Gives a timeout to the wait for a communicator's ranks before it has an attachment.
#pragma once

#include <mpi.h>

#include <array>
#include <chrono>
#include <list>
#include <mutex>
#include <optional>

namespace rankscan::mpi {

// MPI cannot cancel a collective. So each rank starts the same two, a barrier and a vote on whether that has ended in
// time, and a rank that votes against leaves them pending. Thread-safe. All functions throw MpiError.
class ArrivalChecks {
 public:
  // Collective. Returns the same value on all ranks: whether each has seen all others arrive within its `timeout`.
  bool wait_for_ranks(MPI_Comm handle, std::chrono::nanoseconds timeout);

  // Waits for the pending collectives of `handle`, or of all communicators.
  void complete_checks(std::optional<MPI_Comm> handle);

 private:
  struct Check {
    MPI_Comm handle;
    std::array<MPI_Request, 2> requests{MPI_REQUEST_NULL, MPI_REQUEST_NULL};
    int has_all_ranks = 0;
  };

  std::mutex mutex_;  // Never held during an MPI call.
  std::list<Check> pending_checks_;
};

}  // namespace rankscan::mpi
