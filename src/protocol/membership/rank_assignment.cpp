#include "protocol/membership/rank_assignment.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <climits>
#include <deque>
#include <numeric>
#include <span>

#include "base/assert.hpp"
#include "base/copy_placement.hpp"
#include "base/index_ranges.hpp"
#include "base/rank_placement.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kNoHost = -1;

// Hosts that can take ranks, with their load relative to their initial share.
class HostLoads {
 public:
  HostLoads(const std::vector<int>& initial_rank_counts, int rank_count)
      : initial_rank_counts_(initial_rank_counts),
        mean_share_(rank_count / static_cast<double>(initial_rank_counts.size())) {}

  void add_ranks(int host_id, int rank_count) { rank_counts_[host_id] += rank_count; }
  [[nodiscard]] bool is_empty() const { return rank_counts_.empty(); }
  [[nodiscard]] bool contains(int host_id) const { return rank_counts_.contains(host_id); }
  [[nodiscard]] double get_load(int host_id) const {
    const bool is_initial = host_id >= 0 && host_id < std::ssize(initial_rank_counts_);
    return contains(host_id) ? rank_counts_.at(host_id) / (is_initial ? initial_rank_counts_[host_id] : mean_share_)
                             : 0;
  }
  [[nodiscard]] int find_least_loaded_host() const {
    return std::ranges::min_element(rank_counts_, {}, [this](const auto& entry) { return get_load(entry.first); })
        ->first;
  }

 private:
  const std::vector<int>& initial_rank_counts_;
  double mean_share_;
  std::map<int, int> rank_counts_;
};

// `copy_hosts` store the chunk's input, and begin with its initial host.
int choose_chunk_host(std::vector<int> copy_hosts, const HostLoads& loads, const std::set<int>& spare_ids) {
  // Reading a chunk's input from another host costs less than this much imbalance.
  constexpr double kMaxExcessLoad = 0.5;
  const int home = copy_hosts.front();
  std::erase_if(copy_hosts, [&](int host_id) { return !loads.contains(host_id) && !spare_ids.contains(host_id); });
  const int least_loaded_host = loads.find_least_loaded_host();
  if (copy_hosts.empty()) return least_loaded_host;
  if (copy_hosts.front() == home) return home;
  const int copy_host = std::ranges::min(copy_hosts, {}, [&](int host_id) { return loads.get_load(host_id); });
  return loads.get_load(copy_host) < loads.get_load(least_loaded_host) + kMaxExcessLoad ? copy_host : least_loaded_host;
}

void move_ranks_to_survivors(const std::vector<int>& initial_rank_counts, const LostHosts& lost_hosts,
                             const std::set<int>& spare_ids, std::vector<int>& rank_hosts) {
  const std::set<int>& lost_ids = lost_hosts.for_survivors;
  HostLoads loads(initial_rank_counts, static_cast<int>(rank_hosts.size()));
  for (const int host_id : rank_hosts) {
    if (!lost_ids.contains(host_id) && !lost_hosts.unavailable_ids.contains(host_id)) loads.add_ranks(host_id, 1);
  }
  if (loads.is_empty()) return;
  const auto host_count = static_cast<int>(initial_rank_counts.size());
  auto rank_host = rank_hosts.begin();
  for (int home = 0; home < host_count; ++home) {
    const int rank_count = initial_rank_counts[home];
    std::map<int, int> chunk_hosts;  // By backup host, which identifies a chunk.
    for (int local_rank = 0; local_rank < rank_count; ++local_rank, ++rank_host) {
      if (!lost_ids.contains(*rank_host)) continue;
      const auto [chunk, is_new] = chunk_hosts.try_emplace(get_backup_host(host_count, home, rank_count, local_rank));
      if (is_new) {
        chunk->second = choose_chunk_host(list_copy_hosts(host_count, home, rank_count, local_rank, kDefaultCopyCount),
                                          loads, spare_ids);
      }
      *rank_host = chunk->second;
      loads.add_ranks(*rank_host, 1);
    }
  }
}

// Each range of ranks is an endpoint, which costs messages. So donors with adjacent blocks give adjacent ranks.
void move_share_to_host(int host_id, const std::vector<int>& initial_rank_counts, std::vector<int>& rank_hosts) {
  constexpr std::size_t kMaxDonorCount = 8;
  HostLoads loads(initial_rank_counts, static_cast<int>(rank_hosts.size()));
  std::map<int, std::deque<int>> ranks;
  for (int rank = 0; rank < std::ssize(rank_hosts); ++rank) {
    loads.add_ranks(rank_hosts[rank], 1);
    ranks[rank_hosts[rank]].push_back(rank);
  }
  const auto get_load = [&loads](int donor_id) { return loads.get_load(donor_id); };
  std::vector<int> donor_ids;
  donor_ids.reserve(ranks.size());
  for (const auto& entry : ranks) donor_ids.push_back(entry.first);
  std::ranges::stable_sort(donor_ids, std::greater<>(), get_load);
  donor_ids.resize(std::min(donor_ids.size(), kMaxDonorCount));
  for (std::size_t count = rank_hosts.size() / (ranks.size() + 1); count > 0; --count) {
    const int donor_id = std::ranges::max(donor_ids, {}, get_load);
    std::deque<int>& donor_ranks = ranks[donor_id];
    if (donor_ranks.size() == 1) break;
    const bool gives_last_rank = donor_id % 2 == 0;
    rank_hosts[gives_last_rank ? donor_ranks.back() : donor_ranks.front()] = host_id;
    gives_last_rank ? donor_ranks.pop_back() : donor_ranks.pop_front();
    loads.add_ranks(donor_id, -1);
  }
}

int get_rank_limit(const RankLimits& limits, int host_id) {
  const auto limit = limits.find(host_id);
  return limit == limits.end() ? INT_MAX : limit->second;
}

// Passes the new ranks that exceed a host's limit to those of `receiver_ids` with the fewest ranks, in long ranges.
// Returns false if they have no room.
bool move_excess_ranks(const std::vector<int>& current_hosts, const RankLimits& limits,
                       const std::set<int>& receiver_ids, std::vector<int>& rank_hosts) {
  std::map<int, int> counts;
  for (const int host_id : rank_hosts) ++counts[host_id];
  const auto get_room = [&](int host_id) { return get_rank_limit(limits, host_id) - counts[host_id]; };
  int receiver_id = kNoHost;
  for (std::size_t rank = rank_hosts.size(); rank-- > 0;) {
    int& host_id = rank_hosts[rank];
    if (host_id == current_hosts[rank] || get_room(host_id) >= 0) {
      receiver_id = kNoHost;
      continue;
    }
    if (receiver_id == kNoHost || get_room(receiver_id) <= 0) {
      const auto receiver =
          std::ranges::min_element(receiver_ids, {}, [&](int id) { return get_room(id) > 0 ? counts[id] : INT_MAX; });
      if (receiver == receiver_ids.end() || get_room(*receiver) <= 0) return false;
      receiver_id = *receiver;
    }
    --counts[host_id];
    ++counts[host_id = receiver_id];
  }
  return true;
}

// `rank_hosts` are hosts of `current`, or among `spares`.
std::optional<Membership> build_placement(const Membership& current, std::vector<int> rank_hosts,
                                          const ResponseList& spares, const std::set<int>& unavailable_ids,
                                          const RankLimits& limits, const std::set<int>& lost_ids = {}) {
  const std::vector<int> current_hosts = current.list_rank_hosts();
  std::set<int> receiver_ids(rank_hosts.begin(), rank_hosts.end());
  for (const HostResponse* spare : spares) receiver_ids.insert(spare->peer.host_id);
  std::erase_if(receiver_ids,
                [&](int host_id) { return unavailable_ids.contains(host_id) || lost_ids.contains(host_id); });
  if (!move_excess_ranks(current_hosts, limits, receiver_ids, rank_hosts) || rank_hosts == current_hosts) {
    return std::nullopt;
  }
  std::map<int, Peer> peers;
  for (const auto* list : {&current.former_hosts, &current.hosts}) {
    for (const Peer& peer : *list) peers[peer.host_id] = peer;
  }
  for (const HostResponse* spare : spares) peers[spare->peer.host_id] = spare->peer;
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
    return std::pair(is_kept(peer), !unavailable_ids.contains(peer.host_id));
  });
  if (!is_kept(successor)) return std::nullopt;
  next.tie_breaker = next.find_host((is_kept(tie_breaker) ? tie_breaker : successor).host_id).value();
  set_placement(next, rank_hosts);
  return next;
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
                                         const ResponseList& spares, const RankLimits& limits) {
  std::vector<int> rank_hosts = current.list_rank_hosts();
  std::set<int> spare_ids;
  auto lost_id = lost_hosts.for_spares.begin();
  for (const HostResponse* spare : spares) {
    spare_ids.insert(spare->peer.host_id);
    if (lost_id == lost_hosts.for_spares.end()) continue;
    const bool has_room = std::ranges::count(rank_hosts, *lost_id) <= get_rank_limit(limits, spare->peer.host_id);
    if (!has_room && !lost_hosts.for_survivors.contains(*lost_id)) continue;
    std::ranges::replace(rank_hosts, *lost_id++, spare->peer.host_id);
  }
  move_ranks_to_survivors(current.initial_rank_counts, lost_hosts, spare_ids, rank_hosts);
  return build_placement(current, rank_hosts, spares, lost_hosts.unavailable_ids, limits, lost_hosts.for_spares);
}

std::optional<Membership> restore_ranks(const Membership& current, const ResponseList& idle_hosts,
                                        const RankLimits& limits) {
  const auto node_count = static_cast<int>(current.initial_rank_counts.size());
  if (node_count == 0) return std::nullopt;
  std::set<int> vacant_ids;  // The hosts that have no block yet.
  for (const Peer& peer : current.hosts) vacant_ids.insert(peer.host_id);
  for (const HostResponse* host : idle_hosts) vacant_ids.insert(host->peer.host_id);
  std::vector<int> rank_hosts = current.list_rank_hosts();
  std::vector<std::span<int>> unassigned_blocks;
  std::size_t first_rank = 0;
  for (int home = 0; home < node_count; ++home) {
    const std::span<int> block = std::span(rank_hosts).subspan(first_rank, current.initial_rank_counts[home]);
    first_rank += block.size();
    const bool is_on_spare = block[0] >= node_count && std::ranges::count(block, block[0]) == std::ssize(block);
    if (is_on_spare && vacant_ids.erase(block[0]) > 0) continue;
    std::ranges::fill(block, vacant_ids.erase(home) > 0 ? home : kNoHost);
    if (block[0] == kNoHost) unassigned_blocks.push_back(block);
  }
  for (const std::span<int> block : unassigned_blocks) {
    if (!vacant_ids.empty()) std::ranges::fill(block, vacant_ids.extract(vacant_ids.begin()).value());
  }
  move_ranks_to_survivors(current.initial_rank_counts, {.for_survivors = {kNoHost}}, {}, rank_hosts);
  RANKSCAN_ASSERT(std::ranges::count(rank_hosts, kNoHost) == 0);
  for (const int host_id : vacant_ids) {
    if (host_id >= kFirstAddedHostId) move_share_to_host(host_id, current.initial_rank_counts, rank_hosts);
  }
  return build_placement(current, rank_hosts, idle_hosts, {}, limits);
}

std::optional<Membership> spread_ranks(const Membership& current, const ResponseList& idle_hosts,
                                       const RankLimits& limits) {
  if (current.initial_rank_counts.empty()) return std::nullopt;
  std::vector<int> rank_hosts = current.list_rank_hosts();
  std::vector<int> host_ids;
  host_ids.reserve(current.hosts.size() + idle_hosts.size());
  for (const Peer& peer : current.hosts) host_ids.push_back(peer.host_id);
  for (const HostResponse* host : idle_hosts) host_ids.push_back(host->peer.host_id);
  // With fewer ranks than hosts, whole blocks could leave a current host without a rank.
  if (host_ids.size() <= rank_hosts.size()) {
    if (const auto restored = restore_ranks(current, idle_hosts, limits)) rank_hosts = restored->list_rank_hosts();
  }
  std::map<int, int> rank_counts;
  for (const int host_id : rank_hosts) ++rank_counts[host_id];
  for (const int host_id : host_ids) {
    if (rank_counts.contains(host_id)) continue;
    auto& [donor_id, donor_count] =
        *std::ranges::max_element(rank_counts, {}, [](const auto& entry) { return entry.second; });
    if (donor_count == 1) break;
    int& rank_count = rank_counts[host_id];
    for (auto rank_host = rank_hosts.rbegin(); donor_count > rank_count + 1; ++rank_host) {
      if (*rank_host != donor_id) continue;
      *rank_host = host_id;
      --donor_count;
      ++rank_count;
    }
  }
  return build_placement(current, rank_hosts, idle_hosts, {}, limits);
}

int count_inheritable_ranks(const Membership& membership, int host_id, std::optional<int> max_rank_count) {
  const std::vector<int>& counts = membership.initial_rank_counts;
  return max_rank_count && host_id >= 0 && host_id < std::ssize(counts) ? std::max(*max_rank_count, counts[host_id])
                                                                        : INT_MAX;
}

std::optional<Membership> limit_inherited_ranks(const Membership& current, const std::set<int>& replaced_ids,
                                                const ResponseList& spares, const std::set<int>& unavailable_ids,
                                                const RankLimits& limits) {
  std::vector<int> rank_hosts = current.list_rank_hosts();
  LostHosts excess{.for_survivors = {kNoHost}, .unavailable_ids = unavailable_ids};
  for (const int host_id : replaced_ids) {
    const int max_count = count_inheritable_ranks(current, host_id, get_rank_limit(limits, host_id));
    std::int64_t excess_count = std::ranges::count(rank_hosts, host_id) - max_count;
    if (excess_count <= 0) continue;
    excess.unavailable_ids.insert(host_id);
    const auto counts = std::span(current.initial_rank_counts);
    const int first_rank = std::accumulate(counts.begin(), counts.begin() + host_id, 0);
    for (int rank = 0; rank < std::ssize(rank_hosts) && excess_count > 0; ++rank) {
      if (rank_hosts[rank] != host_id || (rank >= first_rank && rank < first_rank + counts[host_id])) continue;
      rank_hosts[rank] = kNoHost;
      --excess_count;
    }
  }
  move_ranks_to_survivors(current.initial_rank_counts, excess, {}, rank_hosts);
  if (std::ranges::count(rank_hosts, kNoHost) > 0) return std::nullopt;
  return build_placement(current, rank_hosts, spares, excess.unavailable_ids, limits);
}

std::map<int, double> compute_rank_loads(const Membership& membership) {
  if (membership.initial_rank_counts.empty()) return {};
  HostLoads loads(membership.initial_rank_counts, plan::Topology{membership.endpoints}.get_rank_count());
  for (const plan::EndpointLayout& endpoint : membership.endpoints) {
    loads.add_ranks(membership.hosts[endpoint.host].host_id, endpoint.rank_count);
  }
  std::map<int, double> rank_loads;
  for (const Peer& peer : membership.hosts) rank_loads[peer.host_id] = loads.get_load(peer.host_id);
  return rank_loads;
}

}  // namespace rankscan::protocol
