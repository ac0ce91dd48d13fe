#include <gtest/gtest.h>

#include "protocol/termination/launcher_result.hpp"
#include "protocol/termination/restart_rule.hpp"

namespace rankscan::protocol {
namespace {

TEST(LauncherResult, IsZeroOnlyForAnAgreedCompletionWithoutALocalFailure) {
  for (const std::optional<int> agreed_status : {std::optional<int>(), {0}, {3}, {143}}) {
    for (unsigned flags = 0; flags < 32; ++flags) {
      const LauncherResult result{agreed_status,     (flags & 1U) != 0 ? 2 : 0, (flags & 2U) != 0 ? SIGTERM : 0,
                                  (flags & 4U) != 0, (flags & 8U) != 0,         false,
                                  (flags & 16U) != 0};
      EXPECT_EQ(result.get_exit_status() == 0, agreed_status == 0 && !result.has_local_failure) << flags;
      if (agreed_status.value_or(0) != 0) {
        EXPECT_EQ(result.get_exit_status(), agreed_status) << flags;
      }
    }
  }
}

TEST(LauncherResult, AHostOfAJobReportsSigtermOnlyAfterADrainOrAnAgreedStop) {
  LauncherResult result{.termination_signal = SIGTERM};
  EXPECT_EQ(result.get_exit_status(), 143);
  result.has_joined_job = true;
  EXPECT_EQ(result.get_exit_status(), 1);
  result.is_drained = true;
  EXPECT_EQ(result.get_exit_status(), 143);
}

TEST(LauncherResult, AHostWhoseDrainHasStoppedTheJobFailsUnlessTheJobIsComplete) {
  LauncherResult result{.agreed_status = 143, .termination_signal = SIGTERM, .is_drain_refused = true};
  EXPECT_EQ(result.get_exit_status(), 1);
  result.agreed_status = 0;
  EXPECT_EQ(result.get_exit_status(), 0);
}

TEST(RestartRule, ARankRunsAgainOnlyIfItWasKilledOrConnectedAndTheJobCanRecover) {
  const RestartPolicy policy{.max_restarts = 1, .should_restart_hung_processes = false};
  const auto find_refusal = [&](const RankExit& rank_exit, ConnectionState connection = ConnectionState::kOpen) {
    return find_restart_refusal(policy, rank_exit, connection, false);
  };
  EXPECT_EQ(find_refusal({}), std::nullopt);
  EXPECT_EQ(find_refusal({.is_signal = true}, ConnectionState::kUnconnected), std::nullopt);
  EXPECT_EQ(find_refusal({}, ConnectionState::kUnconnected), RestartRefusal::kUnconnectedExit);
  EXPECT_EQ(find_refusal({.is_signal = true}, ConnectionState::kClosed), RestartRefusal::kClosedCommunicator);
  EXPECT_EQ(find_refusal({.restart_count = 1}), RestartRefusal::kRestartLimit);
  EXPECT_EQ(find_refusal({.was_hung = true}), RestartRefusal::kHungProcess);
  EXPECT_EQ(find_refusal({.is_abandoned = true}), RestartRefusal::kAbandonedProcess);
  EXPECT_EQ(find_restart_refusal(policy, {}, ConnectionState::kOpen, true), RestartRefusal::kTerminatedJob);
}

TEST(RestartRule, AnAgentThatOnlyReportsAResultMayExceedTheLimitOnce) {
  const RestartPolicy policy{.max_restarts = 1};
  EXPECT_TRUE(may_host_continue(policy, {.is_signal = true}));
  EXPECT_FALSE(may_host_continue(policy, {.is_signal = false}));
  EXPECT_FALSE(may_host_continue(policy, {.is_signal = true, .has_job_failed = true}));
  EXPECT_FALSE(may_host_continue(policy, {.is_signal = true, .restart_count = 1}));
  EXPECT_TRUE(may_host_continue(policy, {.restart_count = 1, .is_result_final = true}));
  EXPECT_FALSE(may_host_continue(policy, {.restart_count = 2, .is_result_final = true}));
}

}  // namespace
}  // namespace rankscan::protocol
