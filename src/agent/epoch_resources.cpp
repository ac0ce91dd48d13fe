#include "agent/epoch_resources.hpp"

#include <unistd.h>

#include <fmt/format.h>

#include "agent/epoch_setup.hpp"
#include "protocol/policy/execution_peers.hpp"
#include "protocol/policy/policy_events.hpp"
#include "system/diagnostic.hpp"
#include "system/process_info.hpp"

namespace rankscan::agent {
namespace {

// A waking agent may have to wait for one time slice of each rank on its core.
constexpr double kTimeSliceNs = 3'000'000;

std::string describe_failure(const protocol::Decision& decision) {
  const bool is_requested = decision.failure_cause == FailureCause::kRecoveryRequested;
  return fmt::format("{}: {}", is_requested ? "recovering after an error" : get_code_name(decision.code),
                     decision.message);
}

}  // namespace

protocol::HostOffer EpochResources::make_offer(const std::vector<int>& ranks) {
  protocol::HostOffer offer = describe_host(ranks, host_.options, host_.cores);
  offer.has_mapping_limit |= host_.has_rank_mapping_limit;
  if (!is_job_communicator_) offer.overlay_count = host_.overlays.find_adopted_overlay_count();
  if (offer.endpoints.front().rank_count < rank_count_) bind_endpoint_sockets(offer.endpoints.size());
  for (const auto& socket : offered_sockets_) offer.ports.push_back(transport::get_bound_address(socket.get()).port);
  offer.ports.resize(offer.endpoints.size());
  return offer;
}

void EpochResources::bind_endpoint_sockets(std::size_t count) {
  const HostNetwork& network = host_.options.network;
  while (offered_sockets_.size() < count) {
    const protocol::Address local{transport::get_bound_address(network.socket.get()).ip};
    offered_sockets_.push_back(transport::bind_udp_socket(local, network.endpoint_ports));
  }
}

protocol::EpochConfig EpochResources::make_config(const protocol::Membership& membership, int host) const {
  const AgentOptions& options = host_.options;
  protocol::EpochConfig config = make_epoch_config(membership, host, options.key, options.job.link);
  // Ranks are pinned by their lanes in the job's communicator, so other communicators' lanes may share cores.
  const bool has_own_cores =
      host_.cores.should_pin && is_job_communicator_ && compute_lanes_per_core(host_.cores, local_endpoints_) <= 1;
  config.settings.has_exclusive_cores = !host_.cores.is_oversubscribed || has_own_cores;
  config.settings.is_oversubscribed = host_.cores.is_oversubscribed;
  config.settings.link_local_interface = transport::get_link_local_interface();
  // Another launcher's host count is not known in advance.
  if (options.network.spans_machines) {
    config.settings.initial_machine_count = options.host_count > 0 ? options.host_count : options.job.rank_count;
    config.settings.job_machine_count = std::max(config.settings.initial_machine_count, host_.job_host_count);
  }
  config.is_subgroup = !is_job_communicator_;
  detail::HostResources& resources = config.settings.resources;
  for (const int core : host_.cores.cores) {
    if (std::cmp_less(core, resources.cores.size())) resources.cores.set(core);
  }
  resources.has_explicit_eviction = options.job.should_evict_slow_hosts && options.job.takeover_after_ns != kNever;
  resources.agent_process_id = ::getpid();
  resources.recover_timeout_ns = job::get_recover_timeout(options.job, options.network.spans_machines);
  const auto has_node_rank = [&](int host_id) { return host_id < options.host_count; };
  const auto may_return = [](const protocol::Peer& peer) { return peer.incarnation != 0; };
  resources.has_absent_hosts =
      is_job_communicator_ && options.network.spans_machines &&
      (!membership.idle_hosts.empty() || std::ranges::any_of(membership.former_hosts, may_return) ||
       std::ranges::count_if(config.host_ids, has_node_rank) < options.host_count);
  const protocol::HostPenalty penalty = membership.policy.get_penalty(membership.hosts[host].host_id);
  resources.has_failed_disk =
      penalty.quarantine_ns > 0 && penalty.quarantine_reason == protocol::EvictionReason::kFailedDisk;
  return config;
}

void EpochResources::begin_overlay(Nanoseconds now, const protocol::Membership& membership, int voter) {
  const AgentOptions& options = host_.options;
  host_.overlays.add_overlay(
      std::make_shared<JobOverlay>(now, make_epoch_settings(membership, voter, options.key, options.job.link),
                                   membership.list_voters(), options.network.socket.get()),
      membership);
}

std::set<int> EpochResources::begin_epoch(Nanoseconds /*now*/, const protocol::Membership& membership,
                                          std::map<int, int> job_ranks) {
  const AgentOptions& options = host_.options;
  end_epoch();
  if (job_ranks != job_ranks_) monitor_.reset();
  job_ranks_ = std::move(job_ranks);
  const int host =
      membership.endpoints[plan::Topology{membership.endpoints}.find_endpoint(job_ranks_.begin()->first)].host;
  local_endpoints_.clear();
  std::ranges::copy_if(membership.endpoints, std::back_inserter(local_endpoints_),
                       [&](const auto& endpoint) { return endpoint.host == host; });
  const std::size_t socket_count = membership.endpoints.size() > 1 ? local_endpoints_.size() : 0;
  bind_endpoint_sockets(socket_count);
  offered_sockets_.resize(socket_count);

  std::vector<std::string> host_names;
  if (options.network.spans_machines) {
    for (const protocol::Peer& peer : membership.hosts) host_names.push_back(transport::format_address(peer.address));
  }
  if (is_job_communicator_) host_.job_host_count = static_cast<int>(membership.hosts.size());
  protocol::EpochConfig config = make_config(membership, host);
  const int socket = options.network.socket.get();
  std::shared_ptr<JobOverlay> overlay = host_.overlays.get_overlay(membership);
  epoch_ = std::make_unique<HostEpoch>(
      std::move(config), std::move(overlay), socket, std::exchange(offered_sockets_, {}), std::move(host_names),
      std::bind_front(&EpochResources::is_rank_stopped, this), protocol::describe_remaining_links(membership));
  if (is_job_communicator_ && !monitor_) {
    monitor_.emplace(epoch_->get_config(), static_cast<int>(job_ranks_.size()), host_.cores, host_.server);
  }
  if (monitor_) monitor_->on_new_epoch();
  if (is_job_communicator_) {
    const double ranks_per_core = static_cast<double>(job_ranks_.size()) * host_.cores.users_per_core /
                                  static_cast<double>(host_.cores.cores.size());
    get_detector().set_scheduling_delay(static_cast<Nanoseconds>(ranks_per_core * kTimeSliceNs));
  }
  if (!options.network.spans_machines || membership.hosts.size() == 1) return {};
  return list_peer_hosts(epoch_->get_config());
}

std::set<int> EpochResources::predict_peers(const protocol::Membership& placement, int host) const {
  if (!host_.options.network.spans_machines) return {};
  protocol::Membership epoch = placement;
  epoch.ports.resize(epoch.endpoints.size());
  const auto core_count = static_cast<int>(host_.cores.cores.size());
  for (plan::EndpointLayout& endpoint : epoch.endpoints) {
    if (endpoint.lane_count == 0) endpoint.lane_count = std::min(endpoint.rank_count, core_count);
  }
  return list_peer_hosts(make_config(epoch, host));
}

void EpochResources::end_epoch() {
  closure_monitor_.reset();
  stall_monitor_.reset();
  epoch_.reset();
}

void EpochResources::on_finish() {
  if (const std::string summary = monitor_ ? monitor_->format_summary() : ""; !summary.empty())
    print_diagnostic(summary);
  monitor_.reset();
}

void EpochResources::attach_rank(int rank, std::uint64_t request_id) {
  const int endpoint = plan::Topology{local_endpoints_}.find_endpoint(rank);
  std::size_t lane = local_endpoints_[endpoint].find_lane(rank);
  for (int earlier = 0; earlier < endpoint; ++earlier) lane += local_endpoints_[earlier].lane_count;
  const std::vector<int>& cores = host_.cores.cores;
  const std::vector<int> descriptors = epoch_->get_descriptors(endpoint);
  const job::AttachReply reply{.request_id = request_id,
                               .rank = rank,
                               .core = host_.cores.should_pin ? cores[lane % cores.size()] : job::kNoCore,
                               .descriptor_count = static_cast<int>(descriptors.size()),
                               .storage_host = {host_.options.host_id, host_.options.launcher_id},
                               .split_timeout_ns = host_.split_timeout_ns};
  host_.server.send_reply(job_ranks_.at(rank), reply, descriptors);
}

void EpochResources::on_rank_closed(Nanoseconds now, int rank) {
  if (!closure_monitor_) closure_monitor_.emplace(now, rank, epoch_->get_config().settings.plan.agreement);
}

void EpochResources::on_tick(Nanoseconds now) {
  if (epoch_->is_frozen()) closure_monitor_.reset();
  const auto cause = closure_monitor_ ? closure_monitor_->find_cause(now, epoch_->get_control()) : std::nullopt;
  if (cause) start_view_change(now, *cause);
  const std::optional<protocol::Decision> decision = epoch_->on_tick(now);
  if (decision && host_.options.report_failure && !is_caused_by_closure(*decision) && !is_caused_by_drain(*decision)) {
    host_.options.report_failure(epoch_->get_config().settings.epoch_id + static_cast<int>(decision->code),
                                 describe_failure(*decision));
  }
  if (is_monitored()) monitor_->on_tick(now, *epoch_);
  monitor_stall(now);
}

bool EpochResources::is_rank_stopped(int rank) const {
  const auto process = job_ranks_.contains(rank) ? host_.server.get_process(job_ranks_.at(rank)) : std::nullopt;
  return process && is_process_stopped(*process);
}

void EpochResources::monitor_stall(Nanoseconds now) {
  if (epoch_->is_frozen() || !epoch_->is_supervised()) return stall_monitor_.reset();
  if (!stall_monitor_) {
    std::vector<int> ranks;
    ranks.reserve(job_ranks_.size());
    for (const auto& [rank, job_rank] : job_ranks_) ranks.push_back(rank);
    stall_monitor_.emplace(now, std::move(ranks), std::bind_front(&EpochResources::is_rank_stopped, this));
  }
  if (now < stall_monitor_->get_next_deadline()) return;
  stall_monitor_->record_sample(now, epoch_->get_control().sample_progress().execution);
  const std::optional<protocol::StoppedRank>& stopped = stall_monitor_->get_stopped_rank();
  epoch_->set_stopped_rank(stopped ? std::optional(stopped->rank) : std::nullopt);
  protocol::FailureDetector& detector = get_detector();
  if (!stall_monitor_->is_stalled()) {
    detector.end_stall();
  } else if (!detector.is_stalled()) {
    std::set<int> peers = list_data_peers();
    peers.erase(epoch_->get_config().settings.host);
    detector.begin_stall(now, peers);
  }
}

// The ranks leave the epoch in a drain by calling recover(), which is no failure.
bool EpochResources::is_caused_by_drain(const protocol::Decision& decision) const {
  return epoch_->get_region().get_job_request().request == JobRequest::kDrain &&
         decision.code == StatusCode::kRankFailed && decision.failure_cause == FailureCause::kRecoverCalled;
}

void EpochResources::publish_drain() { epoch_->get_region().get_job_request().is_host_draining = true; }

void EpochResources::publish_action(protocol::JobAction action) {
  epoch_->get_region().get_job_request().request =
      action == protocol::JobAction::kStop ? JobRequest::kStop : JobRequest::kDrain;
}

std::set<int> EpochResources::list_data_peers() const {
  std::set<int> hosts = list_peer_hosts(epoch_->get_config());
  hosts.merge(protocol::list_execution_peers(epoch_->get_region()));
  return hosts;
}

Nanoseconds EpochResources::get_next_deadline() const {
  // The detector runs after the tick that acts on its result.
  if (stall_monitor_ && get_detector().find_failed_host()) return 0;
  return std::min({epoch_->get_next_deadline(), closure_monitor_ ? closure_monitor_->get_next_deadline() : kNever,
                   is_monitored() ? monitor_->get_next_deadline() : kNever,
                   stall_monitor_ ? stall_monitor_->get_next_deadline() : kNever});
}

}  // namespace rankscan::agent
