// For each start of a rank one process connects, and all ranks run the same program.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include <csignal>
#include <memory>

#include "job_output.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr const char* kSecondProcess = "a second process has called connect() as rank";
constexpr const char* kDifferentPrograms = "the ranks run different programs";
constexpr const char* kLostEnvironment = "lacks the launcher's environment variables";

std::size_t count_finished_programs(const ProcessResult& result) {
  return find_matches(result.standard_output, "finished recoveries").size();
}

// `script` calls the program as "$0".
ProcessResult run_script(const std::string& options, const std::string& script) {
  return run_rankscan("run -n 3 --timeout 30s " + options + " --",
                      {"sh", "-c", script, get_program_path("recovering_rank")});
}

void expect_failure(const ProcessResult& result, const std::string& reason, std::size_t finished_count) {
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_output + result.standard_error, HasSubstr(reason));
  EXPECT_EQ(count_finished_programs(result), finished_count) << result;
}

using RankProgram = testing::TestWithParam<std::string>;

TEST_P(RankProgram, ASecondProcessFailsTheJobWithoutAnyFault) {
  for (const char* script : {R"("$0" && "$0" steps=5)", R"(for day in 1 2; do DAY=$day "$0"; done; true)",
                             R"("$0" && exec "$0")", R"(exec "$0" then=exec)", R"(exec "$0" then=fork)"}) {
    SCOPED_TRACE(script);
    expect_failure(run_script(GetParam() + " --max-restarts 1", script), kSecondProcess, 3);
  }
}

TEST_P(RankProgram, ASecondProcessOnOneRankFailsAJobThatWasDeclaredComplete) {
  expect_failure(run_script(GetParam(), R"("$0" declare=1; [ $RANKSCAN_RANK != 2 ] || "$0"; true)"), kSecondProcess, 3);
}

TEST_P(RankProgram, AScriptsRetryJoinsNoRecovery) {
  expect_failure(run_script(GetParam() + " --max-restarts 1", R"(run() { "$0" fault=kill victim=1; }; run || run)"),
                 kSecondProcess, 0);
}

TEST_P(RankProgram, AFallbackAfterAFailureBeforeConnectJoinsNoOtherProgram) {
  expect_failure(run_script(GetParam(), R"([ $RANKSCAN_RANK != 1 ] && exec "$0" unused=first; "$0" unused=fallback)"),
                 kDifferentPrograms, 0);
}

TEST_P(RankProgram, ARestartedRankThatChoosesAnotherProgramJoinsNoRecovery) {
  expect_failure(run_script(GetParam() + " --max-restarts 1", R"("$0" fault=kill victim=1 x=$RANKSCAN_RESTART_COUNT)"),
                 kDifferentPrograms, 0);
}

TEST_P(RankProgram, ARestartedRankMayAddTheResumeOption) {
  const std::string script = R"([ $RANKSCAN_RESTART_COUNT = 0 ] || set -- --resume; "$0" fault=kill victim=1 "$@")";
  expect_finished(run_script(GetParam() + " --max-restarts 1", script), 3, 1);
}

TEST_P(RankProgram, RanksWithTheirOwnArgumentsNeedAProgramName) {
  const std::string program = R"("$0" fault=kill victim=1 unused=$RANKSCAN_RANK)";
  expect_failure(run_script(GetParam(), program), "the same RANKSCAN_PROGRAM", 0);
  expect_finished(run_script(GetParam() + " --max-restarts 1", "RANKSCAN_PROGRAM=night " + program), 3, 1);
  expect_failure(run_script(GetParam(), R"(RANKSCAN_PROGRAM=day-$((RANKSCAN_RANK / 2)) "$0")"), "'day-1'", 0);
}

TEST_P(RankProgram, OneProcessMayConnectSeveralTimes) {
  const ProcessResult result = run_script(GetParam(), R"("$0" connections=2; exit)");
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(count_finished_programs(result), 6U) << result;
}

TEST_P(RankProgram, TheAgentRestartsAProgramUnderAnyWrapper) {
  for (const std::string wrapper : {"timeout 100", "setsid", "env A=1", "$([ $RANKSCAN_RANK = 1 ] && echo nice)"}) {
    SCOPED_TRACE(wrapper);
    expect_finished(run_script(GetParam() + " --max-restarts 1", wrapper + R"( "$0" fault=kill victim=1; exit)"), 3, 1);
  }
}

// The agent is stopped from before the rank connects until after it has been killed.
TEST_P(RankProgram, AProcessThatDiesBeforeTheAgentReadsItsRequestDoesNotCountAfterTheRestart) {
  const ProcessResult result = run_script(GetParam() + " --max-restarts 1", R"(
      if [ "$RANKSCAN_RANK $RANKSCAN_RESTART_COUNT" = "1 0" ]; then
        sleep 0.3; kill -STOP $PPID; (sleep 0.5; kill -KILL $$; sleep 0.1; kill -CONT $PPID) &
      fi
      exec "$0")");
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(count_finished_programs(result), 3U) << result;
}

INSTANTIATE_TEST_SUITE_P(Hosts, RankProgram, testing::Values("", "--virtual-nodes 3"),
                         [](const auto& test) { return test.param.empty() ? "One" : "Three"; });

TEST(RankEnvironment, ARankWithoutItsVariablesIsNoJobOfOneRank) {
  for (const char* script : {R"(exec env -i "$0")", R"(env -i timeout 100 "$0"; exit)"})
    expect_failure(run_script("", script), kLostEnvironment, 0);
}

// The program has lost its parent before it starts. The pipe keeps the script running until the program has exited.
constexpr const char* kDetachedProgram = R"(env -i sh -c '(while kill -0 $$; do sleep 0.01; done; "$0") &' "$0" | cat)";

TEST(RankEnvironment, ADetachedProgramWithoutItsVariablesIsNoJobOfOneRank) {
  const ProcessResult result = run_script("", kDetachedProgram);
  EXPECT_THAT(result.standard_output, testing::AllOf(HasSubstr(kLostEnvironment), Not(HasSubstr("connected"))));
}

// Rank 1's first attempt fails before connect(), so its second day joins the first day of the others.
TEST(KnownIssueRankProgram, AFallbackWithAnotherEnvironmentJoinsNoOtherRun) {
  const ProcessResult result = run_script("", R"({ [ $RANKSCAN_RANK != 1 ] && DAY=1 "$0"; } || DAY=2 "$0")");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_finished_programs(result), 0U), "Which is: 3");
}

TEST(RankEnvironment, ARankMayAskForASeparateJobOfOneRank) {
  expect_finished(run_script("", R"(env -i RANK=0 WORLD_SIZE=1 "$0" && "$0")"), 6);
}

class ForeignRankProgram : public testing::TestWithParam<std::vector<std::string>> {
 protected:
  static ProcessResult run_foreign_script(const std::string& script, const std::string& rank_count = "2") {
    std::vector<std::string> command = GetParam();
    command.insert(command.end(), {"-n", rank_count, "sh", "-c", script, get_program_path("recovering_rank")});
    return Subprocess(command, {"RANKSCAN_TIMEOUT=30s"}).wait();
  }
};

TEST_P(ForeignRankProgram, ASecondProcessIsRefused) {
  for (const char* script : {R"("$0" && "$0"; true)", R"(timeout 100 "$0" && sh -c '"$0"; true' "$0")",
                             R"("$0" && exec "$0")", R"(exec "$0" then=exec)"}) {
    const ProcessResult result = run_foreign_script(script);
    EXPECT_THAT(result.standard_output, HasSubstr(kSecondProcess)) << script << result;
    EXPECT_LE(count_finished_programs(result), 2U) << script << result;
  }
}

TEST_P(ForeignRankProgram, AJobOfOneRankMayRunSeveralPrograms) {
  expect_finished(run_foreign_script(R"("$0" && "$0")", "1"), 2);
}

TEST_P(ForeignRankProgram, DifferentCommandsNeedAProgramName) {
  const std::string program = R"("$0" unused=$PMI_RANK$PMIX_RANK; exit)";
  const ProcessResult result = run_foreign_script(program);
  EXPECT_THAT(result.standard_output, testing::AllOf(HasSubstr(kDifferentPrograms), Not(HasSubstr("connected"))));
  expect_finished(run_foreign_script("RANKSCAN_PROGRAM=night " + program), 2);
}

TEST_P(ForeignRankProgram, ARankWithoutItsVariablesIsNoJobOfOneRank) {
  const ProcessResult result = run_foreign_script(R"(exec env -i "$0")");
  EXPECT_NE(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_output, testing::AllOf(HasSubstr(kLostEnvironment), Not(HasSubstr("connected"))));
}

using KnownIssueForeignRankProgram = ForeignRankProgram;

TEST_P(KnownIssueForeignRankProgram, ADetachedProgramWithoutItsVariablesIsNoJobOfOneRank) {
  const ProcessResult result = run_foreign_script(kDetachedProgram);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_finished_programs(result), 0U), "Which is: 2");
}

INSTANTIATE_TEST_SUITE_P(Mpich, KnownIssueForeignRankProgram,
                         testing::Values(std::vector<std::string>{"mpiexec.mpich"}));

INSTANTIATE_TEST_SUITE_P(Launchers, ForeignRankProgram,
                         testing::Values(std::vector<std::string>{"mpiexec.mpich"},
                                         std::vector<std::string>{"mpirun.openmpi", "--allow-run-as-root",
                                                                  "--oversubscribe"}),
                         [](const auto& test) { return test.param.size() == 1 ? "Mpich" : "OpenMpi"; });

// Each pod is a host with one rank, and its variables name no job.
class PodScript : public testing::Test {
 protected:
  [[nodiscard]] std::unique_ptr<Subprocess> start_pod(int rank, const std::string& script, int pod_count = 2) const {
    return std::make_unique<Subprocess>(
        std::vector<std::string>{"sh", "-c", script, get_program_path("recovering_rank")},
        std::vector<std::string>{fmt::format("RANK={}", rank), fmt::format("WORLD_SIZE={}", pod_count),
                                 "MASTER_ADDR=pod-0", "RANKSCAN_RENDEZVOUS=" + make_rendezvous(),
                                 "RANKSCAN_TIMEOUT=30s", "RANKSCAN_KEY_FILE=" + key_file_});
  }
  [[nodiscard]] std::array<ProcessResult, 2> run_pods(const std::string& script) const {
    const std::array pods = {start_pod(0, script), start_pod(1, script)};
    return {pods[0]->wait(), pods[1]->wait()};
  }

 private:
  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
};

TEST_F(PodScript, ASecondProgramIsRefusedAndANewStartIsNot) {
  for (const ProcessResult& result : run_pods(R"("$0" && "$0")")) expect_failure(result, kSecondProcess, 1);
  for (const ProcessResult& result : run_pods(R"("$0"; exit)")) expect_finished(result, 1);
}

TEST_F(PodScript, AProgramWithItsOwnRendezvousIsAJobOfItsOwn) {
  for (const ProcessResult& result : run_pods(R"("$0" && RANKSCAN_RENDEZVOUS=)" + make_rendezvous(9100) + R"( "$0")"))
    expect_finished(result, 2);
}

TEST_F(PodScript, ARankWithoutItsVariablesIsNoJobOfOneRank) {
  expect_failure(start_pod(0, R"(env -i "$0"; exit)")->wait(), kLostEnvironment, 0);
}

TEST_F(PodScript, APodThatReturnsWithAnotherProgramJoinsNoRecovery) {
  const std::string script = R"(exec "$0" recoveries=1)";
  const std::array pods = {start_pod(0, script, 3), start_pod(1, script, 3), start_pod(2, script, 3)};
  for (const auto& pod : pods) ASSERT_TRUE(wait_for_matches(*pod, "connected", 1));
  const ProcessResult sockets =
      Subprocess({"ss", "-uanp", "src", make_rendezvous().substr(0, make_rendezvous().find(':'))}).wait();
  const std::vector<std::string> agents = find_matches(sockets.standard_output, R"(agent",pid=(\d+))");
  const auto agent = std::ranges::find_if(agents, [](const std::string& process) {
    return read_file("/proc/" + process + "/environ").find("RANK=2") != std::string::npos;
  });
  ASSERT_NE(agent, agents.end()) << sockets;
  ::kill(std::stoi(*agent), SIGKILL);
  ::kill(pods[2]->get_pid(), SIGKILL);
  pods[2]->wait();
  expect_failure(start_pod(2, R"(exec "$0" steps=10)", 3)->wait(), kDifferentPrograms, 0);
  expect_failure(pods[0]->wait(), kDifferentPrograms, 0);
}

}  // namespace
}  // namespace rankscan::test
