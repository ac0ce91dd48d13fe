// A lost host is replaced although the other ranks wait in the recovery of a subgroup, and not in that of the job.
#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

class ClusterSubgroupTakeover : public ClusterTest {
 protected:
  void run_job(const std::string& options, const std::vector<int>& machines) {
    define_program(3, options, "recovering_subgroup_rank");
    for (const int machine : machines) start_machine(machine);
    for (const int machine : machines)
      ASSERT_TRUE(machine < 3 ? wait_for_log(machine, "started recovery_count", 2)
                              : wait_for_log(machine, "as a spare"));
    crash_machine(2);
    ASSERT_TRUE(wait_for_log(0, "from lost host 2"));
    open_gate();
    expect_exit_status({0, 1}, 0);
  }
};

TEST_F(ClusterSubgroupTakeover, TheSurvivorsGetTheRanks) { run_job("--timeout 2s --takeover-after 1s", {0, 1, 2}); }

TEST_F(ClusterSubgroupTakeover, ASpareGetsTheRanks) { run_job("--timeout 2s", {0, 1, 2, 3}); }

}  // namespace
}  // namespace rankscan::test
