#include <gtest/gtest.h>

#include "protocol/termination/launcher_result.hpp"
#include "protocol/termination/restart_rule.hpp"

namespace rankscan::protocol {
namespace {

const JobOutcome kCompleteOutcome{OutcomeKind::kComplete, "", EXIT_SUCCESS};

// Each bit of `flags` sets one field.
LauncherResult make_result(const std::optional<JobOutcome>& outcome, unsigned flags) {
  LauncherResult result{.outcome = outcome, .has_joined_job = (flags & 1U) != 0};
  if ((flags & 2U) != 0) result.failure = {OutcomeKind::kFailed, "rank 1 exited", 2};
  if ((flags & 4U) != 0) result.termination_signal = SIGTERM;
  if ((flags & 8U) != 0) result.departure = "host 1 has drained";
  if ((flags & 16U) != 0) result.local_failure = "output was lost";
  return result;
}

TEST(LauncherResult, IsZeroOnlyForAnAgreedCompletionWithoutALocalFailure) {
  for (unsigned flags = 0; flags < 32; ++flags) {
    EXPECT_NE(make_result(std::nullopt, flags).get_exit_status(), 0) << flags;
    const LauncherResult result = make_result(kCompleteOutcome, flags);
    EXPECT_EQ(result.get_exit_status(), result.local_failure.empty() ? 0 : 1) << flags;
  }
}

TEST(LauncherResult, AnAgreedFailureOrStopAloneDeterminesTheStatusAndTheLastLine) {
  for (unsigned flags = 0; flags < 32; ++flags) {
    const LauncherResult failure = make_result(JobOutcome{OutcomeKind::kFailed, "rank 0 exited", 3}, flags);
    EXPECT_EQ(failure.get_exit_status(), 3) << flags;
    EXPECT_EQ(failure.describe_end(), "error: the job failed: rank 0 exited") << flags;
    const LauncherResult stop = make_result(make_stopped_outcome(), flags);
    EXPECT_EQ(stop.get_exit_status(), 143) << flags;
    EXPECT_EQ(stop.describe_end(), "the job was stopped before it was complete") << flags;
  }
}

TEST(LauncherResult, AHostWithoutTheOutcomeDoesNotSayThatTheJobHasFailed) {
  const LauncherResult result{.failure = JobOutcome{.message = "rank 1 exited"}, .may_have_other_launchers = true};
  EXPECT_EQ(result.describe_end(), "error: this host has failed without learning the job's outcome: rank 1 exited");
}

TEST(LauncherResult, AHostOfAJobReportsSigtermOnlyAfterADrainOrAnAgreedStop) {
  LauncherResult result{.termination_signal = SIGTERM};
  EXPECT_EQ(result.get_exit_status(), 143);
  result.has_joined_job = true;
  EXPECT_EQ(result.get_exit_status(), 1);
  result.departure = "host 1 has drained";
  EXPECT_EQ(result.get_exit_status(), 143);
}

TEST(LauncherResult, AHostWhoseDrainHasStoppedTheJobFailsUnlessTheJobIsComplete) {
  LauncherResult result{.outcome = make_stopped_outcome(), .termination_signal = SIGTERM, .is_drain_refused = true};
  EXPECT_EQ(result.get_exit_status(), 1);
  result.outcome = kCompleteOutcome;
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
