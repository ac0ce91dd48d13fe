#include "loop/speculation/timeout_history.hpp"

#include <gtest/gtest.h>

#include "loop/speculation/window_policy.hpp"

namespace rankscan::loop {
namespace {

TEST(TimeoutHistory, TimeoutsAtDifferentStepsLimitNothing) {
  TimeoutHistory history;
  history.add_timeout(1000, 1512, false);
  EXPECT_EQ(history.get_window_limit(1000), kNoWindowLimit);
  history.add_timeout(1512, 2024, false);
  EXPECT_EQ(history.get_window_limit(1512), kNoWindowLimit);
}

TEST(TimeoutHistory, RepeatedTimeoutsShrinkTheWindowToLockstep) {
  TimeoutHistory history;
  history.add_timeout(1000, 2024, false);
  std::uint64_t window = 1024;
  for (const std::uint64_t expected : {64, 4, 1, 1}) {
    history.add_timeout(1000, 1000 + window, false);
    window = history.get_window_limit(1000);
    EXPECT_EQ(window, expected);
  }
}

TEST(TimeoutHistory, ThePolicyRunsOnlyTheStepsOfAnOverrunInLockstep) {
  TimeoutHistory history;
  history.add_timeout(10'000, 10'500, true);
  WindowPolicy policy({.max_window = 512, .timeout = std::chrono::seconds(2)});
  std::uint64_t batch_count = 0;
  for (std::uint64_t step = 0; step < 20'000; ++batch_count) {
    const std::uint64_t window = policy.get_window();
    EXPECT_TRUE(window == 1 || step + window <= 10'000 || step >= 10'500) << "step " << step << ", window " << window;
    policy.add_sample({.window = window, .validated_step_count = step, .window_limit = history.get_window_limit(step)});
    step += window;
  }
  EXPECT_LT(batch_count, 600U);
}

}  // namespace
}  // namespace rankscan::loop
