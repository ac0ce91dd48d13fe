#include "protocol/formation/roster_builder.hpp"

#include <algorithm>

namespace rankscan::protocol {
namespace {

// A host's address is the source of its announcement, and the root's is their destination, so neither depends on what
// a host name resolves to locally. Hosts on the root's machine take the root's address if the job has other machines.
std::vector<Peer> list_hosts(const FormationOptions& options, const AnnouncedHosts& hosts) {
  Address root_address = options.self.address;
  for (const auto& [host_id, host] : hosts) {
    if (host_id == options.self.host_id) continue;
    root_address = host.announce.destination;
    if (!is_loopback(root_address)) break;
  }
  std::vector<Peer> peers;
  for (const auto& [host_id, host] : hosts) {
    Peer& peer = peers.emplace_back(host.peer);
    if (host_id == options.self.host_id) peer.address = root_address;
    if (is_loopback(peer.address) && !is_loopback(root_address)) peer.address.ip = root_address.ip;
  }
  return peers;
}

void add_offers(const AnnouncedHosts& hosts, Roster& roster) {
  std::multimap<int, std::pair<plan::EndpointLayout, std::uint16_t>> endpoints_by_rank;
  roster.cipher = Cipher::kAes256Gcm;
  roster.max_payload_bytes = UINT32_MAX;
  roster.costs.lanes_per_core = 1;
  roster.costs.receive_buffer_bytes = UINT64_MAX;
  int host_index = 0;
  for (const auto& [host_id, host] : hosts) {
    const HostOffer& offer = host.announce.state.offer.value();
    roster.cipher = std::min(roster.cipher, offer.cipher);
    roster.max_payload_bytes = std::min(roster.max_payload_bytes, offer.max_payload_bytes);
    roster.costs.lanes_per_core = std::max(roster.costs.lanes_per_core, offer.lanes_per_core);
    roster.costs.receive_buffer_bytes = std::min(roster.costs.receive_buffer_bytes, offer.receive_buffer_bytes);
    for (std::size_t index = 0; index < std::min(offer.endpoints.size(), offer.ports.size()); ++index) {
      plan::EndpointLayout endpoint = offer.endpoints[index];
      endpoint.host = host_index;
      endpoints_by_rank.emplace(endpoint.first_rank, std::pair(endpoint, offer.ports[index]));
    }
    ++host_index;
  }
  for (const auto& [first_rank, entry] : endpoints_by_rank) {
    roster.endpoints.push_back(entry.first);
    roster.ports.push_back(entry.second);
  }
}

bool has_same_placement(const plan::EndpointLayout& first, const plan::EndpointLayout& second) {
  return first.rank_count == second.rank_count && first.host == second.host;
}

}  // namespace

std::variant<Roster, Departure> build_roster(const FormationOptions& options, const AnnouncedHosts& hosts,
                                             const plan::CostParameters& measured_costs,
                                             const std::optional<Roster>& previous) {
  Roster roster{.generation = previous ? previous->generation + 1 : 1,
                .epoch_id = options.generate_epoch_id(),
                .settings = hosts.begin()->second.announce.state.settings.value_or(JobSettings{}),
                .costs = measured_costs,
                .hosts = list_hosts(options, hosts)};
  add_offers(hosts, roster);
  for (const Peer& peer : roster.hosts) {
    roster.max_payload_bytes = std::min(roster.max_payload_bytes, options.get_max_payload_bytes(peer.address));
  }
  if (!roster.is_well_formed() || plan::Topology{roster.endpoints}.get_rank_count() != options.rank_count) {
    return Departure{"the hosts do not provide each rank of the communicator exactly once", 1};
  }
  if (previous) {
    if (!std::ranges::equal(roster.endpoints, previous->endpoints, has_same_placement)) {
      return Departure{"the placement of ranks on hosts differs from the previous epoch's", 1};
    }
    roster.endpoints = previous->endpoints;
    roster.costs = previous->costs;
  }
  return roster;
}

}  // namespace rankscan::protocol
