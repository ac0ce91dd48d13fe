// Topologies and call shapes for the plan tests.
#pragma once

#include <array>
#include <functional>
#include <utility>
#include <vector>

#include "base/rank_placement.hpp"
#include "plan/planner.hpp"

namespace rankscan::plan {

inline constexpr std::array kCollectives{Collective::kExclusiveScan, Collective::kExclusiveScanWithTotal,
                                         Collective::kInclusiveScan, Collective::kReduce,
                                         Collective::kAllReduce,     Collective::kBroadcast,
                                         Collective::kBarrier};

// Takes the rank count and the lane count of each endpoint.
inline std::vector<EndpointLayout> make_layouts(const std::vector<std::pair<int, int>>& sizes) {
  std::vector<EndpointLayout> layouts;
  int first_rank = 0;
  for (const auto& [rank_count, lane_count] : sizes) {
    layouts.push_back({first_rank, rank_count, lane_count, static_cast<int>(layouts.size())});
    first_rank += rank_count;
  }
  return layouts;
}

inline std::vector<EndpointLayout> make_flat_layouts(int rank_count) {
  return make_layouts(std::vector<std::pair<int, int>>(rank_count, {1, 1}));
}

// Takes the host of each rank. Every host has two cores.
inline std::vector<EndpointLayout> make_placed_layouts(int rank_count, const std::function<int(int)>& get_host) {
  std::vector<EndpointLayout> layouts;
  for (int rank = 0; rank < rank_count; ++rank) {
    if (layouts.empty() || layouts.back().host != get_host(rank)) layouts.push_back({rank, 0, 1, get_host(rank)});
    layouts.back().lane_count = std::min(2, ++layouts.back().rank_count);
  }
  assign_gateways(layouts);
  return layouts;
}

// Eight affine maps.
inline CallShape make_shape(Collective collective, int root = 0) {
  return {.collective = collective, .root = root, .count = 8, .element_bytes = 128, .can_fail = true};
}

inline constexpr CostParameters kMachineCosts{
    .latency_ns = 8e5, .message_overhead_ns = 1.5e5, .byte_ns = 4, .load_factor = 2, .receive_buffer_bytes = 8 << 20};

inline CallShape make_batch_shape(std::uint64_t step_count, bool is_exact = true) {
  return {.collective = Collective::kExclusiveScanWithTotal,
          .commit = Commit::kDeferred,
          .count = step_count,
          .element_bytes = 1088,
          .is_exact = is_exact,
          .is_batch = true,
          .concurrency = step_count > 1 ? 2 : 1};
}

inline std::vector<EndpointLayout> make_block_layouts(int rank_count, int host_count) {
  return make_placed_layouts(rank_count, [&](int rank) { return find_block(rank_count, host_count, rank); });
}

// Hosts 8 to 15 of 64 are lost.
inline std::vector<EndpointLayout> make_takeover_layouts(int rank_count) {
  return make_placed_layouts(rank_count, [&](int rank) {
    const int host = find_block(rank_count, 64, rank);
    return host / 8 == 1 ? get_default_backup_host(rank_count, 64, rank) : host;
  });
}

}  // namespace rankscan::plan
