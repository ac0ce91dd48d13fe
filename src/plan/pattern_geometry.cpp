#include "plan/pattern_geometry.hpp"

#include <algorithm>
#include <bit>

#include "plan/blocks.hpp"

namespace rankscan::plan {

PatternGeometry::PatternGeometry(const Topology& topology, const Plan& plan)
    : topology_(topology), plan_(plan), member_count_(topology.get_endpoint_count()) {
  for (const EndpointLayout& layout : topology.endpoints) {
    if (plan.uses_gateways && layout.is_attached()) continue;
    min_network_lane_ranks_ = std::min(min_network_lane_ranks_, layout.rank_count / layout.lane_count);
  }
  if (is_canonical()) {
    // No node of a range of endpoints is smaller than the power of two that divides all of their bounds.
    auto bounds = static_cast<unsigned>(get_rank_count());
    for (const EndpointLayout& layout : topology.endpoints) bounds |= static_cast<unsigned>(layout.first_rank);
    max_range_vectors_ = 2 * (static_cast<int>(std::bit_width(bounds)) - std::countr_zero(bounds));
  }
  if (!plan.uses_gateways) return;
  const std::vector<int> gateways = topology.list_gateways();
  member_count_ = static_cast<int>(gateways.size());
  members_.resize(topology.endpoints.size());
  for (int member = 0; member < member_count_; ++member) members_[gateways[member]] = member;
  std::vector<int> endpoint_counts(gateways.size());
  for (int endpoint = 0; endpoint < topology.get_endpoint_count(); ++endpoint) {
    members_[endpoint] = members_[topology.get_gateway(endpoint)];
    max_endpoints_per_member_ = std::max(max_endpoints_per_member_, ++endpoint_counts[members_[endpoint]]);
  }
}

Range PatternGeometry::get_ranks(Range endpoints) const {
  return {topology_.endpoints[endpoints.first].first_rank, topology_.endpoints[endpoints.end - 1].get_ranks().end};
}

int PatternGeometry::estimate_range_vectors(Range members) const {
  return is_canonical() ? count_canonical_nodes(get_ranks(members)) : 1;
}

std::vector<PatternGeometry::PartLoad> PatternGeometry::measure_parts(const std::vector<Range>& parts) const {
  std::vector<PartLoad> loads(parts.size());
  const auto add_run = [&](std::size_t part, Range endpoints) {
    const Range run = get_ranks(endpoints);
    loads[part].vectors += is_canonical() ? count_canonical_nodes(run) : 1;
    loads[part].prefixes += count_prefix_values(plan_, run);
  };
  if (members_.empty()) {
    for (std::size_t part = 0; part < parts.size(); ++part) add_run(part, parts[part]);
    return loads;
  }
  std::vector<std::size_t> member_parts;
  for (std::size_t part = 0; part < parts.size(); ++part) member_parts.resize(parts[part].end, part);
  for (int first = 0, end = 1; first < std::ssize(members_); ++end) {
    const std::size_t part = member_parts[members_[first]];
    if (end < std::ssize(members_) && member_parts[members_[end]] == part) continue;
    add_run(part, {first, end});
    first = end;
  }
  return loads;
}

std::vector<LevelGeometry> PatternGeometry::measure_levels(const std::vector<int>& radices) const {
  std::vector<LevelGeometry> levels;
  std::vector<Range> blocks{{0, member_count_}};
  std::vector<PartLoad> block_loads = measure_parts(blocks);
  for (const int radix : radices) {
    std::vector<Range> parts;
    parts.reserve(blocks.size() * radix);
    for (const Range members : blocks) {
      const Block block = make_block(members, radix);
      for (int part = 0; part < block.part_count; ++part) parts.push_back(block.get_part(part));
    }
    std::vector<PartLoad> part_loads = measure_parts(parts);
    LevelGeometry& level = levels.emplace_back(LevelGeometry{.radix = radix});
    for (std::size_t block = 0, part = 0; block < blocks.size(); ++block) {
      PartLoad sum;
      for (; part < parts.size() && parts[part].end <= blocks[block].end; ++part) {
        sum = {sum.vectors + part_loads[part].vectors, sum.prefixes + part_loads[part].prefixes};
        level.part_vectors = std::max(level.part_vectors, part_loads[part].vectors);
        level.part_prefixes = std::max(level.part_prefixes, part_loads[part].prefixes);
      }
      level.block_vectors = std::max(level.block_vectors, sum.vectors);
      level.block_prefixes = std::max(level.block_prefixes, sum.prefixes);
      level.fold_applications = std::max(level.fold_applications, sum.vectors - block_loads[block].vectors);
    }
    blocks = std::move(parts);
    block_loads = std::move(part_loads);
  }
  return levels;
}

const std::vector<LevelGeometry>& PatternGeometry::get_levels(int radix) {
  std::vector<LevelGeometry>& levels = levels_[radix];
  if (!levels.empty()) return levels;
  const std::vector<int> radices = choose_level_radices(member_count_, radix);
  if (is_canonical() || (plan_.payload == Payload::kCombined && !members_.empty())) {
    levels = measure_levels(radices);
  } else {
    const int prefixes = count_prefix_values(plan_, {1, 2});
    for (const int parts : radices) levels.push_back({parts, 1, parts, prefixes, parts * prefixes, parts - 1});
  }
  std::ranges::reverse(levels);
  return levels;
}

}  // namespace rankscan::plan
