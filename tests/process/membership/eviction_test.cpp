// Hosts that run but cannot work with the others lose their ranks, and the job finishes.
#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using ClusterEviction = ClusterTest;

TEST_F(ClusterEviction, TheJobFinishesDespiteABrokenLinkAndNamesIt) {
  define_loop(4, "--timeout 1s --takeover-after 2s");
  start_job(4);
  block_links({2}, {3});
  open_gate();
  ASSERT_TRUE(wait_for_log(0, "link.* 2 .* 3"));
  expect_exit_status({0, 1, 2, 3}, 0);
}

TEST_F(ClusterEviction, AHostWhoseRanksKeepCrashingIsQuarantined) {
  define_loop(3, "--max-restarts 100 --takeover-after 2s");
  start_job(3);
  ASSERT_TRUE(wait_until([&] {
    if (const pid_t process = find_rank_process(get_launcher(1), 2)) ::kill(process, SIGKILL);
    return count_matches(0, "hosts=2") > 0;
  }));
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(ClusterEviction, AMachineThatKeepsRebootingIsQuarantined) {
  define_loop(3, "--takeover-after 1h");
  start_job(3);
  // The step loop would give up after ten recoveries without progress.
  for (int crash_count = 0; count_matches(1, "started step") > 0; ++crash_count) {
    ASSERT_LT(crash_count, 10);
    crash_machine(1);
    start_machine(1);
    ASSERT_TRUE(wait_for_log(1, "started step|waits as a spare"));
  }
  crash_machine(1);
  open_gate();
  expect_exit_status({0, 2}, 0);
}

}  // namespace
}  // namespace rankscan::test
