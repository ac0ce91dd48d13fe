#include <csignal>

#include "job_output.hpp"
#include "system/process_info.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

struct HangCase {
  std::string fault;
  std::string process_name;
};

void PrintTo(const HangCase& hang, std::ostream* stream) { *stream << hang.fault; }

class HungProcess : public testing::TestWithParam<HangCase> {
 protected:
  static ProcessResult run_with_fault(const std::string& options) {
    return run_job("-n 6 --virtual-nodes 3 " + options, {"fault=" + GetParam().fault, "victim=3", "recoveries=1"});
  }
};

TEST_P(HungProcess, IsKilledAndRestarted) {
  const ProcessResult result = run_with_fault("--max-restarts 1 --kill-after 3s");
  expect_finished(result, 6, 1);
  EXPECT_THAT(result.standard_error, HasSubstr(GetParam().process_name + " was stopped or hung for 3s (--kill-after)"));
}

TEST_P(HungProcess, IsRestartedBeforeTheRecoveryWouldFail) {
  expect_finished(run_with_fault("--max-restarts 1 --recover-timeout 8s"), 6, 1);
}

TEST_P(HungProcess, FailsTheJobWithItsNameIfItMayNotBeRestarted) {
  const ProcessResult result = run_with_fault("--max-restarts 1 --kill-after never --recover-timeout 3s");
  EXPECT_FALSE(result.has_timed_out);
  EXPECT_NE(result.exit_status, 0);
  EXPECT_THAT(result.standard_error, testing::ContainsRegex("the job failed: .*" + GetParam().process_name));
}

INSTANTIATE_TEST_SUITE_P(Faults, HungProcess,
                         testing::Values(HangCase{"stop", "rank 3"}, HangCase{"hang", "rank 3"},
                                         HangCase{"stop-agent", "the agent of host 1"}));

TEST(JobControl, SuspendingTheLauncherSuspendsItsRanks) {
  Subprocess job(make_run_command("-n 2 --timeout none", {"steps=1000000000"}));
  ASSERT_TRUE(wait_for_matches(job, "connected.*\n", 2));
  const pid_t rank = std::stoi(find_matches(job.read_standard_output(), R"(pid=(\d+))")[0]);
  ::kill(job.get_pid(), SIGTSTP);
  EXPECT_TRUE(wait_until([&] { return is_process_stopped(rank) && is_process_stopped(job.get_pid()); }));
  ::kill(job.get_pid(), SIGCONT);
  EXPECT_TRUE(wait_until([&] { return !is_process_stopped(rank); }));
}

TEST(JobControl, GracePeriodBoundsTheTimeAfterSigterm) {
  for (const auto& [options, is_saved] : {std::pair{"", true}, std::pair{"--grace-period 100ms", false}}) {
    const std::string script =
        std::string("trap 'sleep ") + (is_saved ? "5" : "20") + "; echo saved' TERM; sleep 600 & echo ready; wait";
    Subprocess job(make_rankscan_command(std::string("run -n 1 ") + options + " --", {"sh", "-c", script}));
    ASSERT_TRUE(wait_for_matches(job, "ready", 1));
    ::kill(job.get_pid(), SIGTERM);
    EXPECT_EQ(find_matches(job.wait().standard_output, "saved").size(), is_saved ? 1U : 0U) << options;
  }
}

}  // namespace
}  // namespace rankscan::test
