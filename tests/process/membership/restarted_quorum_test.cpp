// Restarted agents have no vote in the view change of the epoch that they have left.
#include <gtest/gtest-spi.h>

#include <thread>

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

TEST_F(RestartedQuorum, WaitsForAPausedHostThatCompletesTheQuorum) {
  constexpr std::chrono::seconds kPauseDuration(4);  // Twice the view change timeout.
  define_loop(3, "--timeout 60s");
  start_job(3);
  signal_agent(1, SIGSTOP);
  crash_machine(2);
  start_machine(2);
  std::this_thread::sleep_for(kPauseDuration);
  signal_agent(1, SIGCONT);
  ASSERT_TRUE(wait_for_log(0, "host 2 was lost"));
  EXPECT_EQ(count_matches(0, "did not reach a majority"), 0U);
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(RestartedQuorum, EndsACallWithoutTimeoutAfterATakeoverOfTheSilentHost) {
  define_loop(3, "--timeout none --takeover-after 1s");
  start_job(3);
  for (const int machine : {1, 2}) crash_machine(machine);
  start_machine(2);
  ASSERT_TRUE(wait_for_log(0, "hosts=2"));
  open_gate();
  expect_exit_status({0, 2}, 0);
}

TEST_F(RestartedQuorum, EndsACallWithoutTimeoutBeforeTheRecoverTimeoutIfAHostStaysSilent) {
  define_loop(3, "--timeout none --recover-timeout 24s");
  start_job(3);
  for (const int machine : {1, 2}) crash_machine(machine);
  start_machine(2);
  ASSERT_TRUE(wait_for_log(0, "did not reach a majority"));
  start_machine(1);
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

using KnownIssueRestartedQuorum = RestartedQuorum;

// See journal/bugs/calls/restart-and-pause-no-quorum.md. The pause ends long before the call's deadline.
TEST_F(KnownIssueRestartedQuorum, WaitsForAHostThatIsPausedForOverAQuarterOfTheRecoverTimeout) {
  define_loop(3, "--timeout 600s --recover-timeout 24s");
  start_job(3);
  signal_agent(1, SIGSTOP);
  crash_machine(2);
  start_machine(2);
  const bool has_no_quorum = wait_for_log(0, "did not reach a majority");
  signal_agent(1, SIGCONT);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_no_quorum), "has_no_quorum");
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

}  // namespace
}  // namespace rankscan::test
