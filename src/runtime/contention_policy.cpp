#include "runtime/contention_policy.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <utility>

#include "transport/shared_memory.hpp"

namespace rankscan::runtime {
namespace {

using protocol::Nanoseconds;

constexpr Nanoseconds kSampleIntervalNs = 1'000'000;
// A longer stall may be a wait for a rank that is runnable on this core.
constexpr Nanoseconds kMaxSpinWithoutYieldNs = 50'000;
// Below the scheduler's shortest time slice, and far above one step of another rank.
constexpr Nanoseconds kSlowYieldNs = 500'000;
// The load balancer usually separates a rank from a CPU-bound process within a series of this many slow yields.
constexpr int kMaxSlowYieldCount = 6;
constexpr Nanoseconds kMaxSlowYieldGapNs = 20'000'000;  // A longer gap starts a new series.
constexpr Nanoseconds kSleepPeriodNs = 100'000'000;
constexpr Nanoseconds kSpinBeforeSleepNs = 5'000;

class SystemScheduler final : public Scheduler {
 public:
  std::uint64_t count_preemptions() override {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nivcsw;
  }

  Nanoseconds yield_core() override {
    ::sched_yield();
    return transport::get_monotonic_time();
  }
};

}  // namespace

Scheduler& get_system_scheduler() {
  static SystemScheduler scheduler;
  return scheduler;
}

bool ContentionPolicy::continue_spinning(Nanoseconds now, Nanoseconds stall_ns) {
  if (now < sleep_end_) return stall_ns < kSpinBeforeSleepNs;
  if (now - sample_time_ >= kSampleIntervalNs) sample_preemptions(now);
  if (!is_core_shared_ && stall_ns < kMaxSpinWithoutYieldNs) return true;
  const Nanoseconds resume_time = scheduler_.yield_core();
  if (resume_time - now < kSlowYieldNs) return true;
  // Without a preemption, the delay was the hypervisor's or a stop signal's.
  sample_preemptions(resume_time);
  if (is_core_shared_) record_slow_yield(resume_time);
  return true;
}

void ContentionPolicy::sample_preemptions(Nanoseconds now) {
  sample_time_ = now;
  const std::uint64_t count = scheduler_.count_preemptions();
  is_core_shared_ = std::exchange(preemption_count_, count) != count;
}

void ContentionPolicy::record_slow_yield(Nanoseconds now) {
  const bool is_same_series = now - std::exchange(slow_yield_time_, now) < kMaxSlowYieldGapNs;
  slow_yield_count_ = is_same_series ? slow_yield_count_ + 1 : 1;
  if (slow_yield_count_ > kMaxSlowYieldCount) sleep_end_ = now + kSleepPeriodNs;
}

}  // namespace rankscan::runtime
