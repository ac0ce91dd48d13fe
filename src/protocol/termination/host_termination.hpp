// How one host under a launcher ends: which ranks run again, when they get signals, which result the host reports, and
// when its agent exits. A state machine without I/O or clocks. OutcomeSelector combines the results of all hosts.
//
// After any number of inputs, and after each tick of the AgentCore, the caller calls on_tick. It does so again no later
// than get_next_deadline(), until get_exit() has a value.
#pragma once

#include "protocol/membership/agent_core.hpp"
#include "protocol/termination/restart_rule.hpp"
#include "protocol/termination/supervisor_platform.hpp"

namespace rankscan::protocol {

// The time from a termination signal to SIGKILL, unless --grace-period applies.
inline constexpr Nanoseconds kTerminationGraceNs = 2'000'000'000;

// For how long a drain waits for the ranks before it stops the job. The rest of the grace period is for that stop.
constexpr Nanoseconds get_release_timeout(Nanoseconds grace_period_ns) { return grace_period_ns / 5 * 3; }

struct TerminationOptions {
  RestartPolicy restart_policy;
  Nanoseconds grace_period_ns = kTerminationGraceNs;  // From SIGTERM or a stop to SIGKILL.
  Nanoseconds call_timeout_ns = 0;
  Nanoseconds recover_timeout_ns = kNever;
  bool has_one_launcher = false;  // It runs all hosts of the job.

  // What the host's earlier agents under this launcher have recorded.
  bool were_ranks_signalled = false;
  std::optional<std::string> declaration;  // The message of a declaration that the job is complete.
  std::vector<int> completed_ranks;        // If not empty, all ranks of the host, each of which has succeeded.
};

enum class ExitCause : std::uint8_t {
  kAgreedOutcome,
  kDrain,            // The job continues without this host.
  kUnreleasedDrain,  // The same, but it may need data that only this host has.
  kMissedEnd,        // The job has ended before this launcher had joined it.
  kFailure,          // The host has not learned an outcome, as in the next case.
  kSignal,           // Or a stop.
};

struct HostExit {
  ExitCause cause = ExitCause::kFailure;
  JobOutcome outcome;             // Complete only with kAgreedOutcome.
  int signal = 0;                 // The termination signal that this agent has received, or 0.
  bool is_drain_refused = false;  // See LauncherResult.
};

class HostTermination {
 public:
  // `core` and `platform` outlive this object. The platform has started no rank yet.
  HostTermination(TerminationOptions options, AgentCore& core, SupervisorPlatform& platform);

  void set_restart_policy(const RestartPolicy& policy) { options_.restart_policy = policy; }
  // The core already knows that the process has ended.
  void on_rank_exit(Nanoseconds now, const RankExit& rank_exit, ConnectionState connection);
  // `ranks` ascend, and are all that the host must now run.
  void on_ranks_assigned(const std::vector<int>& ranks);
  // A rank states that the work of the whole job is complete. `message` becomes that of the outcome.
  void on_declaration(const std::string& message);
  // SIGTERM drains the host, and any other signal interrupts it. `may_reach_ranks` is false if no rank can answer that
  // signal, because it was sent only to the launcher, and would kill each rank.
  void on_termination_signal(Nanoseconds now, int signal, bool may_reach_ranks);
  // No further epoch can form. `reason` fails the job unless its exit status is 0.
  void terminate_job(Nanoseconds now, const TerminationReason& reason);
  // The same, and the host starts no further rank.
  void abandon_host(Nanoseconds now, const TerminationReason& reason);
  // After get_exit() has a value, it still signals the processes that have outlived their ranks.
  void on_tick(Nanoseconds now);

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  // Present once all ranks have ended and no other host needs the agent. It is final.
  [[nodiscard]] const std::optional<HostExit>& get_exit() const { return exit_; }
  [[nodiscard]] bool is_stopping() const { return phase_ == Phase::kStopping; }
  // The ranks have been asked to exit, so their failures are expected.
  [[nodiscard]] bool are_ranks_terminating() const { return phase_ >= Phase::kStopping; }
  // No rank of this host will run again, so a process that cannot be reaped delays no successor.
  [[nodiscard]] bool is_job_ending() const;
  // A signal has given the ranks a grace period, which may be unlimited.
  [[nodiscard]] bool is_kill_scheduled() const { return kill_time_.has_value(); }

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
    ConnectionState connection = ConnectionState::kUnconnected;
    Nanoseconds deadline = 0;
  };

  void enter_phase(Phase phase);
  void disable_rank_starts();
  void record_signalled_ranks();
  void restart_rank(int rank, bool is_counted);
  void resolve_deferred_exits(Nanoseconds now);
  void resolve_rank_exit(Nanoseconds now, const RankExit& rank_exit, ConnectionState connection);
  void terminate_ranks(Nanoseconds now, Phase phase, int signal);
  void follow_job(Nanoseconds now);
  void schedule_kill(Nanoseconds now, Nanoseconds delay_ns);
  void run_signal_timers(Nanoseconds now);
  void kill_ranks(Nanoseconds now);
  void report_result(Nanoseconds now);
  bool should_exit(Nanoseconds now);
  [[nodiscard]] bool may_follow_from_signal(const RankExit& rank_exit, ConnectionState connection) const;
  [[nodiscard]] bool may_answer_drain() const;
  [[nodiscard]] bool may_complete_drain(Nanoseconds now) const;
  [[nodiscard]] JobOutcome make_result() const;
  [[nodiscard]] HostExit make_exit() const;
  [[nodiscard]] Nanoseconds get_deferred_sigterm_time() const;
  [[nodiscard]] Nanoseconds get_silent_host_deadline() const;
  [[nodiscard]] Nanoseconds get_outcome_deadline() const;
  [[nodiscard]] bool has_ranks() const { return platform_.has_live_ranks() || !deferred_exits_.empty(); }

  TerminationOptions options_;
  AgentCore& core_;
  HostedCommunicator& job_ = core_.get_job();
  const Formation& formation_ = job_.get_formation();
  SupervisorPlatform& platform_;
  Phase phase_ = Phase::kRunning;
  int signal_ = 0;
  bool may_start_ranks_ = true;
  bool were_ranks_signalled_ = options_.were_ranks_signalled;  // Exit status 0 then does not mean success.
  bool has_declared_ = false;                                  // A rank of this host has declared the job complete.
  bool has_job_failed_ = false;
  std::map<int, DeferredExit> deferred_exits_;  // By rank.
  Nanoseconds completion_deadline_ = kNever;    // Until then a drain waits for ranks that cannot move any more.
  Nanoseconds stop_time_ = kNever;              // The start of a stop whose SIGTERM has not been sent.
  Nanoseconds sigterm_time_ = kNever;           // For the ranks of a failed job.
  std::optional<Nanoseconds> kill_time_;
  Nanoseconds result_time_ = kNever;  // When the host reported its result.
  Nanoseconds exit_time_ = kNever;    // Of a stopping host, with or without an agreed outcome.
  std::optional<HostExit> exit_;
};

}  // namespace rankscan::protocol
