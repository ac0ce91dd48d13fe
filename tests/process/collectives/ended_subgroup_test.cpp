// A subgroup that a member has closed stays ended.
#include <gmock/gmock.h>

#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

TEST(EndedSubgroup, EveryRecoveryFailsWithoutWaitingForTheRecoverTimeout) {
  run_on_ranks("-n 2 --timeout none --recover-timeout 30s", [](Communicator& world) {
    std::optional<Communicator> subgroup = world.split(0);
    if (world.rank() == 0) subgroup.reset();
    // The agent disposes of the subgroup after the first recovery, and the job's recovery changes its placement.
    for (int attempt = 0; attempt < 3; ++attempt) {
      if (world.rank() == 1) {
        const Status status = subgroup.value().recover();
        EXPECT_EQ(status.code(), StatusCode::kUnavailable);
        EXPECT_THAT(status.message(), testing::HasSubstr("closed")) << attempt;
      }
      world.barrier().throw_if_failed();
      world.recover().throw_if_failed();
    }
  });
}

TEST(EndedSubgroup, ASubgroupSplitsAfterTheOtherRanksHaveClosedTheJob) {
  run_processes("-n 4 --virtual-nodes 2 --timeout 20s", [] {
    std::optional<Communicator> world = Communicator::connect();
    std::optional<Communicator> subgroup = world->split(world->rank() == 3 ? -1 : 0);
    if (!subgroup) return;
    ASSERT_THAT(world->barrier().message(), testing::HasSubstr("rank 3 closed"));
    EXPECT_TRUE(subgroup->split(0).value().barrier().ok());
  });
}

}  // namespace
}  // namespace rankscan::test
