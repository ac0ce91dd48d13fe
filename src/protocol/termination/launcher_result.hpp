// The exit status and the last line of a launcher, from what its agents have recorded. Pure functions.
#pragma once

#include <csignal>
#include <cstdlib>
#include <optional>
#include <string>

#include "protocol/termination/job_outcome.hpp"

namespace rankscan::protocol {

struct LauncherResult {
  std::optional<JobOutcome> outcome;  // If an agent has learned it, and this launcher has taken part in the job.
  std::optional<JobOutcome> failure;  // The first that an agent has seen. The job need not have failed with it.
  int termination_signal = 0;         // The first, or 0. A stop and a drain count as SIGTERM.
  std::string local_failure;          // If not empty, it fails this launcher even if the job is complete.
  std::string departure;              // If not empty, the job has stated that it can finish without this host.
  std::string missed_end;             // If not empty, it says how the job has ended without this launcher.
  bool is_drain_refused = false;      // The job has stopped because it cannot finish without this host.
  bool may_have_other_launchers = false;
  bool has_joined_job = false;  // It may have other launchers, and this one or an earlier one was in the job.

  // It is 0 only if the hosts have agreed that the job is complete.
  [[nodiscard]] int get_exit_status() const;
  // The launcher's last line, which explains that status. It is empty if the job is complete without any failure.
  [[nodiscard]] std::string describe_end() const;
};

}  // namespace rankscan::protocol
