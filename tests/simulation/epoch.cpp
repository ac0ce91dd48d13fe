#include "simulation/epoch.hpp"

#include <algorithm>
#include <utility>

#include "simulation/agent_process.hpp"
#include "simulation/rank_process.hpp"

namespace rankscan::simulation {

History run_epoch(const Job& job, const EpochScript& script) {
  constexpr int kTimeoutsPerEpoch = 60;  // Far beyond all pauses and timeouts together.
  Epoch epoch(job, script, [](Epoch& owner, int rank) { return std::make_unique<RankProcess>(owner, rank); });
  epoch.run(kTimeoutsPerEpoch);
  return std::move(epoch.history);
}

Epoch::Epoch(const Job& epoch_job, const EpochScript& epoch_script, const RankFactory& create_rank)
    : job(epoch_job), script(epoch_script), random(script.seed), network(job, script, scheduler, random) {
  history.ranks.assign(job.get_rank_count(), {.calls = std::vector<CallRecord>(job.calls.size())});
  for (int host = 0; host < job.config.settings.host_count; ++host) {
    agents_.push_back(std::make_unique<AgentProcess>(*this, host));
  }
  for (int rank = 0; rank < job.get_rank_count(); ++rank) ranks_.push_back(create_rank(*this, rank));
}

Epoch::~Epoch() = default;

void Epoch::run(int timeout_count) {
  for (const auto& rank : ranks_) scheduler.schedule_turn(*rank, kMillisecond + random.draw_index(100) * kMicrosecond);
  scheduler.run(timeout_count * job.config.settings.timeout_ns);
}

void Epoch::pass_boundary(SimulatedProcess& process) {
  if (scheduler.is_stopping()) return;
  const bool is_recovery = process.get_rank() < 0 && get_agent(process.get_host()).is_frozen();
  for (const Fault& fault : script.faults) {
    const bool is_due = fault.is_during_recovery
                            ? is_recovery && fault.boundary_index == history.recovery_boundary_count
                            : fault.boundary_index == history.boundary_count;
    if (is_due) inject_fault(fault, process);
  }
  ++history.boundary_count;
  history.recovery_boundary_count += is_recovery ? 1 : 0;
  if (random.draw_percent(script.preemption_percent)) {
    // Agents send one datagram to each host in a row, so longer delays would add up to a pause.
    scheduler.pause_process(process,
                            random.draw_between<Nanoseconds>(1, process.get_rank() < 0 ? 20 : 50) * kMicrosecond);
  }
  scheduler.suspend_if_paused(process);
}

void Epoch::inject_fault(const Fault& fault, SimulatedProcess& process) {
  const int host = process.get_host();
  const Nanoseconds end_time = fault.duration_ns == kNever ? kNever : scheduler.get_time() + fault.duration_ns;
  FaultRecord record{.fault = fault, .time = scheduler.get_time()};
  if (fault.kind == FaultKind::kLoss) {
    network.add_loss_burst(end_time);
  } else if (fault.kind == FaultKind::kFalseSuspicion) {
    get_agent(host).post_cause({.code = StatusCode::kTimeout, .message = "no heartbeat of a host"});
  } else if (fault.kind >= FaultKind::kPartition) {
    record.hosts = partition_network(fault.kind, host, end_time);
  } else if (fault.kind == FaultKind::kInterrupt) {
    record.rank = random.draw_index(job.get_rank_count());
    ranks_[record.rank]->request_interrupt();
  } else if (fault.kind == FaultKind::kProcess && process.get_rank() >= 0) {
    record.rank = process.get_rank();
    pause_rank(record.rank, fault.duration_ns);
  } else {
    record.hosts = {host};
    scheduler.pause_process(get_agent(host), fault.duration_ns);
    for (int rank = 0; fault.kind == FaultKind::kHost && rank < job.get_rank_count(); ++rank) {
      if (ranks_[rank]->get_host() == host) pause_rank(rank, fault.duration_ns);
    }
  }
  history.faults.push_back(std::move(record));
}

std::vector<int> Epoch::partition_network(FaultKind kind, int host, Nanoseconds end_time) {
  const int isolated_percent = random.draw_one_of({0, 25, 50});
  std::vector<bool> is_isolated(agents_.size());
  std::vector<int> hosts;
  for (int other = 0; other < job.config.settings.host_count; ++other) {
    is_isolated[other] = other == host || random.draw_percent(isolated_percent);
    if (is_isolated[other]) hosts.push_back(other);
  }
  network.add_partition(kind, std::move(is_isolated), end_time);
  return hosts;
}

void Epoch::pause_rank(int rank, Nanoseconds duration_ns) {
  scheduler.pause_process(*ranks_[rank], duration_ns);
  if (duration_ns != kNever) {
    stop_end_times_[rank] = std::max(stop_end_times_[rank], scheduler.get_time() + duration_ns);
  }
  if (duration_ns != kNever || history.ranks[rank].is_finished) return;
  history.ranks[rank].is_dead = true;
  get_agent(ranks_[rank]->get_host()).post_cause({StatusCode::kRankFailed, "a rank was killed", {rank}});
  stop_if_finished();
}

bool Epoch::is_rank_stopped(int rank) const {
  const auto stop = stop_end_times_.find(rank);
  return stop != stop_end_times_.end() && stop->second > scheduler.get_time() && !ranks_[rank]->is_dead();
}

void Epoch::wait_on_word(const std::atomic<std::uint32_t>& word, Process& process, std::uint32_t chain_mask) {
  word_waiters_[&word].push_back({&process, chain_mask});
}

void Epoch::cancel_wait(const std::atomic<std::uint32_t>& word, const Process& process) {
  std::erase_if(word_waiters_[&word], [&](const Waiter& waiter) { return waiter.process == &process; });
}

void Epoch::wake_word(const std::atomic<std::uint32_t>& word) {
  for (const Waiter& waiter : std::exchange(word_waiters_[&word], {})) wake_process(*waiter.process);
}

void Epoch::wake_chain(const std::atomic<std::uint32_t>& word, std::uint32_t chain_mask) {
  std::vector<Waiter>& waiters = word_waiters_[&word];
  const auto waiter = std::ranges::find(waiters, chain_mask, &Waiter::chain_mask);
  if (waiter == waiters.end()) return;
  wake_process(*waiter->process);
  waiters.erase(waiter);
}

void Epoch::wake_process(Process& process) {
  scheduler.schedule_turn(process, scheduler.get_time() + random.draw_index(10) * kMicrosecond);
}

void Epoch::stop_if_finished() {
  for (; first_running_rank_ < ranks_.size(); ++first_running_rank_) {
    const RankHistory& rank = history.ranks[first_running_rank_];
    if (!rank.is_dead && !rank.is_finished) return;
  }
  scheduler.stop();
}

}  // namespace rankscan::simulation
