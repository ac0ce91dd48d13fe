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

}  // namespace
}  // namespace rankscan::test
