#include "fault_injector.hpp"

#include <fmt/format.h>

namespace rankscan::protocol {
namespace {

struct WeightedFault {
  Fault fault;
  std::size_t weight;
};

constexpr auto kFaults = std::to_array<WeightedFault>({{Fault::kKillRank, 2},
                                                       {Fault::kKillAgent, 2},
                                                       {Fault::kCrashMachine, 5},
                                                       {Fault::kPause, 2},
                                                       {Fault::kPartition, 4},
                                                       {Fault::kBreakLink, 1},
                                                       {Fault::kAddSpare, 2},
                                                       {Fault::kDuplicateNodeRank, 1},
                                                       {Fault::kFailStores, 1},
                                                       {Fault::kCrashLoop, 1},
                                                       {Fault::kDrain, 2},
                                                       {Fault::kStop, 1},
                                                       {Fault::kRestartSide, 2},
                                                       {Fault::kIsolateCoordinator, 2},
                                                       {Fault::kMigrateToSpares, 1},
                                                       {Fault::kIsolateRanks, 1}});

// For the faults that take one recovery for each machine.
constexpr std::size_t kMaxMachineCount = 6;

std::uint16_t draw_running_port(SimulatedJob& job) {
  return std::next(job.get_hosts().begin(), job.draw_below(std::ssize(job.get_hosts())))->first;
}

}  // namespace

void partition_ports(SimulatedJob& job, const std::set<std::uint16_t>& side, std::int64_t directions) {
  job.trace_event(fmt::format("partition ports {} in directions {}", fmt::join(side, ","), directions));
  job.set_partition([side, directions](std::uint16_t source, std::uint16_t destination) {
    return side.contains(source) != side.contains(destination) && (directions & (side.contains(source) ? 1 : 2)) != 0;
  });
}

void run_crash_loop(SimulatedJob& job, std::uint16_t port, Nanoseconds end_time) {
  job.trace_event(fmt::format("crash loop at port {}", port));
  job.set_step_handler([&job, port, end_time] {
    const auto entry = job.get_hosts().find(port);
    if (job.get_time() >= end_time || entry == job.get_hosts().end()) return;
    if (entry->second->find_stepping_epoch() != nullptr) entry->second->kill_rank();
  });
}

// Most scenarios omit half of the kinds of fault, so that long sequences of the others occur.
FaultInjector::FaultInjector(SimulatedJob& job, MachineSupervisor& supervisor, bool may_lose_state)
    : job_(job), supervisor_(supervisor), may_lose_state_(may_lose_state) {
  const std::uint64_t omitted_bits = job.draw_below(4) == 0 ? 0 : job.draw_number();
  for (const auto& [fault, weight] : kFaults) {
    if (fault == Fault::kPartition || (omitted_bits >> static_cast<unsigned>(fault)) % 2 == 0) {
      faults_.insert(faults_.end(), weight, fault);
    }
  }
}

void FaultInjector::wait_for_next_fault() {
  const Membership* const membership = job_.get_latest_membership();
  const std::uint64_t store_count =
      supervisor_.get_store_count() + job_.draw_below(2L * job_.get_settings().host_count);
  const std::int64_t trigger = job_.draw_below(3);
  job_.run_until(
      [&] {
        return (trigger == 0 && job_.get_latest_membership() != membership) ||
               (trigger == 1 && supervisor_.get_store_count() > store_count);
      },
      draw_duration());
}

void FaultInjector::inject_fault() {
  if (job_.get_hosts().empty()) return;
  for (const auto& [port, command] : supervisor_.get_machines()) {
    if (job_.draw_below(3) == 0) state_copies_[port] = *command.disk;
  }
  const std::uint16_t port = draw_running_port(job_);
  const auto get_host = [this](std::uint16_t host_port) { return job_.get_hosts().at(host_port); };
  switch (faults_[job_.draw_below(std::ssize(faults_))]) {
    case Fault::kKillRank:
      if (!job_.is_paused(port)) get_host(port)->kill_rank();
      break;
    case Fault::kKillAgent:
      for (const std::uint16_t victim : draw_victims(port)) restart_agent(victim);
      break;
    case Fault::kCrashMachine:
      for (const std::uint16_t victim : draw_victims(port)) crash_machine(victim);
      break;
    case Fault::kRestartSide:
      restart_side();
      break;
    case Fault::kMigrateToSpares:
      migrate_to_spares(port);
      break;
    case Fault::kIsolateRanks:
      isolate_ranks();
      break;
    case Fault::kIsolateCoordinator:
      isolate_coordinator(port);
      break;
    case Fault::kPause:
      job_.trace_event(fmt::format("pause the agent at port {}", port));
      job_.pause_agent(port, draw_duration());
      break;
    case Fault::kPartition:
      change_partition(port);
      break;
    case Fault::kBreakLink:
      break_link(port);
      break;
    case Fault::kAddSpare:
      supervisor_.add_extra_machine(kFirstSpareHostId, port);
      break;
    case Fault::kDuplicateNodeRank:
      if (may_lose_state_) add_duplicate(static_cast<int>(job_.draw_below(job_.get_settings().host_count)), port);
      break;
    case Fault::kFailStores:
      for (const std::uint16_t victim : draw_victims(port)) {
        job_.trace_event(fmt::format("fail the stores at port {}", victim));
        supervisor_.fail_stores(victim, draw_duration());
      }
      break;
    case Fault::kCrashLoop:
      run_crash_loop(job_, port, job_.get_time() + std::min(draw_duration(), 2 * kSecondNs));
      break;
    case Fault::kDrain:
      has_sent_request_ = true;
      for (const std::uint16_t victim : draw_victims(port)) get_host(victim)->request_drain();
      break;
    case Fault::kStop:
      has_sent_request_ = true;
      get_host(port)->request_stop();
      break;
  }
}

Nanoseconds FaultInjector::draw_duration() {
  constexpr std::array kLimits{kSecondNs / 10, kSecondNs / 10, 8 * kSecondNs,
                               8 * kSecondNs,  8 * kSecondNs,  kMaxFaultDurationNs};
  return job_.draw_below(kLimits.at(job_.draw_below(kLimits.size())));
}

std::set<std::uint16_t> FaultInjector::draw_victims(std::uint16_t port) {
  constexpr std::array kPercentages{0, 0, 0, 0, 25, 50, 100};
  const int percentage = kPercentages.at(job_.draw_below(kPercentages.size()));
  std::set<std::uint16_t> victims{port};
  for (const auto& [other_port, host] : job_.get_hosts()) {
    if (job_.draw_below(100) < percentage) victims.insert(other_port);
  }
  return victims;
}

void FaultInjector::crash_machine(std::uint16_t port) {
  supervisor_.power_off_machine(port, job_.draw_below(5) == 0 ? kNever : draw_duration());
  damage_state(port, draw_damage());
}

void FaultInjector::restart_side() {
  const Damage damage = draw_damage();
  for (const std::uint16_t port : side_) {
    supervisor_.power_off_machine(port, job_.draw_below(kSecondNs));
    damage_state(port, damage);
  }
}

// The first machines are cut off one at a time. They then have every node rank, so only their state prevents a new job.
void FaultInjector::migrate_to_spares(std::uint16_t port) {
  if (supervisor_.get_machines().size() > kMaxMachineCount) return;
  const int host_count = job_.get_settings().host_count;
  ++network_fault_count_;
  job_.set_partition(nullptr);
  for (int spare = 0; spare < host_count; ++spare) supervisor_.add_extra_machine(kFirstSpareHostId, port);
  job_.run_for(kSecondNs);
  side_.clear();
  const auto first_host = static_cast<int>(job_.draw_below(host_count));
  for (int host = first_host; host < first_host + host_count; ++host) {
    side_.insert(SimulatedJob::get_port(host % host_count));
    partition_ports(job_, side_);
    job_.run_until_step(8 * kSecondNs);
  }
  restart_side();
  job_.run_for(draw_duration());
}

// The job shrinks until the returned, idle voters are a majority. Those then see a replacement instead of the ranks.
void FaultInjector::isolate_ranks() {
  if (supervisor_.get_machines().size() > kMaxMachineCount || job_.get_latest_membership() == nullptr) return;
  ++network_fault_count_;
  side_.clear();
  for (int count = 0; count <= job_.get_settings().host_count / 2; ++count) {
    // Idle hosts reach one another only through the rendezvous address, so its host must be one of them.
    const std::vector<Peer>& hosts = job_.get_latest_membership()->hosts;
    const Peer& peer = count == 0 ? hosts.front() : hosts.back();
    side_.insert(peer.is_missing() ? SimulatedJob::get_port(peer.host_id) : peer.address.port);
    partition_ports(job_, side_);
    job_.run_until_step(8 * kSecondNs);
  }
  job_.set_partition(nullptr);
  job_.run_for(2 * kSecondNs);
  job_.trace_event("isolate the hosts with ranks");
  const int host_id = std::min(job_.get_latest_membership()->hosts.front().host_id, kFirstSpareHostId);
  if (may_lose_state_) side_.insert(add_duplicate(host_id, *side_.begin()));
  partition_ports(job_, side_);
}

std::uint16_t FaultInjector::add_duplicate(int host_id, std::uint16_t contact_port) {
  has_added_duplicate_ = true;
  return supervisor_.add_extra_machine(host_id, contact_port);
}

// Only the votes of the other hosts then record the chosen membership, and half of the time all their agents restart.
void FaultInjector::isolate_coordinator(std::uint16_t port) {
  const Membership* const previous = job_.get_latest_membership();
  if (previous == nullptr || job_.is_paused(port)) return;
  const auto is_ahead = [this, previous](std::uint16_t source) {
    const auto entry = job_.get_hosts().find(source);
    return entry != job_.get_hosts().end() && job_.get_latest_membership() != previous &&
           entry->second->get_membership() == job_.get_latest_membership();
  };
  job_.trace_event("isolate the next coordinator");
  ++network_fault_count_;
  job_.set_partition([is_ahead](std::uint16_t source, std::uint16_t /*destination*/) { return is_ahead(source); });
  job_.get_hosts().at(port)->kill_rank();
  job_.run_until([&] { return job_.get_latest_membership() != previous; }, 8 * kSecondNs);
  const bool should_restart = job_.draw_below(2) == 0;
  side_.clear();
  for (const auto& [other_port, host] : std::map(job_.get_hosts())) {
    if (is_ahead(other_port)) {
      side_.insert(other_port);
    } else if (should_restart) {
      restart_agent(other_port);
    }
  }
  partition_ports(job_, side_);
  schedule_healing();
}

void FaultInjector::restart_agent(std::uint16_t port) {
  if (const auto host = job_.get_hosts().at(port); !host->is_terminating()) job_.start_host(host->get_command());
}

FaultInjector::Damage FaultInjector::draw_damage() {
  if (!may_lose_state_ || job_.draw_below(2) == 0) return Damage::kNone;
  return job_.draw_below(2) == 0 ? Damage::kEmptyState : Damage::kOldCopy;
}

void FaultInjector::damage_state(std::uint16_t port, Damage damage) {
  if (damage == Damage::kNone) return;
  job_.trace_event(fmt::format("port {} gets an {} state", port, damage == Damage::kEmptyState ? "empty" : "old"));
  has_damaged_state_ = true;
  DurableState& state = *supervisor_.get_machines().at(port).disk;
  state = damage == Damage::kEmptyState ? DurableState{} : state_copies_[port];
  state.revoke_votes();  // As the state file does when it finds that it is a copy.
}

// A partition that grows by one machine at a time lets the job shrink to a minority of its first hosts.
void FaultInjector::change_partition(std::uint16_t port) {
  const bool should_grow = !side_.empty() && job_.draw_below(3) != 0;
  if (!should_grow) side_ = draw_victims(port);
  side_.insert(port);
  partition_ports(job_, side_, should_grow ? 3 : 1 + job_.draw_below(3));
  schedule_healing();
}

void FaultInjector::break_link(std::uint16_t port) {
  const std::uint16_t other_port = draw_running_port(job_);
  const bool is_one_way = job_.draw_below(2) == 0;
  job_.trace_event(fmt::format("break the link from port {} to port {}; one way: {}", port, other_port, is_one_way));
  side_.clear();
  job_.set_partition([=](std::uint16_t source, std::uint16_t destination) {
    return (source == port && destination == other_port) ||
           (!is_one_way && source == other_port && destination == port);
  });
  schedule_healing();
}

void FaultInjector::schedule_healing() {
  const std::uint64_t fault_count = ++network_fault_count_;
  if (job_.draw_below(2) == 0) return;
  job_.schedule_event(draw_duration(), [this, fault_count] {
    if (fault_count != network_fault_count_) return;
    job_.trace_event("heal");
    side_.clear();
    job_.set_partition(nullptr);
  });
}

}  // namespace rankscan::protocol
