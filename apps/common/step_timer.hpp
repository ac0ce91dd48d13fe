// Times the steps of a loop on one rank, in bounded memory.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace rankscan::apps {

// A step lasts from the previous record, or from start(), to its own record. Beyond kMaxSampleCount steps the timer
// keeps a reservoir sample. The sample depends on the step indices alone, so all ranks keep the same steps.
class StepTimer {
 public:
  static constexpr std::size_t kMaxSampleCount = 32'768;

  // Reserves and touches the samples of `step_capacity` steps, so that recording them causes no page fault.
  explicit StepTimer(std::size_t step_capacity);

  // Discards the recorded steps.
  void start();
  // Sets the index of the next recorded step, after a resume or a recovery.
  void set_next_step(std::uint64_t step) noexcept;
  void record_step() { record_steps(next_step_ + 1); }
  // Records all steps from the next one to `end_step`, exclusive. Each gets an equal share of the elapsed time.
  void record_steps(std::uint64_t end_step);
  void stop();

  // The number of distinct steps from the least recorded index to the latest.
  [[nodiscard]] std::uint64_t get_step_count() const noexcept { return next_step_ - first_step_; }
  // All three are valid after stop().
  [[nodiscard]] double get_loop_seconds() const;
  // A sample of a step that this timer did not record is 0.
  [[nodiscard]] std::vector<float> get_step_durations_us() const;
  // The longest time between two records, sampled or not.
  [[nodiscard]] double get_max_interval_us() const;

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] double get_tick_us() const;

  std::vector<float> step_ticks_;
  std::uint64_t next_step_ = 0;
  std::uint64_t previous_ticks_ = 0;
  std::int64_t max_interval_ticks_ = 0;
  std::uint64_t first_step_ = 0;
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

// The mean is `loop_seconds` over `step_count`. Percentiles are nearest-rank, over the nonzero `step_durations_us`.
// All fields are zero if there is no step.
Latency compute_latency(double loop_seconds, std::uint64_t step_count, std::vector<float> step_durations_us);

}  // namespace rankscan::apps
