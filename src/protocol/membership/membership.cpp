#include "protocol/membership/membership.hpp"

#include <algorithm>
#include <set>

#include "base/index_ranges.hpp"
#include "protocol/quorum.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint32_t kMinPayloadBytes = 512;
constexpr std::int64_t kMaxDecodedRankCount = 1 << 24;

int get_host_id(const IdleHost& host) { return host.peer.host_id; }

}  // namespace

std::optional<int> Membership::find_host(int host_id) const {
  const auto match = std::ranges::lower_bound(hosts, host_id, {}, &Peer::host_id);
  if (match == hosts.end() || match->host_id != host_id) return std::nullopt;
  return static_cast<int>(match - hosts.begin());
}

std::optional<int> Membership::find_member(const Peer& peer) const {
  const std::optional<int> host = find_host(peer.host_id);
  return host && hosts[*host].incarnation == peer.incarnation ? host : std::nullopt;
}

const IdleHost* Membership::find_idle_host(int host_id) const {
  const auto match = std::ranges::lower_bound(idle_hosts, host_id, {}, get_host_id);
  return match != idle_hosts.end() && match->peer.host_id == host_id ? &*match : nullptr;
}

const Peer* Membership::find_listed_peer(int host_id) const {
  if (const std::optional<int> host = find_host(host_id)) return &hosts[*host];
  const IdleHost* const idle_host = find_idle_host(host_id);
  return idle_host != nullptr ? &idle_host->peer : nullptr;
}

bool Membership::is_voter(int host_id) const {
  const IdleHost* const idle_host = find_idle_host(host_id);
  return idle_host != nullptr ? idle_host->is_voter : find_host(host_id).has_value();
}

std::vector<Peer> Membership::list_voters() const {
  std::vector<Peer> voters = hosts;
  for (const IdleHost& host : idle_hosts) {
    if (host.is_voter) voters.push_back(host.peer);
  }
  return voters;
}

bool Membership::is_quorum(const std::function<bool(const Peer&)>& is_included) const {
  const std::vector<Peer> voters = list_voters();
  return is_majority(std::ranges::count_if(voters, is_included), std::ssize(voters), is_included(hosts[tie_breaker]));
}

bool Membership::can_choose_successor(const std::function<bool(const Peer&)>& is_included) const {
  const auto witness_count = std::ranges::count_if(witness_ids, [&](int host_id) {
    const Peer* const peer = find_listed_peer(host_id);
    return peer != nullptr && is_included(*peer);
  });
  return is_quorum(is_included) && (witness_ids.empty() || 2 * witness_count > std::ssize(witness_ids));
}

bool Membership::has_missing_hosts() const {
  return version.generation == 1 && std::ranges::any_of(hosts, &Peer::is_missing);
}

// A sub-communicator has no initial_rank_counts.
bool Membership::includes_required_node_ranks(const std::vector<Peer>& peers) const {
  const auto has_node_rank = [](const Peer& peer) { return peer.host_id < kFirstSpareHostId; };
  return !settings.needs_node_majority || initial_rank_counts.empty() ||
         is_majority(std::ranges::count_if(peers, has_node_rank), settings.host_count,
                     std::ranges::count(peers, 0, &Peer::host_id) > 0);
}

std::vector<int> Membership::list_ranks(int host_id) const {
  std::vector<int> ranks;
  for (const plan::EndpointLayout& endpoint : endpoints) {
    if (hosts[endpoint.host].host_id == host_id) append_range(ranks, {endpoint.first_rank, endpoint.rank_count});
  }
  return ranks;
}

std::vector<int> Membership::list_rank_hosts() const {
  std::vector<int> host_ids;
  for (const plan::EndpointLayout& endpoint : endpoints) {
    host_ids.insert(host_ids.end(), endpoint.rank_count, hosts[endpoint.host].host_id);
  }
  return host_ids;
}

bool Membership::has_displaced_ranks() const {
  const std::vector<int> rank_hosts = list_rank_hosts();
  auto rank_host = rank_hosts.begin();
  for (int home = 0; home < std::ssize(initial_rank_counts); ++home) {
    for (int count = 0; count < initial_rank_counts[home]; ++count, ++rank_host) {
      if (*rank_host != home && *rank_host < std::ssize(initial_rank_counts)) return true;
    }
  }
  return false;
}

bool Membership::is_well_formed() const {
  std::int64_t rank_count = 0;
  for (const plan::EndpointLayout& endpoint : endpoints) {
    if (endpoint.first_rank != rank_count || endpoint.rank_count < 1 || endpoint.lane_count < (has_epoch() ? 1 : 0) ||
        endpoint.lane_count > endpoint.rank_count || endpoint.host < 0 || endpoint.host >= std::ssize(hosts)) {
      return false;
    }
    rank_count += endpoint.rank_count;
  }
  std::int64_t initial_rank_count = 0;
  for (const int count : initial_rank_counts) {
    if (count < 1) return false;
    initial_rank_count += count;
  }
  if (std::ranges::any_of(
          idle_hosts, [this](int host_id) { return find_host(host_id).has_value(); }, get_host_id) ||
      std::ranges::adjacent_find(idle_hosts, std::greater_equal(), get_host_id) != idle_hosts.end()) {
    return false;
  }
  return rank_count > 0 && rank_count <= kMaxDecodedRankCount &&
         (initial_rank_counts.empty() || initial_rank_count == rank_count) &&
         (!has_epoch() || ports.size() == endpoints.size()) && max_payload_bytes >= kMinPayloadBytes && proposer >= 0 &&
         proposer < std::ssize(hosts) && tie_breaker >= 0 && tie_breaker < std::ssize(hosts) &&
         settings.takeover_after_ns >= 0 &&
         std::ranges::adjacent_find(hosts, std::greater_equal(), &Peer::host_id) == hosts.end();
}

MembershipUpdate make_membership_update(const Membership& base, const Membership& membership) {
  MembershipUpdate update{.base_version = base.version, .changes = membership};
  update.changes.identity = {};
  update.changes.initial_rank_counts = std::vector<int>();
  update.changes.hosts = std::vector<Peer>();
  if (encode_fields(base.endpoints) == encode_fields(membership.endpoints)) update.changes.endpoints.clear();
  if (base.outputs == membership.outputs) update.changes.outputs = {};
  for (const Peer& peer : membership.hosts) {
    const std::optional<int> host = base.find_host(peer.host_id);
    if (!host || base.hosts[*host] != peer) update.changes.hosts.push_back(peer);
  }
  for (const Peer& peer : base.hosts) {
    if (!membership.find_host(peer.host_id)) update.removed_host_ids.push_back(peer.host_id);
  }
  return update;
}

std::optional<Membership> apply_membership_update(const Membership& base, const MembershipUpdate& update) {
  if (update.base_version != base.version || update.changes.version <= base.version) return std::nullopt;
  Membership membership = update.changes;
  membership.identity = base.identity;
  membership.initial_rank_counts = base.initial_rank_counts;
  if (membership.endpoints.empty()) membership.endpoints = base.endpoints;
  if (membership.outputs == OutputRegistry()) membership.outputs = base.outputs;
  membership.hosts.clear();
  // Of two entries with one identifier, the union takes that of its first range.
  std::set_union(update.changes.hosts.begin(), update.changes.hosts.end(), base.hosts.begin(), base.hosts.end(),
                 std::back_inserter(membership.hosts),
                 [](const Peer& first, const Peer& second) { return first.host_id < second.host_id; });
  const std::set<int> removed_ids(update.removed_host_ids.begin(), update.removed_host_ids.end());
  std::erase_if(membership.hosts, [&](const Peer& peer) { return removed_ids.contains(peer.host_id); });
  if (!membership.is_well_formed()) return std::nullopt;
  return membership;
}

}  // namespace rankscan::protocol
