#include "simulated_job.hpp"

#include <fmt/format.h>

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kStepNs = 20 * kMillisecondNs;
constexpr std::uint64_t kFirstSubgroupGeneration = std::uint64_t{1} << 32;

std::string describe_membership(const Membership& membership) {
  std::string text = fmt::format("generation {} of job {:x}, {} epoch {}; host@port:", membership.version.generation,
                                 membership.job_id, membership.has_epoch() ? "with" : "after", membership.epoch_count);
  for (const Peer& peer : membership.hosts) text += fmt::format(" {}@{}", peer.host_id, peer.address.port);
  for (const auto& [peer, is_voter] : membership.idle_hosts) {
    text += fmt::format(" {} {}@{}", is_voter ? "voter" : "spare", peer.host_id, peer.address.port);
  }
  return text;
}

}  // namespace

SimulatedJob::SimulatedJob(const JobSettings& settings, const NetworkModel& model, std::vector<int> subgroup)
    : ControlNetwork(model), settings_(settings), subgroup_(std::move(subgroup)) {
  complete_calls();
}

void SimulatedJob::start_host(const HostCommand& command) {
  trace_event(fmt::format("start the {} of host {} at port {}", command.launcher_id == 0 ? "launcher" : "agent",
                          command.host_id, command.port));
  hosts_[command.port] = std::make_shared<SimulatedHost>(*this, command);
  const SimulatedHost& host = *hosts_[command.port];
  checker_.record_agent(get_time(), host.get_command().launcher_id, host.get_peer().incarnation,
                        *host.get_command().disk);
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
  trace_event(fmt::format("port {} exits with status {}: {}", port, reason.exit_status, reason.message));
  const std::optional<JobOutcome> outcome = hosts_.at(port)->get_job_communicator().get_outcome();
  check_property((reason.exit_status == 0) == (outcome && outcome->is_complete()),
                 "a launcher exits with status 0 exactly if the hosts have agreed that the job is complete");
  exits_[port] = reason;
  kill_host(port);
  if (exit_handler_) exit_handler_(port, reason.exit_status);
}

SimulatedHost* SimulatedJob::find_host(const Peer& peer) const {
  const auto entry = hosts_.find(peer.address.port);
  return entry != hosts_.end() && entry->second->get_peer() == peer ? entry->second.get() : nullptr;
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
  if (is_traced_) trace_event(describe_membership(*stored));
  checker_.record_membership(*stored);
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

void SimulatedJob::set_needs_idle_hosts(bool needs_idle_hosts) {
  if (!std::exchange(needs_idle_hosts_, needs_idle_hosts).has_value()) sample_signals();
}

void SimulatedJob::sample_signals() {
  schedule_event(100 * kMillisecondNs, [this] { sample_signals(); });
  for (const auto& [port, host] : hosts_) {
    if (is_paused(port) || host->find_stepping_epoch() == nullptr) continue;
    host->get_core().observe_performance(get_time(), {});
    if (host->get_core().get_next_deadline() <= get_time()) wake_agent(port);
  }
}

void SimulatedJob::complete_calls() {
  schedule_event(kStepNs, [this] { complete_calls(); });
  if (step_handler_) step_handler_();
  std::map<MembershipVersion, std::vector<SimulatedHost*>> stepping_hosts;
  for (const auto& [port, host] : hosts_) {
    if (const Membership* const epoch = host->find_stepping_epoch())
      stepping_hosts[epoch->get_placement_version()].push_back(host.get());
  }
  for (const auto& [version, hosts] : stepping_hosts) {
    const Membership* const epoch = memberships_.at(version).get();
    if (hosts.size() < epoch->hosts.size() || !is_connected(*epoch)) continue;
    checker_.record_step(get_time(), *epoch);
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
