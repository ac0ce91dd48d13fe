// Apart from clock.cpp, whose functions the loop's simulator replaces.
#include <condition_variable>
#include <mutex>

#include "system/clock.hpp"

namespace rankscan {

bool sleep_until(std::chrono::steady_clock::time_point time, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop_token, time, [] { return false; });
  return !stop_token.stop_requested();
}

}  // namespace rankscan
