#include "rank/contention_policy.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <utility>

#include "system/clock.hpp"

namespace rankscan::runtime {
namespace {

constexpr Nanoseconds kSampleIntervalNs = 1'000'000;
constexpr std::uint64_t kMinPreemptionsForSleep = 4;  // In one sample. Kernel threads and the agent cause fewer.
// A longer stall may be a wait for a rank that is runnable on this core.
constexpr Nanoseconds kMaxSpinWithoutYieldNs = 50'000;
// Below the scheduler's shortest time slice, and far above one execution of another rank.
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
    return get_monotonic_time();
  }
};

}  // namespace

Scheduler& get_system_scheduler() {
  static SystemScheduler scheduler;
  return scheduler;
}

bool ContentionPolicy::continue_spinning(Nanoseconds now, Nanoseconds stall_ns) {
  if (now < sleep_end_) return stall_ns < kSpinBeforeSleepNs;
  // The kernel moves a thread to an idle core when it wakes, but leaves two that yield to each other together.
  if (other_lanes_ns_ == 0 && now - sample_time_ >= kSampleIntervalNs &&
      sample_preemptions(now) >= kMinPreemptionsForSleep)
    return false;
  if (!is_core_shared() && stall_ns < kMaxSpinWithoutYieldNs) return true;
  const Nanoseconds resume_time = scheduler_.yield_core();
  if (resume_time - now < kSlowYieldNs + other_lanes_ns_) return true;
  // Without a preemption, the delay was the hypervisor's or a stop signal's.
  if (sample_preemptions(resume_time) != 0) record_slow_yield(resume_time);
  return true;
}

std::uint64_t ContentionPolicy::sample_preemptions(Nanoseconds now) {
  sample_time_ = now;
  const std::uint64_t count = scheduler_.count_preemptions();
  const std::uint64_t new_count = count - std::exchange(preemption_count_, count);
  is_core_shared_ = new_count != 0;
  return new_count;
}

void ContentionPolicy::record_slow_yield(Nanoseconds now) {
  const bool is_same_series = now - std::exchange(slow_yield_time_, now) < kMaxSlowYieldGapNs;
  slow_yield_count_ = is_same_series ? slow_yield_count_ + 1 : 1;
  if (slow_yield_count_ > kMaxSlowYieldCount) sleep_end_ = now + kSleepPeriodNs;
}

}  // namespace rankscan::runtime
