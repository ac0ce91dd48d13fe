// Advances a leader's calls in flight during a long computation, because other lanes wait for its messages.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <utility>

namespace rankscan::loop {

class CallPoller {
 public:
  explicit CallPoller(std::function<void()> advance_calls = [] {}) : advance_calls_(std::move(advance_calls)) {}

  // Call it between two units of work, but never in an InputWriter.
  void poll() {
    if (++poll_count_ < polls_per_clock_read_) return;
    poll_count_ = 0;
    // One unit of a costly program can exceed the interval.
    const bool is_due = std::chrono::steady_clock::now() >= advance_time_;
    polls_per_clock_read_ = is_due ? 1 : std::min(2 * polls_per_clock_read_, kMaxPollsPerClockRead);
    if (!is_due) return;
    advance_calls_();
    advance_time_ = std::chrono::steady_clock::now() + kAdvanceInterval;
  }

 private:
  static constexpr std::chrono::microseconds kAdvanceInterval{200};
  static constexpr std::uint32_t kMaxPollsPerClockRead = 16;

  std::uint32_t poll_count_ = 0;  // Since the latest clock read.
  std::uint32_t polls_per_clock_read_ = 1;
  std::chrono::steady_clock::time_point advance_time_;
  std::function<void()> advance_calls_;
};

}  // namespace rankscan::loop
