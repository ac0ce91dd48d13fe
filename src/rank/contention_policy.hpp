// How a leader without a core of its own waits while other processes compete for its core. See journal/spinning.md.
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

// Ranks that share a core and yield to each other lose microseconds in each execution, where spinning would lose the
// whole spin. But a yield to a CPU-bound process loses a time slice. So a rank spins while it has its core to itself,
// yields while it is being preempted, and sleeps if its yields keep lasting a time slice.
class ContentionPolicy {
 public:
  // `other_lanes_ns` is how long a yield to the job's own lanes on this core may last, or 0 if the core has no others.
  explicit ContentionPolicy(Scheduler& scheduler, Nanoseconds other_lanes_ns = 0)
      : scheduler_(scheduler), other_lanes_ns_(other_lanes_ns) {}

  // If true, the caller calls continue_spinning() after every poll.
  [[nodiscard]] bool is_core_shared() const { return is_core_shared_ || other_lanes_ns_ != 0; }

  // May yield. `stall_ns` is the time since the wait last progressed. Returns false if the caller should sleep.
  bool continue_spinning(Nanoseconds now, Nanoseconds stall_ns);

 private:
  // Returns the preemptions since the previous sample.
  std::uint64_t sample_preemptions(Nanoseconds now);
  void record_slow_yield(Nanoseconds now);

  Scheduler& scheduler_;
  Nanoseconds other_lanes_ns_;
  std::uint64_t preemption_count_ = 0;
  Nanoseconds sample_time_ = 0;
  Nanoseconds slow_yield_time_ = 0;
  Nanoseconds sleep_end_ = 0;  // Until then, waits sleep instead of yielding.
  int slow_yield_count_ = 0;   // In the current series.
  bool is_core_shared_ = false;
};

}  // namespace rankscan::runtime
