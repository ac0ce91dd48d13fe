#include "common/step_timer.hpp"

#include <algorithm>

namespace rankscan::apps {

namespace {
constexpr double kMicrosecondsPerSecond = 1e6;
}  // namespace

StepTimer::StepTimer(std::size_t step_capacity) : step_ticks_(step_capacity) { start(); }

void StepTimer::start() {
  step_ticks_.clear();
  start_time_ = stop_time_ = Clock::now();
  start_ticks_ = stop_ticks_ = previous_ticks_ = read_ticks();
}

void StepTimer::stop() {
  stop_time_ = Clock::now();
  stop_ticks_ = read_ticks();
}

double StepTimer::get_loop_seconds() const { return std::chrono::duration<double>(stop_time_ - start_time_).count(); }

std::vector<float> StepTimer::get_step_durations_us() const {
  const auto loop_ticks = static_cast<double>(std::max<std::uint64_t>(stop_ticks_ - start_ticks_, 1));
  const auto tick_us = static_cast<float>(get_loop_seconds() * kMicrosecondsPerSecond / loop_ticks);
  std::vector<float> durations_us = step_ticks_;
  for (float& duration : durations_us) {
    duration *= tick_us;
  }
  return durations_us;
}

Latency compute_latency(double loop_seconds, std::vector<float> step_durations_us) {
  const std::size_t step_count = step_durations_us.size();
  if (step_count == 0) {
    return {};
  }
  std::sort(step_durations_us.begin(), step_durations_us.end());
  const auto get_percentile = [&](std::size_t percent) {
    return static_cast<double>(step_durations_us[(step_count * percent + 99) / 100 - 1]);
  };
  return {.mean_us = loop_seconds * kMicrosecondsPerSecond / static_cast<double>(step_count),
          .p50_us = get_percentile(50),
          .p99_us = get_percentile(99),
          .max_us = get_percentile(100)};
}

}  // namespace rankscan::apps
