// Under another launcher, each connect() has agents of its own, which may overlap with those of the previous one.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <memory>

#include "job_output.hpp"

namespace rankscan::test {
namespace {

// Four ranks, placed round-robin on `host_count` hosts, run `script`, which calls the program as "$0".
std::vector<std::unique_ptr<Subprocess>> start_ranks(const TemporaryDirectory& directory, int host_count,
                                                     const std::string& script) {
  constexpr int kRankCount = 4;
  const std::string key_file = create_key_file(directory);
  std::vector<std::unique_ptr<Subprocess>> ranks(kRankCount);
  for (int rank = 0; rank < kRankCount; ++rank) {
    ranks[rank] = std::make_unique<Subprocess>(
        std::vector<std::string>{"sh", "-c", script, get_program_path("reconnecting_rank")},
        std::vector<std::string>{fmt::format("RANK={}", rank), fmt::format("WORLD_SIZE={}", kRankCount),
                                 fmt::format("LOCAL_RANK={}", rank / host_count),
                                 fmt::format("LOCAL_WORLD_SIZE={}", kRankCount / host_count),
                                 fmt::format("GROUP_RANK={}", rank % host_count), "MASTER_ADDR=" + make_rendezvous(),
                                 "RANKSCAN_RENDEZVOUS=" + make_rendezvous(), "RANKSCAN_TIMEOUT=30s",
                                 "RANKSCAN_RECOVER_TIMEOUT=20s", "RANKSCAN_KEY_FILE=" + key_file});
  }
  return ranks;
}

void expect_success(int host_count, const std::string& script) {
  const TemporaryDirectory directory;
  for (const auto& rank : start_ranks(directory, host_count, script)) {
    const ProcessResult result = rank->wait();
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_EQ(find_matches(result.standard_output, "finished").size(), 1U) << result;
  }
}

TEST(RepeatedConnect, SeveralCommunicatorsAreOpenAtOnce) { expect_success(2, R"("$0" 3 keep)"); }

TEST(RepeatedConnect, SubgroupsLeaveTheLaterRendezvousPortsFree) { expect_success(2, R"("$0" 3 split)"); }

TEST(RepeatedConnect, TheAgentOfASecondHostOnRankZerosMachineLeavesThemFreeToo) {
  expect_success(2, R"("$0" 5 split)");
}

TEST(RepeatedConnect, TheNextOneBeginsWhileARankStillHasThePreviousOne) { expect_success(2, R"("$0" 3 late)"); }

TEST(RepeatedConnect, MoreCommunicatorsFollowEachOtherThanThereAreRendezvousPorts) {
  expect_success(4, R"("$0" 40 close)");
}

TEST(RepeatedConnect, TheSecondCommunicatorStaysOpenDuringMoreCallsThanThereAreRendezvousPorts) {
  expect_success(2, R"("$0" 36 second)");
}

TEST(RepeatedConnect, ACommunicatorOfABootstrapKeepsTheFirstRendezvousPort) {
  expect_success(2, R"(RANKSCAN_HOST=$GROUP_RANK "$0" 3 beside)");
}

TEST(RepeatedConnect, MoreOpenCommunicatorsThanRendezvousPortsAreRefused) {
  const TemporaryDirectory directory;
  for (const auto& rank : start_ranks(directory, 2, R"("$0" 34 keep)")) {
    EXPECT_THAT(rank->wait().standard_output, testing::HasSubstr("32 communicators of connect() are open"));
  }
}

TEST(RepeatedConnect, TwoCommunicatorsOfABootstrapAreOpen) {
  expect_success(2, R"(RANKSCAN_HOST=$GROUP_RANK "$0" 1 twice)");
}

// See journal/bugs/processes/repeated-connect.md. Ranks 2 and 3 keep the agents of call 2 running, whose port call 34
// has on rank 0.
TEST(KnownIssueRepeatedConnect, OnlySomeRanksKeepTheSecondCommunicatorOpenDuring32FurtherCalls) {
  const TemporaryDirectory directory;
  const auto ranks = start_ranks(directory, 2, R"("$0" 34 uneven)");
  const ProcessResult result = ranks[0]->wait();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, "is in use");
}

}  // namespace
}  // namespace rankscan::test
