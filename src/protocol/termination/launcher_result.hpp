// The exit status of a launcher, from what its agents have recorded. Pure functions.
#pragma once

#include <csignal>
#include <cstdlib>
#include <optional>

#include "protocol/termination/job_outcome.hpp"

namespace rankscan::protocol {

struct LauncherResult {
  std::optional<int> agreed_status;  // Of the job's outcome, if an agent has learned it.
  int failure_status = 0;            // Of the first failure that an agent has seen, or 0.
  int termination_signal = 0;        // The first, or 0. A stop and a drain count as SIGTERM.
  bool has_local_failure = false;    // It fails this launcher even if the job is complete.
  bool is_drained = false;           // The job has stated that it can finish without this host.
  bool is_drain_refused = false;     // The job has stopped because it cannot.
  bool has_joined_job = false;       // The job may have other launchers, and this one or an earlier one was in it.

  // Status 143 would tell the operator that the job has stopped or has released this host, and its disk with it.
  [[nodiscard]] bool has_unconfirmed_stop() const {
    return has_joined_job && termination_signal == SIGTERM && !agreed_status && !is_drained;
  }
  [[nodiscard]] bool has_stopped_for_this_host() const {
    return is_drain_refused && agreed_status == kStoppedExitStatus;
  }

  // It is 0 only if the hosts have agreed that the job is complete.
  [[nodiscard]] int get_exit_status() const {
    constexpr int kSignalStatusOffset = 128;
    if (has_unconfirmed_stop() || has_stopped_for_this_host()) return EXIT_FAILURE;
    if (agreed_status && (*agreed_status != EXIT_SUCCESS || !has_local_failure)) return *agreed_status;
    if (termination_signal != 0) return kSignalStatusOffset + termination_signal;
    return failure_status != 0 ? failure_status : EXIT_FAILURE;
  }
};

}  // namespace rankscan::protocol
