#include "idle_work.hpp"

#include <mpi.h>
#include <sched.h>

#include <algorithm>
#include <optional>
#include <thread>
#include <utility>

#include "job.hpp"
#include "rankscan/options.hpp"

namespace rankscan::mpi {
namespace {

using Clock = std::chrono::steady_clock;

thread_local const ScopedWaitLimit* innermost_limit = nullptr;
thread_local std::optional<Clock::time_point> library_thread_start_time;

// A sleep adds at most an eighth to the time that the thread has waited, so thousands of such threads cost little.
void sleep_in_library_thread() {
  constexpr std::chrono::milliseconds kMaxSleep{20};
  std::this_thread::sleep_for(std::min<Clock::duration>((Clock::now() - *library_thread_start_time) / 8, kMaxSleep));
}

}  // namespace

ScopedWaitLimit::ScopedWaitLimit(std::chrono::nanoseconds timeout, std::function<bool()> has_started)
    : outer_(std::exchange(innermost_limit, this)), timeout_(timeout), has_started_(std::move(has_started)) {
  static_cast<void>(has_expired());  // It sets the deadline.
}

ScopedWaitLimit::~ScopedWaitLimit() { innermost_limit = outer_; }

bool ScopedWaitLimit::has_expired() const {
  if (timeout_ == kNoTimeout) return false;
  if (!deadline_ && has_started_()) deadline_ = Clock::now() + timeout_;
  return deadline_ && Clock::now() >= *deadline_;
}

bool ScopedWaitLimit::has_any_expired() {
  for (const ScopedWaitLimit* limit = innermost_limit; limit != nullptr; limit = limit->outer_) {
    if (limit->has_expired()) return true;
  }
  return false;
}

void mark_library_thread() { library_thread_start_time = Clock::now(); }

bool run_idle_work(int probe_count) {
  if (library_thread_start_time) {
    sleep_in_library_thread();
  } else {
    for (int probe = 0; probe < probe_count; ++probe) {
      if (advance_mpi() != MPI_SUCCESS) return false;
    }
  }
  return !ScopedWaitLimit::has_any_expired();
}

// No point-to-point message is ever sent on the private communicator, so the probe matches nothing.
int advance_mpi() {
  // The rank that this one waits for may need its core, if other processes occupy the remaining ones.
  constexpr unsigned kProbesPerYield = 64;
  thread_local unsigned probe_count = 0;
  if (++probe_count % kProbesPerYield == 0) ::sched_yield();
  int has_message = 0;
  return PMPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, get_private_world(), &has_message, MPI_STATUS_IGNORE);
}

}  // namespace rankscan::mpi
