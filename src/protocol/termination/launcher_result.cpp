#include "protocol/termination/launcher_result.hpp"

#include <fmt/format.h>

#include <cstring>

namespace rankscan::protocol {
namespace {

constexpr int kSignalStatusOffset = 128;
constexpr const char* kStopLine = "the job was stopped before it was complete";

struct LauncherEnd {
  int exit_status = EXIT_FAILURE;
  std::string last_line;
};

LauncherEnd select_agreed_end(const LauncherResult& result, const JobOutcome& outcome) {
  if (outcome.kind == OutcomeKind::kFailed) return {outcome.exit_status, "error: the job failed: " + outcome.message};
  if (outcome.kind == OutcomeKind::kStopped) {
    if (!result.is_drain_refused) return {outcome.exit_status, kStopLine};
    return {EXIT_FAILURE,
            "error: the job has stopped instead of draining this host, because it needs input or output that only "
            "draining hosts have; keep this host's directories"};
  }
  if (!result.local_failure.empty()) return {EXIT_FAILURE, "error: the job is complete, but " + result.local_failure};
  if (!result.failure) return {EXIT_SUCCESS, ""};
  return {EXIT_SUCCESS, "warning: the job is complete despite a failure on this host: " + result.failure->message};
}

LauncherEnd select_end(const LauncherResult& result) {
  if (result.outcome) return select_agreed_end(result, *result.outcome);
  if (!result.missed_end.empty()) return {EXIT_FAILURE, "error: " + result.missed_end};
  if (!result.departure.empty()) return {kStoppedExitStatus, result.departure};
  // Status 143 would tell the operator that the job has stopped or has released this host, and its disk with it.
  if (result.termination_signal == SIGTERM && result.has_joined_job) {
    return {EXIT_FAILURE,
            "error: this host has neither drained nor learned the job's outcome, so the job may still run, and this "
            "host may have the only copy of some of its input or output; keep its directories"};
  }
  if (result.termination_signal == SIGTERM) return {kStoppedExitStatus, kStopLine};
  if (result.termination_signal != 0) {
    return {kSignalStatusOffset + result.termination_signal,
            fmt::format("this host received SIG{}, and ended its ranks", ::sigabbrev_np(result.termination_signal))};
  }
  const JobOutcome failure = result.failure.value_or(JobOutcome{.message = "its agent has reported no result"});
  const char* const subject =
      result.may_have_other_launchers ? "this host has failed without learning the job's outcome" : "the job failed";
  return {failure.exit_status, fmt::format("error: {}: {}", subject, failure.message)};
}

}  // namespace

int LauncherResult::get_exit_status() const { return select_end(*this).exit_status; }

std::string LauncherResult::describe_end() const { return select_end(*this).last_line; }

}  // namespace rankscan::protocol
