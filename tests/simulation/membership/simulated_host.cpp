#include "simulated_host.hpp"

#include <fmt/format.h>

#include "agent/placement.hpp"
#include "base/rank_placement.hpp"
#include "protocol/view_change/overlay.hpp"
#include "simulated_job.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kMaxStartDelayNs = 50 * kMillisecondNs;
constexpr Nanoseconds kMaxSchedulingDelayNs = 2 * kMillisecondNs;
constexpr int kCoreCount = 2;

std::vector<int> list_initial_ranks(const JobSettings& settings, const HostCommand& command) {
  std::vector<int> ranks;
  if (command.host_id >= settings.host_count || command.capacity.requested_rank_count > 0) return ranks;
  const int rank_end = get_block_start(settings.rank_count, settings.host_count, command.host_id + 1);
  for (int rank = get_block_start(settings.rank_count, settings.host_count, command.host_id); rank < rank_end; ++rank) {
    ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace

class SimulatedHost::Driver final : public EpochDriver {
 public:
  Driver(SimulatedHost& host, std::uint64_t communicator_id) : host_(host), communicator_id_(communicator_id) {}

  HostOffer make_offer(const std::vector<int>& ranks) override {
    HostOffer offer{.endpoints = runtime::divide_into_endpoints(ranks, false, kCoreCount),
                    .max_payload_bytes = host_.job_.get_model().max_payload_bytes};
    offer.ports.assign(offer.endpoints.size(), offered_port_);
    return offer;
  }
  std::set<int> begin_epoch(Nanoseconds /*now*/, const Membership& membership, std::map<int, int> job_ranks) override {
    const std::optional<int> host = membership.find_member(host_.self_);
    check_property(host.has_value(), "an agent begins only an epoch that lists its incarnation");
    check_property(membership.epoch_count > epoch_count_, "an agent's recovery count increases strictly");
    const int endpoint = plan::Topology{membership.endpoints}.find_endpoint(job_ranks.begin()->first);
    check_property(membership.ports[endpoint] == offered_port_++, "an epoch has the ports of the latest offer");
    epoch_id_ = membership.version.id;
    epoch_count_ = membership.epoch_count;
    job_ranks_ = std::move(job_ranks);
    decision_.reset();
    const std::vector<int> neighbors = list_neighbors(*host, static_cast<int>(membership.hosts.size()));
    neighbors_.clear();
    for (const int neighbor : neighbors) neighbors_[neighbor] = membership.hosts[neighbor];
    return {neighbors.begin(), neighbors.end()};
  }
  void end_epoch() override {}
  void on_finish() override {}

  void attach_rank(int rank, std::uint64_t /*request_id*/) override {
    const int job_rank = job_ranks_.at(rank);
    const bool should_split = communicator_id_ == 0 && std::ranges::count(host_.job_.get_subgroup(), job_rank) > 0;
    if (should_split) host_.ranks_.at(job_rank).subgroup_id = epoch_id_;
    host_.set_phase(job_rank, should_split ? RankPhase::kSplitting : RankPhase::kStepping);
    if (decision_) host_.set_phase(job_rank, RankPhase::kRecovering);
  }
  void on_rank_closed(Nanoseconds /*now*/, int /*rank*/) override {}
  // tests/simulation checks the view change itself. Here its outcome spreads over the overlay.
  void start_view_change(Nanoseconds /*now*/, const Cause& cause) override {
    if (decision_) return;
    host_.job_.trace_event(fmt::format("port {} fails epoch {} of communicator {:x}: {}", host_.command_.port,
                                       epoch_count_, communicator_id_, cause.message));
    decision_ = Decision{.code = cause.code};
    for (const auto& [rank, job_rank] : job_ranks_) {
      const auto entry = host_.ranks_.find(job_rank);
      if (entry == host_.ranks_.end() || entry->second.phase != RankPhase::kStepping) continue;
      if (communicator_id_ == 0 || entry->second.subgroup_id == communicator_id_)
        host_.set_phase(job_rank, RankPhase::kRecovering);
    }
    for (const auto& [index, peer] : neighbors_)
      host_.job_.send_failure(host_.command_.port, peer.address.port, epoch_id_);
  }
  void on_tick(Nanoseconds /*now*/) override {}
  [[nodiscard]] Nanoseconds get_next_deadline() const override { return kNever; }
  [[nodiscard]] bool is_frozen() const override { return decision_.has_value(); }
  [[nodiscard]] const std::optional<Decision>& get_decision() const override { return decision_; }
  [[nodiscard]] std::vector<int> list_suspected_hosts() const override {
    std::vector<int> hosts;
    for (const auto& [index, peer] : neighbors_) {
      if (!host_.job_.find_host(peer) || host_.job_.is_blocked(peer.address.port, host_.command_.port))
        hosts.push_back(index);
    }
    return hosts;
  }

 private:
  SimulatedHost& host_;
  std::uint64_t communicator_id_;
  std::uint16_t offered_port_ = 1;
  std::uint64_t epoch_id_ = 0;
  std::uint64_t epoch_count_ = 0;
  std::map<int, int> job_ranks_;
  std::map<int, Peer> neighbors_;  // By host index.
  std::optional<Decision> decision_;
};

SimulatedHost::SimulatedHost(SimulatedJob& job, const HostCommand& command)
    : job_(job),
      command_(command),
      self_{command.host_id, job.draw_number() | 1U, {.port = command.port}},
      initial_ranks_(list_initial_ranks(job.get_settings(), command)),
      core_(make_core_options(), *this) {
  for (const int rank : initial_ranks_) core_.add_rank(rank);
  assign_ranks(initial_ranks_);
}

AgentCoreOptions SimulatedHost::make_core_options() const {
  SimulatedJob& job = job_;
  FormationOptions formation{
      .rank_count = job.get_settings().rank_count,
      .host_count = job.get_settings().host_count,
      .self = self_,
      .capacity = command_.capacity,
      .is_rendezvous_host = command_.host_id == 0,
      .contacts = {Address{.port = command_.contact_port}},
      .generate_random_id = [&job] { return job.draw_number(); },
      .get_max_payload_bytes = [&job](const Address&) { return job.get_model().max_payload_bytes; },
      .store_membership = [&job](Membership membership) { return job.record_membership(std::move(membership)); }};
  formation.start_timeout_ns += 10 * job.get_model().path_setup_ns;
  return {std::move(formation), static_cast<int>(initial_ranks_.size()), kRecoverTimeoutNs};
}

void SimulatedHost::assign_ranks(const std::vector<int>& ranks) {
  std::erase_if(ranks_, [&](const auto& entry) { return !std::ranges::binary_search(ranks, entry.first); });
  for (const int rank : ranks) {
    if (ranks_.try_emplace(rank).second) set_phase(rank, RankPhase::kStarting);
  }
}

void SimulatedHost::set_phase(int rank, RankPhase phase) {
  Nanoseconds delay_ns = job_.draw_below(phase == RankPhase::kStarting ? kMaxStartDelayNs : kMaxSchedulingDelayNs);
  if (phase == RankPhase::kStepping) delay_ns = job_.get_settings().timeout_ns;
  if (phase == RankPhase::kAttaching) delay_ns = kNever;
  ranks_.at(rank).phase = phase;
  ranks_.at(rank).wake_time = add_duration(job_.get_time(), delay_ns);
}

void SimulatedHost::run_rank(int rank) {
  const Nanoseconds now = job_.get_time();
  const RankPhase phase = ranks_.at(rank).phase;
  set_phase(rank, RankPhase::kAttaching);
  if (phase == RankPhase::kSplitting) {
    core_.on_attach(now, rank, 1, ranks_.at(rank).subgroup_id, job_.get_subgroup());
    return;
  }
  if (const auto subgroup_id = std::exchange(ranks_.at(rank).subgroup_id, 0)) core_.on_close(now, rank, subgroup_id);
  if (phase == RankPhase::kExiting) {
    core_.on_close(now, rank, 0);
    core_.get_job().record_termination({"a rank exited with status 0"});
    ranks_.erase(rank);
    return;
  }
  if (phase == RankPhase::kStarting) core_.on_rank_connected(rank, job_.get_settings());
  core_.on_attach(now, rank, 1, 0, {});
}

void SimulatedHost::on_message(const Address& source, Bytes message) {
  core_.on_message(job_.get_time(), source, decode_fields<FormationMessage>(message).value());
}

Nanoseconds SimulatedHost::on_tick() {
  const Nanoseconds now = job_.get_time();
  for (const auto& [rank, state] : std::map(ranks_)) {
    if (now >= ranks_.at(rank).wake_time) run_rank(rank);
  }
  core_.on_tick(now);
  if (const auto ranks = core_.take_rank_change()) assign_ranks(*ranks);
  HostedCommunicator& communicator = core_.get_job();
  if (ranks_.empty() && !communicator.is_awaiting_ranks()) {
    communicator.finish(now);
    if (communicator.is_disposable(now)) job_.on_host_exit(command_.port, communicator.get_termination().value());
  }
  // A real agent wakes for its heartbeats, and so notices a pause.
  Nanoseconds deadline = std::min(core_.get_next_deadline(), now + kSecondNs / 2);
  for (const auto& [rank, state] : ranks_) deadline = std::min(deadline, state.wake_time);
  return deadline;
}

void SimulatedHost::kill_rank() {
  if (ranks_.empty()) return;
  const int rank = std::next(ranks_.begin(), job_.draw_below(std::ssize(ranks_)))->first;
  core_.on_rank_lost(job_.get_time(), rank, "was killed by signal 9");
  ranks_.at(rank) = {};
  set_phase(rank, RankPhase::kStarting);
  job_.wake_agent(command_.port);
}

void SimulatedHost::on_epoch_failed(std::uint64_t epoch_id) {
  EpochDriver* const epoch = core_.find_epoch(epoch_id);
  if (epoch == nullptr || epoch->is_frozen()) return;
  epoch->start_view_change(job_.get_time(), {StatusCode::kTimeout});
  job_.wake_agent(command_.port);
}

void SimulatedHost::on_step(bool is_last) {
  for (const auto& [rank, state] : ranks_) set_phase(rank, is_last ? RankPhase::kExiting : RankPhase::kStepping);
  if (is_last) job_.wake_agent(command_.port);
}

const Membership* SimulatedHost::find_stepping_epoch() const {
  const auto is_stepping = [](const auto& entry) { return entry.second.phase == RankPhase::kStepping; };
  const bool can_step = !job_.is_paused(command_.port) && std::ranges::all_of(ranks_, is_stepping);
  return can_step && !ranks_.empty() ? core_.get_job().get_epoch_membership() : nullptr;
}

std::unique_ptr<EpochDriver> SimulatedHost::create_epoch_driver(std::uint64_t communicator_id, int /*rank_count*/) {
  return std::make_unique<Driver>(*this, communicator_id);
}

void SimulatedHost::send_message(const AddressedMessage& message) {
  job_.trace_message(command_.port, message);
  job_.send_message(command_.port, message.destination.port, encode_fields(message.message));
}

void SimulatedHost::refuse_attachment(int job_rank, std::uint64_t /*request_id*/, StatusCode /*code*/,
                                      const std::string& message) {
  if (ranks_.at(job_rank).subgroup_id != 0) {
    set_phase(job_rank, RankPhase::kRecovering);
    return;
  }
  core_.get_job().record_termination({message, EXIT_FAILURE});
  set_phase(job_rank, RankPhase::kExiting);
}

void SimulatedHost::report_event(std::uint64_t identifier, const std::string& message) {
  job_.record_event(identifier, message);
}

}  // namespace rankscan::protocol
