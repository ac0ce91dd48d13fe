#include "route_selector.hpp"

#include <algorithm>

#include "mpi_error.hpp"

namespace rankscan::mpi {
namespace {

// The first calls of a block build plans and connections, and absorb the skew that the other route has left.
constexpr unsigned kWarmUpCallCount = 4;
// A trial of a route that is 8 times slower adds 5% to the shortest period.
constexpr std::uint64_t kMinPeriodCallCount = 2048;
constexpr std::uint64_t kMaxPeriodCallCount = 32768;

}  // namespace

void RouteSelector::record_trial_call(std::chrono::nanoseconds duration, MPI_Comm communicator) {
  const unsigned block = trial_call_count_ / kBlockCallCount;
  if (trial_call_count_ % kBlockCallCount >= kWarmUpCallCount) {
    total_ns_[block] += duration.count();
    max_ns_[block] = std::max<std::int64_t>(max_ns_[block], duration.count());
  }
  if (++trial_call_count_ < 2 * kBlockCallCount) return;

  // Each rank leaves out its slowest call, so that one preemption does not decide the trial.
  std::array sums_ns = {total_ns_[0] - max_ns_[0], total_ns_[1] - max_ns_[1]};
  trial_call_count_ = 0;
  total_ns_ = max_ns_ = {};
  RANKSCAN_CALL_MPI(MPI_Allreduce, MPI_IN_PLACE, sums_ns.data(), 2, MPI_INT64_T, MPI_SUM, communicator);
  const bool was_mpi_faster = is_mpi_faster_;
  is_mpi_faster_ = sums_ns[1] <= sums_ns[0] + sums_ns[0] / 8;  // A result within the noise counts for MPI.
  period_call_count_ = std::clamp(is_mpi_faster_ == was_mpi_faster ? 2 * period_call_count_ : 0, kMinPeriodCallCount,
                                  kMaxPeriodCallCount);
  remaining_call_count_ = period_call_count_;
}

}  // namespace rankscan::mpi
