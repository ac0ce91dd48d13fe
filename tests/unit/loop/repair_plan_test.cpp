#include "loop/repair/repair_plan.hpp"

#include <gmock/gmock.h>

namespace rankscan::loop {
namespace {

storage::RepairGroup make_group(std::uint32_t member_count, const std::vector<storage::StepRange>& ranges) {
  storage::RepairGroup group{.rank_count = 4096, .member_count = member_count};
  for (const storage::StepRange range : ranges) group.steps.insert(range);
  return group;
}

// In calls of `apply`.
std::vector<std::uint64_t> compute_loads(const RepairPlan& plan, std::span<const storage::RepairGroup> groups,
                                         std::size_t worker_count) {
  std::vector<std::uint64_t> loads(worker_count);
  for (const RepairTask& task : plan.tasks)
    loads.at(task.worker_index) += task.steps.get_length() * groups[task.group_index].member_count;
  return loads;
}

TEST(RepairPlan, OneLostHostIsDividedEquallyAmongAllCores) {
  const std::vector groups{make_group(65, {{0, 10'000}})};
  EXPECT_THAT(compute_loads(plan_repair(groups, 126, 8192), groups, 126), testing::Each(testing::Le(80 * 65)));
}

TEST(RepairPlan, EveryStepOfEveryGroupHasOneTaskAndNoWorkerHasTwiceTheMeanLoad) {
  const std::vector groups{make_group(513, {{0, 7000}}), make_group(65, {{80, 160}, {4000, 4001}}),
                           make_group(17, {{5, 9000}})};
  const RepairPlan plan = plan_repair(groups, 100, 1024);
  EXPECT_FALSE(plan.is_partial);
  std::vector<storage::StepSet> planned_steps(groups.size());
  for (const RepairTask& task : plan.tasks) {
    EXPECT_EQ(planned_steps[task.group_index].count_steps(task.steps), 0);
    planned_steps[task.group_index].insert(task.steps);
  }
  for (std::size_t index = 0; index < groups.size(); ++index) {
    EXPECT_TRUE(std::ranges::equal(planned_steps[index].get_ranges(), groups[index].steps.get_ranges()));
  }
  EXPECT_THAT(compute_loads(plan, groups, 100),
              testing::Each(testing::Le(2 * (513 * 7000 + 65 * 81 + 17 * 8995) / 100)));
}

TEST(RepairPlan, WorkersStartOneAfterTheOtherInTheFirstHalfOfTheRemainingSteps) {
  const RepairPlan plan = plan_repair(std::vector{make_group(65, {{0, 10'000}})}, 100, 1024);
  for (std::size_t index = 0; index < 100; ++index) {
    EXPECT_EQ(choose_start_delay(plan, index, 0), 0);
    EXPECT_EQ(choose_start_delay(plan, index, 2000), 10 * index);
    EXPECT_EQ(choose_start_delay(plan, index, 1'000'000), 50 * index);
  }
}

// 1,000 hosts have four ranks each. Every fifth of the first 800 is lost, and so are the last 50.
TEST(RepairPlan, OnlyTheLogOfTheLongGroupIsBroadcastAfterManyScatteredLosses) {
  std::vector<storage::RepairGroup> groups(160, make_group(5, {{0, 80'000}}));
  groups.push_back(make_group(201, {{0, 80'000}}));
  for (std::uint32_t index = 0; index < groups.size(); ++index) groups[index].reader_rank = 20 * index;
  const RepairPlan plan = plan_repair(groups, 790, 1024);
  EXPECT_FALSE(plan.is_partial);
  EXPECT_THAT(plan.local_group_indices, testing::AllOf(testing::SizeIs(160), testing::Each(testing::Lt(160))));
  EXPECT_THAT(plan.tasks, testing::AllOf(testing::SizeIs(testing::Gt(700)),
                                         testing::Each(testing::Field(&RepairTask::group_index, 160))));
}

TEST(RepairPlan, TheWorkersMemoryBoundsARound) {
  constexpr std::size_t kVectorBytes = 512 << 10;
  std::vector groups{make_group(1, {{0, 1'000'000}})};
  groups[0].rank_count = 2;
  const RepairPlan plan = plan_repair(groups, 2, kVectorBytes);
  EXPECT_TRUE(plan.is_partial);
  EXPECT_THAT(compute_loads(plan, groups, 2),
              testing::Each(
                  testing::AllOf(testing::Gt(0), testing::Le(kMaxTasksPerWorker * kMaxTaskStateBytes / kVectorBytes))));
}

}  // namespace
}  // namespace rankscan::loop
