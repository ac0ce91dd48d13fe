#include "agent/epoch_setup.hpp"

#include "agent/agent_socket.hpp"
#include "protocol/shared_region/shared_region.hpp"
#include "protocol/view_change/overlay.hpp"
#include "protocol/view_change/timing.hpp"
#include "system/shared_memory.hpp"
#include "transport/epoch_link.hpp"
#include "transport/keys.hpp"

namespace rankscan::agent {
namespace {

constexpr std::uint32_t kMaxPayloadBytes = 60'000;

std::vector<plan::Plan> list_small_call_plans(const plan::PlanningContext& context) {
  constexpr std::uint64_t kElementBytes = 256;
  std::vector<plan::Plan> plans = {plan::choose_commit_plan(context)};
  for (const Collective collective :
       {Collective::kExclusiveScanWithTotal, Collective::kExclusiveScan, Collective::kAllReduce}) {
    for (const Commit commit : {Commit::kBlocking, Commit::kDeferred}) {
      for (const std::uint64_t count : {1, 8, 64}) {
        try {
          plans.push_back(plan::choose_plan(
              context, {.collective = collective, .commit = commit, .count = count, .element_bytes = kElementBytes}));
        } catch (const Error&) {
          continue;  // The forced algorithm does not serve this call, so it uses no path.
        }
      }
    }
  }
  return plans;
}

}  // namespace

protocol::HostOffer describe_host(const std::vector<int>& ranks, const AgentOptions& options, const HostCores& cores) {
  const HostNetwork& network = options.network;
  protocol::HostOffer offer{
      .endpoints = divide_into_endpoints(ranks, options.job.plan.is_flat, static_cast<int>(cores.cores.size())),
      .cipher = transport::get_best_cipher(),
      .max_payload_bytes = kMaxPayloadBytes,
      .receive_buffer_bytes = transport::get_receive_buffer_bytes(network.socket.get())};
  offer.has_mapping_limit = has_mapping_limit();
  offer.lanes_per_core = compute_lanes_per_core(cores, offer.endpoints);
  for (const protocol::Address& contact : network.contacts) {
    offer.max_payload_bytes = std::min(offer.max_payload_bytes, get_max_payload_bytes(contact));
  }
  return offer;
}

void check_mapping_limits(int host_count) {
  if (!has_mapping_limit()) return;
  protocol::EpochConfig config{.settings = {.host_count = host_count, .has_mapping_limit = true}};
  for (int host = 0; host < host_count; ++host) config.endpoints.push_back({host, 1, 1, host});
  const SharedMapping mapping(create_shared_memory(protocol::get_shared_region_bytes(config)));
}

std::uint64_t estimate_mapping_bytes(std::span<const int> ranks, const job::LaunchOptions& options, int core_count) {
  protocol::EpochConfig config{.settings = {.host_count = options.get_host_count(), .has_mapping_limit = true},
                               .endpoints = divide_into_endpoints(ranks, options.plan.is_flat, core_count)};
  config.settings.plan = options.plan.settings;
  config.endpoints.push_back({ranks.back() + 1, 1, 1, 1});  // Of another host.
  return protocol::get_shared_region_bytes(config);
}

protocol::EpochSettings make_epoch_settings(const protocol::Membership& membership, int host,
                                            const protocol::Key& job_key, const protocol::LinkEmulation& link) {
  protocol::EpochSettings settings;
  settings.epoch_id = membership.version.id;
  settings.job_id = membership.job_id;
  settings.recovery_count = membership.epoch_count - 1;
  settings.eviction_count = membership.policy.count_evictions();
  settings.host_set_id = membership.compute_host_set_id();
  settings.key =
      transport::derive_epoch_key(transport::derive_salted_key(job_key, membership.key_salt), settings.epoch_id);
  settings.cipher = membership.cipher;
  settings.host = host;
  settings.host_count = static_cast<int>(membership.hosts.size());
  settings.tie_breaker = membership.tie_breaker;
  settings.sender_count = plan::Topology{membership.endpoints}.get_rank_count() + settings.host_count;
  settings.timeout_ns = membership.settings.timeout_ns;
  settings.has_default_timeout = membership.settings.has_default_timeout;
  settings.view_change_timeout_ns =
      protocol::compute_view_change_timeout(settings.timeout_ns, static_cast<Nanoseconds>(membership.costs.latency_ns));
  settings.max_datagram_bytes = membership.max_payload_bytes - transport::kEpochOverheadBytes;
  settings.plan = membership.settings.plan;
  settings.costs = membership.costs;
  settings.has_mapping_limit = membership.has_mapping_limit;
  settings.has_new_process = membership.has_new_process;
  settings.has_unrequested_placement = membership.has_unrequested_placement();
  settings.link = link;
  return settings;
}

protocol::EpochConfig make_epoch_config(const protocol::Membership& membership, int host, const protocol::Key& job_key,
                                        const protocol::LinkEmulation& link) {
  protocol::EpochConfig config{make_epoch_settings(membership, host, job_key, link), membership.endpoints};
  if (!membership.settings.is_flat) plan::assign_gateways(config.endpoints);
  config.has_node_ranks = membership.settings.host_count > 0;
  for (const protocol::Peer& peer : membership.hosts) {
    config.agent_addresses.push_back(peer.address);
    config.host_ids.push_back(peer.host_id);
  }
  for (std::size_t index = 0; index < membership.endpoints.size(); ++index) {
    config.endpoint_addresses.push_back(
        {membership.hosts[membership.endpoints[index].host].address.ip, membership.ports[index]});
  }
  return config;
}

std::set<int> list_peer_hosts(const protocol::EpochConfig& config) {
  const std::vector<int> neighbors = protocol::list_neighbors(config.settings.host, config.settings.host_count);
  std::set<int> hosts(neighbors.begin(), neighbors.end());
  const plan::PlanningContext context{{config.endpoints}, config.settings.plan, config.settings.costs};
  for (const plan::Plan& plan : list_small_call_plans(context)) {
    for (int endpoint = 0; endpoint < context.topology.get_endpoint_count(); ++endpoint) {
      if (config.endpoints[endpoint].host != config.settings.host) continue;
      const plan::LaneRoutine routine =
          plan::build_lane_routine(context.topology, plan, 0, endpoint, plan::kNetworkLane);
      // A pong warms the reverse path, on which the receiver requests retransmissions.
      for (const plan::Instruction& instruction : routine.instructions) {
        if (instruction.opcode == plan::Opcode::kSend) hosts.insert(config.endpoints[instruction.peer].host);
      }
    }
  }
  return hosts;
}

}  // namespace rankscan::agent
