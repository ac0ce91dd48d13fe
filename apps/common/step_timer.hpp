// Times the steps of a loop on one rank.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <vector>

#if defined(__x86_64__)
#include <x86intrin.h>
#endif

namespace rankscan::apps {

// A step lasts from the previous record_step(), or from start(), to its own record_step().
class StepTimer {
 public:
  // Reserves and touches memory for `step_capacity` steps, so that recording them causes no page fault.
  explicit StepTimer(std::size_t step_capacity);

  // Discards the recorded steps.
  void start();
  void record_step() {
    const std::uint64_t ticks = read_ticks();
    step_ticks_.push_back(static_cast<float>(static_cast<std::int64_t>(ticks - previous_ticks_)));
    previous_ticks_ = ticks;
  }
  void stop();

  // Both are valid after stop().
  [[nodiscard]] double get_loop_seconds() const;
  [[nodiscard]] std::vector<float> get_step_durations_us() const;

 private:
  using Clock = std::chrono::steady_clock;

  // The time-stamp counter needs no page of the vDSO, whose TLB entries each context switch would have to reload.
  // Its rate is calibrated against Clock over the whole loop.
  static std::uint64_t read_ticks() noexcept {
#if defined(__x86_64__)
    return __rdtsc();
#else
    return Clock::now().time_since_epoch().count();
#endif
  }

  std::vector<float> step_ticks_;
  std::uint64_t previous_ticks_ = 0;
  std::uint64_t start_ticks_ = 0;
  std::uint64_t stop_ticks_ = 0;
  Clock::time_point start_time_;
  Clock::time_point stop_time_;
};

struct Latency {
  double mean_us = 0;
  double p50_us = 0;
  double p99_us = 0;
  double max_us = 0;
};

// The mean is `loop_seconds` over the step count; percentiles are nearest-rank. All zero if there is no step.
Latency compute_latency(double loop_seconds, std::vector<float> step_durations_us);

}  // namespace rankscan::apps
