// Topologies and call shapes for the plan tests.
#pragma once

#include <array>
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

// Eight affine maps.
inline CallShape make_shape(Collective collective, int root = 0) {
  return {.collective = collective, .root = root, .count = 8, .element_bytes = 128, .can_fail = true};
}

}  // namespace rankscan::plan
