#include "protocol/membership/membership_builder.hpp"

#include <algorithm>

#include "protocol/membership/rank_assignment.hpp"

namespace rankscan::protocol {
namespace {

void add_offers(const ResponseList& responses, Membership& membership) {
  std::multimap<int, std::pair<plan::EndpointLayout, std::uint16_t>> endpoints_by_rank;
  membership.cipher = Cipher::kAes256Gcm;
  membership.max_payload_bytes = UINT32_MAX;
  membership.has_mapping_limit = false;
  membership.has_new_process = false;
  membership.costs.lanes_per_core = 1;
  membership.costs.receive_buffer_bytes = UINT64_MAX;
  for (int host = 0; host < std::ssize(responses); ++host) {
    const HostOffer& offer = responses[host]->state.offer.value();
    membership.epoch_count = std::max(membership.epoch_count, responses[host]->epoch_count);
    membership.overlay_count = std::max(membership.overlay_count, offer.overlay_count);
    membership.has_mapping_limit |= offer.has_mapping_limit;
    membership.has_new_process |= offer.has_new_process;
    membership.cipher = std::min(membership.cipher, offer.cipher);
    membership.max_payload_bytes = std::min(membership.max_payload_bytes, offer.max_payload_bytes);
    membership.costs.lanes_per_core = std::max(membership.costs.lanes_per_core, offer.lanes_per_core);
    membership.costs.receive_buffer_bytes = std::min(membership.costs.receive_buffer_bytes, offer.receive_buffer_bytes);
    for (std::size_t index = 0; index < std::min(offer.endpoints.size(), offer.ports.size()); ++index) {
      plan::EndpointLayout endpoint = offer.endpoints[index];
      endpoint.host = host;
      endpoints_by_rank.emplace(endpoint.first_rank, std::pair(endpoint, offer.ports[index]));
    }
  }
  membership.endpoints.clear();
  membership.ports.clear();
  for (const auto& [first_rank, entry] : endpoints_by_rank) {
    membership.endpoints.push_back(entry.first);
    membership.ports.push_back(entry.second);
  }
}

}  // namespace

bool add_epoch(const FormationOptions& options, const ResponseList& responses, Membership& membership) {
  const Membership previous = membership;
  add_offers(responses, membership);
  ++membership.epoch_count;
  if (options.communicator_id == 0) membership.job_epoch_id.reset();
  if (previous.epoch_count == 0) {
    membership.settings = responses.front()->state.settings.value_or(previous.settings);
  } else {
    membership.costs = previous.costs;
  }
  for (const Peer& peer : membership.hosts) {
    membership.max_payload_bytes = std::min(membership.max_payload_bytes, options.get_max_payload_bytes(peer.address));
  }
  if (!membership.is_well_formed() || plan::Topology{membership.endpoints}.get_rank_count() != options.rank_count) {
    return false;
  }
  inherit_lanes(previous.endpoints, membership.endpoints);
  return previous.endpoints.empty() || membership.list_rank_hosts() == previous.list_rank_hosts();
}

void advance_version(const FormationOptions& options, Membership& membership) {
  if (!membership.has_epoch()) membership.job_epoch_id = membership.get_job_epoch_id();
  membership.witness_ids.clear();
  membership.version = {membership.version.generation + 1, options.generate_random_id()};
  if (options.communicator_id == 0 && membership.has_overlay()) ++membership.overlay_count;
  std::ranges::generate(membership.key_salt, std::cref(options.generate_random_id));
  membership.proposer = membership.find_host(options.self.host_id).value_or(0);
}

}  // namespace rankscan::protocol
