// The exit status of a launcher, from what its agents have recorded. Pure functions.
#pragma once

#include <csignal>
#include <cstdlib>
#include <optional>

namespace rankscan::protocol {

struct LauncherResult {
  std::optional<int> agreed_status;   // Of the job's outcome, if an agent has learned it.
  int failure_status = 0;             // Of the first failure that an agent has seen, or 0.
  int termination_signal = 0;         // The first, or 0. A stop and a drain count as SIGTERM.
  bool has_local_failure = false;     // It fails this launcher even if the job is complete.
  bool is_drained = false;            // The job has agreed to continue without this host.
  bool has_committed_output = false;  // The job has other launchers, and one of its copy sets has this one.

  // The job may be complete with a copy that only this host has, and status 143 would let an operator discard its disk.
  [[nodiscard]] bool has_unreleased_output() const {
    return has_committed_output && termination_signal == SIGTERM && !agreed_status && !is_drained;
  }

  // It is 0 only if the hosts have agreed that the job is complete.
  [[nodiscard]] int get_exit_status() const {
    constexpr int kSignalStatusOffset = 128;
    if (agreed_status && (*agreed_status != EXIT_SUCCESS || !has_local_failure)) return *agreed_status;
    if (has_unreleased_output()) return EXIT_FAILURE;
    if (termination_signal != 0) return kSignalStatusOffset + termination_signal;
    return failure_status != 0 ? failure_status : EXIT_FAILURE;
  }
};

}  // namespace rankscan::protocol
