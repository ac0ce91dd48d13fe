// SIGTERM drains a host, and a job that cannot continue without it stops at a checkpoint.

#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

// Each of these times exceeds kProcessTimeout, so a test fails if the job waits for one.
const std::string kWithoutTimeouts = "--timeout 1h --recover-timeout 1h --grace-period 1h --takeover-after 1h";
const std::string kWithoutCheckpoints = " --checkpoint-interval 1h";

class ClusterDrain : public ClusterTest {
 protected:
  // Each of `machines` reports the stop, at the step of the only checkpoint.
  void expect_stop_at_checkpoint(const std::vector<int>& machines) {
    for (const int machine : machines) {
      const ProcessResult result = wait_for_exit(machine);
      ASSERT_EQ(result.exit_status, kSigtermStatus);
      const std::uint64_t saved_step = read_saved_step(get_output_directory());
      EXPECT_GT(saved_step, 0U);
      EXPECT_THAT(result.standard_error, HasSubstr("after " + std::to_string(saved_step) + " of"));
    }
  }
};

TEST_F(ClusterDrain, MovesTheRanksWithoutATimeoutOrARepeatedStep) {
  define_loop(5, kWithoutTimeouts);
  start_job(5);
  for (const int machine : {3, 0}) {
    signal_launcher(machine, SIGTERM);
    expect_exit_status({machine}, kSigtermStatus);
  }
  for (const int machine : {1, 2, 4}) {
    ASSERT_TRUE(wait_for_log(machine, "hosts=3"));
    EXPECT_EQ(count_matches(machine, "repeating|failed"), 0U);
  }
  open_gate();
  expect_exit_status({1, 2, 4}, 0);
}

TEST_F(ClusterDrain, RestartsTheRanksThatTheSignalKilledAlthoughMaxRestartsIsZero) {
  define_loop(3, kWithoutTimeouts);
  start_job(3);
  signal_process_tree(get_launcher(1), SIGTERM);
  expect_exit_status({1}, kSigtermStatus);
  open_gate();
  expect_exit_status({0, 2}, 0);
}

TEST_F(ClusterDrain, TheReplayContinuesAfterASignalToEveryProcessOfAHostOrToOneRank) {
  define_replay(5, kWithoutTimeouts + " --checkpoint-interval 50ms");
  start_job(5);
  signal_process_tree(get_launcher(1), SIGTERM);
  expect_exit_status({1}, kSigtermStatus);
  wait_for_next_checkpoint(get_output_directory());
  signal_rank(get_launcher(4), 9, SIGTERM);
  expect_exit_status({4}, kSigtermStatus);
  wait_for_next_checkpoint(get_output_directory());
}

TEST_F(ClusterDrain, ASignalledSpareLeavesWithoutInterruptingTheJob) {
  define_loop(2, kWithoutTimeouts);
  start_job(3);
  signal_launcher(2, SIGTERM);
  expect_exit_status({2}, kSigtermStatus);
  EXPECT_EQ(count_matches(0, "started step=[1-9]"), 0U);
  open_gate();
  expect_exit_status({0, 1}, 0);
}

TEST_F(ClusterDrain, SigtermToAllProcessesOfAllHostsSavesACheckpoint) {
  define_replay(3, kWithoutTimeouts + kWithoutCheckpoints);
  start_job(3);
  for (const int machine : {0, 1, 2}) signal_process_tree(get_launcher(machine), SIGTERM);
  expect_exit_status({0, 1, 2}, kSigtermStatus);
  EXPECT_GT(read_saved_step(get_output_directory()), 0U);
}

TEST_F(ClusterDrain, TheJobStopsAtACheckpointIfRanksCannotMove) {
  define_replay(3, "--timeout 1h --grace-period 1h --takeover-after never" + kWithoutCheckpoints);
  start_job(3);
  signal_launcher(1, SIGTERM);
  expect_stop_at_checkpoint({0, 1, 2});
}

TEST_F(ClusterDrain, TheStopCommandEndsSparesTooAndTheSameCommandsResume) {
  define_replay(2, kWithoutTimeouts + kWithoutCheckpoints);
  std::uint64_t saved_step = 0;
  for (const int contact : {0, 1}) {
    start_job(3);
    EXPECT_EQ(run_client("stop", contact).exit_status, 0);
    expect_stop_at_checkpoint({0, 1});
    expect_exit_status({2}, kSigtermStatus);
    EXPECT_GT(read_saved_step(get_output_directory()), saved_step);
    saved_step = read_saved_step(get_output_directory());
  }
}

TEST_F(ClusterDrain, ALoopWithoutASigtermHandlerSavesACheckpointWhenTheJobStops) {
  define_loop(2, kWithoutTimeouts);
  start_job(2);
  for (const int machine : {0, 1}) signal_launcher(machine, SIGTERM);
  expect_exit_status({0, 1}, kSigtermStatus);
  EXPECT_GT(read_saved_step(get_output_directory()), 0U);
}

TEST_F(ClusterDrain, SigtermEndsTheRendezvousOfThatHostOnly) {
  define_replay(3, kWithoutTimeouts);
  start_machine(0);
  start_machine(1);
  ASSERT_TRUE(wait_until([&] { return find_rank_process(get_launcher(1), 3) != 0; }));
  ASSERT_EQ(run_client("status", 1).exit_status, 0);
  signal_launcher(1, SIGTERM);
  const ProcessResult result = wait_for_exit(1);
  EXPECT_EQ(result.exit_status, kSigtermStatus);
  EXPECT_THAT(result.standard_error, testing::Not(HasSubstr("error")));
  start_machine(1);
  start_machine(2);
  EXPECT_TRUE(wait_until([&] { return read_status(0).at("completed_step_count") > 0; }));
}

TEST_F(ClusterDrain, TheStopCommandEndsTheRendezvousOfAllHosts) {
  define_replay(4, "--recover-timeout 1h --grace-period 1h");
  for (const int machine : {0, 1, 2}) start_machine(machine);
  for (const int machine : {0, 1, 2}) ASSERT_TRUE(wait_for_log(machine, "still missing: host 3"));
  ASSERT_EQ(run_client("stop", 1).exit_status, 0);
  expect_exit_status({0, 1, 2}, kSigtermStatus);
}

TEST_F(ClusterDrain, AJobThatStoppedWithoutALostHostResumesOnOtherHosts) {
  define_replay(3, "--recover-timeout 1h --grace-period 1h --takeover-after never");
  start_job(3);
  crash_machine(2);
  ASSERT_TRUE(wait_for_log(0, "timeout: "));
  ASSERT_EQ(run_client("stop", 0).exit_status, 0);
  expect_exit_status({0, 1}, kSigtermStatus);
  // Machine 0 is no majority of the stopped job, so it must have stored the outcome.
  for (const int machine : {1, 2}) std::filesystem::remove_all(get_state_home(machine));
  start_job(3);
}

TEST_F(ClusterDrain, SigtermDuringARecoverySavesACheckpointIfNoMajorityWouldRemain) {
  define_replay(3, "--recover-timeout 1h --grace-period 1h --takeover-after 1h" + kWithoutCheckpoints);
  start_job(3);
  crash_machine(2);
  ASSERT_TRUE(wait_for_log(1, "timeout: "));
  signal_launcher(1, SIGTERM);
  expect_stop_at_checkpoint({0, 1});
}

TEST_F(ClusterDrain, AHostThatIsSignalledDuringATakeoverLeavesToo) {
  define_loop(5, "--recover-timeout 1h --grace-period 1h --takeover-after 2s");
  start_job(5);
  crash_machine(3);
  ASSERT_TRUE(wait_for_log(1, "timeout: "));
  signal_launcher(1, SIGTERM);
  expect_exit_status({1}, kSigtermStatus);
  open_gate();
  expect_exit_status({0, 2, 4}, 0);
}

TEST_F(ClusterDrain, TheStopCommandFailsAtAHostThatHasNotRejoinedItsJob) {
  define_loop(3, "--takeover-after auto");
  start_job(3);
  // Each host stores the first membership before its vote counts in the takeover.
  crash_machine(1);
  ASSERT_TRUE(wait_for_log(0, "moving rank"));
  start_machine(1);
  ASSERT_TRUE(wait_until([&] { return read_status(1).at("is_voter") == true; }));
  block_links({0, 1}, {2});
  crash_machine(2);
  start_machine(2);
  const ProcessResult result = run_client("stop", 2);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("that job may still run"));
  expect_exit_status({2}, 1);
  open_gate();
  expect_exit_status({0, 1}, 0);
}

// The partition heals after host 2 has stopped waiting for an acknowledgement, and before the call's deadline.
TEST_F(ClusterDrain, AHostThatStopsAloneDoesNotStopTheRunningEpoch) {
  define_replay(3, "--timeout 30s --takeover-after 1s --checkpoint-interval 50ms");
  start_job(3);
  block_links({0, 1}, {2});
  signal_launcher(2, SIGTERM);
  ASSERT_TRUE(wait_until([&] { return read_status(2).at("state") == "ending"; }));
  heal_links();
  const ProcessResult result = wait_for_exit(2);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("keep its directories"));
  ASSERT_TRUE(wait_for_log(0, "moving rank|the job failed"));
  ASSERT_EQ(count_matches(0, "the job failed"), 0U);
  wait_for_next_checkpoint(get_output_directory());
}

}  // namespace
}  // namespace rankscan::test
