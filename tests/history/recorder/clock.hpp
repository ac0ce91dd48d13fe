// Monotonic time, and the part of it in which this process did not run.
#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>
#include <thread>

namespace rankscan::history {

inline std::int64_t get_time_ns() noexcept {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// A thread wakes periodically. A long gap means that the process was stopped or frozen, or got no core.
class StopClock {
 public:
  // Returns the total length of the gaps so far.
  std::int64_t update_stopped_ns() {
    const std::scoped_lock lock(mutex_);
    const std::int64_t now_ns = get_time_ns();
    if (now_ns - last_update_ns_ > kLeastGapNs) stopped_ns_ += now_ns - last_update_ns_;
    last_update_ns_ = now_ns;
    return stopped_ns_;
  }

 private:
  static constexpr std::chrono::milliseconds kPeriod{10};
  static constexpr std::int64_t kLeastGapNs = 30'000'000;

  std::mutex mutex_;
  std::int64_t last_update_ns_ = get_time_ns();
  std::int64_t stopped_ns_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kPeriod)) update_stopped_ns();
  }};
};

}  // namespace rankscan::history
