// Restarted agents have no vote in the view change of the epoch that they have left.
#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using RestartedQuorum = ClusterTest;

TEST_F(RestartedQuorum, EndsACallOfTheSurvivorThatHasNoTimeout) {
  define_loop(3, "--timeout none");
  start_job(3);
  for (const int machine : {0, 1}) crash_machine(machine);
  for (const int machine : {0, 1}) start_machine(machine);
  ASSERT_TRUE(wait_for_log(0, "started step"));
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

}  // namespace
}  // namespace rankscan::test
