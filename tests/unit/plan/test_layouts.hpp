// Topologies and call shapes for the plan tests.
#pragma once

#include <array>
#include <functional>
#include <utility>
#include <vector>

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

}  // namespace rankscan::plan
