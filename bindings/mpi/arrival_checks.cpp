#include "arrival_checks.hpp"

#include <thread>

#include "mpi_error.hpp"

namespace rankscan::mpi {

bool ArrivalChecks::wait_for_ranks(MPI_Comm handle, std::chrono::nanoseconds timeout) {
  using Clock = std::chrono::steady_clock;
  const Clock::time_point start_time = Clock::now();
  std::list<Check> checks{{handle}};
  Check& check = checks.front();
  auto& [barrier, vote] = check.requests;
  int has_barrier_ended = 0;
  RANKSCAN_CALL_MPI(MPI_Ibarrier, handle, &barrier);
  while (true) {
    // The clock is read first, so that MPI advances after a pause of this process.
    const bool is_expired = Clock::now() - start_time >= timeout;
    RANKSCAN_CALL_MPI(MPI_Test, &barrier, &has_barrier_ended, MPI_STATUS_IGNORE);
    if (has_barrier_ended != 0 || is_expired) break;
    std::this_thread::yield();
  }
  check.has_all_ranks = has_barrier_ended;
  RANKSCAN_CALL_MPI(MPI_Iallreduce, MPI_IN_PLACE, &check.has_all_ranks, 1, MPI_INT, MPI_LAND, handle, &vote);
  if (has_barrier_ended != 0) {
    RANKSCAN_CALL_MPI(MPI_Wait, &vote, MPI_STATUS_IGNORE);
    return check.has_all_ranks != 0;
  }
  const std::lock_guard lock(mutex_);
  pending_checks_.splice(pending_checks_.end(), checks);
  return false;
}

void ArrivalChecks::complete_checks(std::optional<MPI_Comm> handle) {
  std::list<Check> checks;
  {
    const std::lock_guard lock(mutex_);
    for (auto next = pending_checks_.begin(); next != pending_checks_.end();) {
      const auto check = next++;
      if (!handle || check->handle == *handle) checks.splice(checks.end(), pending_checks_, check);
    }
  }
  for (Check& check : checks) {
    for (MPI_Request& request : check.requests) RANKSCAN_CALL_MPI(MPI_Wait, &request, MPI_STATUS_IGNORE);
  }
}

}  // namespace rankscan::mpi
