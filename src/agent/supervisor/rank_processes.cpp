#include "agent/supervisor/rank_processes.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include "agent/core_balancer.hpp"
#include "agent/supervisor/signal_source.hpp"
#include "base/assert.hpp"
#include "system/diagnostic.hpp"
#include "system/hangup_pipe.hpp"
#include "system/process_groups.hpp"

namespace rankscan::agent {

RankProcesses::RankProcesses(RankCommand command, Agent& agent, const HangPolicy& hang_policy, HostMemory memory,
                             int host_restart_count)
    : agent_(agent),
      hang_policy_(hang_policy),
      memory_(std::move(memory)),
      host_restart_count_(host_restart_count),
      spawner_(std::move(command), memory_.get_open_pipe_count()) {}

// A rank that has moved to another host is killed at once: it belongs to an epoch that has ended.
void RankProcesses::assign_ranks(const std::vector<int>& ranks, bool is_takeover) {
  memory_.assign_ranks(assigned_ranks_, ranks);
  const auto has_moved = [&ranks](int rank) { return !std::ranges::binary_search(ranks, rank); };
  for (const auto& [process, rank] : ranks_by_process_) {
    if (!has_moved(rank)) continue;
    kill_rank(rank, process);
    agent_.forget_rank(rank);
  }
  for (const int rank : assigned_ranks_) {
    if (has_moved(rank)) kill_connected_process(rank);
  }
  std::erase_if(ranks_by_process_, [&](const auto& entry) { return has_moved(entry.second); });
  std::erase_if(ranks_, [&](const auto& entry) { return has_moved(entry.first); });
  std::erase_if(pending_ranks_, has_moved);
  for (const int rank : ranks) {
    const bool is_new = ranks_.try_emplace(rank, Rank{.uncounted_restart_count = is_takeover ? 1 : 0}).second;
    if (is_new && may_start_ranks_) pending_ranks_.push_back(rank);
  }
  assigned_ranks_ = ranks;
}

void RankProcesses::restart_rank(int rank, bool is_counted) {
  Rank& entry = ranks_.at(rank);
  RANKSCAN_ASSERT(may_start_ranks_ && !memory_.has_rank_succeeded(rank));
  kill_connected_process(rank);
  ++(is_counted ? entry.restart_count : entry.uncounted_restart_count);
  entry.process = 0;
  entry.connected_process.reset();
  entry.hung_sample_count = 0;
  entry.exiting_sample_count = 0;
  entry.idle_sample_count = 0;
  pending_ranks_.push_back(rank);
}

std::optional<protocol::TerminationReason> RankProcesses::spawn_pending_ranks() {
  RANKSCAN_ASSERT(may_start_ranks_ || pending_ranks_.empty());
  std::vector<RankLaunch> launches;
  for (; !pending_ranks_.empty() && launches.size() < kMaxSpawnBatchSize; pending_ranks_.pop_front()) {
    const int rank = pending_ranks_.front();
    const Rank& state = ranks_.at(rank);
    launches.push_back(
        {.rank = rank,
         .local_rank = static_cast<int>(std::ranges::lower_bound(assigned_ranks_, rank) - assigned_ranks_.begin()),
         .local_rank_count = static_cast<int>(assigned_ranks_.size()),
         .restart_count = state.restart_count + state.uncounted_restart_count + host_restart_count_});
  }
  const std::vector<pid_t> processes = spawner_.spawn(launches);
  std::optional<protocol::TerminationReason> failure;
  for (std::size_t index = 0; index < launches.size(); ++index) {
    const int rank = launches[index].rank;
    if (processes[index] < 0) {
      protocol::merge_termination(
          failure, protocol::TerminationReason{fmt::format("cannot start rank {}: {}", rank,
                                                           std::generic_category().message(-processes[index])),
                                               EXIT_FAILURE});
      continue;
    }
    ranks_.at(rank).process = processes[index];
    ranks_by_process_[processes[index]] = rank;
    memory_.record_rank_start(rank, processes[index]);
  }
  return failure;
}

void RankProcesses::disable_rank_starts() {
  may_start_ranks_ = false;
  pending_ranks_.clear();
}

FileDescriptor RankProcesses::admit_process(const job::Hello& hello, pid_t process) {
  const auto entry = ranks_.find(hello.job_rank);
  if (entry == ranks_.end() || !is_descendant(process, entry->second.process)) {
    throw Error(StatusCode::kUnavailable,
                fmt::format("process {} was not started as rank {} of this job", process, hello.job_rank));
  }
  Rank& rank = entry->second;
  if (rank.connected_process) {
    if (rank.connected_process->process == process && rank.connected_process->image_id == hello.image_id) return {};
    violation_ = fmt::format(
        "a second process has called connect() as rank {}; run each program as a job of its own, and leave retries to "
        "--max-restarts",
        hello.job_rank);
    throw Error(StatusCode::kInvalidArgument, *violation_);
  }
  Pipe pipe = process == rank.process && hello.is_killed_with_parent ? Pipe{} : create_pipe();
  rank.connected_process = {process, hello.image_id, std::move(pipe.write_end)};
  memory_.record_connected_process(hello.job_rank, process);
  return std::move(pipe.read_end);
}

std::optional<RankExit> RankProcesses::reap_rank() {
  int wait_status = 0;
  for (pid_t process = 0; (process = ::waitpid(-1, &wait_status, WNOHANG)) > 0;) {
    const auto node = ranks_by_process_.extract(process);
    if (node.empty()) continue;
    const Rank& entry = ranks_.at(node.mapped());
    const ProcessExit exit = decode_wait_status(wait_status);
    const bool was_hung = hang_policy_.should_kill(entry.hung_sample_count, entry.hang_kind);
    return RankExit{.rank = node.mapped(),
                    .exit_status = exit.exit_status,
                    .is_signal = exit.is_signal,
                    .description = was_hung ? hang_policy_.describe_kill(entry.hang_kind) : exit.description,
                    .restart_count = entry.restart_count,
                    .was_hung = was_hung};
  }
  return std::nullopt;
}

void RankProcesses::kill_all_ranks() const {
  for (const auto& [process, rank] : ranks_by_process_) kill_rank(rank, process);
  kill_orphans();
}

bool RankProcesses::has_orphans() {
  forget_empty_groups();
  return has_live_process(signalled_groups_) || std::ranges::any_of(assigned_ranks_, [this](int rank) {
           const std::optional<pid_t> connected_process =
               memory_.has_rank_succeeded(rank) ? std::nullopt : memory_.find_connected_process(rank);
           return connected_process && !has_process_exited(*connected_process);
         });
}

void RankProcesses::kill_orphans() const {
  SignalTargets{.groups = signalled_groups_}.send_signal(SIGKILL);
  for (const int rank : assigned_ranks_) {
    if (!memory_.has_rank_succeeded(rank)) kill_connected_process(rank);
  }
}

// The kernel may reuse the identifier of an empty group.
void RankProcesses::forget_empty_groups() {
  std::erase_if(signalled_groups_, [](pid_t group) { return ::kill(-group, 0) != 0; });
}

// `process` may be a wrapper of the connected process. It is killed first, so that it cannot exit with status 0.
void RankProcesses::kill_rank(int rank, pid_t process) const {
  RANKSCAN_ASSERT(process > 0);
  ::kill(process, SIGKILL);
  kill_connected_process(rank);
}

void RankProcesses::kill_connected_process(int rank) const {
  if (const std::optional<pid_t> connected_process = memory_.find_connected_process(rank))
    ::kill(*connected_process, SIGKILL);
}

// While the job runs, the call timeout finds a hung rank. Before connect() and after its last call a rank may compute
// for any time, so there only a stopped one counts as hung. A short recovery is not delayed by reading /proc.
void RankProcesses::kill_hung_ranks() {
  forget_empty_groups();
  const bool is_job_running = agent_.is_job_running() || !pending_ranks_.empty();
  const bool is_job_stalled = !std::exchange(was_job_running_, is_job_running) && !is_job_running;
  for (const auto& [process, rank] : ranks_by_process_) {
    if (spawner_.get_input().is_reading_lost_input(rank, process)) {
      // The kill waits for the next sample, when the violation prevents a restart.
      if (std::exchange(ranks_.at(rank).needs_lost_input, true)) kill_rank(rank, process);
      violation_ = fmt::format(
          "rank {} was restarted or moved, and reads input of the launcher that cannot be repeated, such as a pipe; "
          "pass that input as a file",
          rank);
      continue;
    }
    int& sample_count = ranks_.at(rank).hung_sample_count;
    HangKind& kind = ranks_.at(rank).hang_kind;
    if (hang_policy_.should_kill(sample_count, kind)) continue;
    const pid_t connected_process = agent_.get_process(rank).value_or(process);
    const bool is_hung =
        agent_.is_blocking_subgroup(rank) ||
        (is_job_stalled && (agent_.is_blocking_recovery(rank) || is_process_stopped(connected_process)));
    sample_count = is_hung ? sample_count + 1 : 0;
    kind = agent_.is_supervised() ? HangKind::kStoppedInLoop : HangKind::kStopped;
    if (!hang_policy_.should_kill(sample_count, kind)) continue;
    if (!is_process_stopped(connected_process)) kind = HangKind::kMayBeWorking;
    if (!hang_policy_.should_kill(sample_count, kind)) continue;
    kill_rank(rank, process);
    if (hang_policy_.should_restart()) {
      print_diagnostic(fmt::format("rank {} {}", rank, hang_policy_.describe_kill(kind)));
    }
  }
}

std::vector<RankExit> RankProcesses::abandon_blocked_ranks(bool is_job_ending) {
  std::vector<RankExit> exits;
  if (was_job_running_ && !is_job_ending) return exits;
  std::erase_if(ranks_by_process_, [&](const auto& entry) {
    const auto [process, rank] = entry;
    const std::optional<ProcessExit> exit = find_pending_exit(process);
    Rank& state = ranks_.at(rank);
    state.exiting_sample_count = exit ? state.exiting_sample_count + 1 : 0;
    if (!exit) return false;
    const Nanoseconds previous_cpu_time_ns = std::exchange(state.cpu_time_ns, read_process_cpu_time(process));
    const bool is_idle = state.cpu_time_ns == previous_cpu_time_ns && !has_runnable_thread(process);
    state.idle_sample_count = is_idle ? state.idle_sample_count + 1 : 0;
    const bool is_permanent_failure = exit->exit_status != 0 && agent_.has_rank_closed(rank);
    if (!hang_policy_.should_abandon(state.exiting_sample_count, is_job_ending || is_permanent_failure)) return false;
    exits.push_back({.rank = rank,
                     .exit_status = std::max(exit->exit_status, EXIT_FAILURE),
                     .is_signal = exit->is_signal,
                     .description = kBlockedExitText,
                     .restart_count = state.restart_count,
                     .is_abandoned = true});
    return true;
  });
  return exits;
}

bool RankProcesses::has_blocked_rank(bool is_job_stopping) const {
  return std::ranges::any_of(ranks_by_process_, [&](const auto& entry) {
    return hang_policy_.is_exit_blocked(ranks_.at(entry.second).idle_sample_count, is_job_stopping);
  });
}

bool RankProcesses::has_process_with_sigterm_handler(bool has_handler) const {
  return std::ranges::any_of(ranks_by_process_, [&](const auto& entry) {
    const pid_t connected_process = agent_.get_process(entry.second).value_or(entry.first);
    return has_signal_handler(entry.first, SIGTERM) == has_handler ||
           (connected_process != entry.first && has_signal_handler(connected_process, SIGTERM) == has_handler);
  });
}

void RankProcesses::signal_ranks(int signal) {
  const std::set<pid_t> connected_processes = memory_.list_connected_processes();
  SignalTargets targets{.connected_processes = connected_processes};
  if (signal == SIGKILL) {
    targets = find_signal_targets(connected_processes, [](pid_t /*process*/, pid_t /*group*/) { return true; });
    targets.groups.merge(signalled_groups_);
  } else if (is_termination_signal(signal)) {
    targets = find_signal_targets(connected_processes, [&](pid_t process, pid_t /*group*/) {
      pid_t ancestor = read_parent_process(process);
      while (ancestor > 1 && !connected_processes.contains(ancestor)) ancestor = read_parent_process(ancestor);
      return ancestor <= 1;
    });
    signalled_groups_.insert(targets.groups.begin(), targets.groups.end());
  }
  targets.send_signal(signal);
  ::kill(0, signal);
}

std::optional<int> RankProcesses::find_incomplete_rank() const {
  const auto has_succeeded = [this](int rank) { return memory_.has_rank_succeeded(rank); };
  const auto rank = std::ranges::find_if_not(assigned_ranks_, has_succeeded);
  return rank == assigned_ranks_.end() ? std::nullopt : std::optional(*rank);
}

}  // namespace rankscan::agent
