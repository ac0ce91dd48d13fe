#include "stage/assigned_tasks.hpp"

#include <gmock/gmock.h>

namespace rankscan::stage {
namespace {

using namespace std::chrono_literals;

// Host 0 is idle, and takes 0.3 s for a task. Host 1 is as fast, and host 2 takes 1.2 s.
class AssignedTasksTest : public testing::Test {
 protected:
  std::optional<std::size_t> find_slow_task(AssignedTasks::Duration now,
                                            TaskLocality own_locality = TaskLocality::kAvailable,
                                            TaskLocality other_locality = TaskLocality::kAvailable) const {
    const std::vector<std::vector<LocalityRun>> localities{
        {{2, own_locality}}, {{2, other_locality}}, {{2, other_locality}}};
    return tasks_.find_slow_task(0, now, costs_, times_, TaskDispatcher(costs_, localities));
  }

  std::vector<std::uint64_t> costs_{1, 1};
  std::vector<HostTimes> times_{{.busy_ns = 3'000'000'000, .finished_cost = 10},
                                {.busy_ns = 3'000'000'000, .finished_cost = 10},
                                {.busy_ns = 2'400'000'000, .finished_cost = 2}};
  AssignedTasks tasks_;
};

TEST_F(AssignedTasksTest, ATaskOfASlowHostIsRepeatedUnlessItEndsSoon) {
  tasks_.add_assignee(0, 1, 0s);
  tasks_.add_assignee(1, 2, 0s);
  EXPECT_EQ(find_slow_task(100ms), 1);
  tasks_.remove_task(0);
  EXPECT_EQ(find_slow_task(1000ms), std::nullopt);
}

TEST_F(AssignedTasksTest, ATaskOfAFastHostIsRepeatedOnceItIsOverdue) {
  tasks_.add_assignee(0, 1, 0s);
  EXPECT_EQ(find_slow_task(400ms), std::nullopt);
  EXPECT_EQ(find_slow_task(500ms), 0);
  EXPECT_EQ(find_slow_task(500ms, TaskLocality::kUnavailable), std::nullopt);
  EXPECT_EQ(find_slow_task(500ms, TaskLocality::kAvailable, TaskLocality::kPreferred), std::nullopt);
  EXPECT_EQ(find_slow_task(2s, TaskLocality::kAvailable, TaskLocality::kPreferred), 0);
}

TEST_F(AssignedTasksTest, ATaskHasAtMostTwoHostsAndWaitsAgainOnlyWithoutAny) {
  tasks_.add_assignee(0, 1, 0s);
  tasks_.add_assignee(0, 2, 1s);
  EXPECT_EQ(find_slow_task(10s), std::nullopt);
  EXPECT_FALSE(tasks_.remove_assignee(0, 1));
  EXPECT_EQ(find_slow_task(10s), 0);
  EXPECT_TRUE(tasks_.remove_assignee(0, 2));
  EXPECT_FALSE(tasks_.contains(0));
}

}  // namespace
}  // namespace rankscan::stage
