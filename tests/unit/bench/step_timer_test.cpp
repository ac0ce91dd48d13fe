#include "common/step_timer.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace rankscan::apps {
namespace {

TEST(Latency, UsesNearestRankPercentilesAndTheLoopTime) {
  std::vector<float> durations_us(200);
  std::iota(durations_us.rbegin(), durations_us.rend(), 1.0F);
  const Latency latency = compute_latency(0.5, durations_us);
  EXPECT_DOUBLE_EQ(latency.mean_us, 2500);
  EXPECT_EQ(latency.p50_us, 100);
  EXPECT_EQ(latency.p99_us, 198);
  EXPECT_EQ(latency.max_us, 200);
}

TEST(Latency, IsZeroWithoutSteps) { EXPECT_EQ(compute_latency(1, {}).mean_us, 0); }

TEST(StepTimer, StartDiscardsEarlierSteps) {
  StepTimer timer(1);
  timer.record_step();
  timer.start();
  timer.record_step();
  timer.record_step();
  timer.stop();
  EXPECT_EQ(timer.get_step_durations_us().size(), 2U);
}

}  // namespace
}  // namespace rankscan::apps
