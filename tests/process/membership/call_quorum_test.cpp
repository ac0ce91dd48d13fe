// A failed call needs a majority of the job's current voters, whenever its communicator was formed.
#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using ClusterCallQuorum = ClusterTest;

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

}  // namespace
}  // namespace rankscan::test
