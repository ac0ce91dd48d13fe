#include "plan/pattern_counts.hpp"

#include <algorithm>
#include <bit>

#include "plan/blocks.hpp"
#include "plan/generators/generators.hpp"

namespace rankscan::plan {
namespace {

using Load = PatternCounts::Load;

Load make_load(double messages, double vectors, double applications) { return {messages, vectors, applications}; }

// In a message from a parent to a typical child. The total of a reduce travels along one path at most.
int count_downward_vectors(const PatternNeeds& needs) {
  return (needs.prefix ? 1 : 0) + (needs.total && !needs.is_reduce ? 1 : 0);
}

void add_tree_broadcast(int endpoint_count, PatternCounts& counts) {
  for (const int radix : choose_level_radices(endpoint_count, counts.radix)) {
    ++counts.rounds;
    counts.ports = std::max(counts.ports, radix - 1);
    counts.critical_path.messages += radix / 2.0;
    counts.critical_path.vectors += radix / 2.0;
  }
  ++counts.received_messages;
  ++counts.received_vectors;
  ++counts.mean_endpoint.messages;
  ++counts.mean_endpoint.vectors;
}

void count_interval_scan(int endpoint_count, const PatternNeeds& needs, PatternCounts& counts) {
  const bool wraps_payload = needs.total && counts.algorithm == Algorithm::kCirculant;
  const bool wraps = wraps_payload || (needs.synchronization && !needs.total);
  double unwrapped_messages = 0;
  int inclusive_round_count = 0;
  int width = 0;
  for (const int digit : build_interval_schedule(counts.algorithm, endpoint_count, counts.radix)) {
    const std::vector<IntervalPort> ports = list_interval_ports(endpoint_count, counts.radix, width, digit);
    for (const IntervalPort& port : ports) {
      unwrapped_messages += 1 - static_cast<double>(port.skip) / endpoint_count;
    }
    ++counts.rounds;
    counts.ports = std::max(counts.ports, static_cast<int>(ports.size()));
    counts.received_messages += static_cast<int>(ports.size());
    inclusive_round_count += digit > 0 ? 1 : 0;
    width = width * counts.radix + digit;
  }
  // Only the message that crosses endpoint 0 has two vectors, and an endpoint receives one such message at most.
  counts.received_vectors = counts.received_messages + (wraps_payload ? 1 : 0);
  counts.applications = counts.received_vectors + inclusive_round_count + (needs.total ? 1 : 0) - 1;
  counts.critical_path = make_load(counts.received_messages, counts.received_vectors, counts.applications);
  counts.mean_endpoint = make_load(wraps ? counts.received_messages : unwrapped_messages,
                                   wraps_payload ? counts.received_vectors : unwrapped_messages, counts.applications);
  if (needs.total && !wraps_payload) add_tree_broadcast(endpoint_count, counts);
  counts.busiest_endpoint = counts.critical_path;
}

Load add_loads(const Load& first, const Load& second, double second_weight = 1) {
  return {first.messages + second_weight * second.messages, first.vectors + second_weight * second.vectors,
          first.applications + second_weight * second.applications};
}

// Counts a butterfly or a tree, level by level from the bottom.
class BlockCounter {
 public:
  BlockCounter(const PatternNeeds& needs, bool is_canonical, PatternCounts& counts)
      : needs_(needs), is_canonical_(is_canonical), counts_(counts) {}

  // Each active member exchanges its runs with one of every other part.
  void add_exchange(const LevelGeometry& level, int ports) {
    // The prefixes of a canonical plan are computed once, for all levels together.
    const int prefix_count =
        is_canonical_ && counts_.endpoints_per_member == 1 ? 0 : std::min(level.part_prefixes, level.fold_applications);
    const double applications = add_fold(level, ports, prefix_count);
    counts_.slots += prefix_count;
    add_messages(level.radix, ports, level.part_vectors, level.block_vectors, applications);
  }

  // Each active member sends 1 / `factor` of its slices to each of `factor` leaders, which may return its results.
  void add_gather(const LevelGeometry& level, int factor, bool has_scatter) {
    counts_.slice_count *= factor;
    const int prefix_count = is_canonical_ ? level.block_vectors : level.fold_applications;
    const double applications = add_fold(level, level.radix - 1, needs_.prefix ? prefix_count : 0);
    const int leader_count = std::max(factor - 1, 1);
    active_share_ *= static_cast<double>(factor) / level.radix;
    add_messages(level.radix, leader_count, level.part_vectors, level.block_vectors, applications);
    if (!has_scatter) return;
    const int total_count = needs_.total ? 1 : 0;
    ++counts_.rounds;
    // A member that leads no slice receives from all leaders, but gathers nothing.
    counts_.received_messages += factor - 1;
    const double scattered_vectors = get_share() * factor * (level.part_prefixes + total_count);
    counts_.received_vectors += scattered_vectors;
    counts_.scattered_vectors += scattered_vectors;
    counts_.slots += level.block_prefixes + (factor > 1 ? level.part_prefixes + total_count : 0);
    const int part_totals = needs_.is_chained ? 0 : total_count;
    const int block_totals = needs_.is_reduce ? 1 : part_totals * level.radix;
    add_messages(level.radix, leader_count, level.part_prefixes + part_totals, level.block_prefixes + block_totals, 0);
  }

 private:
  [[nodiscard]] double get_share() const { return 1.0 / counts_.slice_count; }

  // Returns the applications of the level.
  double add_fold(const LevelGeometry& level, int ports, int prefix_count) {
    const double received_vectors = get_share() * (level.block_vectors - 1);
    const double applications = get_share() * (level.fold_applications + prefix_count);
    ++counts_.rounds;
    counts_.ports = std::max(counts_.ports, ports);
    counts_.received_messages += level.radix - 1;
    counts_.received_vectors += received_vectors;
    counts_.round_vectors = std::max(counts_.round_vectors, received_vectors);
    counts_.applications += applications;
    counts_.slots += level.block_vectors + (is_canonical_ && needs_.prefix ? level.fold_applications / 2 : 0);
    return applications;
  }

  // The busiest member has `own_count` messages with the vectors of its own part, and one with those of each other
  // part.
  void add_messages(int radix, int own_count, int part_vectors, int block_vectors, double applications) {
    const double other_count = radix - 1;
    const double other_vectors = get_share() * block_vectors * other_count / radix;
    const double own_vectors = get_share() * part_vectors * own_count;
    counts_.critical_path = counts_.busiest_endpoint = add_loads(
        counts_.critical_path, {(own_count + other_count) / 2, (own_vectors + other_vectors) / 2, applications});
    counts_.mean_endpoint = add_loads(counts_.mean_endpoint, {other_count, other_vectors, applications}, active_share_);
  }

  const PatternNeeds& needs_;
  bool is_canonical_;
  PatternCounts& counts_;
  double active_share_ = 1;  // Of the members.
};

void count_butterfly(PatternGeometry& geometry, const PatternNeeds& needs, PatternCounts& counts) {
  BlockCounter counter(needs, geometry.is_canonical(), counts);
  const std::vector<LevelGeometry>& levels = geometry.get_levels(counts.radix);
  int part_count = 1;
  for (auto level = levels.rbegin(); level != levels.rend(); ++level) {  // NOLINT(modernize-loop-convert)
    const int peer_count = level->radix - 1;
    part_count *= level->radix;
    const int least_part_size = counts.endpoint_count / part_count;
    const bool is_uneven = least_part_size > 0 && counts.endpoint_count % part_count != 0;
    counter.add_exchange(*level, peer_count + (is_uneven ? std::min(peer_count, peer_count / least_part_size + 1) : 0));
  }
}

void count_tree(PatternGeometry& geometry, const PatternNeeds& needs, int max_slice_count, PatternCounts& counts) {
  BlockCounter counter(needs, geometry.is_canonical(), counts);
  const std::vector<LevelGeometry>& levels = geometry.get_levels(counts.radix);
  const std::vector<int> factors = max_slice_count == 1
                                       ? std::vector(levels.size(), 1)
                                       : choose_slice_factors(counts.endpoint_count, counts.radix, max_slice_count);
  const bool only_gathers = needs.is_reduce && !needs.synchronization && std::ranges::max(factors) == 1;
  for (std::size_t index = 0; index < levels.size(); ++index) {
    if (index + 1 < levels.size() || factors[index] > 1 || only_gathers || needs.is_chained ||
        counts.algorithm == Algorithm::kStar) {
      counter.add_gather(levels[index], factors[index], !only_gathers);
    } else {
      counter.add_exchange(levels[index], levels[index].radix - 1);
    }
  }
}

void count_binary_tree(int endpoint_count, const PatternNeeds& needs, PatternCounts& counts) {
  const int height = static_cast<int>(std::bit_width(static_cast<unsigned>(endpoint_count) + 1)) - 1;
  const int down_vectors = count_downward_vectors(needs);
  counts.ports = counts.radix == 2 ? 1 : 2;
  counts.hops = 2 * height;
  counts.rounds = 2 * counts.hops / counts.ports;
  counts.received_messages = 3;
  counts.received_vectors = 4;
  counts.applications = needs.prefix ? 4 : 2;
  counts.critical_path = make_load(3 * height, 1.5 * height * (1 + down_vectors), (needs.prefix ? 3 : 2) * height);
  counts.mean_endpoint = make_load(2, 1 + down_vectors, counts.applications / 2.0);
  counts.busiest_endpoint = counts.algorithm == Algorithm::kTwoTree
                                ? counts.mean_endpoint
                                : make_load(3, 1.5 * (1 + down_vectors), counts.applications);
}

void count_linear(int endpoint_count, const PatternNeeds& needs, PatternCounts& counts) {
  const int link_count = endpoint_count - 1;
  counts.rounds = 2 * link_count;
  counts.applications = counts.ports = 1;
  counts.received_messages = 2;
  counts.received_vectors = needs.total ? 2 : 1;
  counts.critical_path = make_load(counts.rounds, link_count * counts.received_vectors, link_count);
  counts.mean_endpoint = counts.busiest_endpoint = make_load(2, counts.received_vectors, 1);
}

void count_all_gather(int endpoint_count, PatternCounts& counts) {
  counts.rounds = counts.received_messages = compute_ceil_log(2, endpoint_count);
  counts.ports = 1;
  counts.received_vectors = counts.applications = endpoint_count - 1;
  counts.critical_path = counts.busiest_endpoint = counts.mean_endpoint =
      make_load(counts.rounds, counts.received_vectors, counts.applications);
}

// For the patterns whose ranges are not blocks. So far, a vector stands for all canonical nodes of a range.
void count_range_vectors(const PatternGeometry& geometry, PatternCounts& counts) {
  const int endpoint_count = counts.endpoint_count;
  const bool is_linear = counts.algorithm == Algorithm::kLinear;
  const int sample_end = 2 * endpoint_count / 3 + 1;
  const int node_count =
      geometry.estimate_range_vectors(is_linear ? Range{0, sample_end - 1} : Range{endpoint_count / 3, sample_end});
  for (Load* load : {&counts.critical_path, &counts.busiest_endpoint, &counts.mean_endpoint})
    load->vectors *= node_count;
  counts.round_vectors = counts.ports * node_count;
  const double max_received_vectors = counts.received_vectors * geometry.get_max_range_vectors();
  // Joining two ranges creates one node at most.
  counts.slots = static_cast<int>(max_received_vectors + counts.applications);
  if (geometry.is_canonical()) counts.applications = max_received_vectors;
  counts.received_vectors *= node_count;
}

}  // namespace

PatternCounts count_pattern(Algorithm algorithm, PatternGeometry& geometry, int radix, const PatternNeeds& needs,
                            int max_slice_count) {
  const int endpoint_count = geometry.get_member_count();
  PatternCounts counts{algorithm, radix, endpoint_count, geometry.get_max_endpoints_per_member()};
  if (endpoint_count == 1) return counts;
  if (is_interval_schedule(algorithm)) {
    count_interval_scan(endpoint_count, needs, counts);
  } else if (algorithm == Algorithm::kButterfly) {
    count_butterfly(geometry, needs, counts);
  } else if (is_block_pattern(algorithm)) {
    count_tree(geometry, needs, algorithm == Algorithm::kSlicedTree ? max_slice_count : 1, counts);
  } else if (algorithm == Algorithm::kLinear) {
    count_linear(endpoint_count, needs, counts);
  } else if (algorithm == Algorithm::kAllGather) {
    count_all_gather(endpoint_count, counts);
  } else {
    count_binary_tree(endpoint_count, needs, counts);
  }
  if (!is_block_pattern(algorithm)) count_range_vectors(geometry, counts);
  if (counts.hops == 0) counts.hops = counts.rounds;
  return counts;
}

PatternCounts add_carry_chain(PatternCounts counts, int summary_radix, std::uint64_t element_count,
                              double carry_weight) {
  // The summary, the carries, the reports, and the prefixes before their restriction.
  constexpr int kChainSlotCount = 5;
  PatternCounts scan{kSummaryAlgorithm, summary_radix, counts.slice_count};
  if (counts.slice_count > 1) count_interval_scan(counts.slice_count, {.prefix = true}, scan);
  const double element_share = 1 / static_cast<double>(element_count);
  // An owner applies the operator to each total for the summary, unless it is the only owner, and for the next carry.
  Load load = make_load(scan.received_messages, scan.received_vectors * element_share,
                        (counts.slice_count > 1 ? 2.0 : 1.0) / counts.slice_count + scan.applications * element_share);
  counts.summary_radix = summary_radix;
  counts.rounds += scan.rounds;
  counts.hops += scan.rounds;
  counts.ports = std::max(counts.ports, scan.ports);
  counts.received_messages += scan.received_messages;
  counts.received_vectors += load.vectors;
  counts.applications += load.applications;
  counts.slots += scan.received_messages + 2 * scan.rounds + kChainSlotCount;
  load.vectors *= carry_weight;
  counts.mean_endpoint =
      add_loads(counts.mean_endpoint, load, static_cast<double>(counts.slice_count) / counts.endpoint_count);
  // The last report holds the next batch's carry. The leaders of its slice send it, and receive nothing in return.
  for (const int radix : choose_level_radices(counts.endpoint_count, counts.radix)) {
    load.vectors += (radix - 1) * carry_weight * element_share / 2;
  }
  counts.critical_path = add_loads(counts.critical_path, load);
  counts.busiest_endpoint = add_loads(counts.busiest_endpoint, load);
  return counts;
}

}  // namespace rankscan::plan
