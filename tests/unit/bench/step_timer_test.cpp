#include "common/step_timer.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace rankscan::apps {
namespace {

TEST(Latency, UsesNearestRankPercentilesAndTheLoopTime) {
  std::vector<float> durations_us(200);
  std::iota(durations_us.rbegin(), durations_us.rend(), 1.0F);
  const Latency latency = compute_latency(0.5, 200, durations_us);
  EXPECT_DOUBLE_EQ(latency.mean_us, 2500);
  EXPECT_EQ(latency.p50_us, 100);
  EXPECT_EQ(latency.p99_us, 198);
  EXPECT_EQ(latency.max_us, 200);
}

TEST(Latency, IsZeroWithoutSteps) { EXPECT_EQ(compute_latency(1, 0, {}).mean_us, 0); }

TEST(StepTimer, StartDiscardsEarlierSteps) {
  StepTimer timer(1);
  timer.record_step();
  timer.start();
  timer.record_step();
  timer.record_step();
  timer.stop();
  EXPECT_EQ(timer.get_step_durations_us().size(), 2U);
}

TEST(StepTimer, KeepsABoundedSampleThatCoversAllStepsEvenly) {
  constexpr std::uint64_t kStepCount = 100 * StepTimer::kMaxSampleCount;
  StepTimer timer(kStepCount);
  timer.set_next_step(kStepCount / 4 * 3);
  timer.record_steps(kStepCount);
  timer.stop();
  std::vector<float> durations_us = timer.get_step_durations_us();
  EXPECT_LE(durations_us.size(), StepTimer::kMaxSampleCount);
  std::erase(durations_us, 0.0F);
  EXPECT_NEAR(static_cast<double>(durations_us.size()) / StepTimer::kMaxSampleCount, 0.25, 0.02);
  EXPECT_EQ(timer.get_step_count(), kStepCount / 4);
}

}  // namespace
}  // namespace rankscan::apps
