#include "runtime/agent/epoch_setup.hpp"

#include "protocol/view_change_schedule.hpp"
#include "transport/epoch_link.hpp"
#include "transport/keys.hpp"

namespace rankscan::runtime {
namespace {

constexpr std::uint32_t kMaxPayloadBytes = 60'000;
// The first coordinators of a view change. They exchange messages with every host.
constexpr int kWarmCoordinatorCount = 2;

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
  offer.lanes_per_core = compute_lanes_per_core(cores, offer.endpoints);
  for (const protocol::Address& contact : network.contacts) {
    offer.max_payload_bytes = std::min(offer.max_payload_bytes, transport::find_route(contact).max_payload_bytes);
  }
  return offer;
}

protocol::EpochConfig make_epoch_config(const protocol::Roster& roster, int host, const protocol::Key& job_key,
                                        const protocol::LinkEmulation& link) {
  protocol::EpochConfig config{.endpoints = roster.endpoints};
  if (!roster.settings.is_flat) plan::assign_gateways(config.endpoints);
  protocol::EpochSettings& settings = config.settings;
  settings.epoch_id = roster.epoch_id;
  settings.recovery_count = roster.generation - 1;
  settings.key = transport::derive_epoch_key(job_key, roster.epoch_id);
  settings.cipher = roster.cipher;
  settings.host = host;
  settings.host_count = static_cast<int>(roster.hosts.size());
  settings.sender_count = plan::Topology{roster.endpoints}.get_rank_count() + settings.host_count;
  settings.timeout_ns = roster.settings.timeout_ns;
  settings.view_change_timeout_ns = protocol::compute_view_change_timeout(
      settings.timeout_ns, settings.host_count, static_cast<protocol::Nanoseconds>(roster.costs.latency_ns));
  settings.max_datagram_bytes = roster.max_payload_bytes - transport::kEpochOverheadBytes;
  settings.plan = roster.settings.plan;
  settings.costs = roster.costs;
  settings.link = link;
  for (const protocol::Peer& peer : roster.hosts) config.agent_addresses.push_back(peer.address);
  for (std::size_t index = 0; index < roster.endpoints.size(); ++index) {
    config.endpoint_addresses.push_back({roster.hosts[roster.endpoints[index].host].address.ip, roster.ports[index]});
  }
  return config;
}

std::set<int> list_peer_hosts(const protocol::EpochConfig& config) {
  std::set<int> hosts;
  const protocol::ViewChangeSchedule schedule(config.settings);
  for (int position = 0; position < kWarmCoordinatorCount; ++position) hosts.insert(schedule.get_host(position));
  const plan::PlanningContext context{{config.endpoints}, config.settings.plan, config.settings.costs};
  for (const plan::Plan& plan : list_small_call_plans(context)) {
    for (int endpoint = 0; endpoint < context.topology.get_endpoint_count(); ++endpoint) {
      if (config.endpoints[endpoint].host != config.settings.host) continue;
      const plan::LaneProgram program =
          plan::build_lane_program(context.topology, plan, 0, endpoint, plan::kNetworkLane);
      // A pong warms the reverse path, on which the receiver requests retransmissions.
      for (const plan::Instruction& instruction : program.instructions) {
        if (instruction.opcode == plan::Opcode::kSend) hosts.insert(config.endpoints[instruction.peer].host);
      }
    }
  }
  return hosts;
}

}  // namespace rankscan::runtime
