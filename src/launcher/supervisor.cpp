#include "launcher/supervisor.hpp"

#include <fmt/format.h>

#include <thread>

#include "base/assert.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"
#include "system/error_stream.hpp"
#include "system/polling.hpp"

namespace rankscan::launcher {
namespace {

using protocol::OutcomeKind;

constexpr int kSigtermStatus = kSignalStatusOffset + SIGTERM;
// After a rank has failed permanently, the others have this long, plus the call timeout, to report it and exit.
constexpr Nanoseconds kFailureGraceNs = 10'000'000'000;
// A scheduler that signals every process of the host may reach the agent this much later than a rank.
constexpr Nanoseconds kSignalSkewNs = 250'000'000;
// In a stop, a rank that SIGTERM would kill has this long to poll for the request, and then to save its state.
constexpr Nanoseconds kPollTimeoutNs = 500'000'000;
constexpr Nanoseconds kSaveTimeoutNs = 20'000'000'000;
constexpr Nanoseconds kOrphanPollIntervalNs = 10'000'000;

}  // namespace

Supervisor::Supervisor(agent::AgentOptions options, RankCommand command, LauncherContext context)
    : context_(std::move(context)),
      job_(options.job),
      agent_index_(job_.virtual_node_count > 0 ? options.host_id : 0),
      initial_ranks_(context_.completed_ranks.empty() ? options.local_ranks : context_.completed_ranks),
      agent_(add_callbacks(std::move(options))),
      ranks_(std::move(command), agent_, hang_policy_, context_.memory, context_.host_restart_count) {
  if (context_.memory.get_completion_flag()) agent_.declare_job_complete();
  if (context_.memory.get_completion_flag() || !context_.completed_ranks.empty()) ranks_.disable_rank_starts();
  ranks_.assign_ranks(initial_ranks_, false);
  for (const int rank : context_.completed_ranks)
    record_termination({fmt::format("rank {} exited with status 0", rank)});
}

agent::AgentOptions Supervisor::add_callbacks(agent::AgentOptions options) {
  options.admit_process = [this](const job::Hello& hello, pid_t process) {
    return ranks_.admit_process(hello, process);
  };
  options.report_failure = [this](std::uint64_t identifier, const std::string& message) {
    if (phase_ < Phase::kStopping) job_status_.report_once(identifier, message);
  };
  options.on_job_declared_complete = [this] {
    context_.memory.get_completion_flag() = true;
    const auto& read_summary = context_.extensions.read_result_summary;
    return read_summary ? read_summary() : "the job is complete";
  };
  return options;
}

void Supervisor::abandon_host(const protocol::TerminationReason& termination) {
  ranks_.disable_rank_starts();
  record_termination(termination);
}

void Supervisor::run() {
  while (true) {
    while (const std::optional<int> signal = context_.signals.read_signal()) on_signal(*signal);
    if (HostService* const service = context_.extensions.service)
      service->publish_hosts(agent_.get_membership(), agent_.get_self());
    if (const auto ranks = agent_.take_rank_change()) assign_ranks(*ranks);
    if (const std::optional<std::string> violation = ranks_.take_violation()) {
      // An earlier process may have declared the job complete.
      job_status_.record_output_loss(*violation);
      record_termination({*violation, EXIT_FAILURE});
    }
    follow_job();
    resolve_deferred_exits();
    send_deferred_sigterm();
    run_termination_timers();
    if (const Nanoseconds now = get_monotonic_time(); hang_policy_.begin_sample(now)) {
      job_status_.record_agent_activity(agent_index_, AgentActivity::kRunning);
      ranks_.kill_hung_ranks();
      abandon_blocked_ranks();
      // A rank that has ended cannot report its disk.
      agent_.set_disk_blocked(ranks_.has_blocked_rank(phase_ == Phase::kStopping));
      if (HostService* const service = context_.extensions.service)
        agent_.set_input_unreadable(service->get_input_probe().sample_failure());
      flush_log_backlog(0);
      status_reporter_.publish_report(now, agent_.make_local_report(now));
    }
    if (const auto failure = ranks_.spawn_pending_ranks()) abandon_host(*failure);
    if (try_finish()) break;
    const Nanoseconds deadline =
        std::min({terminate_time_, kill_time_, has_ranks() ? kNever : exit_time_, hang_policy_.get_next_sample_time()});
    agent_.run_once(ranks_.has_pending_ranks() ? 0 : deadline, context_.signals.get_descriptor());
  }
  record_exit_reason();
  job_status_.record_agent_activity(agent_index_, AgentActivity::kFlushingOutput);
  if (job_.virtual_node_count != 0 && !ranks_.get_assigned_ranks().empty() && agent_.get_membership() != nullptr) {
    for (const protocol::Peer& host : agent_.get_membership()->former_hosts) job_status_.dismiss_agent(host.host_id);
  }
  end_orphans();
}

// A signal may end a script, but not its program. That program has as much time as a rank, without delaying the
// outcome.
void Supervisor::end_orphans() {
  if (!ranks_.has_orphans()) return;
  agent_.close_rank_sockets();
  while (is_kill_scheduled_ && ranks_.has_orphans()) {
    wait_until_readable(context_.signals.get_descriptor(), get_monotonic_time() + kOrphanPollIntervalNs);
    while (const std::optional<int> signal = context_.signals.read_signal()) on_signal(*signal);
    send_deferred_sigterm();
    run_termination_timers();
  }
  ranks_.kill_orphans();
  const Nanoseconds deadline = get_monotonic_time() + kTerminationGraceNs / 4;
  while (ranks_.has_orphans() && get_monotonic_time() < deadline)
    std::this_thread::sleep_for(std::chrono::nanoseconds(kOrphanPollIntervalNs));
}

void Supervisor::assign_ranks(const std::vector<int>& ranks) {
  const protocol::Membership* const membership = agent_.get_membership();
  const bool is_takeover = membership != nullptr && membership->version.generation > 1 && membership->epoch_count > 0;
  ranks_.assign_ranks(ranks, is_takeover);
  std::erase_if(deferred_exits_,
                [&ranks](const auto& entry) { return !std::ranges::binary_search(ranks, entry.first); });
}

void Supervisor::on_rank_exit(const RankExit& rank_exit) {
  const ProcessExit& exit = rank_exit.exit;
  const agent::Agent::RankState state = agent_.on_rank_exit(rank_exit.rank, exit.description, exit.exit_status != 0);
  // The failure is announced before the restart, whose fork would delay it.
  if (exit.exit_status != 0) agent_.run_once(0);
  // A rank that has obeyed a stop has not failed, and the main loop may not have seen that stop yet.
  follow_job();
  if (exit.exit_status == kSigtermStatus && phase_ == Phase::kRunning) {
    deferred_exits_[rank_exit.rank] = {rank_exit, state, get_monotonic_time() + kSignalSkewNs};
  } else {
    resolve_rank_exit(rank_exit, state);
  }
}

void Supervisor::abandon_blocked_ranks() {
  // An abandoned rank ends the job, while a stop can still recover and save its state until any rank has left.
  const bool is_stop_ending = phase_ >= Phase::kStopping && agent_.get_termination();
  const bool is_job_ending = has_job_failed_ || is_stop_ending || !ranks_.may_start_ranks() ||
                             context_.memory.get_completion_flag() || job_status_.has_agreed_outcome();
  for (const RankExit& rank_exit : ranks_.abandon_blocked_ranks(is_job_ending)) on_rank_exit(rank_exit);
}

void Supervisor::resolve_deferred_exits() {
  std::erase_if(deferred_exits_, [this](const auto& entry) {
    const bool is_due = phase_ != Phase::kRunning || get_monotonic_time() >= entry.second.deadline;
    if (is_due) resolve_rank_exit(entry.second.rank_exit, entry.second.state);
    return is_due;
  });
}

void Supervisor::resolve_rank_exit(const RankExit& rank_exit, const agent::Agent::RankState& state) {
  if (phase_ == Phase::kInterrupted) return;
  const int rank = rank_exit.rank;
  const ProcessExit& exit = rank_exit.exit;
  const std::string message = fmt::format("rank {} {}", rank, exit.description);
  const bool is_signalled = context_.memory.get_signal_flag() || job_status_.get_termination_signal() != 0;
  if (phase_ == Phase::kStopping && ranks_.may_start_ranks() && exit.is_signal && exit.exit_status != kSigtermStatus &&
      explain_no_restart(rank_exit, state).empty()) {
    ranks_.restart_rank(rank, true);
  } else if (exit.exit_status == 0 || phase_ == Phase::kStopping) {
    // A program may answer SIGTERM by exiting with status 0, although its work is incomplete.
    if (exit.exit_status == 0 && !is_signalled) context_.memory.record_rank_success(rank);
    record_termination({.message = message, .is_stop = phase_ == Phase::kStopping});
  } else if (context_.memory.get_completion_flag()) {
    print_diagnostic(fmt::format("warning: {} after the job was complete", message));
    record_termination({message});
  } else if (phase_ == Phase::kDraining && exit.exit_status == kSigtermStatus) {
    // The signal has reached the rank too. The next epoch needs it, whether that moves it or saves a checkpoint.
    if (!ranks_.may_start_ranks() || state.has_closed || agent_.get_termination()) return record_termination({message});
    ranks_.restart_rank(rank, false);
  } else if (const std::string reason = explain_no_restart(rank_exit, state); !reason.empty()) {
    record_termination({.message = fmt::format("{}, and is not restarted because {}", message, reason),
                        .exit_status = exit.exit_status,
                        .is_root_cause = !is_signalled && agent_.has_left_running_epoch(rank),
                        .has_left_failed_subgroup = agent_.has_left_failed_subgroup(rank)});
  } else {
    ranks_.restart_rank(rank, true);
    agent_.record_crash(rank);
  }
}

std::string Supervisor::explain_no_restart(const RankExit& rank_exit, const agent::Agent::RankState& state) const {
  if (rank_exit.restart_count >= job_.max_restarts) return fmt::format("--max-restarts is {}", job_.max_restarts);
  if (rank_exit.is_abandoned) return "one of its writes may still take effect";
  if (state.has_closed) return "it had closed its communicator";
  if (!rank_exit.exit.is_signal && !state.is_open) return "it was not connected";
  if (rank_exit.was_hung && !hang_policy_.should_restart()) return "--kill-after is never";
  const std::optional<protocol::TerminationReason> termination = agent_.get_termination();
  return termination ? fmt::format("the job cannot recover after {}", termination->message) : "";
}

void Supervisor::record_termination(const protocol::TerminationReason& termination) {
  agent_.record_termination(termination);
  if (termination.exit_status != 0) follow_job();
}

void Supervisor::on_signal(int signal) {
  if (::getppid() != context_.launcher) ranks_.signal_ranks(SIGKILL);
  if (signal == SIGCHLD) {
    while (const std::optional<RankExit> rank_exit = ranks_.reap_rank()) on_rank_exit(*rank_exit);
  } else if (!is_termination_signal(signal)) {
    ranks_.signal_ranks(signal);
  } else if (signal != SIGTERM) {
    signal_ = signal;
    terminate_ranks(Phase::kInterrupted, signal);
  } else if (phase_ != Phase::kInterrupted) {
    signal_ = signal;
    phase_ = std::max(phase_, Phase::kDraining);
    context_.memory.get_signal_flag() = true;
    schedule_kill(get_kill_time(job_, signal));
    continue_stopped_processes();
    // Without --nodes, a signal to the launcher addresses all hosts of the job.
    if (job_.node_count == 0 && job_status_.get_termination_signal() != 0) {
      agent_.request_stop();
    } else if (!context_.memory.have_all_ranks_succeeded()) {
      // Otherwise no rank could move, so a drain would stop the job. The host keeps its vote until kill_time_.
      agent_.request_drain();
    }
  }
}

void Supervisor::terminate_ranks(Phase phase, int signal) {
  RANKSCAN_ASSERT(phase >= Phase::kStopping && phase >= phase_);
  phase_ = phase;
  context_.memory.get_signal_flag() = true;
  // A program that polls learns of the stop after a restart too, and needs all its ranks to save its state. A spare
  // cannot know whether it polls, but gets ranks only if those of the other hosts wait in a recovery.
  const bool is_spare = ranks_.get_assigned_ranks().empty() && agent_.get_membership() != nullptr;
  if (phase != Phase::kStopping || agent_.get_termination() || !(is_spare || agent_.is_job_request_polled()))
    ranks_.disable_rank_starts();
  schedule_kill(get_kill_time(job_, signal));
  if (phase == Phase::kStopping && agent_.is_job_running() && ranks_.would_sigterm_kill_a_rank()) {
    deferred_stop_time_ = get_monotonic_time();
  } else {
    ranks_.signal_ranks(signal);
  }
  continue_stopped_processes();
}

void Supervisor::send_deferred_sigterm() {
  if (deferred_stop_time_ == kNever) return;
  const Nanoseconds timeout_ns = agent_.is_job_request_polled() ? kSaveTimeoutNs : kPollTimeoutNs;
  if (get_monotonic_time() < deferred_stop_time_ + timeout_ns) return;
  deferred_stop_time_ = kNever;
  ranks_.signal_ranks(SIGTERM);
}

// Reacts to a stop, a failure or the outcome of the whole job.
void Supervisor::follow_job() {
  const std::optional<protocol::JobOutcome> outcome = agent_.get_outcome();
  if (outcome) record_agreed_outcome(*outcome);
  if (phase_ >= Phase::kStopping) return;
  if (agent_.is_job_stopping() || (outcome && outcome->kind == OutcomeKind::kStopped)) {
    // A host that leaves without the consent of a majority must not end the job.
    terminate_ranks(!outcome && agent_.is_stopping_alone() ? Phase::kInterrupted : Phase::kStopping, SIGTERM);
    return;
  }
  const std::optional<protocol::TerminationReason> termination = agent_.get_termination();
  const bool is_complete = outcome ? outcome->is_complete() : context_.memory.get_completion_flag().load();
  if (is_complete || !termination) return;
  if (termination->is_stop) {
    // Before the first membership there is no directive, so only the exit of another host's rank announces a stop.
    terminate_ranks(Phase::kStopping, SIGTERM);
  } else if (termination->exit_status != 0 && !std::exchange(has_job_failed_, true)) {
    job_status_.record_termination(*termination);
    terminate_time_ = get_monotonic_time() + kFailureGraceNs + (job_.timeout_ns == kNever ? 0 : job_.timeout_ns);
  }
}

void Supervisor::record_agreed_outcome(const protocol::JobOutcome& outcome) {
  const auto& write_summary = context_.extensions.write_result_summary;
  if (outcome.is_complete() && write_summary) write_summary(outcome.message);
  job_status_.record_agreed_outcome(outcome);
}

void Supervisor::schedule_kill(Nanoseconds time) {
  kill_time_ = std::min(kill_time_, time);
  is_kill_scheduled_ = true;
}

void Supervisor::run_termination_timers() {
  const Nanoseconds now = get_monotonic_time();
  if (now >= terminate_time_) {
    context_.memory.get_signal_flag() = true;
    ranks_.signal_ranks(SIGTERM);
    terminate_time_ = kNever;
    schedule_kill(now + kTerminationGraceNs);
  }
  if (now < kill_time_) return;
  const bool has_processes = ranks_.has_running_ranks() || ranks_.has_orphans();
  ranks_.kill_all_ranks();
  kill_time_ = kNever;
  is_kill_scheduled_ = false;
  if (phase_ == Phase::kRunning) return;
  // The drain or the stop has not finished within --grace-period.
  ranks_.disable_rank_starts();
  if (phase_ == Phase::kStopping && has_processes) {
    const std::string message = fmt::format(
        "warning: killed the ranks that still ran after {} (--grace-period), so the stop may have saved no checkpoint",
        format_duration(job_.grace_period_ns));
    job_status_.report_once_despite_signal(std::hash<std::string>()(message), message);
  }
  if (phase_ == Phase::kDraining || ranks_.get_assigned_ranks().empty()) phase_ = Phase::kInterrupted;
  // After a signal the agent exits before its launcher kills it. Otherwise it has the linger time to agree on the stop.
  if (signal_ != 0 || phase_ == Phase::kInterrupted) exit_time_ = std::min(exit_time_, now + kTerminationGraceNs / 2);
}

bool Supervisor::try_finish() {
  if (has_ranks()) return false;
  const Nanoseconds now = get_monotonic_time();
  if (phase_ == Phase::kInterrupted) return !agent_.is_view_change_pending() || now >= exit_time_;
  if (agent_.is_drained()) return true;
  // On one machine the launcher stops the other agents, and a job that has not started needs no vote.
  if (phase_ == Phase::kStopping && job_.node_count == 0 && agent_.get_membership() == nullptr) return true;
  // A spare stays during a stop, because the job may need its vote.
  const bool is_awaiting_ranks = agent_.is_awaiting_ranks();
  if (!is_awaiting_ranks) agent_.finish(make_local_result());
  if (phase_ == Phase::kStopping && (!is_awaiting_ranks || signal_ != 0)) {
    // The coordinator waits for a slow or lost host for most of the linger time, and then needs this host's vote.
    exit_time_ = std::min(exit_time_, now + agent_.get_linger_time());
  }
  // Another virtual node has given the launcher the outcome, and may have exited before this one received it.
  if (job_status_.has_agreed_outcome() && !agent_.get_outcome()) {
    exit_time_ = std::min(exit_time_, now + agent_.get_linger_time());
  }
  return now >= exit_time_ || (!is_awaiting_ranks && agent_.is_done());
}

protocol::JobOutcome Supervisor::make_local_result() const {
  RANKSCAN_ASSERT(!has_ranks());
  const std::optional<protocol::TerminationReason> termination = agent_.get_termination();
  if (has_job_failed_ && termination && termination->exit_status != 0) {
    return {OutcomeKind::kFailed, termination->message, termination->exit_status};
  }
  const std::optional<int> incomplete_rank = ranks_.find_incomplete_rank();
  if (!incomplete_rank) return {OutcomeKind::kComplete, "the job is complete", EXIT_SUCCESS};
  if (phase_ != Phase::kRunning || job_status_.get_termination_signal() != 0) {
    return {OutcomeKind::kStopped, "the job was stopped", kSigtermStatus};
  }
  return {OutcomeKind::kFailed, fmt::format("rank {} has not completed", *incomplete_rank), EXIT_FAILURE};
}

void Supervisor::record_exit_reason() {
  if (agent_.is_drained() && !agent_.get_outcome()) {
    print_diagnostic(fmt::format("host {} has drained, and has left the job", agent_.get_host_id()));
    if (job_.virtual_node_count != 0) return;
    job_status_.record_drain();
    job_status_.record_termination_signal(SIGTERM);
    return;
  }
  const protocol::JobOutcome outcome = agent_.get_exit_outcome();
  if (agent_.get_outcome()) {
    record_agreed_outcome(outcome);
    if (outcome.kind != OutcomeKind::kStopped) return;
  }
  RANKSCAN_ASSERT(outcome.exit_status != EXIT_SUCCESS);
  if (phase_ == Phase::kRunning && outcome.kind == OutcomeKind::kFailed) {
    job_status_.record_termination({outcome.message, outcome.exit_status});
    return;
  }
  const std::string message = signal_ == 0 ? "the job was stopped before it was complete"
                                           : fmt::format("the agent of host {} received SIG{}, and ended its ranks",
                                                         agent_.get_host_id(), ::sigabbrev_np(signal_));
  job_status_.report_once(std::hash<std::string>()(message), message);
  job_status_.record_termination_signal(signal_ == 0 ? SIGTERM : signal_);
}

}  // namespace rankscan::launcher
