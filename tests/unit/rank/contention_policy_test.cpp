#include "rank/contention_policy.hpp"

#include <gtest/gtest.h>

namespace rankscan::runtime {
namespace {

constexpr Nanoseconds kMillisecond = 1'000'000;

// A yield runs the core's other thread, if there is one, for `other_thread_ns`.
struct FakeScheduler final : Scheduler {
  Nanoseconds now = 1000 * kMillisecond;
  Nanoseconds other_thread_ns = 0;
  std::uint64_t preemption_count = 0;
  int yield_count = 0;

  std::uint64_t count_preemptions() override { return preemption_count; }
  Nanoseconds yield_core() override {
    ++yield_count;
    if (other_thread_ns != 0) ++preemption_count;
    return now += other_thread_ns;
  }
};

TEST(ContentionPolicy, YieldsOnAnExclusiveCoreOnlyInALongStall) {
  FakeScheduler scheduler;
  ContentionPolicy policy(scheduler);
  EXPECT_TRUE(policy.continue_spinning(scheduler.now, 1000));
  EXPECT_EQ(scheduler.yield_count, 0);
  EXPECT_TRUE(policy.continue_spinning(scheduler.now, kMillisecond / 2));
  EXPECT_EQ(scheduler.yield_count, 1);
}

TEST(ContentionPolicy, YieldsAtOnceUntilThePreemptionsEnd) {
  FakeScheduler scheduler;
  ContentionPolicy policy(scheduler);
  scheduler.preemption_count = 1;
  EXPECT_TRUE(policy.continue_spinning(scheduler.now, 0));
  EXPECT_TRUE(policy.is_core_shared());
  scheduler.now += 2 * kMillisecond;
  EXPECT_TRUE(policy.continue_spinning(scheduler.now, 0));
  EXPECT_FALSE(policy.is_core_shared());
  EXPECT_EQ(scheduler.yield_count, 1);
}

TEST(ContentionPolicy, SleepsOnceForEachSampleWithManyPreemptions) {
  FakeScheduler scheduler;
  ContentionPolicy policy(scheduler);
  scheduler.preemption_count = 100;
  EXPECT_FALSE(policy.continue_spinning(scheduler.now, 0));
  EXPECT_TRUE(policy.continue_spinning(scheduler.now, 0));
  EXPECT_EQ(scheduler.yield_count, 1);
}

TEST(ContentionPolicy, KeepsYieldingToOtherLanesButNotToABusyProcess) {
  FakeScheduler scheduler;
  ContentionPolicy policy(scheduler, 2 * kMillisecond);
  scheduler.other_thread_ns = 2 * kMillisecond;
  for (int poll = 0; poll < 100; ++poll) ASSERT_TRUE(policy.continue_spinning(scheduler.now, 10'000));
  EXPECT_EQ(scheduler.yield_count, 100);
  scheduler.other_thread_ns = 5 * kMillisecond;
  while (scheduler.yield_count < 200 && policy.continue_spinning(scheduler.now, 10'000)) {
  }
  EXPECT_LT(scheduler.yield_count, 200);
}

TEST(ContentionPolicy, SleepsForAPeriodIfYieldsKeepLastingATimeSlice) {
  FakeScheduler scheduler;
  ContentionPolicy policy(scheduler);
  scheduler.other_thread_ns = 3 * kMillisecond;
  while (scheduler.yield_count < 100 && policy.continue_spinning(scheduler.now, kMillisecond / 2)) {
  }
  EXPECT_GT(scheduler.yield_count, 1);
  EXPECT_LT(scheduler.yield_count, 100);
  scheduler.now += 1000 * kMillisecond;
  EXPECT_TRUE(policy.continue_spinning(scheduler.now, kMillisecond / 2));
}

}  // namespace
}  // namespace rankscan::runtime
