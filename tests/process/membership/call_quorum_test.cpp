// A failed call needs a majority of the job's current voters, whenever its communicator was formed.
#include <thread>

#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using ClusterCallQuorum = ClusterTest;

// No output shows the end of the few round trips that it takes.
constexpr std::chrono::seconds kOverlayChangeDuration(1);

TEST_F(ClusterCallQuorum, ARestartedHostVotesForAnEarlierSubgroup) {
  define_program(3, "--timeout 4s", "subgroup_rank");
  for (const int machine : {0, 1, 2}) start_machine(machine);
  for (const int machine : {0, 1, 2}) ASSERT_TRUE(wait_for_log(machine, "started recovery_count=0", 2));
  crash_machine(0);
  start_machine(0);
  ASSERT_TRUE(wait_for_log(0, "started recovery_count=[1-9]"));
  open_gate();
  ASSERT_TRUE(wait_for_log(1, "the subgroup works"));
  crash_machine(2);
  ASSERT_TRUE(wait_for_log(1, "the subgroup failed"));
  EXPECT_GT(count_matches(1, "the subgroup failed: timeout of 4s: host 2"), 0U);
}

TEST_F(ClusterCallQuorum, AnIdleVoterCompletesTheMajority) {
  define_loop(3, "--timeout 4s --takeover-after 1s");
  start_job(3);
  crash_machine(2);
  ASSERT_TRUE(wait_for_log(1, "hosts=2"));
  start_machine(2);
  ASSERT_TRUE(wait_for_log(2, "voter without ranks"));
  crash_machine(0);
  ASSERT_TRUE(wait_for_log(1, "host 0.* did not answer|did not reach a majority"));
  EXPECT_EQ(count_matches(1, "did not reach a majority"), 0U);
}

TEST_F(ClusterCallQuorum, ASubgroupCountsTheVotersOfATakeoverBeforeTheJobRecovers) {
  define_program(5, "--timeout 4s --takeover-after 1s", "busy_subgroup_rank");
  for (const int machine : {0, 1, 2, 3, 4}) start_machine(machine);
  ASSERT_TRUE(wait_for_log(3, "the subgroup works"));
  for (const int machine : {0, 1}) crash_machine(machine);
  for (const int machine : {2, 3, 4}) ASSERT_TRUE(wait_for_log(machine, "from lost hosts 0-1"));
  std::this_thread::sleep_for(kOverlayChangeDuration);
  crash_machine(4);
  ASSERT_TRUE(wait_for_log(3, "the subgroup failed"));
  EXPECT_GT(count_matches(3, "the subgroup failed: .*host 4 .* did not answer"), 0U);
}

TEST_F(ClusterCallQuorum, ASubgroupAgreesOnItsFailureAfterAMajorityOfItsVotersHasDrained) {
  define_program(3, "--timeout 8s", "subgroup_rank");
  for (const int machine : {0, 1, 2, 3, 4}) start_machine(machine);
  for (const int machine : {0, 1, 2}) ASSERT_TRUE(wait_for_log(machine, "started recovery_count=0", 2));
  for (const int spare : {3, 4}) ASSERT_TRUE(wait_for_log(spare, "waits as a spare"));
  for (const int machine : {0, 1}) signal_launcher(machine, SIGTERM);
  expect_exit_status({0, 1}, kSigtermStatus);
  open_gate();
  ASSERT_TRUE(wait_for_log(2, "the subgroup failed"));
  EXPECT_EQ(count_matches(2, "did not reach a majority"), 0U);
}

TEST_F(ClusterCallQuorum, SubgroupsThatFollowASpareCauseNoTrafficAfterTheirClosure) {
  define_program(3, "--timeout 8s", "subgroup_sequence_rank");
  for (const int machine : {0, 1, 2}) start_machine(machine);
  ASSERT_TRUE(wait_for_log(0, "started"));
  start_machine(3);
  ASSERT_TRUE(wait_for_log(3, "waits as a spare"));
  std::this_thread::sleep_for(kOverlayChangeDuration);
  open_gate();
  const ProcessResult result = wait_for_exit(0);
  const std::vector<std::string> byte_counts = find_matches(result.standard_output, "sent_bytes=([0-9]+)");
  ASSERT_EQ(byte_counts.size(), 1U);
  EXPECT_LT(std::stoull(byte_counts[0]), 20'000U);
}

}  // namespace
}  // namespace rankscan::test
