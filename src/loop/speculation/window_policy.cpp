#include "loop/speculation/window_policy.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

namespace rankscan::loop {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr int kIntervalBatchCount = 8;
// A neighbouring window is measured again after this many intervals, so probes take about 3% of the batches.
constexpr std::uint64_t kMeasurementLifetime = 32;
// Of two windows within this ratio the smaller one wins, so that noise does not inflate the window.
constexpr double kMinSpeedup = 1.05;
constexpr double kMaxDiscardedFraction = 0.125;
// A window grows only if a round trip validates at least this fraction of it.
constexpr double kMinValidatedFraction = 1.0 / 3;
// A window that two batches have validated in spite of this many changes is doubled without a measurement of its time.
constexpr double kMinFastGrowthChangeCount = 6;
constexpr int kAveragedIntervalCount = 8;
constexpr int kMaxLevelIncrease = 2;

// Fractions of the timeout: for a round trip, and for what up to two batches add to the latency. The second leaves room
// for a network that becomes ten times slower, and applies only above WindowLimits::efficient_window.
constexpr double kMaxRoundTripFraction = 1.0 / 4;
constexpr double kMaxAddedTimeFraction = 1.0 / 12;
// A window shrinks only beyond this multiple of those limits, because shrinking stalls the pipeline for a batch.
constexpr double kTimeHysteresis = 1.5;
// A window grows only to this fraction of its output limit. A rank that reaches the limit discards the batches in
// flight.
constexpr double kGrowthOutputFraction = 0.75;
// With a costly operator a short batch is mostly work, in which the lanes of a host alternate unless batches overlap.
constexpr std::uint64_t kMinCostlyWindow = 16;
constexpr double kMinCostlyRoundTripSeconds = 0.1;
constexpr double kMinCostlyLatencyMultiple = 2;

int get_level(std::uint64_t window) { return static_cast<int>(std::bit_width(window - 1)); }

// Omits the longest quarter, so that a machine's stall is not attributed to the window. Reorders `values`.
double compute_trimmed_mean(std::vector<double>& values) {
  std::ranges::sort(values);
  const auto count = std::ssize(values) - std::ssize(values) / 4;
  return std::accumulate(values.begin(), values.begin() + count, 0.0) / static_cast<double>(count);
}

}  // namespace

WindowPolicy::WindowPolicy(const WindowLimits& limits) : limits_(limits) {
  set_level(get_level(limits.initial_window));
  // Each measurement takes two round trips. If the steps are too long for this window, WorkBudget defers them.
  if (limits.has_constant_parameters && limits.efficient_window > 1 && limits.resumed_window == 0 &&
      limits.timeout >= kMaxEffectiveTimeout) {
    limits_.resumed_window = 4 * limits.efficient_window;
  }
}

[[gnu::hot]] void WindowPolicy::add_sample(const WindowSample& sample) {
  const int limit_level = static_cast<int>(std::bit_width(sample.window_limit)) - 1;
  if (sample.window_limit < window_) {
    is_slow_start_ = true;
    set_level(limit_level);
  }
  if (const std::uint64_t window = std::exchange(limits_.resumed_window, 0); window > window_) {
    set_level(std::min(limit_level, get_level(std::min(std::bit_floor(window), limits_.max_window))));
  }
  if (limits_.max_window == 1 || sample.window != window_) {
    return;
  }
  if (!interval_start_) {
    interval_start_ = sample;
    interval_batch_count_ = 0;
    round_trip_start_time_ = sample.time;
    round_trips_seconds_.clear();
    return;
  }
  if (++interval_batch_count_ % get_concurrency() != 0) {
    return;
  }
  round_trips_seconds_.push_back(Seconds(sample.time - std::exchange(round_trip_start_time_, sample.time)).count());
  const auto get_increase = [&](std::uint64_t WindowSample::*field) {
    return static_cast<double>(sample.*field - (*interval_start_).*field);
  };
  const double seconds = Seconds(sample.time - interval_start_->time).count();
  const double round_trip_count = static_cast<double>(interval_batch_count_) / get_concurrency();
  const double round_trip_seconds = seconds / round_trip_count;
  const double step_count = std::max(get_increase(&WindowSample::validated_step_count), 1.0);
  const auto window = static_cast<double>(window_);
  // The first round trips of an epoch also build plans and map pages, so a larger window can be faster than they were.
  if (get_concurrency() == 1 && ((window_ == 1 && latency_seconds_ == 0) || round_trip_seconds < latency_seconds_)) {
    latency_seconds_ = round_trip_seconds;
  }
  // Lockstep discards nothing, but a larger window would have mispredicted each change.
  const double discard_count =
      get_increase(window_ == 1 ? &WindowSample::parameter_change_count : &WindowSample::discarded_step_count);
  const bool is_accurate = !limits_.adapts_to_mispredictions || discard_count <= kMaxDiscardedFraction * step_count;
  is_slow_start_ = is_slow_start_ && is_accurate;

  const int max_level = std::min(
      limit_level, find_max_level(round_trip_seconds, get_increase(&WindowSample::output_bytes) / step_count * window));
  const bool is_costly =
      limits_.efficient_window > 1 && window_ >= kMinCostlyWindow &&
      round_trip_seconds >= std::max(kMinCostlyRoundTripSeconds, kMinCostlyLatencyMultiple * latency_seconds_);
  if (is_costly && is_accurate && max_level == level_ && window_ < min_overlapped_window_) {
    min_overlapped_window_ = window_;
    set_level(level_);
  } else if (is_slow_start_ || max_level < level_) {
    // The first round trip of overlapping batches still waits for those of the smaller window, so it is too short.
    set_level(has_grown_ && get_concurrency() > 1 ? std::min(max_level, level_) : max_level);
  } else if (!is_accurate && interval_batch_count_ == 2 &&
             get_increase(&WindowSample::parameter_change_count) >= kMinFastGrowthChangeCount && step_count >= window &&
             max_level > level_ && measurements_.at(level_ + 1).interval_count == 0) {
    is_accurate_ = false;
    set_level(level_ + 1);
  } else if (interval_batch_count_ >= kIntervalBatchCount) {
    const int fastest_level =
        select_fastest_level(compute_trimmed_mean(round_trips_seconds_), step_count / round_trip_count, max_level);
    is_accurate_ = is_accurate;
    const bool is_larger_window_slower = discard_count > 0 && is_measured(level_ + 1) &&
                                         get_step_seconds(level_ + 1) > kMinSpeedup * get_step_seconds(level_);
    set_level(is_accurate && !is_larger_window_slower ? std::min(level_ + 1, max_level) : fastest_level);
  }
}

// Extrapolates the time and the output of the current window in proportion to the window.
int WindowPolicy::find_max_level(double round_trip_seconds, double output_bytes) const {
  const double round_trip_load =
      round_trip_seconds / (kMaxRoundTripFraction * std::min<Seconds>(limits_.timeout, kMaxEffectiveTimeout).count());
  const double added_time_load =
      (round_trip_seconds - latency_seconds_) / (kMaxAddedTimeFraction * Seconds(limits_.timeout).count());
  const double output_load = output_bytes / static_cast<double>(limits_.max_output_bytes);
  const auto is_within_limits = [&](int level) {
    const int batch_pair_count = (find_concurrency(std::uint64_t{1} << static_cast<unsigned>(level)) + 1) / 2;
    const double time_load =
        std::max(round_trip_load, level > get_level(limits_.efficient_window) ? added_time_load / batch_pair_count : 0);
    const double load = level > level_ ? std::max(time_load, output_load / kGrowthOutputFraction)
                                       : std::max(time_load / kTimeHysteresis, output_load);
    return std::ldexp(load, level - level_) <= 1;
  };
  int level = get_level(limits_.max_window);
  if (!limits_.has_constant_parameters) level = std::min(level, level_ + kMaxLevelIncrease);
  while (level > 0 && !is_within_limits(level)) {
    --level;
  }
  return level;
}

int WindowPolicy::select_fastest_level(double round_trip_seconds, double step_count, int max_level) {
  Measurement& current = measurements_.at(level_);
  current.round_trip_seconds =
      is_measured(level_) ? (current.round_trip_seconds + round_trip_seconds) / 2 : round_trip_seconds;
  current.interval_count = std::min(current.interval_count + 1, kAveragedIntervalCount);
  current.step_count += (step_count - current.step_count) / current.interval_count;
  current.expiry_interval = ++interval_count_ + kMeasurementLifetime;

  // If no speculated step was of use, a smaller window is faster, whatever a noisy clock says.
  const bool can_shrink = level_ > 0;
  if (can_shrink && (step_count <= 1 || (is_measured(level_ - 1) &&
                                         get_step_seconds(level_ - 1) < kMinSpeedup * get_step_seconds(level_)))) {
    return level_ - 1;
  }
  const bool can_grow = max_level > level_ && step_count >= kMinValidatedFraction * static_cast<double>(window_);
  if (can_grow &&
      (!is_measured(level_ + 1) || kMinSpeedup * get_step_seconds(level_ + 1) <= get_step_seconds(level_))) {
    return level_ + 1;
  }
  return can_shrink && !is_measured(level_ - 1) ? level_ - 1 : level_;
}

void WindowPolicy::set_level(int level) {
  has_grown_ = level > level_;
  level_ = level;
  window_ = std::min(std::uint64_t{1} << static_cast<unsigned>(level), limits_.max_window);
  interval_start_.reset();
}

}  // namespace rankscan::loop
