#include "rank/contention_policy.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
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
// Each further slow yield of the series doubles the period, because one rank's yield delays all ranks.
constexpr Nanoseconds kMinSleepPeriodNs = 100'000'000;
constexpr Nanoseconds kMaxSleepPeriodNs = 800'000'000;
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
  if (!may_yield(now)) return stall_ns < kSpinBeforeSleepNs;
  // The kernel moves a thread to an idle core when it wakes, but leaves two that yield to each other together.
  if (other_lanes_ns_ == 0 && now - sample_time_ >= kSampleIntervalNs &&
      sample_preemptions(now) >= kMinPreemptionsForSleep)
    return false;
  if (!is_core_shared() && stall_ns < kMaxSpinWithoutYieldNs) return true;
  record_yield(now, scheduler_.yield_core());
  return true;
}

void ContentionPolicy::record_yield(Nanoseconds start_time, Nanoseconds resume_time) {
  if (resume_time - start_time < kSlowYieldNs + other_lanes_ns_) {
    ++fast_yield_count_;
  } else if (sample_preemptions(resume_time) != 0) {  // Otherwise the delay was the hypervisor's or a stop signal's.
    record_slow_yield(start_time, resume_time);
  }
}

std::uint64_t ContentionPolicy::sample_preemptions(Nanoseconds now) {
  sample_time_ = now;
  const std::uint64_t count = scheduler_.count_preemptions();
  const std::uint64_t new_count = count - std::exchange(preemption_count_, count);
  is_core_shared_ = new_count != 0;
  return new_count;
}

void ContentionPolicy::record_slow_yield(Nanoseconds start_time, Nanoseconds resume_time) {
  if (std::exchange(fast_yield_count_, 0) > kMaxFastYieldCount || start_time - sleep_end_ >= series_.max_gap_ns) {
    slow_yield_count_ = 0;
    sleep_period_ns_ = 0;
  }
  if (slow_yield_count_ < series_.max_count) {
    ++slow_yield_count_;
  } else {
    sleep_period_ns_ = std::clamp(2 * sleep_period_ns_, kMinSleepPeriodNs, kMaxSleepPeriodNs);
  }
  sleep_end_ = resume_time + sleep_period_ns_;
}

}  // namespace rankscan::runtime
