#include <csignal>

#include "job_output.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

bool is_process_running(const std::string& process) {
  const std::filesystem::path path = "/proc/" + process + "/exe";  // A zombie has no executable.
  std::error_code error;
  return std::filesystem::exists(path, error);
}

TEST(Launcher, LabelsLinesAndPassesArgumentsUnchanged) {
  const ProcessResult result =
      run_rankscan("run -n 2 --",
                   {"sh", "-c", R"(printf '%s/%s %s' $RANKSCAN_RANK $RANKSCAN_SIZE "$*")", "sh", "[a,b]", "-n", "--"});
  EXPECT_THAT(find_matches(result.standard_output, ".+"),
              testing::UnorderedElementsAre("[0] 0/2 [a,b] -n --", "[1] 1/2 [a,b] -n --"));
}

TEST(Launcher, RelaysALineThatEndsInACarriageReturnAtOnce) {
  Subprocess job(make_rankscan_command("run -n 1 --", {"sh", "-c", R"(printf 'a\r\n10%%\r'; exec sleep 600)"}));
  EXPECT_TRUE(wait_until([&] { return job.read_standard_output() == "[0] a\r\n[0] 10%\r"; }));
}

TEST(Launcher, RestartedRankZeroRereadsAFileAndFailsOnAPipe) {
  const TemporaryDirectory directory;
  const auto run_with_input = [&](const std::string& script) {
    std::vector<std::string> command = make_rankscan_command(
        "run -n 1 --max-restarts 1 --", {"sh", "-c", "cat; [ $RANKSCAN_RESTART_COUNT = 1 ] || kill -9 $$"});
    command.insert(command.begin(), {"sh", "-c", script, directory.get_path() / "input"});
    return Subprocess(command).wait();
  };
  EXPECT_EQ(run_with_input(R"(echo a > "$0"; "$@" < "$0")").standard_output, "[0] a\n[0] a\n");
  const ProcessResult result = run_with_input(R"(echo a | "$@")");
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("input of the launcher that cannot be repeated"));
}

TEST(Launcher, ReturnsTheStatusOfTheFailedRank) {
  const ProcessResult result =
      run_rankscan("run -n 3 --virtual-nodes 3 --", {"sh", "-c", "exit $((RANKSCAN_RANK % 2 * 7))"});
  EXPECT_EQ(result.exit_status, 7);
  EXPECT_THAT(result.standard_error, HasSubstr("rank 1 exited with status 7"));
}

TEST(Launcher, ReportsInvalidCommands) {
  EXPECT_EQ(run_rankscan("run -n 2 -- ./no-such-program").exit_status, 127);
  EXPECT_THAT(run_job("-n 2 --virtual-nodes 3").standard_error, HasSubstr("3 hosts need at least as many ranks"));
  EXPECT_THAT(run_job("-n 2 --timeout 5").standard_error, HasSubstr("--timeout: expected a duration with a unit"));
}

TEST(Launcher, RunsEveryLayoutWithSubCommunicators) {
  for (const std::string layout :
       {"", "--flat", "--virtual-nodes 3", "--virtual-nodes 3 --link-loss 5 --link-delay 200us"}) {
    expect_finished(run_job("-n 7 --timeout 30s " + layout, {"split=2"}), 7);
  }
}

TEST(Launcher, TwoJobsRunAtOnce) {
  Subprocess first(make_run_command("-n 4 --virtual-nodes 2 --timeout 30s", {"steps=2000"}));
  expect_finished(run_job("-n 4 --virtual-nodes 2 --timeout 30s", {"steps=2000"}), 4);
  expect_finished(first.wait(), 4);
}

ProcessResult run_job_in_shell(const std::string& prefix, const std::string& options) {
  std::vector<std::string> command = make_run_command(options);
  command.insert(command.begin(), {"sh", "-c", prefix + R"( "$@")", "sh"});
  return Subprocess(command).wait();
}

TEST(Launcher, RaisesTheSoftDescriptorLimitAndReportsTheHardOne) {
  expect_finished(run_job_in_shell("ulimit -Sn 64; exec", "-n 128 --timeout 30s"), 128);
  const ProcessResult result = run_job_in_shell("ulimit -n 64; exec", "-n 128");
  EXPECT_EQ(result.exit_status, 1);
  const auto required = find_matches(result.standard_error, R"(require (\d+) file descriptors.* is 64)");
  ASSERT_THAT(required, SizeIs(1)) << result;
  expect_finished(run_job_in_shell("ulimit -n " + required[0] + "; exec", "-n 128 --timeout 30s"), 128);
}

TEST(Launcher, EightRanksShareOneCore) {
  const ProcessResult result = run_job("-n 8 --cores 1 --timeout 30s", {"steps=1000"});
  expect_finished(result, 8);
  EXPECT_THAT(find_matches(result.standard_output, "cores=1 "), SizeIs(8));
}

TEST(Launcher, RefusesAProcessThatIsNotARank) {
  Subprocess job(make_rankscan_command("run -n 1 --", {"sh", "-c", "echo agent=$RANKSCAN_AGENT; sleep 60"}));
  ASSERT_TRUE(wait_for_matches(job, "agent=.*\n", 1));
  const std::string name = find_matches(job.read_standard_output(), "agent=(.*)")[0];
  Subprocess other({get_program_path("recovering_rank")}, {"RANKSCAN_AGENT=" + name, "RANKSCAN_RANK=0"});
  EXPECT_THAT(other.wait().standard_output, HasSubstr("was not started as rank 0 of this job"));
}

class LauncherSignal : public testing::TestWithParam<int> {};

void expect_no_orphan(Subprocess& job, int signal) {
  const std::vector<std::string> processes = find_matches(job.read_standard_output(), R"((?:pid|agent)=(\d+))");
  ::kill(job.get_pid(), signal);
  EXPECT_EQ(job.wait().exit_status, 128 + signal);
  EXPECT_TRUE(wait_until([&] { return std::ranges::none_of(processes, is_process_running); }));
}

// Rank 3 never connects, so the other ranks stay in connect().
TEST_P(LauncherSignal, LeavesNoOrphanDuringStartUp) {
  const std::string script = "echo pid=$$ agent=$PPID; [ $RANKSCAN_RANK = 3 ] && exec sleep 600; exec $0";
  Subprocess job(make_rankscan_command("run -n 4 --virtual-nodes 2 --max-restarts 5 --",
                                       {"sh", "-c", script, get_program_path("recovering_rank")}));
  ASSERT_TRUE(wait_for_matches(job, "pid.*\n", 4));
  expect_no_orphan(job, GetParam());
}

TEST_P(LauncherSignal, LeavesNoOrphanDuringScans) {
  Subprocess job(make_run_command("-n 4 --virtual-nodes 2 --max-restarts 5", {"steps=1000000000"}));
  ASSERT_TRUE(wait_for_matches(job, "connected.*\n", 4));
  expect_no_orphan(job, GetParam());
}

TEST_P(LauncherSignal, LeavesNoOrphanAmongChildrenThatIgnoreSignals) {
  Subprocess job(
      make_rankscan_command("run -n 2 --", {"sh", "-c", "trap '' INT TERM; sleep 600 & echo pid=$! pid=$$; wait"}));
  ASSERT_TRUE(wait_for_matches(job, "pid.*\n", 2));
  expect_no_orphan(job, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Signals, LauncherSignal, testing::Values(SIGINT, SIGKILL));

}  // namespace
}  // namespace rankscan::test
