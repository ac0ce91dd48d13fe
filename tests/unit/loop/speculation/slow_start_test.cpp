// The first measurements of a window are biased, which must not let slow start approach the timeout.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "loop/speculation/window_policy.hpp"

namespace rankscan::loop {
namespace {

using std::chrono::milliseconds;

// `get_round_trip_ms` takes the window and that of the previous round trip, which is 0 at first.
std::uint64_t find_max_window(const std::function<std::uint64_t(std::uint64_t, std::uint64_t)>& get_round_trip_ms) {
  WindowPolicy policy({.max_window = 512, .timeout = std::chrono::seconds(2)});
  WindowSample sample{.window = 0};
  std::uint64_t max_window = 0;
  for (int round_trip = 0; round_trip < 100; ++round_trip) {
    const std::uint64_t previous_window = std::exchange(sample.window, policy.get_window());
    max_window = std::max(max_window, sample.window);
    for (int count = policy.get_concurrency(); count > 0; --count) policy.add_sample(sample);
    sample.time += milliseconds(get_round_trip_ms(sample.window, previous_window));
    sample.validated_step_count += sample.window;
  }
  return max_window;
}

// In both tests a step takes 1 ms, so 128 steps are the most that add less than a twelfth of the timeout.
TEST(SlowStart, DoesNotTakeTheStartUpTimeForLatency) {
  EXPECT_EQ(
      find_max_window([](auto window, auto previous_window) { return window + (previous_window == 0 ? 200 : 10); }),
      128U);
}

TEST(SlowStart, DoesNotGrowOnARoundTripThatWaitedForTheSmallerWindow) {
  EXPECT_EQ(
      find_max_window([](auto window, auto previous_window) { return 10 + (window >= 64 ? previous_window : window); }),
      128U);
}

}  // namespace
}  // namespace rankscan::loop
