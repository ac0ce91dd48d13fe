#include "launcher/supervisor.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include "system/clock.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::runtime {
namespace {

// After a rank has failed permanently, the others have this long, plus the call timeout, to report it and exit.
constexpr Nanoseconds kFailureGraceNs = 10'000'000'000;

}  // namespace

Supervisor::Supervisor(AgentOptions options, RankCommand command, JobStatus& job_status, const SignalSource& signals,
                       pid_t launcher, int host_restart_count)
    : job_status_(job_status),
      signals_(signals),
      launcher_(launcher),
      job_(options.job),
      agent_index_(job_.virtual_node_count > 0 ? options.host_id : 0),
      host_restart_count_(host_restart_count),
      pending_ranks_(options.local_ranks.begin(), options.local_ranks.end()),
      assigned_ranks_(options.local_ranks),
      spawner_(std::move(command)),
      agent_(add_callbacks(std::move(options))) {}

AgentOptions Supervisor::add_callbacks(AgentOptions options) {
  options.is_rank_process = [this](int rank, pid_t process) {
    const auto entry = ranks_.find(rank);
    return entry != ranks_.end() && is_descendant(process, entry->second.process);
  };
  options.report_failure = [this](std::uint64_t identifier, const std::string& message) {
    job_status_.report_once(identifier, message);
  };
  return options;
}

void Supervisor::abandon_host(const protocol::TerminationReason& termination) {
  is_abandoned_ = true;
  pending_ranks_.clear();
  record_termination(termination);
}

void Supervisor::run() {
  while (true) {
    while (const std::optional<int> signal = signals_.read_signal()) on_signal(*signal);
    check_job_failure();
    if (const Nanoseconds now = get_monotonic_time(); hang_policy_.begin_sample(now)) {
      job_status_.record_agent_activity(agent_index_, AgentActivity::kRunning);
      kill_hung_ranks();
      status_reporter_.publish_report(now, agent_.make_local_report(now));
    }
    if (const auto ranks = agent_.take_rank_change()) assign_ranks(*ranks);
    spawn_pending_ranks();
    if (!has_ranks() && (is_terminating_ || !agent_.is_awaiting_ranks())) {
      if (!is_terminating_) agent_.finish();
      if (is_terminating_ ? !agent_.is_view_change_pending() : agent_.is_done()) break;
    }
    const Nanoseconds deadline = std::min({terminate_time_, kill_time_, hang_policy_.get_next_sample_time()});
    agent_.run_once(pending_ranks_.empty() ? deadline : 0, signals_.get_descriptor());
  }
  job_status_.record_agent_activity(agent_index_, AgentActivity::kFlushingOutput);
  if (job_.virtual_node_count == 0 || assigned_ranks_.empty() || agent_.get_membership() == nullptr) return;
  for (const protocol::Peer& host : agent_.get_membership()->former_hosts) job_status_.dismiss_agent(host.host_id);
}

// A rank that has moved to another host is killed at once: it belongs to an epoch that has ended.
void Supervisor::assign_ranks(const std::vector<int>& ranks) {
  const auto has_moved = [&ranks](int rank) { return !std::ranges::binary_search(ranks, rank); };
  for (const auto& [process, rank] : ranks_by_process_) {
    if (!has_moved(rank)) continue;
    ::kill(agent_.get_process(rank).value_or(process), SIGKILL);
    ::kill(process, SIGKILL);
    agent_.forget_rank(rank);
    ranks_.erase(rank);
  }
  std::erase_if(ranks_by_process_, [&](const auto& entry) { return has_moved(entry.second); });
  std::erase_if(pending_ranks_, has_moved);
  const bool is_takeover = agent_.get_membership()->version.generation > 1;
  const bool may_start = !is_terminating_ && !is_abandoned_;
  for (const int rank : ranks) {
    if (!may_start || std::ranges::binary_search(assigned_ranks_, rank)) continue;
    ranks_[rank] = {.is_taken_over = is_takeover};
    pending_ranks_.push_back(rank);
  }
  assigned_ranks_ = ranks;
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
    ::kill(process, SIGKILL);
    ::kill(connected_process, SIGKILL);
    if (hang_policy_.should_restart()) print_diagnostic(fmt::format("rank {} {}", rank, hang_policy_.describe_kill()));
  }
}

// Starts one batch, so that the agent keeps answering.
void Supervisor::spawn_pending_ranks() {
  std::vector<RankLaunch> launches;
  for (; !pending_ranks_.empty() && launches.size() < kMaxSpawnBatchSize; pending_ranks_.pop_front()) {
    const int rank = pending_ranks_.front();
    const Rank& state = ranks_[rank];
    launches.push_back(
        {.rank = rank,
         .local_rank = static_cast<int>(std::ranges::lower_bound(assigned_ranks_, rank) - assigned_ranks_.begin()),
         .local_rank_count = static_cast<int>(assigned_ranks_.size()),
         .restart_count = state.restart_count + host_restart_count_ + (state.is_taken_over ? 1 : 0)});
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
  }
}

void Supervisor::on_signal(int signal) {
  if (::getppid() != launcher_) ::kill(0, SIGKILL);
  if (signal == SIGCHLD) {
    reap_ranks();
    return;
  }
  ::kill(0, signal);
  if (!is_termination_signal(signal)) return;
  is_terminating_ = true;
  pending_ranks_.clear();
  kill_time_ = std::min(kill_time_, get_kill_time(job_, signal));
  ::kill(0, SIGCONT);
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
  if (is_terminating_) return;
  std::string message = fmt::format("rank {} {}", rank, exit.description);
  if (exit.exit_status != 0) {
    const std::string reason = explain_no_restart(rank, exit, state);
    if (reason.empty()) {
      Rank& entry = ranks_.at(rank);
      entry = {.restart_count = entry.restart_count + 1, .is_taken_over = entry.is_taken_over};
      pending_ranks_.push_back(rank);
      return;
    }
    message += ", and is not restarted because " + reason;
  }
  record_termination({message, exit.exit_status});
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
  job_status_.record_termination(agent_.get_termination().value_or(termination));
}

void Supervisor::check_job_failure() {
  const Nanoseconds now = get_monotonic_time();
  const std::optional<protocol::TerminationReason> termination = agent_.get_termination();
  if (termination && termination->exit_status != 0 && !std::exchange(has_job_failed_, true)) {
    job_status_.record_termination(*termination);
    terminate_time_ = now + kFailureGraceNs + (job_.timeout_ns == kNever ? 0 : job_.timeout_ns);
  }
  if (now >= terminate_time_) {
    ::kill(0, SIGTERM);
    terminate_time_ = kNever;
    kill_time_ = std::min(kill_time_, now + kTerminationGraceNs);
  }
  if (now >= kill_time_) {
    for (const auto& [process, rank] : ranks_by_process_) ::kill(process, SIGKILL);
    kill_time_ = kNever;
  }
}

}  // namespace rankscan::runtime
