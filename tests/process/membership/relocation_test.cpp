// The launch defaults of a program of stages, and idle hosts that get ranks for one.
#include <fmt/core.h>

#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

class StageJob : public ClusterTest {
 protected:
  void define_stage(const std::string& mode, const std::string& options = "") {
    define_program(3, options, "stage_rank", mode);
  }
  // A call that the lost host had entered can still succeed. With an open gate it would end the stage before any move.
  void finish_stage_after_a_takeover() {
    crash_machine(2);
    ASSERT_TRUE(wait_for_log(0, "stage rank=. hosts=2"));
    open_gate();
  }
  void signal_rank(int machine, int signal) const {
    const std::string output = get_launcher(machine).read_standard_output();
    ASSERT_EQ(::kill(std::stoi(find_matches(output, R"(pid=(\d+))").back()), signal), 0);
  }
};

TEST_F(StageJob, StatusShowsTheStageAndItsWait) {
  define_stage("");
  start_job(3);
  const nlohmann::json status = read_status(1);
  EXPECT_EQ(status.at("stage"), "gate");
  EXPECT_EQ(status.at("waiting_for"), "the \"gate\" \uFFFD");
  EXPECT_TRUE(wait_until([&] { return read_status(1).at("remaining_seconds").is_number(); }));
  EXPECT_THAT(run_client("status", 1).standard_output, HasSubstr("stage        gate\nwaiting for  the \"gate\""));
}

TEST_F(StageJob, SurvivesAKilledRankAKilledAgentAndALostHostWithoutAnOption) {
  define_stage("");
  start_job(3);
  signal_rank(1, SIGKILL);
  ASSERT_TRUE(wait_for_log(1, "stage rank", 4));
  signal_agent(1, SIGKILL);
  ASSERT_TRUE(wait_for_log(1, "stage rank", 6));
  crash_machine(0);
  ASSERT_TRUE(wait_for_log(1, "takeover: moving ranks 0-1 from lost host 0"));
  open_gate();
  expect_exit_status({1, 2}, 0);
}

TEST_F(StageJob, AHungRankIsRestartedWithoutMaxRestarts) {
  define_stage("", "--kill-after 1s");
  start_job(3);
  signal_rank(1, SIGSTOP);
  ASSERT_TRUE(wait_for_log(1, "was stopped or hung for 1s"));
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(StageJob, StartsWithoutAMissingHost) {
  define_stage("declared", "--recover-timeout 8s");
  for (const int machine : {0, 1}) start_machine(machine);
  open_gate();
  ASSERT_TRUE(wait_for_log(0, "starting without host 2"));
  expect_exit_status({0, 1}, 0);
}

TEST_F(StageJob, AnExecutableThatImportsAStageStartsWithoutAMissingHost) {
  define_program(3, "--recover-timeout 8s", "task_rank");
  for (const int machine : {0, 1}) start_machine(machine);
  expect_exit_status({0, 1}, 0);
  EXPECT_EQ(count_matches_in_exited_logs("results=2"), 6U);
}

TEST_F(StageJob, TakeoverAfterNeverAlsoKeepsTheStartWaiting) {
  define_stage("declared", "--recover-timeout 3s --takeover-after never");
  for (const int machine : {0, 1}) start_machine(machine);
  open_gate();
  expect_exit_status({0, 1}, 1);
  EXPECT_EQ(count_matches_in_exited_logs("starting without"), 0U);
}

TEST_F(StageJob, AnExplicitRestartLimitWins) {
  define_stage("", "--max-restarts 0");
  start_job(3);
  signal_rank(1, SIGKILL);
  expect_exit_status({0, 1, 2}, 128 + SIGKILL);
}

TEST_F(StageJob, NoRankMovesAfterACallOutsideTheStage) {
  define_stage("call-before", "--recover-timeout 5s");
  start_job(3);
  crash_machine(2);
  expect_exit_status({0, 1}, 1);
  EXPECT_EQ(count_matches_in_exited_logs("takeover: moving"), 0U);
}

TEST_F(StageJob, MovedRanksMakeNoCallOutsideTheStage) {
  define_stage("call-after");
  start_job(3);
  ASSERT_NO_FATAL_FAILURE(finish_stage_after_a_takeover());
  expect_exit_status({0, 1}, 1);
  EXPECT_EQ(count_matches_in_exited_logs(R"(\[\d\] rank \d: ranks have moved to hosts that may lack their input)"), 6U);
}

// Such a stage could list the files of the remaining hosts, and omit those of the lost one.
TEST_F(StageJob, MovedRanksRunOnlyARelocatableStageOfTheProgramsOwnCalls) {
  define_stage("local-stage");
  start_job(3);
  ASSERT_NO_FATAL_FAILURE(finish_stage_after_a_takeover());
  expect_exit_status({0, 1}, 1);
  EXPECT_EQ(count_matches_in_exited_logs(R"(\[\d\] rank \d: ranks have moved .* the stage "list files")"), 6U);
}

TEST_F(StageJob, TakeoverAfterAllowsACallOutsideTheStage) {
  define_stage("call-after", "--takeover-after 1s");
  start_job(3);
  ASSERT_NO_FATAL_FAILURE(finish_stage_after_a_takeover());
  expect_exit_status({0, 1}, 0);
}

TEST_F(StageJob, ASpareAndAReturnedHostGetRanksWhenTheStageNeedsHosts) {
  define_stage("needs-hosts");
  start_job(3);
  start_machine(3);
  ASSERT_TRUE(wait_for_log(3, "stage rank=. hosts=4"));
  crash_machine(1);
  ASSERT_TRUE(wait_for_log(3, "stage rank=. hosts=3"));
  start_machine(1);
  ASSERT_TRUE(wait_for_log(1, "stage rank=. hosts=4"));
  open_gate();
  expect_exit_status({0, 1, 2, 3}, 0);
}

}  // namespace
}  // namespace rankscan::test
