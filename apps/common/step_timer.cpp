#include "common/step_timer.hpp"

#include <algorithm>

#if defined(__x86_64__)
#include <x86intrin.h>
#endif

namespace rankscan::apps {

namespace {

constexpr double kMicrosecondsPerSecond = 1e6;

// The time-stamp counter needs no page of the vDSO, whose TLB entries each context switch would have to reload.
// Its rate is calibrated against the steady clock over the whole loop.
std::uint64_t read_ticks() noexcept {
#if defined(__x86_64__)
  return __rdtsc();
#else
  return std::chrono::steady_clock::now().time_since_epoch().count();
#endif
}

// Algorithm R, with a hash of `step` as its random number. An index from kMaxSampleCount on is not stored.
std::uint64_t get_sample_index(std::uint64_t step) noexcept {
  if (step < StepTimer::kMaxSampleCount) {
    return step;
  }
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const std::uint64_t product = step * kMultiplier;
  const std::uint64_t hash = (product ^ (product >> 32U)) * kMultiplier;
  return static_cast<std::uint64_t>((static_cast<__uint128_t>(hash) * (step + 1)) >> 64U);
}

}  // namespace

StepTimer::StepTimer(std::size_t step_capacity) : step_ticks_(std::min(step_capacity, kMaxSampleCount)) { start(); }

void StepTimer::start() {
  step_ticks_.clear();
  first_step_ = next_step_ = 0;
  max_interval_ticks_ = 0;
  start_time_ = stop_time_ = Clock::now();
  start_ticks_ = stop_ticks_ = previous_ticks_ = read_ticks();
}

void StepTimer::set_next_step(std::uint64_t step) noexcept {
  first_step_ = get_step_count() == 0 ? step : std::min(first_step_, step);
  next_step_ = step;
}

[[gnu::hot]] void StepTimer::record_steps(std::uint64_t end_step) {
  if (end_step <= next_step_) {
    return;
  }
  const std::uint64_t ticks = read_ticks();
  const auto interval_ticks = static_cast<std::int64_t>(ticks - previous_ticks_);
  previous_ticks_ = ticks;
  max_interval_ticks_ = std::max(max_interval_ticks_, interval_ticks);
  const float step_ticks = static_cast<float>(interval_ticks) / static_cast<float>(end_step - next_step_);
  for (; next_step_ < end_step; ++next_step_) {
    if (const std::uint64_t index = get_sample_index(next_step_); index < kMaxSampleCount) {
      step_ticks_.resize(std::max<std::size_t>(step_ticks_.size(), index + 1));
      step_ticks_[index] = step_ticks;
    }
  }
}

void StepTimer::stop() {
  stop_time_ = Clock::now();
  stop_ticks_ = read_ticks();
}

double StepTimer::get_loop_seconds() const { return std::chrono::duration<double>(stop_time_ - start_time_).count(); }

double StepTimer::get_tick_us() const {
  const auto loop_ticks = static_cast<double>(std::max<std::uint64_t>(stop_ticks_ - start_ticks_, 1));
  return get_loop_seconds() * kMicrosecondsPerSecond / loop_ticks;
}

std::vector<float> StepTimer::get_step_durations_us() const {
  const auto tick_us = static_cast<float>(get_tick_us());
  std::vector<float> durations_us = step_ticks_;
  for (float& duration : durations_us) {
    duration *= tick_us;
  }
  return durations_us;
}

double StepTimer::get_max_interval_us() const { return static_cast<double>(max_interval_ticks_) * get_tick_us(); }

Latency compute_latency(double loop_seconds, std::uint64_t step_count, std::vector<float> step_durations_us) {
  std::erase(step_durations_us, 0.0F);
  const std::size_t sample_count = step_durations_us.size();
  if (sample_count == 0 || step_count == 0) {
    return {};
  }
  std::sort(step_durations_us.begin(), step_durations_us.end());
  const auto get_percentile = [&](std::size_t percent) {
    return static_cast<double>(step_durations_us[(sample_count * percent + 99) / 100 - 1]);
  };
  return {.mean_us = loop_seconds * kMicrosecondsPerSecond / static_cast<double>(step_count),
          .p50_us = get_percentile(50),
          .p99_us = get_percentile(99),
          .max_us = get_percentile(100)};
}

}  // namespace rankscan::apps
