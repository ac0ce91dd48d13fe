// The main loop of an agent process under the launcher: it runs the agent, and starts, restarts and ends the ranks.
// The process leads a process group that contains its ranks and their children.
#pragma once

#include <deque>
#include <map>

#include "agent/agent.hpp"
#include "launcher/hang_policy.hpp"
#include "launcher/job_status.hpp"
#include "launcher/rank_spawner.hpp"
#include "launcher/signal_source.hpp"
#include "launcher/status_reporter.hpp"
#include "system/clock.hpp"
#include "system/process_info.hpp"

namespace rankscan::runtime {

// The time from a termination signal to SIGKILL, unless --grace-period applies.
inline constexpr Nanoseconds kTerminationGraceNs = 2'000'000'000;

inline Nanoseconds get_kill_time(const LaunchOptions& options, int forwarded_signal) {
  return add_duration(get_monotonic_time(),
                      forwarded_signal == SIGTERM ? options.grace_period_ns : kTerminationGraceNs);
}

class Supervisor {
 public:
  // `host_restart_count` counts the earlier agents of this host under the same launcher.
  Supervisor(AgentOptions options, RankCommand command, JobStatus& job_status, const SignalSource& signals,
             pid_t launcher, int host_restart_count);

  // Starts no rank, and only tells the other hosts that this one has failed permanently.
  void abandon_host(const protocol::TerminationReason& termination);
  void serve_metrics(int listener) { status_reporter_.serve_metrics(listener); }
  // Returns once all ranks have ended and no other host needs the agent.
  void run();

 private:
  struct Rank {
    pid_t process = 0;
    int restart_count = 0;
    int hung_sample_count = 0;
    bool is_taken_over = false;  // From a lost host. That counts as a restart, but not against --max-restarts.
  };

  AgentOptions add_callbacks(AgentOptions options);
  void assign_ranks(const std::vector<int>& ranks);
  void spawn_pending_ranks();
  void reap_ranks();
  void on_rank_exit(int rank, const ProcessExit& exit);
  void on_signal(int signal);
  void check_job_failure();
  void kill_hung_ranks();
  // Returns the empty string if the rank may be restarted.
  [[nodiscard]] std::string explain_no_restart(int rank, const ProcessExit& exit, const Agent::RankState& state) const;
  void record_termination(const protocol::TerminationReason& termination);
  [[nodiscard]] bool has_ranks() const { return !ranks_by_process_.empty() || !pending_ranks_.empty(); }

  JobStatus& job_status_;
  const SignalSource& signals_;
  pid_t launcher_;
  LaunchOptions job_;
  HangPolicy hang_policy_{job_};
  int agent_index_;  // Among the agents of the launcher.
  int host_restart_count_;
  std::deque<int> pending_ranks_;
  std::vector<int> assigned_ranks_;  // Ascending.
  std::map<int, Rank> ranks_;
  std::map<pid_t, int> ranks_by_process_;
  RankSpawner spawner_;
  Agent agent_;
  StatusReporter status_reporter_{job_status_};
  bool is_terminating_ = false;  // By a signal to the launcher. The other hosts then wait for a replacement.
  bool is_abandoned_ = false;
  bool has_job_failed_ = false;
  bool was_job_running_ = true;  // At the previous sample.
  Nanoseconds terminate_time_ = kNever;
  Nanoseconds kill_time_ = kNever;
};

}  // namespace rankscan::runtime
