// Every launcher of a job exits with its outcome, and a later fault does not change that.
#include <gtest/gtest-spi.h>

#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

class ClusterOutcome : public ClusterTest {
 protected:
  // Of a job of three hosts and a spare, once the other ranks have exited.
  void kill_last_rank() {
    start_job(4);
    open_gate();
    ASSERT_TRUE(wait_for_log(2, "finished", 2));
    for (int rank = 0; rank < 5; ++rank) {
      ASSERT_TRUE(wait_until([&] { return find_rank_process(get_launcher(rank / 2), rank) == 0; }));
    }
    signal_rank(get_launcher(2), 5, SIGKILL);
  }

  // Stops the agent of machine 1, and lets its ranks finish.
  // The job needs an explicit --timeout. Otherwise early suspicion ends the epoch if the steps take over 1.44 s.
  void finish_under_stopped_agent() {
    start_job(3);
    ASSERT_TRUE(wait_for_log(1, "started step", 2));
    signal_agent(1, SIGSTOP);
    open_gate();
    ASSERT_TRUE(wait_until([&] { return find_descendants(get_launcher(1).get_pid()).size() <= 1; }));
  }

  // Runs loop_end_rank. Its loop returns on machines 0 and 1 and gets kNoQuorum on machine 2, whose links then heal.
  void partition_final_barrier() {
    for (const int machine : {0, 1, 2}) start_machine(machine);
    for (const int machine : {0, 1, 2}) ASSERT_TRUE(wait_for_log(machine, "entered on_finish", 2));
    for (const int machine : {0, 1}) ASSERT_TRUE(wait_for_log(machine, "has sent its first messages", 2));
    block_direction({0, 1}, {2});
    open_gate();
    for (const int machine : {0, 1}) ASSERT_TRUE(wait_for_log(machine, "the loop has returned", 2));
    ASSERT_TRUE(wait_for_log(2, "did not reach a majority"));
    heal_links();
  }
};

TEST_F(ClusterOutcome, ASpareSucceedsWithACompleteJob) {
  define_loop(2);
  start_job(3);
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(ClusterOutcome, ASpareFailsWithAReplayThatCannotWriteItsOutput) {
  define_replay(2, "--checkpoint-interval 50ms");
  start_job(3);
  std::filesystem::rename(get_output_directory(), get_output_directory().concat("-moved"));
  expect_exit_status({0, 1, 2}, 1);
}

TEST_F(ClusterOutcome, AHostThatReturnedAsASpareDoesNotSucceedWithAStoppedReplay) {
  define_replay(3, "--takeover-after 100ms");
  start_job(3);
  signal_process_tree(get_launcher(2), SIGSTOP);
  ASSERT_TRUE(wait_for_log(0, "takeover"));
  signal_process_tree(get_launcher(2), SIGCONT);
  ASSERT_TRUE(wait_for_log(2, "waits as a spare"));
  EXPECT_EQ(run_client("stop", 0).exit_status, 0);
  expect_exit_status({0, 1, 2}, kSigtermStatus);
}

TEST_F(ClusterOutcome, ARankThatIsKilledAfterTheDeclarationDoesNotFailTheJob) {
  define_loop(3, "--max-restarts 3", "declare");
  kill_last_rank();
  expect_exit_status({0, 1, 2, 3}, 0);
}

TEST_F(ClusterOutcome, ARankThatIsKilledWhileItMayHaveWorkFailsTheJobOnAllHosts) {
  define_loop(3, "--max-restarts 3", "linger");
  kill_last_rank();
  expect_exit_status({0, 1, 2, 3}, 128 + SIGKILL);
}

TEST_F(ClusterOutcome, AnAgentThatIsStoppedAtTheEndLosesNeitherTheResultNorTheOutput) {
  define_loop(3, "--timeout 2s --max-restarts 3 --kill-after 8s");
  finish_under_stopped_agent();
  const ProcessResult result = wait_for_exit(1);
  EXPECT_EQ(result.exit_status, 0);
  EXPECT_EQ(find_matches(result.standard_output, "finished").size(), 2U);
  expect_exit_status({0, 2}, 0);
}

TEST_F(ClusterOutcome, AnAgentThatIsKilledAtTheEndDoesNotRunItsRanksAgain) {
  define_loop(3, "--timeout 2s --no-label");
  finish_under_stopped_agent();
  signal_agent(1, SIGKILL);
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(ClusterOutcome, AHostFailsIfItsAgentIsKilledWithTheLastOutputOfItsRanks) {
  define_loop(3, "--timeout 2s");
  finish_under_stopped_agent();
  signal_agent(1, SIGKILL);
  const ProcessResult result = wait_for_exit(1);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, testing::HasSubstr("before it had relayed all output"));
}

TEST_F(ClusterOutcome, AHostThatIsPartitionedAtTheEndLearnsThatTheJobIsComplete) {
  define_loop(3, "--takeover-after 100ms");
  start_job(3);
  block_links({2}, {0, 1});
  open_gate();
  ASSERT_TRUE(wait_for_log(0, "finished", 2));
  ASSERT_TRUE(wait_for_log(1, "finished", 2));
  heal_links();
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(ClusterOutcome, AHostThatStaysPartitionedFailsWithoutClaimingToKnowTheOutcome) {
  define_loop(3, "--takeover-after 100ms --recover-timeout 10s");
  start_job(3);
  block_links({2}, {0, 1});
  open_gate();
  expect_exit_status({0, 1}, 0);
  const ProcessResult result = wait_for_exit(2);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error,
              testing::ContainsRegex("this host has failed without learning the job's outcome[^\n]*\n$"));
}

TEST_F(ClusterOutcome, ACallAfterTheLastLoopSurvivesAPartitionInItsFinalBarrier) {
  define_program(3, "--timeout 6s", "loop_end_rank");
  ASSERT_NO_FATAL_FAILURE(partition_final_barrier());
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(ClusterOutcome, WithMarksACallAfterTheLastLoopSurvivesAPartitionInItsFinalBarrier) {
  create_directory(get_output_directory().replace_filename("marks"));
  define_program(3, "--timeout 6s", "loop_end_rank");
  ASSERT_NO_FATAL_FAILURE(partition_final_barrier());
  expect_exit_status({0, 1, 2}, 0);
}

// See journal/bugs/loop/partition-at-the-end-of-a-loop.md.
using KnownIssueClusterOutcome = ClusterOutcome;

TEST_F(KnownIssueClusterOutcome, AProgramThatEndsWithALoopSurvivesAPartitionInItsFinalBarrier) {
  create_directory(get_output_directory().replace_filename("no-barrier"));
  define_program(3, "--timeout 6s", "loop_end_rank");
  ASSERT_NO_FATAL_FAILURE(partition_final_barrier());
  const ProcessResult result = wait_for_exit(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, "cannot assemble all ranks");
}

TEST_F(KnownIssueClusterOutcome, ASubgroupsCallAfterALoopSurvivesAPartitionInItsFinalBarrier) {
  create_directory(get_output_directory().replace_filename("subgroup"));
  define_program(3, "--timeout 6s --recover-timeout 5s", "loop_end_rank");
  ASSERT_NO_FATAL_FAILURE(partition_final_barrier());
  const ProcessResult result = wait_for_exit(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, "cannot assemble all ranks");
}

}  // namespace
}  // namespace rankscan::test
