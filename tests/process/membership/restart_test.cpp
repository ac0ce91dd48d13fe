// Hosts remember their job across restarts: a connected majority continues it, and a minority never does.
#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

const std::string kOptions = "--max-restarts 100 --takeover-after 500ms";

class ClusterRestart : public ClusterTest {
 protected:
  // The job shrinks from five machines to 0, 1 and 2. Those are cut off in turn, so that it moves to machines 3 and 4.
  // Then the three, which are all hosts of an earlier membership, are reconnected to each other.
  void isolate_original_majority() {
    start_job(5);
    block_links({0, 1, 2}, {3, 4});
    ASSERT_TRUE(wait_for_log(0, "hosts=3"));
    heal_links();
    for (const int machine : {3, 4}) ASSERT_TRUE(wait_for_log(machine, "waits as a spare"));
    std::vector<int> survivors = {0, 1, 2, 3, 4};
    for (const int machine : {2, 1, 0}) {
      std::erase(survivors, machine);
      block_links({machine}, survivors);
      ASSERT_TRUE(wait_for_log(4, "from lost host " + std::to_string(machine)));
    }
    heal_links({0, 1, 2});
  }

  void expect_that_only_the_survivors_finish() {
    open_gate();
    expect_exit_status({3, 4}, 0);
    for (const int machine : {0, 1, 2}) {
      const ProcessResult result = wait_for_exit(machine);
      EXPECT_NE(result.exit_status, 0);
      EXPECT_THAT(result.standard_output, testing::Not(HasSubstr("finished")));
      EXPECT_THAT(result.standard_output + result.standard_error, HasSubstr("--recover-timeout"));
    }
  }
};

TEST_F(ClusterRestart, RestartedAgentsBehindAPartitionDoNotContinueTheJob) {
  define_loop(5, kOptions + " --timeout 1s --recover-timeout 10s");
  isolate_original_majority();
  for (const int machine : {0, 1}) signal_agent(machine, SIGKILL);
  expect_that_only_the_survivors_finish();
}

TEST_F(ClusterRestart, RestartedLaunchersOfAllNodeRanksDoNotDuplicateAJobThatRunsOnSpares) {
  define_loop(3, kOptions);
  start_job(5);
  for (const int machine : {2, 1, 0}) {
    crash_machine(machine);
    ASSERT_TRUE(wait_for_log(3, "from lost host " + std::to_string(machine)));
    ASSERT_TRUE(wait_for_log(4, "from lost host " + std::to_string(machine)));
  }
  block_links({0, 1, 2}, {3, 4});
  define_loop(3, kOptions + " --recover-timeout 3s");
  for (const int machine : {0, 1, 2}) start_machine(machine);
  for (const int machine : {0, 1, 2}) {
    const ProcessResult result = wait_for_exit(machine);
    EXPECT_NE(result.exit_status, 0);
    EXPECT_THAT(result.standard_output, testing::Not(HasSubstr("started step")));
    EXPECT_THAT(result.standard_output + result.standard_error, HasSubstr("--force-new-job"));
  }
  open_gate();
  expect_exit_status({3, 4}, 0);

  define_loop(3, kOptions + " --force-new-job");
  for (const int machine : {0, 1, 2}) start_machine(machine);
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(ClusterRestart, TheSameCommandsResumeAfterAllHostsCrashedAndRunAgainUnderANewName) {
  define_loop(3, kOptions);
  start_job(3);
  for (const int machine : {0, 1, 2}) crash_machine(machine);
  open_gate();
  for (const std::string name_option : {"", " --job-name again"}) {
    define_loop(3, kOptions + name_option);
    for (const int machine : {0, 1, 2}) start_machine(machine);
    for (const int machine : {0, 1, 2}) ASSERT_TRUE(wait_for_log(machine, "finished"));
    expect_exit_status({0, 1, 2}, 0);
  }
}

TEST_F(ClusterRestart, LaunchersThatRestartWhileAStoppedJobLingersBeginANewJob) {
  define_loop(3, kOptions);
  start_job(4);
  crash_machine(2);
  ASSERT_TRUE(wait_for_log(3, "started step"));
  ASSERT_TRUE(wait_until([&] { return read_status(3).at("completed_step_count") > 0; }));
  EXPECT_EQ(run_client("stop", 0).exit_status, 0);
  for (const int machine : {1, 0, 3}) {
    expect_exit_status({machine}, kSigtermStatus);
    start_machine(machine);
    if (machine == 1) start_machine(2);
  }
  ASSERT_TRUE(wait_for_log(0, "started step=[1-9]"));
  ASSERT_TRUE(wait_for_log(3, "waits as a spare"));
  open_gate();
  expect_exit_status({0, 1, 2, 3}, 0);
}

TEST_F(ClusterRestart, AHostThatReturnedWithoutRanksCompletesAMajority) {
  define_loop(3, kOptions);
  start_job(3);
  signal_process_tree(get_launcher(2), SIGSTOP);
  ASSERT_TRUE(wait_for_log(0, "hosts=2"));
  signal_process_tree(get_launcher(2), SIGCONT);
  ASSERT_TRUE(wait_for_log(2, "is a voter"));
  crash_machine(0);
  open_gate();
  expect_exit_status({1, 2}, 0);
}

TEST_F(ClusterRestart, ASpareKeepsItsIdentityAndItsVoteAcrossAReboot) {
  define_loop(3, "--max-restarts 100 --takeover-after 2s");
  start_job(4);
  crash_machine(2);
  ASSERT_TRUE(wait_for_log(3, "started step"));
  for (const int machine : {3, 1}) crash_machine(machine);
  for (const int machine : {3, 1}) start_machine(machine);
  for (const int machine : {3, 1}) ASSERT_TRUE(wait_for_log(machine, "started step|waits as a spare"));
  open_gate();
  expect_exit_status({0, 1, 3}, 0);
}

TEST_F(ClusterRestart, AHostWhoseNodeRankWasTakenBecomesASpare) {
  define_loop(3, "--max-restarts 100");
  start_job(3);
  block_links({2}, {0, 1, 3});
  start_machine(3, "--node-rank 2");
  ASSERT_TRUE(wait_for_log(3, "started step"));
  heal_links();
  ASSERT_TRUE(wait_for_log(2, "spare"));
  open_gate();
  expect_exit_status({0, 1, 2, 3}, 0);
}

TEST_F(ClusterRestart, HostsThatCannotWriteTheirStateKeepTheirVotesAcrossARestartOfTheAgent) {
  for (const int machine : {1, 2}) std::filesystem::create_symlink("/dev/null", get_state_home(machine));
  define_loop(3, "--max-restarts 1");
  start_job(3);
  for (const int machine : {1, 2}) {
    EXPECT_EQ(count_matches(machine, "in memory only"), 1U);
    signal_agent(machine, SIGSTOP);
  }
  for (const int machine : {1, 2}) signal_agent(machine, SIGKILL);
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(ClusterRestart, HostsThatLostTheirStateDoNotCompleteAMajority) {
  define_loop(3, kOptions + " --recover-timeout 5s");
  start_job(3);
  for (const int machine : {1, 2}) crash_machine(machine);
  for (const int machine : {1, 2}) {
    ASSERT_GT(std::filesystem::remove_all(get_state_home(machine)), 0U);
    start_machine(machine);
  }
  open_gate();
  expect_exit_status({0, 1, 2}, 1);
}

}  // namespace
}  // namespace rankscan::test
