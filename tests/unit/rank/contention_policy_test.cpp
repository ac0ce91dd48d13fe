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

// A yield lasts a time slice for each busy process on the core.
TEST(ContentionPolicy, SpendsLittleTimeInYieldsBesideAnyNumberOfBusyProcesses) {
  for (const Nanoseconds yield_ns : {3 * kMillisecond, 12 * kMillisecond, 30 * kMillisecond}) {
    FakeScheduler scheduler;
    ContentionPolicy policy(scheduler, kMillisecond);
    scheduler.other_thread_ns = yield_ns;
    constexpr Nanoseconds kDurationNs = 10'000 * kMillisecond;
    for (const Nanoseconds end = scheduler.now + kDurationNs; scheduler.now < end; scheduler.now += kMillisecond) {
      policy.continue_spinning(scheduler.now, 10'000);
    }
    EXPECT_LT(scheduler.yield_count * yield_ns, kDurationNs / 10) << yield_ns;

    scheduler.other_thread_ns = 0;
    scheduler.now += 1000 * kMillisecond;
    EXPECT_TRUE(policy.continue_spinning(scheduler.now, 10'000));
    scheduler.now += 100 * kMillisecond;
    scheduler.other_thread_ns = yield_ns;
    for (int poll = 0; poll < 2; ++poll) EXPECT_TRUE(policy.continue_spinning(scheduler.now, 10'000));
  }
}

struct FollowerCounts {
  int yield_count = 0;
  int timed_count = 0;
};

// Waits `wait_count` times as a follower does. One yield in `slow_period` lasts a time slice.
FollowerCounts wait_as_follower(ContentionPolicy& policy, FakeScheduler& scheduler, int wait_count, int slow_period) {
  FollowerCounts counts;
  for (int wait = 1; wait <= wait_count; ++wait, scheduler.now += 10'000) {
    scheduler.other_thread_ns = wait % slow_period == 0 ? 3 * kMillisecond : 1000;
    const Nanoseconds start_time = scheduler.now;
    const bool is_timed = policy.must_time_yield();
    if (is_timed && !policy.may_yield(start_time)) continue;
    const Nanoseconds resume_time = scheduler.yield_core();
    if (is_timed) policy.record_yield(start_time, resume_time);
    ++counts.yield_count;
    counts.timed_count += is_timed ? 1 : 0;
  }
  return counts;
}

TEST(ContentionPolicy, AFollowerStopsYieldingOnlyIfManyYieldsAreSlow) {
  FakeScheduler scheduler;
  ContentionPolicy policy(scheduler, 0, kBoundRankSeries);
  const FollowerCounts alone = wait_as_follower(policy, scheduler, 10'000, 20'000);
  EXPECT_EQ(alone.yield_count, 10'000);
  EXPECT_LT(alone.timed_count, 1000);
  EXPECT_EQ(wait_as_follower(policy, scheduler, 10'000, 101).yield_count, 10'000);
  EXPECT_LT(wait_as_follower(policy, scheduler, 10'000, 2).yield_count, 500);
}

}  // namespace
}  // namespace rankscan::runtime
