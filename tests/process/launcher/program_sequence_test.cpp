// Each rank runs a script that starts several programs in turn. A recovery never pairs two different ones.
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <memory>

#include "job_output.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

// `script` calls the program as "$0". `set_fault NAME=VALUE` passes RECOVERING_RANK_NAME to the following runs in a
// file, so that their environment is unchanged. `set_fault` alone removes it. `setup` precedes the launcher.
ProcessResult run_script(const std::string& options, const std::string& script, const std::string& setup = "true") {
  const TemporaryDirectory directory;
  const std::string prologue = R"(export RECOVERING_RANK_VARIABLE_FILE="$1/$RANKSCAN_RANK"
      set_fault() { echo "RECOVERING_RANK_$1" >"$RECOVERING_RANK_VARIABLE_FILE"; }
      )";
  std::vector<std::string> command =
      make_rankscan_command("run -n 3 --timeout 30s " + options + " --",
                            {"sh", "-c", prologue + script, get_program_path("recovering_rank"), directory.get_path()});
  command.insert(command.begin(), {"sh", "-c", setup + R"( && exec "$@")", "sh"});
  return Subprocess(command).wait();
}

void expect_refusal(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_output, HasSubstr("the ranks run different programs of their script"));
}

void expect_two_runs(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(find_matches(result.standard_output, "finished recoveries").size(), 6U) << result;
}

// The agent has no descriptors left to watch exits, and so acts as before Linux 6.15.
constexpr const char* kHideExitStatuses = "ulimit -n 70";

using ProgramSequence = testing::TestWithParam<std::string>;

TEST_P(ProgramSequence, ARankThatContinuesWithTheNextProgramJoinsNoRecoveryOfTheFirst) {
  expect_refusal(run_script(GetParam(), R"("$0" fault=kill victim=1 recoveries=1 || "$0" steps=10)"));
}

TEST_P(ProgramSequence, ARestartedRankInTheFirstProgramJoinsNoRecoveryOfTheSecond) {
  expect_refusal(run_script(GetParam() + " --max-restarts 1",
                            R"("$0" steps=10 && "$0" fault=kill victim=1 faults=2 recoveries=2)"));
}

// Both runs have one command line. Rank 1 is killed in the second run, and its restart executes the first.
// `first_prefix` and `second_prefix` precede the commands, and may use the directory "$1".
ProcessResult restart_in_second_run(const std::string& options, const std::string& first_prefix,
                                    const std::string& second_prefix) {
  const TemporaryDirectory directory;
  const std::string script = R"(touch "$1/first" "$1/second"; )" + first_prefix + R"("$0" victim=1 faults=2 || exit
      [ "$RANKSCAN_RESTART_COUNT" = 0 ] || exit 0
      export RECOVERING_RANK_FAULT=kill; )" +
                             second_prefix + R"("$0" victim=1 faults=2)";
  return run_rankscan("run -n 3 --timeout 30s --max-restarts 1 " + options + " --",
                      {"sh", "-c", script, get_program_path("recovering_rank"), directory.get_path()});
}

TEST_P(ProgramSequence, ARestartedRankJoinsNoRunWithAnotherStandardInput) {
  expect_refusal(restart_in_second_run(GetParam(), R"(<"$1/first" )", R"(<"$1/second" )"));
}

// The agent sees the same as for a program that has read and closed its standard input before connect().
TEST_P(ProgramSequence, ARestartedRankJoinsNoRunWhoseStandardInputIsClosed) {
  expect_refusal(restart_in_second_run(GetParam(), "<&- ", "<&- "));
}

TEST_P(ProgramSequence, ARestartedRankJoinsNoRunThatHasReopenedItsStandardInput) {
  expect_refusal(restart_in_second_run(GetParam(), R"(run() { "$@" stdin=/dev/null; }; <"$1/first" run )",
                                       R"(<"$1/second" run )"));
}

TEST_P(ProgramSequence, AScriptMayRetryAProgramThatReopensItsStandardInput) {
  const std::string program = R"("$0" fault=kill victim=1 recoveries=1 stdin=/dev/zero)";
  expect_finished(run_script(GetParam(), program + " || " + program), 3, 1);
}

// A shell's process substitution passes such an argument.
TEST_P(ProgramSequence, ARestartedRankJoinsNoRunWithAnotherFileAsADescriptorArgument) {
  expect_refusal(restart_in_second_run(GetParam(), R"(run() { "$@" unused=/dev/fd/9; }; 9<"$1/first" run )",
                                       R"(9<"$1/second" run )"));
}

TEST_P(ProgramSequence, ARestartedRankJoinsNoRunInAnotherWorkingDirectory) {
  expect_refusal(restart_in_second_run(GetParam(), "", R"(cd "$1" && )"));
}

TEST_P(ProgramSequence, ARestartedRankJoinsNoRunWithAnotherEnvironment) {
  expect_refusal(restart_in_second_run(GetParam(), "DAY=1 ", "DAY=2 "));
}

TEST_P(ProgramSequence, ARestartedRankJoinsNoRunWithOtherFileContents) {
  expect_refusal(restart_in_second_run(GetParam(), R"(<"$1/first" )", R"(echo 2 >"$1/first"; <"$1/first" )"));
}

// The library sees the same as in a Python program that reuses descriptor 0 before its import.
TEST_P(ProgramSequence, ARestartedRankJoinsNoRunThatReopensItsStandardInputBeforeItLoadsTheLibrary) {
  expect_refusal(
      restart_in_second_run(GetParam(), R"(run() { "$@" </dev/null; }; <"$1/first" run )", R"(<"$1/second" run )"));
}

TEST_P(ProgramSequence, ARestartedRankJoinsNoSecondRunAfterAFailedSubgroupCallInTheFirst) {
  expect_refusal(restart_in_second_run(GetParam(), "RECOVERING_RANK_FAILED_CALL=subgroup ", ""));
}

// The first run exits with status 1 after the failed call that `scope` selects. Rank 1 is killed in the retry.
ProcessResult restart_in_retry(const std::string& options, const std::string& scope,
                               const std::string& setup = "true") {
  return run_script(options + " --max-restarts 1", R"(
      set_fault FAILED_CALL=)" + scope + R"(
      [ "$RANKSCAN_RESTART_COUNT" != 0 ] || "$0" fault=kill victim=1 faults=2
      set_fault
      exec "$0" fault=kill victim=1 faults=2)",
                    setup);
}

TEST_P(ProgramSequence, ARestartedRankJoinsTheRetryAfterAWaitForAnEarlierRequest) {
  expect_finished(restart_in_retry(GetParam(), "request"), 3, 2);
}

TEST_P(ProgramSequence, ARestartedRankJoinsTheRetryAfterAPermanentFailure) {
  expect_finished(restart_in_retry(GetParam(), "job"), 3, 2);
}

TEST_P(ProgramSequence, ARetryBetweenTwoConnectionsFailsTheFirstCallOfTheSecond) {
  const ProcessResult result = run_script(GetParam(), R"(
      [ "$RANKSCAN_RANK" != 1 ] || { set_fault KILL_AFTER_CLOSE=1; "$0" connections=2 recover=0; set_fault; }
      "$0" connections=2 recover=0)");
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_EQ(find_matches(result.standard_output, "finished recoveries").size(), 3U) << result;
}

TEST_P(ProgramSequence, AScriptMayRepeatACommandLineAfterARestartInItsFirstRun) {
  const std::string program = R"("$0" fault=kill victim=1)";
  const ProcessResult result = run_script(GetParam() + " --max-restarts 1", program + " && " + program);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(find_matches(result.standard_output, "finished recoveries").size(), 6U) << result;
}

// Rank 1 is restarted, and the other ranks' programs exit after their failed call.
TEST_P(ProgramSequence, ARestartedRankJoinsTheRetryOfAllOtherRanks) {
  const std::string program = R"("$0" fault=kill victim=1 recover=0)";
  expect_finished(run_script(GetParam() + " --max-restarts 1",
                             program + R"( || { [ "$RANKSCAN_RANK" != 1 ] || kill -KILL $$; )" + program + "; }"),
                  3, 1);
}

// The script of rank 1 retries in the first recovery, and rank 2 is restarted in the second.
TEST_P(ProgramSequence, ARestartedRankJoinsARunThatOneOtherRankHasRetried) {
  expect_finished(run_script(GetParam() + " --max-restarts 1", R"(
      run() { "$0" fault=kill victim=1 faults=2 victim_stride=1; }
      run || { [ "$RANKSCAN_RANK" = 1 ] || kill -KILL $$; run; })"),
                  3, 2);
}

// Rank 0 alone inherits the launcher's standard input in the second run.
TEST_P(ProgramSequence, AScriptMaySkipAFinishedRunIfTheLauncherHasAStandardInput) {
  const std::string script = R"([ "$RANKSCAN_RESTART_COUNT" != 0 ] || "$0" <"$0" || exit
      "$0" fault=kill victim=1 faults=2)";
  std::vector<std::string> command =
      make_rankscan_command("run -n 3 --timeout 30s --max-restarts 1 " + GetParam() + " --",
                            {"sh", "-c", script, get_program_path("recovering_rank")});
  command.insert(command.begin(), {"sh", "-c", R"(echo | "$@")", "sh"});
  expect_finished(Subprocess(command).wait(), 3, 2);
}

TEST_P(ProgramSequence, AScriptMayRetryItsProgramWithAStandardInputForEachRank) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "input$RANKSCAN_RANK";
  const std::string program = R"("$0" fault=kill victim=1 recoveries=1 <)" + path;
  expect_finished(run_script(GetParam(), "touch " + path + "; " + program + " || " + program), 3, 1);
}

TEST_P(ProgramSequence, AScriptMayRetryItsProgram) {
  const std::string program = R"("$0" fault=kill victim=1 recoveries=1)";
  expect_finished(run_script(GetParam(), program + " || " + program), 3, 1);
}

TEST_P(ProgramSequence, RanksWithTheirOwnArgumentsMayBeRestarted) {
  expect_finished(run_script(GetParam() + " --max-restarts 1",
                             R"("$0" fault=kill victim=1 recoveries=1 unused=$RANKSCAN_RANK$RANKSCAN_RESTART_COUNT)"),
                  3, 1);
}

// The agent is stopped from before the rank connects until after it has been killed.
TEST_P(ProgramSequence, AProcessThatDiesBeforeTheAgentReadsItsRequestIsNoProgram) {
  const ProcessResult result = run_script(GetParam() + " --max-restarts 1", R"(
      if [ "$RANKSCAN_RANK $RANKSCAN_RESTART_COUNT" = "1 0" ]; then
        sleep 0.3; kill -STOP $PPID; (sleep 0.5; kill -KILL $$; sleep 0.1; kill -CONT $PPID) &
      fi
      exec "$0" unused=$RANKSCAN_RANK)");
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(find_matches(result.standard_output, "finished recoveries").size(), 3U) << result;
}

TEST_P(ProgramSequence, ARankThatContinuesWithAnotherEnvironmentJoinsNoRecoveryOfTheFirstRun) {
  const ProcessResult result =
      run_script(GetParam(), R"(DAY=1 "$0" fault=kill victim=1 || DAY=2 "$0" fault=kill victim=1)");
  expect_refusal(result);
  EXPECT_THAT(result.standard_output, testing::Not(HasSubstr("finished recoveries")));
}

TEST_P(ProgramSequence, ARestartedRankJoinsNoSecondRunAfterAnIgnoredFailure) {
  const ProcessResult result = run_script(GetParam() + " --max-restarts 1", R"(
      [ "$RANKSCAN_RESTART_COUNT" = 0 ] || DAY=1 exec "$0" fault=kill victim=1 faults=2
      DAY=1 RECOVERING_RANK_FAILED_CALL=job "$0" fault=kill victim=1 faults=2
      DAY=2 exec "$0" fault=kill victim=1 faults=2)");
  expect_refusal(result);
  EXPECT_THAT(result.standard_output, testing::Not(HasSubstr("finished recoveries")));
}

TEST_P(ProgramSequence, ARetryMayAddTheResumeOption) {
  expect_finished(run_script(GetParam(), R"("$0" fault=kill victim=1 || "$0" fault=kill victim=1 --resume)"), 3, 1);
}

TEST_P(ProgramSequence, AScriptMaySkipAFinishedRunThatLacksTheResumeOption) {
  const std::string script = R"([ "$RANKSCAN_RESTART_COUNT" != 0 ] || "$0" victim=1 faults=2 >/dev/null || exit
      set_fault FAULT=kill; "$0" victim=1 faults=2 --resume)";
  expect_finished(run_script(GetParam() + " --max-restarts 1", script), 3, 2);
}

TEST_P(ProgramSequence, ARestartedRankAndTheRetriesMayAllAddTheResumeOption) {
  const std::string script = R"(run() { "$0" fault=kill victim=1 faults=2 recover=0 "$@"; }
      [ "$RANKSCAN_RESTART_COUNT" != 0 ] || { "$0" && run; [ "$RANKSCAN_RANK" != 1 ] || kill -9 $$; } >/dev/null
      run --resume)";
  expect_finished(run_script(GetParam() + " --max-restarts 1", script), 3, 2);
}

TEST_P(ProgramSequence, ARestartedRankJoinsNoRetryThatHasTheCommandLineOfAnEarlierRun) {
  expect_refusal(run_script(GetParam() + " --max-restarts 1", R"(run() { "$0" victim=1 faults=2 recover=0 "$@"; }
      run --resume || exit
      set_fault FAULT=kill; run; [ "$RANKSCAN_RANK" != 1 ] || kill -9 $$
      run --resume)"));
}

// Bash changes SHLVL and _ when it replaces itself.
TEST_P(ProgramSequence, BashMayReplaceItselfWithTheRetry) {
  expect_finished(run_script(GetParam(), R"(exec bash -c '"$@" || exec "$@"' bash "$0" fault=kill victim=1)"), 3, 1);
}

TEST_P(ProgramSequence, OneRankMayChangeItsArgumentsWhileTheOthersRepeatTheirs) {
  const std::string script = R"(for day in 1 2; do "$0" unused=$((RANKSCAN_RANK == 0 ? day : 0)) || exit; done)";
  expect_two_runs(run_script(GetParam(), script));
  expect_two_runs(run_script(GetParam(), script, kHideExitStatuses));
}

TEST_P(ProgramSequence, AllRanksMayContinueAfterOneHasExitedWithAnError) {
  expect_two_runs(run_script(GetParam(), R"([ "$RANKSCAN_RANK" != 1 ] || set_fault FINAL_FAULT=exit
      DAY=1 "$0" unused=$RANKSCAN_RANK; set_fault; DAY=2 "$0" unused=$RANKSCAN_RANK)"));
}

TEST_P(ProgramSequence, AScriptMayRetryItsProgramIfExitStatusesAreUnknown) {
  const std::string program = R"("$0" fault=kill victim=1 recover=0)";
  expect_finished(run_script(GetParam(), program + " || " + program, kHideExitStatuses), 3, 1);
}

TEST_P(ProgramSequence, ARestartedRankJoinsNoSecondRunIfExitStatusesAreUnknown) {
  expect_refusal(run_script(GetParam() + " --max-restarts 1",
                            R"("$0" victim=1 faults=2 && set_fault FAULT=kill && "$0" victim=1 faults=2)",
                            kHideExitStatuses));
}

TEST_P(ProgramSequence, AScriptMayRetryAProgramWithItsOwnArguments) {
  const std::string program = R"("$0" fault=kill victim=1 unused=$RANKSCAN_RANK)";
  expect_finished(run_script(GetParam(), program + " || " + program), 3, 1);
}

INSTANTIATE_TEST_SUITE_P(Hosts, ProgramSequence, testing::Values("", "--virtual-nodes 3"),
                         [](const auto& test) { return test.param.empty() ? "One" : "Three"; });

// These need the exit statuses of the scripts' processes.
class ScriptExitStatus : public ProgramSequence {
 protected:
  void SetUp() override {
    if (::strverscmp(read_file("/proc/sys/kernel/osrelease").c_str(), "6.15") < 0)
      GTEST_SKIP() << "not applicable: the kernel does not keep the exit status of a reaped process";
  }
};

// Rank 1 has a fault of `kind` after closing the communicator of its first run. `body` runs for two values of $day.
ProcessResult fail_after_last_call(const std::string& options, const std::string& kind, const std::string& body,
                                   const std::string& setup = "true") {
  return run_script(options,
                    R"([ "$RANKSCAN_RANK" != 1 ] || set_fault FINAL_FAULT=)" + kind + "; for day in 1 2; do " + body +
                        " || exit; done",
                    setup);
}

void expect_refusal_after_first_run(const ProcessResult& result) {
  expect_refusal(result);
  EXPECT_EQ(find_matches(result.standard_output, "finished recoveries").size(), 3U) << result;
}

TEST_P(ScriptExitStatus, ARetryAfterTheLastCallJoinsNoSecondRun) {
  for (const char* kind : {"kill", "exit"}) {
    for (const std::string run : {R"("$0")", R"(DAY=$day "$0")", R"("$0" unused=$day)"}) {
      SCOPED_TRACE(kind + (" " + run));
      expect_refusal_after_first_run(fail_after_last_call(GetParam(), kind, "run() { " + run + "; }; run || run"));
    }
  }
}

TEST_P(ScriptExitStatus, ARetryWithOtherArgumentsAfterAKillJoinsNoSecondRun) {
  expect_refusal_after_first_run(
      fail_after_last_call(GetParam(), "kill", R"("$0" unused=$day || "$0" unused=resume$day)"));
}

TEST_P(ScriptExitStatus, ARestartedRankJoinsTheRetryAfterAnAgreedFailure) {
  expect_finished(restart_in_retry(GetParam(), "agreed"), 3, 2);
}

TEST_P(ScriptExitStatus, OneRankMayUseAProcessForEachConnection) {
  for (const std::string runs : {R"("$0" && "$0")", R"("$0" unused=1 && "$0" unused=2)"}) {
    expect_two_runs(
        run_script(GetParam(), R"([ "$RANKSCAN_RANK" = 0 ] || exec "$0" connections=2 recover=0; )" + runs));
  }
}

INSTANTIATE_TEST_SUITE_P(Hosts, ScriptExitStatus, testing::Values("", "--virtual-nodes 3"),
                         [](const auto& test) { return test.param.empty() ? "One" : "Three"; });

// Each rank is a host of its own. The next program of rank 2 starts a new agent, which has counted no earlier one.
TEST(ForeignProgramSequence, TheNextProgramJoinsNoRecoveryOfTheFirstAfterItsAgentWasKilled) {
  const TemporaryDirectory directory;
  const std::string key_file = create_key_file(directory);
  const auto start_rank = [&](const std::string& rank, const std::string& argument) {
    return std::make_unique<Subprocess>(
        std::vector<std::string>{get_program_path("recovering_rank"), argument},
        std::vector<std::string>{"RANK=" + rank, "GROUP_RANK=" + rank, "WORLD_SIZE=3", "LOCAL_RANK=0",
                                 "LOCAL_WORLD_SIZE=1", "MASTER_ADDR=" + make_rendezvous(),
                                 "RANKSCAN_RENDEZVOUS=" + make_rendezvous(), "RANKSCAN_TIMEOUT=30s",
                                 "RANKSCAN_KEY_FILE=" + key_file});
  };
  const std::array ranks = {start_rank("0", "recoveries=1"), start_rank("1", "recoveries=1"),
                            start_rank("2", "recoveries=1")};
  for (const auto& rank : ranks) ASSERT_TRUE(wait_for_matches(*rank, "connected", 1));
  const ProcessResult sockets =
      Subprocess({"ss", "-uanp", "src", make_rendezvous().substr(0, make_rendezvous().find(':'))}).wait();
  const std::vector<std::string> agents = find_matches(sockets.standard_output, R"(agent",pid=(\d+))");
  const auto agent = std::ranges::find_if(agents, [](const std::string& process) {
    return read_file("/proc/" + process + "/environ").find("GROUP_RANK=2") != std::string::npos;
  });
  ASSERT_NE(agent, agents.end()) << sockets;
  ::kill(std::stoi(*agent), SIGKILL);
  ::kill(ranks[2]->get_pid(), SIGKILL);
  ranks[2]->wait();
  expect_refusal(start_rank("2", "steps=10")->wait());
  expect_refusal(ranks[0]->wait());
}

// Nothing distinguishes this from a script that gives rank 1 its own arguments.
TEST(KnownIssueProgramSequence, AProgramThatFailsBeforeConnectIsNotReplacedByTheNextOne) {
  const ProcessResult result = run_script("", R"(
      if [ "$RANKSCAN_RANK" = 1 ]; then false; else "$0" unused=first; fi || "$0" unused=second)");
  ASSERT_TRUE(result.exit_status == 0 || result.exit_status == 1) << result;
  const std::size_t success_count = find_matches(result.standard_output, "finished recoveries").size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(success_count, 0U), "success_count");
}

// The second run stands for one with other file contents. Nothing distinguishes it from a retry.
TEST(KnownIssueProgramSequence, ARankThatContinuesWithOtherFileContentsJoinsNoRecoveryOfTheFirstRun) {
  const ProcessResult result = run_script("", R"(input="$1/input$RANKSCAN_RANK"
      for day in 1 2; do echo $day >"$input"; "$0" fault=kill victim=1 <"$input" && exit; done)");
  ASSERT_TRUE(result.exit_status == 0 || result.exit_status == 1) << result;
  const std::size_t success_count = find_matches(result.standard_output, "finished recoveries").size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(success_count, 0U), "success_count");
}

// The script of rank 1 repeats day 1, although its process has succeeded. Nothing distinguishes that from day 2.
TEST(KnownIssueProgramSequence, ARetryOfASuccessfulProcessJoinsNoSecondRun) {
  const ProcessResult result = run_script("", R"(
      if DAY=1 "$0" && [ "$RANKSCAN_RANK" != 1 ]; then DAY=2 "$0"; else DAY=1 "$0"; fi)");
  const std::size_t success_count = find_matches(result.standard_output, "finished recoveries").size();
  ASSERT_TRUE(success_count == 3 || success_count == 6) << result;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(success_count, 3U), "success_count");
}

TEST(KnownIssueProgramSequence, ARetryAfterTheLastCallJoinsNoSecondRunIfExitStatusesAreUnknown) {
  const ProcessResult result = fail_after_last_call(
      "", "kill", R"("$0" unused=$day || { set_fault; exec "$0" unused=$day; })", kHideExitStatuses);
  const std::size_t success_count = find_matches(result.standard_output, "finished recoveries").size();
  ASSERT_TRUE(success_count == 3 || success_count == 6) << result;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(success_count, 3U), "success_count");
}

// The successful call after the subgroup's failure makes the first run look finished.
TEST(KnownIssueProgramSequence, ARestartedRankJoinsTheRetryAfterAnAgreedFailureIfExitStatusesAreUnknown) {
  const ProcessResult result = restart_in_retry("", "agreed", kHideExitStatuses);
  if (result.exit_status != 0) {
    EXPECT_THAT(result.standard_error, testing::HasSubstr("repeats a command line"));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0), "exit_status");
}

TEST(KnownIssueProgramSequence, OneRankMayUseAProcessForEachConnectionIfExitStatusesAreUnknown) {
  const ProcessResult result =
      run_script("", R"([ "$RANKSCAN_RANK" = 0 ] || exec "$0" connections=2; "$0" && "$0")", kHideExitStatuses);
  expect_two_runs(result);
  const std::size_t failure_count = find_matches(result.standard_output, "rank 0 was restarted").size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0U), "failure_count");
}

// Nothing distinguishes this retry from a second run with another DAY.
TEST(KnownIssueProgramSequence, ARetryMayExportItsAttemptNumber) {
  const ProcessResult result =
      run_script("", R"(ATTEMPT=1 "$0" fault=kill victim=1 || ATTEMPT=2 "$0" fault=kill victim=1)");
  if (result.exit_status != 0) {
    EXPECT_THAT(result.standard_error, testing::HasSubstr("with an unchanged environment"));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0), "exit_status");
}

}  // namespace
}  // namespace rankscan::test
