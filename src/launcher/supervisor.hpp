// The main loop of an agent process under the launcher: it runs the agent, and decides when ranks restart and end.
// The process leads a process group that contains its ranks and their children.
#pragma once

#include <map>

#include "agent/agent.hpp"
#include "launcher/job_extensions.hpp"
#include "launcher/job_status.hpp"
#include "launcher/rank_processes.hpp"
#include "launcher/signal_source.hpp"
#include "launcher/status_reporter.hpp"
#include "system/clock.hpp"
#include "system/process_info.hpp"

namespace rankscan::launcher {

// The time from a termination signal to SIGKILL, unless --grace-period applies.
inline constexpr Nanoseconds kTerminationGraceNs = 2'000'000'000;

inline Nanoseconds get_kill_time(const job::LaunchOptions& options, int forwarded_signal) {
  return add_duration(get_monotonic_time(),
                      forwarded_signal == SIGTERM ? options.grace_period_ns : kTerminationGraceNs);
}

// What an agent inherits from its launcher.
struct LauncherContext {
  pid_t launcher;
  JobStatus& job_status;
  const SignalSource& signals;
  HostMemory memory;
  int host_restart_count;            // The earlier agents of this host under the same launcher.
  std::vector<int> completed_ranks;  // If not empty, all ranks of the host, which succeeded under an earlier agent.
  JobExtensions extensions;
};

class Supervisor {
 public:
  Supervisor(agent::AgentOptions options, RankCommand command, LauncherContext context);

  // Starts no rank, and only tells the other hosts that this one has failed permanently.
  void abandon_host(const protocol::TerminationReason& termination);
  void serve_metrics(int listener) { status_reporter_.serve_metrics(listener); }
  // Returns once all ranks have ended and no other host needs the agent. The JobStatus then has the result.
  void run();

 private:
  // It only increases.
  enum class Phase : std::uint8_t {
    kRunning,
    kDraining,     // After SIGTERM. The ranks run until they have moved, or the job stops.
    kStopping,     // The ranks have been asked to exit.
    kInterrupted,  // By another signal, or by a drain that failed. The other hosts treat this one as lost.
  };
  struct DeferredExit {
    RankExit rank_exit;
    agent::Agent::RankState state;
    Nanoseconds deadline = 0;
  };

  agent::AgentOptions add_callbacks(agent::AgentOptions options);
  void assign_ranks(const std::vector<int>& ranks);
  void on_rank_exit(const RankExit& rank_exit);
  void abandon_blocked_ranks();
  void resolve_deferred_exits();
  void resolve_rank_exit(const RankExit& rank_exit, const agent::Agent::RankState& state);
  // Returns the empty string if the rank may be restarted.
  [[nodiscard]] std::string explain_no_restart(const RankExit& rank_exit, const agent::Agent::RankState& state) const;
  void record_termination(const protocol::TerminationReason& termination);

  void on_signal(int signal);
  void terminate_ranks(Phase phase, int signal);
  void send_deferred_sigterm();
  void follow_job();
  void record_agreed_outcome(const protocol::JobOutcome& outcome);
  void schedule_kill(Nanoseconds time);
  void run_termination_timers();
  // Reports the host's result once it has no ranks. Returns true if the agent may exit.
  bool try_finish();
  [[nodiscard]] protocol::JobOutcome make_local_result() const;
  void record_exit_reason();
  void end_orphans();
  [[nodiscard]] bool has_ranks() const {
    return ranks_.has_running_ranks() || ranks_.has_pending_ranks() || !deferred_exits_.empty();
  }

  LauncherContext context_;
  JobStatus& job_status_ = context_.job_status;
  job::LaunchOptions job_;
  HangPolicy hang_policy_{job_};
  int agent_index_;  // Among the agents of the launcher.
  std::vector<int> initial_ranks_;
  agent::Agent agent_;
  RankProcesses ranks_;
  std::map<int, DeferredExit> deferred_exits_;  // By rank.
  StatusReporter status_reporter_{job_status_};
  Phase phase_ = Phase::kRunning;
  int signal_ = 0;  // The termination signal that this agent has received, or 0.
  bool has_job_failed_ = false;
  bool is_kill_scheduled_ = false;           // Also if the grace period is unlimited, so that kill_time_ is kNever.
  Nanoseconds deferred_stop_time_ = kNever;  // The start of a stop whose SIGTERM has not been sent.
  Nanoseconds terminate_time_ = kNever;
  Nanoseconds kill_time_ = kNever;
  Nanoseconds exit_time_ = kNever;  // Of a stopping host, with or without an agreed outcome.
};

}  // namespace rankscan::launcher
