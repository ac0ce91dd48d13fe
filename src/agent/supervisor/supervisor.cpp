#include "agent/supervisor/supervisor.hpp"

#include <fmt/format.h>

#include <thread>

#include "system/clock.hpp"
#include "system/diagnostic.hpp"
#include "system/error_stream.hpp"
#include "system/polling.hpp"

namespace rankscan::agent {
namespace {

constexpr Nanoseconds kOrphanPollIntervalNs = 10'000'000;

}  // namespace

Supervisor::Supervisor(AgentOptions options, RankCommand command, LauncherContext context)
    : context_(std::move(context)),
      job_(options.job),
      spans_machines_(options.network.spans_machines),
      agent_index_(job_.virtual_node_count > 0 ? options.host_id : 0),
      initial_ranks_(context_.completed_ranks.empty() ? options.local_ranks : context_.completed_ranks),
      agent_(add_callbacks(std::move(options))),
      ranks_(std::move(command), agent_, hang_policy_, context_.memory, context_.host_restart_count) {
  ranks_.assign_ranks(initial_ranks_, false);
}

AgentOptions Supervisor::add_callbacks(AgentOptions options) {
  options.admit_process = [this](const job::Hello& hello, pid_t process) {
    return ranks_.admit_process(hello, process);
  };
  options.report_failure = [this](std::uint64_t identifier, const std::string& message) {
    if (!termination_.are_ranks_terminating()) job_status_.report_once(identifier, message);
  };
  options.on_job_declared_complete = [this] {
    context_.memory.get_completion_flag() = true;
    termination_.on_declaration(read_result_summary());
  };
  options.notices = context_.extensions.notices;
  if (job_.node_count > 0) {
    if (options.durable_state.membership) job_status_.record_membership();
    options.on_membership = [this](const protocol::Membership& /*membership*/) { job_status_.record_membership(); };
  }
  return options;
}

protocol::TerminationOptions Supervisor::make_termination_options() const {
  return {.restart_policy = hang_policy_.get_restart_policy(),
          .grace_period_ns = job_.grace_period_ns,
          .call_timeout_ns = job_.timeout_ns,
          .recover_timeout_ns = job::get_recover_timeout(job_, spans_machines_),
          .has_one_launcher = job_.node_count == 0,
          .were_ranks_signalled = context_.memory.get_signal_flag(),
          .declaration = context_.memory.get_completion_flag() ? std::optional(read_result_summary()) : std::nullopt,
          .completed_ranks = context_.completed_ranks};
}

std::string Supervisor::read_result_summary() const {
  const auto& read_summary = context_.extensions.read_result_summary;
  return read_summary ? read_summary() : "the job is complete";
}

void Supervisor::abandon_host(const protocol::TerminationReason& reason) {
  termination_.abandon_host(get_monotonic_time(), reason);
}

void Supervisor::run() {
  while (true) {
    follow_relocation();
    read_signals();
    if (const auto ranks = agent_.take_rank_change()) assign_ranks(*ranks);
    if (const std::optional<std::string> violation = ranks_.take_violation()) {
      // An earlier process may have declared the job complete.
      job_status_.record_local_failure(*violation);
      termination_.terminate_job(get_monotonic_time(),
                                 {.message = *violation, .exit_status = EXIT_FAILURE, .is_root_cause = true});
    }
    if (const Nanoseconds now = get_monotonic_time(); hang_policy_.begin_sample(now)) sample_host(now);
    if (const Nanoseconds now = get_monotonic_time(); status_reporter_.is_report_due(now)) {
      status_reporter_.publish_report(now, agent_.make_local_report(now));
    }
    termination_.on_tick(get_monotonic_time());
    if (termination_.get_exit()) break;
    const bool is_spawning = ranks_.has_pending_ranks();
    if (const auto failure = ranks_.spawn_pending_ranks()) abandon_host(*failure);
    const Nanoseconds deadline = std::min(termination_.get_next_deadline(), hang_policy_.get_next_sample_time());
    agent_.run_once(is_spawning ? 0 : deadline, context_.signals.get_descriptor());
  }
  record_exit(termination_.get_exit().value());
  job_status_.record_agent_activity(agent_index_, AgentActivity::kFlushingOutput);
  if (job_.virtual_node_count != 0 && has_assigned_ranks() && agent_.get_membership() != nullptr) {
    for (const protocol::Peer& host : agent_.get_membership()->former_hosts) job_status_.dismiss_agent(host.host_id);
  }
  end_orphans();
}

void Supervisor::read_signals() {
  while (const std::optional<int> signal = context_.signals.read_signal()) {
    if (::getppid() != context_.launcher) ranks_.signal_ranks(SIGKILL);
    if (*signal == SIGCHLD) {
      while (const std::optional<RankExit> rank_exit = ranks_.reap_rank()) on_rank_exit(*rank_exit);
    } else if (*signal == get_forwarded_sigterm()) {
      termination_.on_termination_signal(get_monotonic_time(), SIGTERM, ranks_.has_sigterm_handler());
    } else if (is_termination_signal(*signal)) {
      termination_.on_termination_signal(get_monotonic_time(), *signal, /*may_reach_ranks=*/true);
    } else {
      ranks_.signal_ranks(*signal);
    }
  }
}

void Supervisor::follow_relocation() {
  protocol::AgentCore& core = agent_.get_core();
  job_status_.record_relocation(core.get_condition().relocation);
  core.record_relocation(get_monotonic_time(), job_status_.get_relocation());
  termination_.set_restart_policy(hang_policy_.get_restart_policy());
}

void Supervisor::assign_ranks(const std::vector<int>& ranks) {
  const protocol::Membership* const membership = agent_.get_membership();
  const bool is_takeover = membership != nullptr && membership->version.generation > 1 && membership->epoch_count > 0;
  ranks_.assign_ranks(ranks, is_takeover);
  termination_.on_ranks_assigned(ranks);
}

void Supervisor::on_rank_exit(RankExit rank_exit) {
  const bool is_failure = rank_exit.exit_status != 0;
  const protocol::ConnectionState connection = agent_.on_rank_exit(rank_exit.rank, rank_exit.description, is_failure);
  // The failure is announced before the restart, whose fork would delay it.
  if (is_failure) agent_.run_once(0);
  if (is_failure && context_.extensions.read_error) rank_exit.error = context_.extensions.read_error();
  follow_relocation();
  termination_.on_rank_exit(get_monotonic_time(), rank_exit, connection);
}

void Supervisor::sample_host(Nanoseconds now) {
  job_status_.record_agent_activity(agent_index_, AgentActivity::kRunning);
  ranks_.kill_hung_ranks();
  for (const RankExit& rank_exit : ranks_.abandon_blocked_ranks(termination_.is_job_ending())) on_rank_exit(rank_exit);
  // A rank that has ended cannot report its disk.
  agent_.get_core().set_disk_blocked(now, ranks_.has_blocked_rank(termination_.is_stopping()));
  flush_log_backlog(0);
}

bool Supervisor::kill_ranks() {
  const bool has_processes = ranks_.has_running_ranks() || ranks_.has_orphans();
  ranks_.kill_all_ranks();
  return has_processes;
}

void Supervisor::record_outcome(const protocol::JobOutcome& outcome) {
  const auto& write_summary = context_.extensions.write_result_summary;
  if (outcome.is_complete() && write_summary) write_summary(outcome.message);
  const protocol::Formation& formation = agent_.get_core().get_job().get_formation();
  const bool has_inherited_ranks =
      formation.get_membership() && !formation.is_spare() && !(formation.is_member() && formation.has_had_epoch());
  const auto& on_inherited_ranks = context_.extensions.on_inherited_ranks;
  if (outcome.is_complete() && has_inherited_ranks && on_inherited_ranks) on_inherited_ranks();
  job_status_.record_agreed_outcome(outcome);
}

void Supervisor::print_warning(const std::string& message) {
  job_status_.report_once_despite_signal(std::hash<std::string>()(message), "warning: " + message);
}

void Supervisor::record_exit(const protocol::HostExit& exit) {
  using protocol::ExitCause;
  const bool is_virtual = job_.virtual_node_count != 0;
  const std::string& message = exit.outcome.message;
  if (exit.is_drain_refused && !is_virtual) job_status_.record_refused_drain();
  if (exit.cause == ExitCause::kUnreleasedDrain || (exit.cause == ExitCause::kDrain && is_virtual)) {
    print_diagnostic(message);
    if (is_virtual) return;
  } else if (exit.cause == ExitCause::kDrain) {
    job_status_.record_departure(message);
  } else if (exit.cause == ExitCause::kMissedEnd && !is_virtual) {
    job_status_.record_missed_end(message);
  } else if (exit.cause == ExitCause::kFailure || exit.cause == ExitCause::kMissedEnd) {
    job_status_.record_termination({message, exit.outcome.exit_status});
  }
  if (exit.cause != ExitCause::kFailure && exit.outcome.kind == protocol::OutcomeKind::kStopped)
    job_status_.record_termination_signal(exit.signal == 0 ? SIGTERM : exit.signal);
}

// A signal may end a script, but not its program. That program has as much time as a rank, without delaying the
// outcome.
void Supervisor::end_orphans() {
  if (!ranks_.has_orphans()) return;
  agent_.close_rank_sockets();
  while (termination_.is_kill_scheduled() && ranks_.has_orphans()) {
    wait_until_readable(context_.signals.get_descriptor(), get_monotonic_time() + kOrphanPollIntervalNs);
    read_signals();
    termination_.on_tick(get_monotonic_time());
  }
  ranks_.kill_orphans();
  const Nanoseconds deadline = get_monotonic_time() + protocol::kTerminationGraceNs / 4;
  while (ranks_.has_orphans() && get_monotonic_time() < deadline)
    std::this_thread::sleep_for(std::chrono::nanoseconds(kOrphanPollIntervalNs));
}

}  // namespace rankscan::agent
