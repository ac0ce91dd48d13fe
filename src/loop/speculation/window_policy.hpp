// Chooses the window: the most steps in flight. It is a pure function of samples that are equal on all ranks.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "loop/step/work_budget.hpp"

namespace rankscan::loop {

// The state of the loop at the start of a batch. Counts are cumulative.
struct WindowSample {
  std::uint64_t window = 1;
  std::chrono::nanoseconds time{};  // On rank 0's clock.
  std::uint64_t validated_step_count = 0;
  std::uint64_t discarded_step_count = 0;
  std::uint64_t parameter_change_count = 0;
  std::uint64_t output_bytes = 0;           // Of the rank with the most.
  std::uint64_t window_limit = UINT32_MAX;  // Positive. The least that any rank asks for.
};

struct WindowLimits {
  std::uint64_t initial_window = 1;
  std::uint64_t max_window = 1;
  // If false, only the time and the output of a window keep it below max_window.
  bool adapts_to_mispredictions = true;
  std::chrono::nanoseconds timeout{};
  // A batch is divided among the hosts by steps, so a smaller window leaves hosts idle.
  std::uint64_t efficient_window = 1;
  // The window before a recovery, or 0. It follows the first batch, whose signals tell whether it has caused the
  // failure.
  std::uint64_t resumed_window = 0;
  // No prediction can fail, so the window grows at once to what its time allows.
  bool has_constant_parameters = false;
  std::uint64_t max_output_bytes = kMaxWindowOutputBytes;
};

// The window is a power of two, or max_window. It grows while few steps are discarded. Otherwise the best window
// depends on the ratio of latency to work, so the policy climbs to the least measured time for a validated step.
class WindowPolicy {
 public:
  explicit WindowPolicy(const WindowLimits& limits);

  [[nodiscard]] std::uint64_t get_window() const noexcept { return window_; }
  // The number of batches that share the window. If most steps are scanned twice, one long batch is faster.
  [[nodiscard]] int get_concurrency() const noexcept { return find_concurrency(window_); }

  // Takes one sample for each batch, in order.
  void add_sample(const WindowSample& sample);

 private:
  // A shorter batch costs mostly wake-ups and messages, which a second batch would double.
  static constexpr std::uint64_t kMinOverlappedWindow = 64;

  struct Measurement {
    double round_trip_seconds = 0;
    // Validated in a round trip. Unlike the time, it does not drift with the machines' load, so it is a long average.
    double step_count = 0;
    int interval_count = 0;
    std::uint64_t expiry_interval = 0;  // It is valid while interval_count_ is less.
  };

  [[nodiscard]] int find_concurrency(std::uint64_t window) const noexcept {
    if (!is_accurate_ || window < min_overlapped_window_) return 1;
    // Between hosts, four batches keep a lane busy while some of them wait for a stalled host.
    const std::uint64_t min_deep_window = std::max(2 * kMinOverlappedWindow, 4 * limits_.efficient_window);
    return limits_.efficient_window > 1 && window >= min_deep_window ? 4 : 2;
  }
  [[nodiscard]] bool is_measured(int level) const { return interval_count_ < measurements_.at(level).expiry_interval; }
  [[nodiscard]] double get_step_seconds(int level) const {
    return measurements_.at(level).round_trip_seconds / measurements_.at(level).step_count;
  }
  [[nodiscard]] int find_max_level(double round_trip_seconds, double output_bytes) const;
  [[nodiscard]] int select_fastest_level(double round_trip_seconds, double step_count, int max_level);
  void set_level(int level);

  WindowLimits limits_;
  std::uint64_t window_ = 1;
  std::uint64_t min_overlapped_window_ = kMinOverlappedWindow;
  int level_ = 0;  // ceil(log2(window_)).
  bool is_slow_start_ = true;
  bool has_grown_ = false;   // The previous interval had a smaller window.
  bool is_accurate_ = true;  // The previous interval discarded few steps.
  // An interval is a run of batches with one window.
  std::optional<WindowSample> interval_start_;
  int interval_batch_count_ = 0;
  std::chrono::nanoseconds round_trip_start_time_{};
  std::vector<double> round_trips_seconds_;  // Of this interval.
  std::uint64_t interval_count_ = 0;
  double latency_seconds_ = 0;                  // The shortest round trip; 0 until one in lockstep is measured.
  std::array<Measurement, 32> measurements_{};  // By level.
};

}  // namespace rankscan::loop
