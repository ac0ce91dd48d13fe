// Everything that HostTermination needs from a host's processes and launcher. The runtime and the simulator implement
// it.
#pragma once

#include "protocol/termination/job_outcome.hpp"

namespace rankscan::protocol {

class SupervisorPlatform {
 public:
  virtual ~SupervisorPlatform() = default;

  // A rank runs, or is about to be started.
  [[nodiscard]] virtual bool has_live_ranks() const = 0;
  [[nodiscard]] virtual bool has_assigned_ranks() const = 0;
  // The lowest assigned rank without a recorded success.
  [[nodiscard]] virtual std::optional<int> find_incomplete_rank() const = 0;
  [[nodiscard]] virtual bool would_sigterm_kill_a_rank() const = 0;
  virtual void restart_rank(int rank, bool is_counted) = 0;
  // Also cancels the starts that are pending.
  virtual void disable_rank_starts() = 0;
  virtual void signal_ranks(int signal) = 0;
  // Lets processes that a signal has stopped react to a termination signal.
  virtual void continue_stopped_ranks() = 0;
  // Returns true if a rank, or a process that has outlived one, was running.
  virtual bool kill_ranks() = 0;

  // The launcher keeps these two for the host's next agent.
  virtual void record_rank_success(int rank) = 0;
  virtual void record_signalled_ranks() = 0;

  // A launcher with several virtual nodes shares the next four between their agents.
  [[nodiscard]] virtual bool is_launcher_terminating() const = 0;
  [[nodiscard]] virtual bool has_launcher_outcome() const = 0;
  virtual void record_failure(const TerminationReason& reason) = 0;
  virtual void record_outcome(const JobOutcome& outcome) = 0;

  virtual void print_warning(const std::string& message) = 0;
};

}  // namespace rankscan::protocol
