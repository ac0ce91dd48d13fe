// How a rank waits while other processes compete for its core.
#pragma once

#include <cstdint>

#include "protocol/epoch_config.hpp"

namespace rankscan::runtime {

// The operating system's scheduler, for the calling thread.
class Scheduler {
 public:
  virtual ~Scheduler() = default;
  // The context switches so far at which the thread remained runnable, including those of yield_core().
  virtual std::uint64_t count_preemptions() = 0;
  // Returns the time at which the thread runs again.
  virtual Nanoseconds yield_core() = 0;
};

Scheduler& get_system_scheduler();

// The slow yields that a rank tolerates before it sleeps.
struct SlowYieldSeries {
  int max_count = 0;           // A balancer usually separates the rank from a CPU-bound process within this many.
  Nanoseconds max_gap_ns = 0;  // A longer gap starts a new series. The yields and the sleep periods are no gap.
};

// For the kernel's load balancer.
inline constexpr SlowYieldSeries kLeaderSeries{.max_count = 6, .max_gap_ns = 20'000'000};
// For the agent's CoreBalancer, which needs about 60 ms. A bound rank yields in each wait, so fast yields end its
// series.
inline constexpr SlowYieldSeries kBoundRankSeries{.max_count = 40, .max_gap_ns = INT64_MAX};

// Ranks that share a core and yield to each other lose microseconds in each execution, where spinning would lose the
// whole spin. But a yield to a CPU-bound process loses a time slice. So a rank spins while it has its core to itself,
// yields while it is being preempted, and sleeps if its yields keep lasting a time slice.
class ContentionPolicy {
 public:
  // `other_lanes_ns` is how long a yield to the job's own lanes on this core may last, or 0 if the core has no others.
  explicit ContentionPolicy(Scheduler& scheduler, Nanoseconds other_lanes_ns = 0,
                            SlowYieldSeries series = kLeaderSeries)
      : scheduler_(scheduler), other_lanes_ns_(other_lanes_ns), series_(series) {}

  // If true, the caller calls continue_spinning() after every poll.
  [[nodiscard]] bool is_core_shared() const { return is_core_shared_ || other_lanes_ns_ != 0; }

  // May yield. `stall_ns` is the time since the wait last progressed. Returns false if the caller should sleep.
  bool continue_spinning(Nanoseconds now, Nanoseconds stall_ns);

  // For a caller that yields by itself, instead of calling continue_spinning(). Unless must_time_yield() returns true,
  // it yields without the other two calls, and so reads no clock.
  [[nodiscard]] bool must_time_yield() {
    return fast_yield_count_ <= kMaxFastYieldCount || ++fast_yield_count_ % kYieldsPerSample == 0;
  }
  [[nodiscard]] bool may_yield(Nanoseconds now) const { return now >= sleep_end_; }
  void record_yield(Nanoseconds start_time, Nanoseconds resume_time);

 private:
  // More fast yields in a row save more time than sleeping would, so they end a series of slow ones.
  static constexpr std::uint64_t kMaxFastYieldCount = 64;
  static constexpr std::uint64_t kYieldsPerSample = 16;

  // Returns the preemptions since the previous sample.
  std::uint64_t sample_preemptions(Nanoseconds now);
  void record_slow_yield(Nanoseconds start_time, Nanoseconds resume_time);

  Scheduler& scheduler_;
  Nanoseconds other_lanes_ns_;
  SlowYieldSeries series_;
  std::uint64_t preemption_count_ = 0;
  Nanoseconds sample_time_ = 0;
  std::uint64_t fast_yield_count_ = 0;  // Since the last slow one.
  Nanoseconds sleep_period_ns_ = 0;
  Nanoseconds sleep_end_ = 0;  // One period after the last slow yield. Until then, waits sleep instead of yielding.
  int slow_yield_count_ = 0;   // In the current series.
  bool is_core_shared_ = false;
};

}  // namespace rankscan::runtime
