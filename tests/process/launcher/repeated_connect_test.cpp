// Under another launcher, each connect() has agents of its own, which may overlap with those of the previous one.
#include <fmt/format.h>

#include <memory>

#include "job_output.hpp"

namespace rankscan::test {
namespace {

// Four ranks, placed round-robin on `host_count` hosts, run `script`, which calls the program as "$0".
void expect_success(int host_count, const std::string& script, std::size_t program_count = 1) {
  constexpr int kRankCount = 4;
  const TemporaryDirectory directory;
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
  for (const auto& rank : ranks) {
    const ProcessResult result = rank->wait();
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_EQ(find_matches(result.standard_output, "finished").size(), program_count) << result;
  }
}

TEST(RepeatedConnect, SeveralCommunicatorsAreOpenAtOnce) { expect_success(2, R"("$0" 3 keep)"); }

TEST(RepeatedConnect, SubgroupsLeaveTheLaterRendezvousPortsFree) { expect_success(2, R"("$0" 3 split)"); }

TEST(RepeatedConnect, TheNextOneBeginsWhileARankStillHasThePreviousOne) { expect_success(2, R"("$0" 3 late)"); }

TEST(RepeatedConnect, MoreCommunicatorsFollowEachOtherThanThereAreRendezvousPorts) {
  expect_success(4, R"("$0" 40 close)");
}

TEST(RepeatedConnect, TheNextProgramBeginsWhileARankIsStillInThePreviousOne) {
  for (const int host_count : {1, 2}) expect_success(host_count, R"("$0" 1 late && "$0" 1 close)", 2);
}

}  // namespace
}  // namespace rankscan::test
