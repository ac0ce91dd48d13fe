#include "protocol/membership/rank_assignment.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/index_ranges.hpp"
#include "base/rank_placement.hpp"

namespace rankscan::protocol {
namespace {

// Hosts that can take ranks, with their load relative to their initial share.
class HostLoads {
 public:
  HostLoads(const std::vector<int>& initial_rank_counts, int rank_count)
      : initial_rank_counts_(initial_rank_counts),
        mean_share_(rank_count / static_cast<double>(initial_rank_counts.size())) {}

  void add_rank(int host_id) {
    const bool is_initial = host_id >= 0 && host_id < std::ssize(initial_rank_counts_);
    loads_[host_id] += 1 / (is_initial ? initial_rank_counts_[host_id] : mean_share_);
  }
  [[nodiscard]] bool is_empty() const { return loads_.empty(); }
  [[nodiscard]] bool contains(int host_id) const { return loads_.contains(host_id); }
  [[nodiscard]] int find_least_loaded_host() const {
    return std::ranges::min_element(loads_, {}, [](const auto& entry) { return entry.second; })->first;
  }

 private:
  const std::vector<int>& initial_rank_counts_;
  double mean_share_;
  std::map<int, double> loads_;
};

void move_ranks_to_survivors(const std::vector<int>& initial_rank_counts, const LostHosts& lost_hosts,
                             const std::set<int>& spare_ids, std::vector<int>& rank_hosts) {
  const std::set<int>& lost_ids = lost_hosts.for_survivors;
  HostLoads loads(initial_rank_counts, static_cast<int>(rank_hosts.size()));
  for (const int host_id : rank_hosts) {
    if (!lost_ids.contains(host_id) && !lost_hosts.unavailable_ids.contains(host_id)) loads.add_rank(host_id);
  }
  if (loads.is_empty()) return;
  const auto is_available = [&](int host_id) { return loads.contains(host_id) || spare_ids.contains(host_id); };
  const auto host_count = static_cast<int>(initial_rank_counts.size());
  auto rank_host = rank_hosts.begin();
  for (int home = 0; home < host_count; ++home) {
    std::map<int, int> chunk_hosts;  // By backup host, which identifies a chunk.
    for (int local_rank = 0; local_rank < initial_rank_counts[home]; ++local_rank, ++rank_host) {
      if (!lost_ids.contains(*rank_host)) continue;
      const int backup = get_backup_host(host_count, home, initial_rank_counts[home], local_rank);
      const auto [chunk, is_new] = chunk_hosts.try_emplace(backup, is_available(home) ? home : backup);
      if (is_new && !is_available(chunk->second)) chunk->second = loads.find_least_loaded_host();
      *rank_host = chunk->second;
      loads.add_rank(*rank_host);
    }
  }
}

}  // namespace

std::variant<std::vector<int>, TerminationReason> divide_ranks(int rank_count, std::vector<int> requested_counts) {
  const auto requested_sum = std::accumulate(requested_counts.begin(), requested_counts.end(), std::int64_t{0});
  const auto other_count = static_cast<int>(std::ranges::count(requested_counts, 0));
  const std::int64_t remainder = rank_count - requested_sum;
  if (remainder < other_count || (other_count == 0 && remainder != 0) || std::ranges::min(requested_counts) < 0) {
    const std::string others =
        other_count == 0 ? "" : fmt::format(", and the hosts without that option need at least {} more", other_count);
    return TerminationReason{
        fmt::format("-n is {}, but --local-ranks adds up to {}{}", rank_count, requested_sum, others), EXIT_FAILURE};
  }
  int block = 0;
  for (int& count : requested_counts) {
    if (count != 0) continue;
    count = get_block_start(static_cast<int>(remainder), other_count, block + 1) -
            get_block_start(static_cast<int>(remainder), other_count, block);
    ++block;
  }
  return requested_counts;
}

void set_placement(Membership& membership, const std::vector<int>& rank_hosts) {
  std::vector<plan::EndpointLayout> endpoints;
  for (int rank = 0; rank < std::ssize(rank_hosts); ++rank) {
    if (rank == 0 || rank_hosts[rank] != rank_hosts[rank - 1]) {
      endpoints.push_back({rank, 0, 0, membership.find_host(rank_hosts[rank]).value()});
    }
    ++endpoints.back().rank_count;
  }
  inherit_lanes(membership.endpoints, endpoints);
  membership.endpoints = std::move(endpoints);
  membership.ports.clear();
}

void inherit_lanes(const std::vector<plan::EndpointLayout>& previous, std::vector<plan::EndpointLayout>& endpoints) {
  if (previous.empty()) return;
  for (plan::EndpointLayout& endpoint : endpoints) {
    const plan::EndpointLayout& other = previous[plan::Topology{previous}.find_endpoint(endpoint.first_rank)];
    if (other.first_rank == endpoint.first_rank && other.rank_count == endpoint.rank_count && other.lane_count > 0) {
      endpoint.lane_count = other.lane_count;
    }
  }
}

std::optional<Membership> reassign_ranks(const Membership& current, const LostHosts& lost_hosts,
                                         const ResponseList& spares) {
  std::vector<int> rank_hosts = current.list_rank_hosts();
  std::map<int, Peer> peers;
  for (const auto* list : {&current.former_hosts, &current.hosts}) {
    for (const Peer& peer : *list) peers[peer.host_id] = peer;
  }
  std::set<int> spare_ids;
  auto lost_id = lost_hosts.for_spares.begin();
  for (const HostResponse* spare : spares) {
    peers[spare->peer.host_id] = spare->peer;
    spare_ids.insert(spare->peer.host_id);
    if (spare->capacity.has_partial_input || lost_id == lost_hosts.for_spares.end()) continue;
    std::ranges::replace(rank_hosts, *lost_id++, spare->peer.host_id);
  }
  move_ranks_to_survivors(current.initial_rank_counts, lost_hosts, spare_ids, rank_hosts);
  if (rank_hosts == current.list_rank_hosts()) return std::nullopt;

  Membership next = current;
  next.hosts.clear();
  next.former_hosts.clear();
  const std::set<int> used_ids(rank_hosts.begin(), rank_hosts.end());
  for (const auto& [host_id, peer] : peers) {
    (used_ids.contains(host_id) ? next.hosts : next.former_hosts).push_back(peer);
  }
  // A former spare must not be a majority by itself: hosts that never learned of it would not wait for it.
  const auto is_kept = [&](const Peer& peer) { return used_ids.contains(peer.host_id); };
  const Peer& tie_breaker = current.hosts[current.tie_breaker];
  const Peer& successor = *std::ranges::max_element(current.hosts, {}, [&](const Peer& peer) {
    return std::pair(is_kept(peer), !lost_hosts.unavailable_ids.contains(peer.host_id));
  });
  if (!is_kept(successor)) return std::nullopt;
  next.tie_breaker = next.find_host((is_kept(tie_breaker) ? tie_breaker : successor).host_id).value();
  set_placement(next, rank_hosts);
  return next;
}

std::set<int> list_hosts_with_foreign_ranks(const Membership& current, const Membership& next) {
  const std::vector<int> current_hosts = current.list_rank_hosts();
  const std::vector<int> next_hosts = next.list_rank_hosts();
  const auto host_count = static_cast<int>(current.initial_rank_counts.size());
  std::set<int> host_ids;
  std::size_t rank = 0;
  for (int home = 0; home < host_count; ++home) {
    for (int local_rank = 0; local_rank < current.initial_rank_counts[home]; ++local_rank, ++rank) {
      const int backup = get_backup_host(host_count, home, current.initial_rank_counts[home], local_rank);
      const int host_id = next_hosts[rank];
      if (host_id != current_hosts[rank] && host_id != home && host_id != backup) host_ids.insert(host_id);
    }
  }
  return host_ids;
}

}  // namespace rankscan::protocol
