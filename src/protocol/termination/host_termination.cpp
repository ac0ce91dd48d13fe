#include "protocol/termination/host_termination.hpp"

#include <fmt/format.h>

#include <csignal>

#include "base/assert.hpp"
#include "base/duration.hpp"

namespace rankscan::protocol {
namespace {

// After a rank has failed permanently, the others have this long, plus the call timeout, to report it and exit.
constexpr Nanoseconds kFailureGraceNs = 10'000'000'000;
// A scheduler's SIGTERM may reach the agent this much later than a rank. See may_follow_from_signal.
constexpr Nanoseconds kSignalSkewNs = 250'000'000;
// In a stop, a rank that SIGTERM would kill has this long to poll for the request, and then to save its state.
constexpr Nanoseconds kPollTimeoutNs = 500'000'000;
constexpr Nanoseconds kSaveTimeoutNs = 20'000'000'000;
// Every response of every host repeats the message of a failure.
constexpr std::size_t kMaxErrorBytes = 1024;

// A rank of this host has called poll_job_request() in the current epoch.
bool is_job_request_polled(const HostedCommunicator& job) {
  return job.get_epoch() != nullptr && job.get_epoch()->is_action_polled();
}

bool is_view_change_pending(const HostedCommunicator& job) {
  return job.get_epoch() != nullptr && job.get_epoch()->is_frozen() && !job.get_epoch()->get_decision();
}

// A rank that has left the job for an error of its own needs no explanation of why it is not restarted.
std::optional<std::string> find_deliberate_failure(const RankExit& rank_exit, ConnectionState connection,
                                                   const std::string& exit_message) {
  if (!rank_exit.error || rank_exit.is_signal || connection == ConnectionState::kOpen) return std::nullopt;
  return rank_exit.error->empty() || rank_exit.error->size() > kMaxErrorBytes ? exit_message : *rank_exit.error;
}

}  // namespace

HostTermination::HostTermination(TerminationOptions options, AgentCore& core, SupervisorPlatform& platform)
    : options_(std::move(options)), core_(core), platform_(platform) {
  if (options_.declaration) on_declaration(*options_.declaration);
  // The other hosts may already have this host's result, so no rank can run again and repeat its output.
  if (has_declared_ || !options_.completed_ranks.empty()) disable_rank_starts();
  for (const int rank : options_.completed_ranks) {
    job_.record_termination({fmt::format("rank {} exited with status 0", rank)});
  }
}

void HostTermination::enter_phase(Phase phase) {
  RANKSCAN_ASSERT(phase >= phase_);
  phase_ = phase;
}

void HostTermination::disable_rank_starts() {
  may_start_ranks_ = false;
  platform_.disable_rank_starts();
}

void HostTermination::record_signalled_ranks() {
  were_ranks_signalled_ = true;
  platform_.record_signalled_ranks();
}

void HostTermination::restart_rank(int rank, bool is_counted) {
  RANKSCAN_ASSERT(may_start_ranks_ && !job_.get_termination() && !job_.has_result());
  platform_.restart_rank(rank, is_counted);
}

void HostTermination::on_declaration(const std::string& message) {
  has_declared_ = true;
  job_.declare_outcome({OutcomeKind::kComplete, message, EXIT_SUCCESS});
}

void HostTermination::on_ranks_assigned(const std::vector<int>& ranks) {
  std::erase_if(deferred_exits_, [&](const auto& entry) { return !std::ranges::binary_search(ranks, entry.first); });
}

void HostTermination::terminate_job(Nanoseconds now, const TerminationReason& reason) {
  job_.record_termination(reason);
  if (reason.exit_status != 0) follow_job(now);
}

void HostTermination::abandon_host(Nanoseconds now, const TerminationReason& reason) {
  disable_rank_starts();
  terminate_job(now, reason);
}

// A scheduler signals a job's processes in any order, so a rank may die, and fail the calls of the others, before any
// agent has the signal. No message orders those two events. A stop that an agent already knows needs no such delay: see
// HostCondition::has_stop_preceded_failure.
bool HostTermination::may_follow_from_signal(const RankExit& rank_exit, ConnectionState connection) const {
  if (rank_exit.exit_status == kStoppedExitStatus) return phase_ == Phase::kRunning;
  if (rank_exit.exit_status == 0) return phase_ == Phase::kDraining && !were_ranks_signalled_ && !has_declared_;
  if (phase_ >= Phase::kStopping || has_job_failed_ || has_declared_) return false;
  const bool has_left_failed_epoch =
      job_.get_epoch_membership() != nullptr && !job_.has_left_running_epoch(rank_exit.rank);
  return has_left_failed_epoch &&
         find_restart_refusal(options_.restart_policy, rank_exit, connection, job_.get_termination().has_value());
}

// A rank also learns of a drain from poll_job_request(), or from a call that fails. It may then exit with status 0
// although its work is incomplete.
bool HostTermination::may_answer_drain() const {
  const EpochDriver* const epoch = job_.get_epoch();
  if (epoch != nullptr && epoch->is_action_observed() && !formation_.get_directive().draining_host_ids.empty())
    return true;
  return phase_ == Phase::kDraining && (epoch == nullptr || epoch->is_frozen());
}

bool HostTermination::may_complete_drain(Nanoseconds now) const {
  return phase_ == Phase::kDraining && !were_ranks_signalled_ && !has_job_failed_ && platform_.has_assigned_ranks() &&
         (now < completion_deadline_ || !platform_.find_incomplete_rank());
}

void HostTermination::on_rank_exit(Nanoseconds now, const RankExit& rank_exit, ConnectionState connection) {
  RANKSCAN_ASSERT(!exit_ && !deferred_exits_.contains(rank_exit.rank));
  // A rank that has obeyed a stop has not failed, and no tick may have seen that stop yet.
  follow_job(now);
  if (rank_exit.exit_status == 0 && phase_ < Phase::kStopping && !formation_.get_declared_outcome() && !has_declared_ &&
      may_answer_drain()) {
    terminate_ranks(now, Phase::kStopping, SIGTERM);
  }
  if (may_follow_from_signal(rank_exit, connection)) {
    deferred_exits_[rank_exit.rank] = {rank_exit, connection, now + kSignalSkewNs};
  } else {
    resolve_rank_exit(now, rank_exit, connection);
  }
}

void HostTermination::resolve_deferred_exits(Nanoseconds now) {
  std::erase_if(deferred_exits_, [&](const auto& entry) {
    const auto& [rank_exit, connection, deadline] = entry.second;
    const bool is_due = now >= deadline || !may_follow_from_signal(rank_exit, connection);
    if (is_due) resolve_rank_exit(now, rank_exit, connection);
    return is_due;
  });
}

void HostTermination::resolve_rank_exit(Nanoseconds now, const RankExit& rank_exit, ConnectionState connection) {
  if (phase_ == Phase::kInterrupted) return;
  const int rank = rank_exit.rank;
  const std::string message = fmt::format("rank {} {}", rank, rank_exit.description);
  const bool is_signalled = were_ranks_signalled_ || platform_.is_launcher_terminating();
  const bool has_obeyed_sigterm = rank_exit.exit_status == kStoppedExitStatus;
  const std::optional<TerminationReason> termination = job_.get_termination();
  const std::optional<RestartRefusal> refusal =
      find_restart_refusal(options_.restart_policy, rank_exit, connection, termination.has_value());
  if (phase_ == Phase::kStopping && may_start_ranks_ && rank_exit.is_signal && !has_obeyed_sigterm && !refusal) {
    restart_rank(rank, true);
  } else if (rank_exit.exit_status == 0 || phase_ == Phase::kStopping) {
    // A program may answer SIGTERM by exiting with status 0, although its work is incomplete.
    const bool may_have_answered = phase_ == Phase::kDraining ? were_ranks_signalled_ : is_signalled;
    if (rank_exit.exit_status == 0 && !may_have_answered) platform_.record_rank_success(rank);
    terminate_job(now, {.message = message, .is_stop = phase_ == Phase::kStopping});
  } else if (has_declared_) {
    platform_.print_warning(message + " after the job was complete");
    terminate_job(now, {message});
  } else if (phase_ == Phase::kDraining && has_obeyed_sigterm) {
    // The signal has reached the rank too. The next epoch needs it, whether that moves it or saves a checkpoint.
    if (!may_start_ranks_ || connection == ConnectionState::kClosed || termination)
      return terminate_job(now, {message});
    restart_rank(rank, false);
  } else if (refusal) {
    const std::string reason = describe_restart_refusal(*refusal, options_.restart_policy, termination);
    terminate_job(now, {.message = find_deliberate_failure(rank_exit, connection, message)
                                       .value_or(fmt::format("{}, and is not restarted because {}", message, reason)),
                        .exit_status = rank_exit.exit_status,
                        .is_root_cause = !is_signalled && job_.has_left_running_epoch(rank),
                        .has_left_failed_subgroup = core_.has_left_failed_subgroup(rank)});
  } else {
    restart_rank(rank, true);
    core_.record_crash(now, rank);
  }
}

void HostTermination::on_termination_signal(Nanoseconds now, int signal, bool may_reach_ranks) {
  if (signal != SIGTERM) {
    signal_ = signal;
    terminate_ranks(now, Phase::kInterrupted, signal);
    return;
  }
  if (phase_ == Phase::kInterrupted) return;
  signal_ = signal;
  enter_phase(std::max(phase_, Phase::kDraining));
  if (may_reach_ranks || options_.has_one_launcher) record_signalled_ranks();
  completion_deadline_ =
      std::min(completion_deadline_, add_duration(now, get_release_timeout(options_.grace_period_ns)));
  core_.set_may_complete(now, may_complete_drain(now));
  schedule_kill(now, options_.grace_period_ns);
  platform_.continue_stopped_ranks();
  if (options_.has_one_launcher && platform_.is_launcher_terminating()) {
    core_.request_stop(now);
  } else if (!platform_.has_assigned_ranks() || platform_.find_incomplete_rank()) {
    // Otherwise no rank could move, so a drain would stop the job. The host keeps its vote until kill_time_.
    core_.request_drain(now);
  }
}

void HostTermination::terminate_ranks(Nanoseconds now, Phase phase, int signal) {
  RANKSCAN_ASSERT(phase >= Phase::kStopping);
  enter_phase(phase);
  record_signalled_ranks();
  // A program that polls learns of the stop after a restart too, and needs all its ranks to save its state. A spare
  // cannot know whether it polls, but gets ranks only if those of the other hosts wait in a recovery.
  const bool is_spare = !platform_.has_assigned_ranks() && formation_.get_membership();
  if (phase != Phase::kStopping || job_.get_termination() || !(is_spare || is_job_request_polled(job_))) {
    disable_rank_starts();
  }
  schedule_kill(now, signal == SIGTERM ? options_.grace_period_ns : kTerminationGraceNs);
  if (phase == Phase::kStopping && job_.is_running() && platform_.would_sigterm_kill_a_rank()) {
    stop_time_ = now;
  } else {
    platform_.signal_ranks(signal);
  }
  platform_.continue_stopped_ranks();
}

// Reacts to a stop, a failure or the outcome of the whole job.
void HostTermination::follow_job(Nanoseconds now) {
  const std::optional<JobOutcome> outcome = job_.get_outcome();
  if (outcome) platform_.record_outcome(*outcome);
  if (phase_ >= Phase::kStopping) return;
  if (core_.get_job_action() == JobAction::kStop || (outcome && outcome->kind == OutcomeKind::kStopped)) {
    // A host that leaves without the consent of a majority must not end the job.
    terminate_ranks(now, !outcome && core_.is_stopping_alone() ? Phase::kInterrupted : Phase::kStopping, SIGTERM);
    return;
  }
  const std::optional<TerminationReason> termination = job_.get_termination();
  if ((outcome ? outcome->is_complete() : has_declared_) || !termination) return;
  if (termination->is_stop) {
    // Before the first membership there is no directive, so only the exit of another host's rank announces a stop.
    terminate_ranks(now, Phase::kStopping, SIGTERM);
  } else if (termination->exit_status != 0 && !std::exchange(has_job_failed_, true)) {
    platform_.record_failure(*termination);
    sigterm_time_ = now + kFailureGraceNs + (options_.call_timeout_ns == kNever ? 0 : options_.call_timeout_ns);
  }
}

void HostTermination::schedule_kill(Nanoseconds now, Nanoseconds delay_ns) {
  kill_time_ = std::min(kill_time_.value_or(kNever), add_duration(now, delay_ns));
}

Nanoseconds HostTermination::get_deferred_sigterm_time() const {
  return add_duration(stop_time_, is_job_request_polled(job_) ? kSaveTimeoutNs : kPollTimeoutNs);
}

void HostTermination::run_signal_timers(Nanoseconds now) {
  if (now >= get_deferred_sigterm_time()) {
    stop_time_ = kNever;
    platform_.signal_ranks(SIGTERM);
  }
  if (now >= sigterm_time_) {
    sigterm_time_ = kNever;
    record_signalled_ranks();
    platform_.signal_ranks(SIGTERM);
    schedule_kill(now, kTerminationGraceNs);
  }
  if (now >= kill_time_.value_or(kNever)) kill_ranks(now);
}

void HostTermination::kill_ranks(Nanoseconds now) {
  kill_time_.reset();
  const bool had_processes = platform_.kill_ranks();
  if (phase_ == Phase::kRunning) return;
  // The drain or the stop has not finished within --grace-period.
  disable_rank_starts();
  if (phase_ == Phase::kStopping && had_processes) {
    platform_.print_warning(fmt::format(
        "killed the ranks that still ran after {} (--grace-period), so the stop may have saved no checkpoint",
        rankscan::format_duration(options_.grace_period_ns)));
  }
  if (phase_ == Phase::kDraining || !platform_.has_assigned_ranks()) enter_phase(Phase::kInterrupted);
  // After a signal the agent exits before its launcher kills it. Otherwise it has the linger time to agree on the stop.
  if (signal_ != 0 || phase_ == Phase::kInterrupted) exit_time_ = std::min(exit_time_, now + kTerminationGraceNs / 2);
}

void HostTermination::on_tick(Nanoseconds now) {
  if (!exit_) {
    follow_job(now);
    resolve_deferred_exits(now);
    core_.set_may_complete(now, may_complete_drain(now));
  }
  run_signal_timers(now);
  if (exit_) return;
  if (now >= get_silent_host_deadline()) job_.fail_final_wait(now);
  if (!has_ranks() && should_exit(now)) exit_ = make_exit();
}

bool HostTermination::should_exit(Nanoseconds now) {
  if (phase_ == Phase::kInterrupted) return !is_view_change_pending(job_) || now >= exit_time_;
  if (core_.is_drained()) return true;
  // The launcher stops its other agents, and a job that has not started needs no vote.
  if (phase_ == Phase::kStopping && options_.has_one_launcher && !formation_.get_membership()) return true;
  // A spare stays during a stop, because the job may need its vote.
  const bool is_awaiting_ranks = job_.is_awaiting_ranks();
  if (!is_awaiting_ranks) report_result(now);
  // The coordinator waits for a slow or lost host for most of the linger time, and then needs this host's vote.
  const bool is_leaving = phase_ == Phase::kStopping && (!is_awaiting_ranks || signal_ != 0);
  // Another virtual node has given the launcher the outcome, and may have exited before this one received it.
  const bool has_missed_outcome = platform_.has_launcher_outcome() && !job_.get_outcome();
  if (is_leaving || has_missed_outcome) exit_time_ = std::min(exit_time_, now + job_.get_linger_time());
  return now >= exit_time_ || (!is_awaiting_ranks && (job_.is_disposable(now) || now >= get_outcome_deadline()));
}

void HostTermination::report_result(Nanoseconds now) {
  if (!job_.has_result()) result_time_ = now;
  job_.finish(now, make_result());
}

JobOutcome HostTermination::make_result() const {
  RANKSCAN_ASSERT(!has_ranks());
  const std::optional<TerminationReason> termination = job_.get_termination();
  if (has_job_failed_ && is_failure(termination)) {
    return {OutcomeKind::kFailed, termination.value().message, termination.value().exit_status};
  }
  const std::optional<int> incomplete_rank = platform_.find_incomplete_rank();
  if (!incomplete_rank) return {OutcomeKind::kComplete, "the job is complete", EXIT_SUCCESS};
  if (phase_ != Phase::kRunning || platform_.is_launcher_terminating()) {
    return make_stopped_outcome();
  }
  return {OutcomeKind::kFailed, fmt::format("rank {} has not completed", *incomplete_rank), EXIT_FAILURE};
}

// The ranks of other hosts may compute for any time, so only a silent host ends the wait for their results.
Nanoseconds HostTermination::get_silent_host_deadline() const {
  if (!job_.has_result() || formation_.is_excluded() || formation_.get_conclusion_time() != kNever ||
      is_failure(job_.get_termination())) {
    return kNever;
  }
  return add_duration(std::max(result_time_, formation_.get_response_time()), options_.recover_timeout_ns);
}

// A host that exits without the outcome fails, so a job whose work is complete waits longer for a quorum.
Nanoseconds HostTermination::get_outcome_deadline() const {
  if (!job_.has_result() || formation_.has_job_ended()) return kNever;
  const std::optional<JobOutcome>& declared = formation_.get_declared_outcome();
  const Nanoseconds extension_ns = declared && declared->is_complete() ? options_.recover_timeout_ns : 0;
  const Nanoseconds linger_ns = job_.get_linger_time();
  return std::max(add_duration(add_duration(formation_.get_conclusion_time(), linger_ns), extension_ns),
                  result_time_ + linger_ns / 4);
}

HostExit HostTermination::make_exit() const {
  if (std::optional<JobOutcome> outcome = job_.get_outcome()) {
    return {ExitCause::kAgreedOutcome, std::move(*outcome), signal_, core_.get_release().is_refused()};
  }
  if (core_.is_drained() && core_.get_release().is_unreleased()) {
    const std::string message =
        fmt::format("host {} has left the job without a release", formation_.get_self().host_id);
    return {ExitCause::kUnreleasedDrain, {OutcomeKind::kStopped, message, kStoppedExitStatus}, signal_};
  }
  if (core_.is_drained()) {
    const std::string message = fmt::format("host {} has drained, and has left the job", formation_.get_self().host_id);
    return {ExitCause::kDrain, {OutcomeKind::kStopped, message, kStoppedExitStatus}, signal_};
  }
  if (std::optional<std::string> message = formation_.describe_missed_end())
    return {ExitCause::kMissedEnd, {.message = std::move(*message)}, signal_};
  const std::optional<TerminationReason> reason = job_.get_termination();
  const bool has_stopped = (job_.has_result() && make_result().kind == OutcomeKind::kStopped) ||
                           (is_failure(reason) && reason.value().is_stop);
  if (phase_ != Phase::kRunning || has_stopped) {
    return {ExitCause::kSignal, make_stopped_outcome(), signal_};
  }
  if (is_failure(reason)) return {ExitCause::kFailure, make_outcome(reason.value())};
  const std::optional<JobOutcome>& declared = formation_.get_declared_outcome();
  if (declared && declared->is_complete() && !formation_.is_excluded()) {
    return {ExitCause::kFailure,
            {.message = fmt::format(
                 "the job had finished its work, and this host then waited {} (--recover-timeout) for a majority",
                 rankscan::format_duration(options_.recover_timeout_ns))}};
  }
  return {ExitCause::kFailure, {.message = "the hosts have not agreed on the outcome of the job"}};
}

bool HostTermination::is_job_ending() const {
  // An abandoned rank ends the job, while a stop can still recover and save its state until any rank has left.
  const bool is_stop_ending = phase_ >= Phase::kStopping && job_.get_termination();
  return has_job_failed_ || is_stop_ending || !may_start_ranks_ || has_declared_ || platform_.has_launcher_outcome();
}

Nanoseconds HostTermination::get_next_deadline() const {
  Nanoseconds deadline =
      std::min({get_deferred_sigterm_time(), sigterm_time_, kill_time_.value_or(kNever), get_silent_host_deadline()});
  for (const auto& [rank, deferred] : deferred_exits_) deadline = std::min(deadline, deferred.deadline);
  if (has_ranks()) return std::min(deadline, core_.get_condition().may_complete ? completion_deadline_ : kNever);
  const bool awaits_outcome = phase_ != Phase::kInterrupted && !job_.is_awaiting_ranks();
  return std::min({deadline, exit_time_, awaits_outcome ? get_outcome_deadline() : kNever});
}

}  // namespace rankscan::protocol
