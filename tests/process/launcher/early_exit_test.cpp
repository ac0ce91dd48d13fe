#include <csignal>

#include "job_output.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

ProcessResult run_exiting_ranks(const std::string& options, const std::string& action, const std::string& delay_ms) {
  return run_rankscan("run --timeout none " + options + " --", {get_program_path("exiting_rank"), action, delay_ms});
}

TEST(EarlyExit, CallAfterAPeerHasClosedFailsWithoutATimeout) {
  for (const std::string layout : {"", "--virtual-nodes 2", "--virtual-nodes 4", "--agreement none"}) {
    const ProcessResult result = run_exiting_ranks("-n 4 " + layout, "call", "0");
    EXPECT_THAT(find_matches(result.standard_output, "rank-failed: rank 1 closed"), SizeIs(3)) << layout << result;
  }
}

TEST(EarlyExit, DelayedCallFailsToo) {
  const ProcessResult result = run_exiting_ranks("-n 3 --virtual-nodes 3", "call", "1500");
  EXPECT_THAT(find_matches(result.standard_output, "rank-failed: rank 1 closed"), SizeIs(2)) << result;
}

TEST(EarlyExit, RanksThatCloseAtDifferentTimesReportNoFailure) {
  const ProcessResult result = run_exiting_ranks("-n 3 --virtual-nodes 3", "exit", "1500");
  EXPECT_EQ(result.exit_status, 0);
  EXPECT_THAT(result.standard_error, testing::Not(HasSubstr("failed")));
}

TEST(EarlyExit, LauncherExplainsWhyARankIsNotRestarted) {
  EXPECT_THAT(run_job("-n 2 --max-restarts 1 --timeout 30s", {"fault=throw", "victim=1"}).standard_error,
              HasSubstr("rank 1 exited with status 1, and is not restarted because it had closed its communicator"));
  const ProcessResult result = run_exiting_ranks("-n 2 --max-restarts 1", "kill", "2000");
  EXPECT_EQ(result.exit_status, 128 + SIGKILL);
  EXPECT_THAT(result.standard_error, HasSubstr("the job cannot recover after rank 1 exited with status 0"));
}

TEST(EarlyExit, RankThatStopsAfterItsLastCallDoesNotHangTheLauncher) {
  const ProcessResult result = run_exiting_ranks("-n 2 --max-restarts 1 --kill-after 2s", "stop", "0");
  EXPECT_EQ(result.exit_status, 128 + SIGKILL);
  EXPECT_THAT(result.standard_error, HasSubstr("the job failed: rank 0 was stopped or hung"));
}

}  // namespace
}  // namespace rankscan::test
