#include "simulated_job.hpp"

#include <fmt/format.h>

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kStepNs = 20 * kMillisecondNs;
constexpr std::uint64_t kFirstSubgroupGeneration = std::uint64_t{1} << 32;

}  // namespace

SimulatedJob::SimulatedJob(const JobSettings& settings, const NetworkModel& model, std::vector<int> subgroup)
    : ControlNetwork(model), settings_(settings), subgroup_(std::move(subgroup)) {
  complete_calls();
}

void SimulatedJob::start_host(const HostCommand& command) {
  trace_event(fmt::format("start host {} at port {}", command.host_id, command.port));
  hosts_[command.port] = std::make_shared<SimulatedHost>(*this, command);
  set_agent(command.port, hosts_[command.port]);
}

void SimulatedJob::start_all_hosts() {
  for (int host_id = 0; host_id < settings_.host_count; ++host_id) start_host(host_id);
}

void SimulatedJob::kill_host(std::uint16_t port) {
  trace_event(fmt::format("end the agent at port {}", port));
  hosts_.erase(port);
  set_agent(port, nullptr);
}

void SimulatedJob::on_host_exit(std::uint16_t port, const TerminationReason& reason) {
  trace_event("exit: " + reason.message);
  exits_[port] = reason;
  kill_host(port);
}

SimulatedHost* SimulatedJob::find_host(const Peer& peer) const {
  const auto entry = hosts_.find(peer.address.port);
  return entry != hosts_.end() && entry->second->get_peer() == peer ? entry->second.get() : nullptr;
}

bool SimulatedJob::has_live_majority(const Membership& membership, const SimulatedHost* excluded_host) const {
  const auto is_live = [&](const Peer& peer) { return find_host(peer) != nullptr && find_host(peer) != excluded_host; };
  return 2 * std::ranges::count_if(membership.hosts, is_live) +
             (is_live(membership.hosts[membership.tie_breaker]) ? 1 : 0) >
         std::ssize(membership.hosts);
}

std::shared_ptr<const Membership> SimulatedJob::record_membership(Membership membership) {
  std::shared_ptr<const Membership>& stored = memberships_[membership.version];
  const bool is_subgroup = membership.version.generation >= kFirstSubgroupGeneration;
  if (stored) {
    check_property(stored->hosts == membership.hosts && stored->ports == membership.ports,
                   "all agents have the same membership for one version");
    return stored;
  }
  stored = std::make_shared<const Membership>(std::move(membership));
  if (is_subgroup) return stored;
  trace_event(fmt::format("generation {} of job {:x} has {} hosts and {} ports", stored->version.generation,
                          stored->job_id, stored->hosts.size(), stored->ports.size()));
  check_property(job_generations_.emplace(stored->job_id, stored->version.generation).second,
                 "each generation has one membership");
  check_property(std::ssize(stored->list_rank_hosts()) == settings_.rank_count, "each rank has one host");
  latest_membership_ = stored.get();
  return stored;
}

// A call needs a chain of messages through all hosts, and back.
bool SimulatedJob::is_connected(const Membership& epoch) const {
  return std::ranges::adjacent_find(epoch.hosts, [this](const Peer& first, const Peer& second) {
           return is_data_blocked(first.address.port, second.address.port) ||
                  is_data_blocked(second.address.port, first.address.port);
         }) == epoch.hosts.end();
}

void SimulatedJob::complete_calls() {
  schedule_event(kStepNs, [this] { complete_calls(); });
  std::map<MembershipVersion, std::vector<SimulatedHost*>> stepping_hosts;
  for (const auto& [port, host] : hosts_) {
    if (const Membership* const epoch = host->find_stepping_epoch())
      stepping_hosts[epoch->version].push_back(host.get());
  }
  for (const auto& [version, hosts] : stepping_hosts) {
    const Membership* const epoch = memberships_.at(version).get();
    if (hosts.size() < epoch->hosts.size() || !is_connected(*epoch)) continue;
    const bool is_same_job = stepped_epoch_ != nullptr && stepped_epoch_->job_id == epoch->job_id;
    check_property(is_same_job ? stepped_epoch_ == epoch || stepped_epoch_->epoch_count < epoch->epoch_count
                               : stepped_job_ids_.insert(epoch->job_id).second,
                   "two sets of hosts never both continue");
    stepped_epoch_ = epoch;
    ++step_count_;
    JobAction action = JobAction::kNone;
    for (const SimulatedHost* host : hosts) {
      if (program_.is_step_loop) action = std::max(action, host->get_published_action());
    }
    int rank_count = 0;
    for (SimulatedHost* host : hosts) {
      rank_count += host->get_rank_count();
      host->on_step(is_last_step_, action);
    }
    check_property(rank_count == settings_.rank_count, "the hosts of an epoch run each rank once");
  }
}

bool SimulatedJob::run_until_step(Nanoseconds duration_ns) {
  return run_until([this, earlier_count = step_count_] { return step_count_ > earlier_count; }, duration_ns);
}

bool SimulatedJob::run_to_end(Nanoseconds duration_ns) {
  is_last_step_ = true;
  return run_until([this] { return hosts_.empty(); }, duration_ns);
}

void SimulatedJob::trace_message(std::uint16_t source, const AddressedMessage& message) const {
  if (!is_traced_) return;
  const SenderView view = message.message.view.value_or(SenderView{});
  trace_event(fmt::format("port {} -> {}: body {}, generation {}, ballot {}.{}", source, message.destination.port,
                          message.message.body.index(), view.version.generation, view.ballot.round,
                          view.ballot.coordinator));
}

void SimulatedJob::trace_event(std::string_view description) const {
  if (is_traced_) fmt::print("{:9.4f} {}\n", static_cast<double>(get_time()) / kSecondNs, description);
}

}  // namespace rankscan::protocol
