// A majority of the machines starts or resumes a job without the others.
#include <fmt/core.h>

#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::Not;

class MissingHost : public ClusterTest {
 protected:
  MissingHost() { set_rendezvous_count(2); }

  void save_a_stopped_replay() {
    define_replay(3);
    start_job(3);
    ASSERT_EQ(run_client("stop", 0).exit_status, 0);
    expect_exit_status({0, 1, 2}, kSigtermStatus);
  }
};

TEST_F(MissingHost, TheOthersStartWithoutNodeZeroWhichLaterJoinsTheirJob) {
  set_rendezvous_count(3);
  define_loop(3, "--start-timeout 1s");
  for (const int machine : {1, 2}) start_machine(machine);
  ASSERT_TRUE(wait_for_log(2, "started step=0 hosts=2"));
  EXPECT_EQ(count_matches(2, "starting without host 0"), 1);
  const ProcessResult status = run_client("status --json", get_rendezvous(), 2);
  EXPECT_EQ(status.exit_status, 0) << status;
  start_machine(0);
  ASSERT_TRUE(wait_for_log(0, "host 0 is a voter without ranks"));
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(MissingHost, OnlyOneSideOfAPartitionStartsAlthoughBothHaveNodeRankOne) {
  define_loop(3, "--start-timeout 1s");
  set_rendezvous("10.9.0.1:7000,10.9.0.3:7000");
  block_links({0, 1}, {2, 3});
  for (const int machine : {0, 1, 2}) start_machine(machine);
  start_machine(3, "--node-rank 1");
  ASSERT_TRUE(wait_for_log(0, "started step"));
  ASSERT_TRUE(wait_for_log(2, "still missing|started step"));
  EXPECT_EQ(count_matches(2, "started step"), 0);
}

TEST_F(MissingHost, ASpareTakesTheRanksOfTheMissingHost) {
  define_loop(3, "--start-timeout 1s");
  for (const int machine : {3, 0}) start_machine(machine);
  ASSERT_EQ(run_client("status", 3).exit_status, 0);
  start_machine(1);
  ASSERT_TRUE(wait_for_log(3, R"(\[[45]\] started step=0 hosts=3)", 2));
  open_gate();
  expect_exit_status({0, 1, 3}, 0);
}

TEST_F(MissingHost, RunWaitsForEveryHostByDefault) {
  define_loop(3, "--takeover-after 1s --recover-timeout 3s");
  for (const int machine : {0, 1}) start_machine(machine);
  const ProcessResult result = wait_for_exit(0);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_output, HasSubstr("(--recover-timeout) for host 2"));
}

TEST_F(MissingHost, AStartTimeoutThatCannotExpireIsRefused) {
  define_loop(3, "--start-timeout 10min");
  start_machine(0);
  const ProcessResult result = wait_for_exit(0);
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_THAT(result.standard_error, HasSubstr("less than --recover-timeout"));
}

TEST_F(MissingHost, AReplayResumesWithoutNodeZero) {
  set_rendezvous_count(3);
  save_a_stopped_replay();
  define_replay(3, "--start-timeout 1s");
  for (const int machine : {1, 2}) start_machine(machine);
  ASSERT_TRUE(wait_until([&] { return read_status(1).at("completed_step_count") > 0; }));
  ASSERT_EQ(run_client("stop", get_rendezvous(), 2).exit_status, 0);
  for (const int machine : {1, 2}) {
    const ProcessResult result = wait_for_exit(machine);
    EXPECT_EQ(result.exit_status, kSigtermStatus);
    EXPECT_THAT(result.standard_error, HasSubstr("steps, which are saved"));
  }
}

TEST_F(MissingHost, AResumeThatCannotStartReportsNoStepCount) {
  save_a_stopped_replay();
  define_replay(3, "--recover-timeout 2s");
  for (const int machine : {1, 3}) start_machine(machine);
  for (const int machine : {1, 3}) {
    const ProcessResult result = wait_for_exit(machine);
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, HasSubstr("--recover-timeout"));
    EXPECT_THAT(result.standard_error, Not(HasSubstr(" 0 of ")));
  }
}

}  // namespace
}  // namespace rankscan::test
