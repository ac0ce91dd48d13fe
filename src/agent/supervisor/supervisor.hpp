// The main loop of an agent process under the launcher. It connects protocol::HostTermination to the agent, the rank
// processes and the signals. The process leads a process group that contains its ranks and their children.
#pragma once

#include "agent/agent.hpp"
#include "agent/monitoring/status_reporter.hpp"
#include "agent/supervisor/job_extensions.hpp"
#include "agent/supervisor/job_status.hpp"
#include "agent/supervisor/rank_processes.hpp"
#include "agent/supervisor/signal_source.hpp"
#include "protocol/termination/host_termination.hpp"

namespace rankscan::agent {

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

class Supervisor final : private protocol::SupervisorPlatform {
 public:
  Supervisor(AgentOptions options, RankCommand command, LauncherContext context);

  // Starts no rank, and only tells the other hosts that this one has failed permanently.
  void abandon_host(const protocol::TerminationReason& reason);
  void serve_metrics(int listener) { status_reporter_.serve_metrics(listener); }
  // Returns once all ranks have ended and no other host needs the agent. The JobStatus then has the result.
  void run();

 private:
  AgentOptions add_callbacks(AgentOptions options);
  [[nodiscard]] protocol::TerminationOptions make_termination_options() const;
  [[nodiscard]] std::string read_result_summary() const;
  void read_signals();
  void follow_relocation();
  void assign_ranks(const std::vector<int>& ranks);
  void on_rank_exit(RankExit rank_exit);
  void sample_host(Nanoseconds now);
  void record_exit(const protocol::HostExit& exit);
  void end_orphans();

  [[nodiscard]] bool has_live_ranks() const override {
    return ranks_.has_running_ranks() || ranks_.has_pending_ranks();
  }
  [[nodiscard]] bool has_assigned_ranks() const override { return !ranks_.get_assigned_ranks().empty(); }
  [[nodiscard]] std::optional<int> find_incomplete_rank() const override { return ranks_.find_incomplete_rank(); }
  [[nodiscard]] bool would_sigterm_kill_a_rank() const override { return ranks_.would_sigterm_kill_a_rank(); }
  void restart_rank(int rank, bool is_counted) override { ranks_.restart_rank(rank, is_counted); }
  void disable_rank_starts() override { ranks_.disable_rank_starts(); }
  void signal_ranks(int signal) override { ranks_.signal_ranks(signal); }
  void continue_stopped_ranks() override { continue_stopped_processes(); }
  bool kill_ranks() override;
  void record_rank_success(int rank) override { context_.memory.record_rank_success(rank); }
  void record_signalled_ranks() override { context_.memory.get_signal_flag() = true; }
  [[nodiscard]] bool is_launcher_terminating() const override { return job_status_.get_termination_signal() != 0; }
  [[nodiscard]] bool has_launcher_outcome() const override { return job_status_.has_agreed_outcome(); }
  void record_failure(const protocol::TerminationReason& reason) override { job_status_.record_termination(reason); }
  void record_outcome(const protocol::JobOutcome& outcome) override;
  void print_warning(const std::string& message) override;

  LauncherContext context_;
  JobStatus& job_status_ = context_.job_status;
  job::LaunchOptions job_;
  bool spans_machines_;
  HangPolicy hang_policy_{job_, job_status_.get_relocation()};
  int agent_index_;  // Among the agents of the launcher.
  std::vector<int> initial_ranks_;
  Agent agent_;
  RankProcesses ranks_;
  StatusReporter status_reporter_{job_status_};
  protocol::HostTermination termination_{make_termination_options(), agent_.get_core(), *this};
};

}  // namespace rankscan::agent
