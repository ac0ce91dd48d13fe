#include "agent/host_epoch.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/duration.hpp"
#include "system/clock.hpp"
#include "system/polling.hpp"

namespace rankscan::agent {
namespace {

// A host that runs out of memory then loses a rank, and its agent can still agree on the failure.
FileDescriptor create_region_memory(const protocol::EpochConfig& config) {
  FileDescriptor memory = create_shared_memory(protocol::get_shared_region_bytes(config));
  for (const auto [offset, byte_count] : protocol::list_control_ranges(config)) {
    allocate_shared_pages(memory, offset, byte_count);
  }
  return memory;
}

std::vector<int> require_job_hosts(const JobOverlay& overlay, const protocol::EpochConfig& config) {
  std::vector<int> job_hosts = overlay.find_job_hosts(config);
  if (const auto absent = std::ranges::find(job_hosts, protocol::kAbsentHost); absent != job_hosts.end()) {
    throw Error(StatusCode::kUnavailable, fmt::format("host {} is not in the job; recover the job's communicator first",
                                                      config.host_ids[absent - job_hosts.begin()]));
  }
  return job_hosts;
}

}  // namespace

HostEpoch::HostEpoch(protocol::EpochConfig config, std::shared_ptr<JobOverlay> overlay, int agent_socket,
                     std::vector<FileDescriptor> endpoint_sockets, std::vector<std::string> host_names,
                     std::function<bool(int)> is_rank_stopped, std::string known_fault)
    : config_(std::move(config)),
      overlay_(std::move(overlay)),
      job_hosts_(require_job_hosts(*overlay_, config_)),
      host_names_(std::move(host_names)),
      known_fault_(std::move(known_fault)),
      endpoint_sockets_(std::move(endpoint_sockets)),
      is_rank_stopped_(std::move(is_rank_stopped)),
      memory_(create_region_memory(config_)),
      mapping_(memory_),
      link_(endpoint_sockets_.empty() ? agent_socket : endpoint_sockets_.front().get(), config_.settings,
            transport::get_agent_sender_id(config_.settings.host), 0),
      control_(mapping_.get_address(), config_, *this, link_),
      view_change_(
          {config_.settings, config_.endpoints, config_.has_node_ranks ? config_.host_ids : std::span<const int>(),
           host_names_, job_hosts_, known_fault_},
          overlay_->get_node(),
          {[this] { return freeze_host(); }, [this] { return control_.find_confirmed_execution(); },
           [this] { return is_timeout_running(); }}) {}

bool HostEpoch::is_timeout_running() const {
  return control_.has_call_timed_out() || !is_quorum_possible_ || get_monotonic_time() >= timeout_start_time_;
}

void HostEpoch::record_lost_voters(const std::function<bool(const protocol::Peer&)>& is_lost) {
  for (const protocol::Peer& voter : overlay_->get_voters()) {
    if (is_lost(voter)) lost_incarnations_.insert(voter.incarnation);
  }
  update_quorum_possibility();
}

// A move to the next overlay needs a quorum of the current one too.
void HostEpoch::update_quorum_possibility() {
  const std::vector<protocol::Peer>& voters = overlay_->get_voters();
  // A removed voter that returns in a later overlay has the same incarnation.
  std::erase_if(lost_incarnations_, [&voters](std::uint64_t incarnation) {
    return std::ranges::find(voters, incarnation, &protocol::Peer::incarnation) == voters.end();
  });
  protocol::IndexSet remaining_voters;
  for (int index = 0; index < std::ssize(voters); ++index) {
    if (!lost_incarnations_.contains(voters[index].incarnation)) remaining_voters.insert(index);
  }
  is_quorum_possible_ = view_change_.is_quorum(remaining_voters);
}

protocol::HostReport HostEpoch::freeze_host() {
  protocol::HostReport report = control_.freeze();
  std::ranges::copy_if(report.leader_ranks, std::back_inserter(report.stopped_ranks), is_rank_stopped_);
  if (stopped_rank_ && is_rank_stopped_(*stopped_rank_)) report.stopped_ranks.push_back(*stopped_rank_);
  if (report.cause.code == StatusCode::kTimeout && is_supervised()) {
    report.cause.message = "timeout of " + format_duration(protocol::kSupervisedTimeoutNs);
  }
  return report;
}

void HostEpoch::start_view_change(Nanoseconds now, const protocol::Cause& cause) { view_change_.start(now, cause); }

void HostEpoch::on_datagram(Nanoseconds now, Bytes plaintext) {
  if (const std::optional<protocol::LinkProbe> reply = protocol::decode_link_probe(plaintext)) {
    probe_replies_.push_back(*reply);
  } else if (const auto request = decode_fields<protocol::DecisionRequest>(plaintext);
             request && request->kind == protocol::DecisionRequest::kKind) {
    send_decision(*request);
  } else if (const std::optional<protocol::Cause> cause = control_.on_datagram(plaintext)) {
    view_change_.start(now, *cause);
  }
}

void HostEpoch::send_decision(const protocol::DecisionRequest& request) {
  const protocol::ConsensusState& state = view_change_.get_state();
  if (!state.is_decided || !state.proposal || request.endpoint >= config_.endpoint_addresses.size()) return;
  const protocol::Address destination{config_.endpoint_addresses[request.endpoint].ip, request.reply_port};
  for (const auto& fragment : split_into_fragments(encode_fields(*state.proposal), protocol::kBaseDatagramBytes)) {
    link_.send(destination, std::array{Bytes(fragment)});
  }
  link_.flush();
}

// Each host uses the socket of its first endpoint, as for retransmissions.
void HostEpoch::send_probe(const protocol::LinkProbe& probe) {
  const auto endpoint = std::ranges::find(config_.endpoints, probe.receiver, &plan::EndpointLayout::host);
  const protocol::Address& destination = probe.is_reply
                                             ? config_.agent_addresses.at(probe.receiver)
                                             : config_.endpoint_addresses.at(endpoint - config_.endpoints.begin());
  link_.send(destination, std::array{Bytes(protocol::encode_link_probe(probe))});
  link_.flush();
}

std::vector<protocol::LinkProbe> HostEpoch::receive_probes() {
  std::vector<protocol::LinkProbe> probes = std::exchange(probe_replies_, {});
  if (endpoint_sockets_.empty()) return probes;
  while (const std::optional<protocol::Datagram> datagram = link_.receive()) {
    if (const auto probe = protocol::decode_link_probe(datagram->bytes)) probes.push_back(*probe);
  }
  return probes;
}

void HostEpoch::change_overlay(Nanoseconds now) {
  while (const std::shared_ptr<JobOverlay> successor = overlay_->get_successor()) {
    if (successor_job_hosts_.empty()) successor_job_hosts_ = successor->find_job_hosts(config_);
    if (!view_change_.try_change_overlay(now, overlay_->list_successor_nodes(), successor_job_hosts_)) return;
    // The seal precedes the membership, which this tick sends next. The seals of subgroups share later datagrams.
    if (!config_.is_subgroup) overlay_->on_tick(now);
    overlay_ = successor;
    successor_job_hosts_.clear();
    update_quorum_possibility();
  }
}

std::optional<protocol::Decision> HostEpoch::on_tick(Nanoseconds now) {
  if (!get_decision()) change_overlay(now);
  if (now >= view_change_.get_next_deadline()) {
    view_change_.on_tick(now);
    get_region().set_timeout_extension(view_change_.get_timeout_extension());
  }
  control_.on_tick(now);
  const std::optional<protocol::Decision>& decision = view_change_.get_decision();
  if (!decision || std::exchange(is_published_, true)) return std::nullopt;
  // Before publishing, because the woken ranks compete with the agent for cores.
  overlay_->on_tick(now);
  control_.publish(*decision);
  control_.on_tick(now);
  return decision;
}

bool HostEpoch::is_waiting_for_peers() const {
  const auto has_unread_datagram = [](const FileDescriptor& socket) { return wait_until_readable(socket.get(), 0); };
  return config_.settings.host_count > 1 && control_.are_all_ranks_blocked() &&
         std::ranges::none_of(endpoint_sockets_, has_unread_datagram);
}

std::vector<int> HostEpoch::get_descriptors(std::size_t local_endpoint) const {
  if (endpoint_sockets_.empty()) return {memory_.get()};
  return {memory_.get(), endpoint_sockets_.at(local_endpoint).get()};
}

}  // namespace rankscan::agent
