#include "launcher/supervisor.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include "base/assert.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::runtime {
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
// A stopping host whose ranks have exited waits at most this long for the agreement on the outcome.
constexpr Nanoseconds kStopAgreementTimeoutNs = 3'000'000'000;

}  // namespace

Supervisor::Supervisor(AgentOptions options, RankCommand command, LauncherContext context)
    : context_(std::move(context)),
      job_(options.job),
      agent_index_(job_.virtual_node_count > 0 ? options.host_id : 0),
      pending_ranks_(options.local_ranks.begin(), options.local_ranks.end()),
      assigned_ranks_(context_.completed_ranks.empty() ? options.local_ranks : context_.completed_ranks),
      spawner_(std::move(command), context_.memory.get_open_pipe_count()),
      agent_(add_callbacks(std::move(options))) {
  context_.memory.assign_ranks({}, assigned_ranks_);
  if (context_.memory.get_completion_flag()) {
    disable_rank_starts();
    agent_.declare_job_complete();
  }
  for (const int rank : context_.completed_ranks) {
    disable_rank_starts();
    ranks_[rank].has_succeeded = true;
    record_termination({fmt::format("rank {} exited with status 0", rank)});
  }
}

AgentOptions Supervisor::add_callbacks(AgentOptions options) {
  options.is_rank_process = [this](int rank, pid_t process) {
    const auto entry = ranks_.find(rank);
    return entry != ranks_.end() && is_descendant(process, entry->second.process);
  };
  options.report_failure = [this](std::uint64_t identifier, const std::string& message) {
    if (phase_ < Phase::kStopping) job_status_.report_once(identifier, message);
  };
  options.on_job_declared_complete = [this] { context_.memory.get_completion_flag() = true; };
  return options;
}

void Supervisor::abandon_host(const protocol::TerminationReason& termination) {
  disable_rank_starts();
  record_termination(termination);
}

void Supervisor::run() {
  while (true) {
    while (const std::optional<int> signal = context_.signals.read_signal()) on_signal(*signal);
    if (const auto ranks = agent_.take_rank_change()) assign_ranks(*ranks);
    follow_job();
    resolve_deferred_exits();
    send_deferred_sigterm();
    run_termination_timers();
    if (const Nanoseconds now = get_monotonic_time(); hang_policy_.begin_sample(now)) {
      job_status_.record_agent_activity(agent_index_, AgentActivity::kRunning);
      kill_hung_ranks();
      status_reporter_.publish_report(now, agent_.make_local_report(now));
    }
    spawn_pending_ranks();
    if (try_finish()) break;
    const Nanoseconds deadline =
        std::min({terminate_time_, kill_time_, exit_time_, hang_policy_.get_next_sample_time()});
    agent_.run_once(pending_ranks_.empty() ? deadline : 0, context_.signals.get_descriptor());
  }
  record_exit_reason();
  job_status_.record_agent_activity(agent_index_, AgentActivity::kFlushingOutput);
  if (job_.virtual_node_count == 0 || assigned_ranks_.empty() || agent_.get_membership() == nullptr) return;
  for (const protocol::Peer& host : agent_.get_membership()->former_hosts) job_status_.dismiss_agent(host.host_id);
}

// A rank that has moved to another host is killed at once: it belongs to an epoch that has ended.
void Supervisor::assign_ranks(const std::vector<int>& ranks) {
  context_.memory.assign_ranks(assigned_ranks_, ranks);
  const auto has_moved = [&ranks](int rank) { return !std::ranges::binary_search(ranks, rank); };
  for (const auto& [process, rank] : ranks_by_process_) {
    if (!has_moved(rank)) continue;
    kill_rank(rank, process);
    agent_.forget_rank(rank);
  }
  std::erase_if(ranks_by_process_, [&](const auto& entry) { return has_moved(entry.second); });
  std::erase_if(ranks_, [&](const auto& entry) { return has_moved(entry.first); });
  std::erase_if(deferred_exits_, [&](const auto& entry) { return has_moved(entry.first); });
  std::erase_if(pending_ranks_, has_moved);
  const protocol::Membership* const membership = agent_.get_membership();
  const bool is_takeover = membership != nullptr && membership->version.generation > 1;
  for (const int rank : ranks) {
    if (!may_start_ranks_ || std::ranges::binary_search(assigned_ranks_, rank)) continue;
    ranks_[rank] = {.uncounted_restart_count = is_takeover ? 1 : 0};
    pending_ranks_.push_back(rank);
  }
  assigned_ranks_ = ranks;
}

// Starts one batch, so that the agent keeps answering.
void Supervisor::spawn_pending_ranks() {
  RANKSCAN_ASSERT(may_start_ranks_ || pending_ranks_.empty());
  std::vector<RankLaunch> launches;
  for (; !pending_ranks_.empty() && launches.size() < kMaxSpawnBatchSize; pending_ranks_.pop_front()) {
    const int rank = pending_ranks_.front();
    const Rank& state = ranks_[rank];
    launches.push_back(
        {.rank = rank,
         .local_rank = static_cast<int>(std::ranges::lower_bound(assigned_ranks_, rank) - assigned_ranks_.begin()),
         .local_rank_count = static_cast<int>(assigned_ranks_.size()),
         .restart_count = state.restart_count + state.uncounted_restart_count + context_.host_restart_count});
  }
  const std::vector<pid_t> processes = spawner_.spawn(launches);
  for (std::size_t index = 0; index < launches.size(); ++index) {
    const int rank = launches[index].rank;
    if (processes[index] < 0) {
      abandon_host({fmt::format("cannot start rank {}: {}", rank, std::generic_category().message(-processes[index])),
                    EXIT_FAILURE});
      continue;
    }
    ranks_[rank].process = processes[index];
    ranks_by_process_[processes[index]] = rank;
    context_.memory.record_rank_start(rank, processes[index]);
  }
}

void Supervisor::disable_rank_starts() {
  may_start_ranks_ = false;
  pending_ranks_.clear();
}

// `process` may be a wrapper of the connected process. It is killed first, so that it cannot exit with status 0.
void Supervisor::kill_rank(int rank, pid_t process) const {
  RANKSCAN_ASSERT(process > 0);
  ::kill(process, SIGKILL);
  if (const std::optional<pid_t> connected_process = agent_.get_process(rank)) ::kill(*connected_process, SIGKILL);
}

// While the job runs, the call timeout finds a hung rank. Before connect() and after its last call a rank may compute
// for any time, so there only a stopped one counts as hung. A short recovery is not delayed by reading /proc.
void Supervisor::kill_hung_ranks() {
  const bool is_job_running = agent_.is_job_running() || !pending_ranks_.empty();
  const bool is_job_stalled = !std::exchange(was_job_running_, is_job_running) && !is_job_running;
  for (const auto& [process, rank] : ranks_by_process_) {
    int& sample_count = ranks_.at(rank).hung_sample_count;
    if (hang_policy_.should_kill(sample_count)) continue;
    const pid_t connected_process = agent_.get_process(rank).value_or(process);
    const bool is_hung = is_job_stalled && (agent_.is_blocking_recovery(rank) || is_process_stopped(connected_process));
    sample_count = is_hung ? sample_count + 1 : 0;
    if (!hang_policy_.should_kill(sample_count)) continue;
    kill_rank(rank, process);
    if (hang_policy_.should_restart()) print_diagnostic(fmt::format("rank {} {}", rank, hang_policy_.describe_kill()));
  }
}

void Supervisor::reap_ranks() {
  int wait_status = 0;
  for (pid_t process = 0; (process = ::waitpid(-1, &wait_status, WNOHANG)) > 0;) {
    const auto node = ranks_by_process_.extract(process);
    if (node.empty()) continue;
    ProcessExit exit = decode_wait_status(wait_status);
    if (hang_policy_.should_kill(ranks_.at(node.mapped()).hung_sample_count))
      exit.description = hang_policy_.describe_kill();
    on_rank_exit(node.mapped(), exit);
  }
}

void Supervisor::on_rank_exit(int rank, const ProcessExit& exit) {
  const Agent::RankState state = agent_.on_rank_exit(rank, exit.description, exit.exit_status != 0);
  // The failure is announced before the restart, whose fork would delay it.
  if (exit.exit_status != 0) agent_.run_once(0);
  // A rank that has obeyed a stop has not failed, and the main loop may not have seen that stop yet.
  follow_job();
  if (exit.exit_status == kSigtermStatus && phase_ == Phase::kRunning) {
    deferred_exits_[rank] = {exit, state, get_monotonic_time() + kSignalSkewNs};
  } else {
    resolve_rank_exit(rank, exit, state);
  }
}

void Supervisor::resolve_deferred_exits() {
  std::erase_if(deferred_exits_, [this](const auto& entry) {
    const bool is_due = phase_ != Phase::kRunning || get_monotonic_time() >= entry.second.deadline;
    if (is_due) resolve_rank_exit(entry.first, entry.second.exit, entry.second.state);
    return is_due;
  });
}

void Supervisor::resolve_rank_exit(int rank, const ProcessExit& exit, const Agent::RankState& state) {
  if (phase_ == Phase::kInterrupted) return;
  Rank& entry = ranks_.at(rank);
  const std::string message = fmt::format("rank {} {}", rank, exit.description);
  const bool is_signalled = context_.memory.get_signal_flag() || job_status_.get_termination_signal() != 0;
  if (exit.exit_status == 0 || phase_ == Phase::kStopping) {
    // A program may answer SIGTERM by exiting with status 0, although its work is incomplete.
    entry.has_succeeded = exit.exit_status == 0 && !is_signalled;
    if (entry.has_succeeded) context_.memory.record_rank_success(rank);
    record_termination({message});
  } else if (context_.memory.get_completion_flag()) {
    print_diagnostic(fmt::format("warning: {} after the job was complete", message));
    record_termination({message});
  } else if (phase_ == Phase::kDraining && exit.exit_status == kSigtermStatus) {
    // The signal has reached the rank too. The next epoch needs it, whether that moves it or saves a checkpoint.
    if (!may_start_ranks_ || state.has_closed || agent_.get_termination()) return record_termination({message});
    entry = {.restart_count = entry.restart_count, .uncounted_restart_count = entry.uncounted_restart_count + 1};
    pending_ranks_.push_back(rank);
  } else if (const std::string reason = explain_no_restart(rank, exit, state); !reason.empty()) {
    record_termination({fmt::format("{}, and is not restarted because {}", message, reason), exit.exit_status});
  } else {
    entry = {.restart_count = entry.restart_count + 1, .uncounted_restart_count = entry.uncounted_restart_count};
    pending_ranks_.push_back(rank);
    agent_.record_crash(rank);
  }
}

std::string Supervisor::explain_no_restart(int rank, const ProcessExit& exit, const Agent::RankState& state) const {
  if (ranks_.at(rank).restart_count >= job_.max_restarts) return fmt::format("--max-restarts is {}", job_.max_restarts);
  if (state.has_closed) return "it had closed its communicator";
  if (!exit.is_signal && !state.is_open) return "it was not connected";
  if (hang_policy_.should_kill(ranks_.at(rank).hung_sample_count) && !hang_policy_.should_restart())
    return "--kill-after is never";
  const std::optional<protocol::TerminationReason> termination = agent_.get_termination();
  return termination ? fmt::format("the job cannot recover after {}", termination->message) : "";
}

void Supervisor::record_termination(const protocol::TerminationReason& termination) {
  agent_.record_termination(termination);
  if (termination.exit_status != 0) follow_job();
}

void Supervisor::on_signal(int signal) {
  if (::getppid() != context_.launcher) ::kill(0, SIGKILL);
  if (signal == SIGCHLD) {
    reap_ranks();
  } else if (!is_termination_signal(signal)) {
    ::kill(0, signal);
  } else if (signal != SIGTERM) {
    signal_ = signal;
    terminate_ranks(Phase::kInterrupted, signal);
  } else if (phase_ != Phase::kInterrupted) {
    signal_ = signal;
    phase_ = std::max(phase_, Phase::kDraining);
    context_.memory.get_signal_flag() = true;
    kill_time_ = std::min(kill_time_, get_kill_time(job_, signal));
    ::kill(0, SIGCONT);
    // Without --nodes, a signal to the launcher addresses all hosts of the job.
    if (job_.node_count == 0 && job_status_.get_termination_signal() != 0) {
      agent_.request_stop();
    } else {
      agent_.request_drain();
    }
  }
}

void Supervisor::terminate_ranks(Phase phase, int signal) {
  RANKSCAN_ASSERT(phase >= Phase::kStopping && phase >= phase_);
  phase_ = phase;
  context_.memory.get_signal_flag() = true;
  disable_rank_starts();
  kill_time_ = std::min(kill_time_, get_kill_time(job_, signal));
  if (phase == Phase::kStopping && agent_.is_job_running() && would_sigterm_kill_a_rank()) {
    deferred_stop_time_ = get_monotonic_time();
  } else {
    ::kill(0, signal);
  }
  ::kill(0, SIGCONT);
}

bool Supervisor::would_sigterm_kill_a_rank() const {
  return std::ranges::any_of(ranks_by_process_, [this](const auto& entry) {
    const pid_t connected_process = agent_.get_process(entry.second).value_or(entry.first);
    return !has_signal_handler(entry.first, SIGTERM) ||
           (connected_process != entry.first && !has_signal_handler(connected_process, SIGTERM));
  });
}

void Supervisor::send_deferred_sigterm() {
  if (deferred_stop_time_ == kNever) return;
  const Nanoseconds timeout_ns = agent_.is_job_request_polled() ? kSaveTimeoutNs : kPollTimeoutNs;
  if (get_monotonic_time() < deferred_stop_time_ + timeout_ns) return;
  deferred_stop_time_ = kNever;
  ::kill(0, SIGTERM);
}

// Reacts to a stop, a failure or the outcome of the whole job.
void Supervisor::follow_job() {
  const std::optional<protocol::JobOutcome> outcome = agent_.get_outcome();
  if (outcome) job_status_.record_agreed_outcome(*outcome);
  if (phase_ >= Phase::kStopping) return;
  if (agent_.is_job_stopping() || (outcome && outcome->kind == OutcomeKind::kStopped)) {
    // A host that leaves without the consent of a majority must not end the job.
    terminate_ranks(!outcome && agent_.is_stopping_alone() ? Phase::kInterrupted : Phase::kStopping, SIGTERM);
    return;
  }
  const std::optional<protocol::TerminationReason> termination = agent_.get_termination();
  const bool is_complete = outcome ? outcome->is_complete() : context_.memory.get_completion_flag().load();
  if (!is_complete && termination && termination->exit_status != 0 && !std::exchange(has_job_failed_, true)) {
    job_status_.record_termination(*termination);
    terminate_time_ = get_monotonic_time() + kFailureGraceNs + (job_.timeout_ns == kNever ? 0 : job_.timeout_ns);
  }
}

void Supervisor::run_termination_timers() {
  const Nanoseconds now = get_monotonic_time();
  if (now >= terminate_time_) {
    context_.memory.get_signal_flag() = true;
    ::kill(0, SIGTERM);
    terminate_time_ = kNever;
    kill_time_ = std::min(kill_time_, now + kTerminationGraceNs);
  }
  if (now < kill_time_) return;
  for (const auto& [process, rank] : ranks_by_process_) kill_rank(rank, process);
  kill_time_ = kNever;
  if (phase_ == Phase::kRunning) return;
  // The drain or the stop has not finished within --grace-period.
  disable_rank_starts();
  if (phase_ == Phase::kDraining || assigned_ranks_.empty()) phase_ = Phase::kInterrupted;
}

bool Supervisor::try_finish() {
  if (has_ranks()) return false;
  if (phase_ == Phase::kInterrupted) return !agent_.is_view_change_pending();
  if (agent_.is_drained()) return true;
  // A spare stays during a stop, because the job may need its vote.
  const bool is_awaiting_ranks = agent_.is_awaiting_ranks();
  if (!is_awaiting_ranks) agent_.finish(make_local_result());
  const Nanoseconds now = get_monotonic_time();
  if (phase_ == Phase::kStopping && (!is_awaiting_ranks || signal_ != 0)) {
    exit_time_ = std::min(exit_time_, now + kStopAgreementTimeoutNs);
  }
  return now >= exit_time_ || (!is_awaiting_ranks && agent_.is_done());
}

protocol::JobOutcome Supervisor::make_local_result() const {
  RANKSCAN_ASSERT(!has_ranks());
  const std::optional<protocol::TerminationReason> termination = agent_.get_termination();
  if (has_job_failed_ && termination && termination->exit_status != 0) {
    return {OutcomeKind::kFailed, termination->message, termination->exit_status};
  }
  const auto has_succeeded = [this](int rank) { return ranks_.contains(rank) && ranks_.at(rank).has_succeeded; };
  const auto incomplete_rank = std::ranges::find_if_not(assigned_ranks_, has_succeeded);
  if (incomplete_rank == assigned_ranks_.end()) return {OutcomeKind::kComplete, "the job is complete", EXIT_SUCCESS};
  if (phase_ != Phase::kRunning || job_status_.get_termination_signal() != 0) {
    return {OutcomeKind::kStopped, "the job was stopped", kSigtermStatus};
  }
  return {OutcomeKind::kFailed, fmt::format("rank {} has not completed", *incomplete_rank), EXIT_FAILURE};
}

void Supervisor::record_exit_reason() {
  if (agent_.is_drained() && !agent_.get_outcome()) {
    print_diagnostic(fmt::format("host {} has drained, and has left the job", agent_.get_host_id()));
    if (job_.virtual_node_count == 0) job_status_.record_termination_signal(SIGTERM);
    return;
  }
  const protocol::JobOutcome outcome = agent_.get_exit_outcome();
  if (agent_.get_outcome()) {
    job_status_.record_agreed_outcome(outcome);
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

}  // namespace rankscan::runtime
