#include "system/clock.hpp"

#include <condition_variable>
#include <mutex>

#include "system/timespec.hpp"

namespace rankscan {

[[gnu::hot]] Nanoseconds get_monotonic_time() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC, &time);
  return to_nanoseconds(time);
}

[[gnu::hot]] Nanoseconds get_raw_monotonic_time() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return to_nanoseconds(time);
}

bool sleep_until(std::chrono::steady_clock::time_point time, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop_token, time, [] { return false; });
  return !stop_token.stop_requested();
}

}  // namespace rankscan
