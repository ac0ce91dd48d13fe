// Hosts are replaced by machines without the job's state. The simulator's Admission tests have the other cases.
#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using ClusterReplacement = ClusterTest;

// No epoch can begin while host 4 is down, and hosts 0 and 4 alone are no majority.
TEST_F(ClusterReplacement, AMajorityMayBeReplacedInTurnWhileAnotherHostIsDown) {
  define_loop(5, "--takeover-after never");
  start_job(5);
  crash_machine(4);
  for (const int machine : {3, 2, 1}) {
    crash_machine(machine);
    ASSERT_GT(remove_all(get_state_home(machine)), 0U);
    start_machine(machine);
    ASSERT_TRUE(wait_until([&] { return read_status(machine).at("is_voter") == true; })) << "machine " << machine;
  }
  start_machine(4);
  ASSERT_TRUE(wait_for_log(4, "started step=[0-9]+ hosts=5"));
  open_gate();
  expect_exit_status({0, 1, 2, 3, 4}, 0);
}

}  // namespace
}  // namespace rankscan::test
