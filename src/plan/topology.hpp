// Where the ranks of a communicator run.
//
// An endpoint is a run of consecutive ranks on one host; endpoints exchange messages through sockets. A lane is a run
// of an endpoint's ranks that share a core; lanes exchange values through shared memory. One rank of a lane executes
// the lane's program for all of them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace rankscan::plan {

struct EndpointLayout {
  int first_rank = 0;
  int rank_count = 1;
  int lane_count = 1;  // From 1 to rank_count.
  int host = 0;

  // Valid for lane == lane_count too, which gives the end of the endpoint.
  [[nodiscard]] int get_first_rank(int lane) const {
    return first_rank + static_cast<int>(std::int64_t{lane} * rank_count / lane_count);
  }
  [[nodiscard]] int get_rank_count(int lane) const { return get_first_rank(lane + 1) - get_first_rank(lane); }
  [[nodiscard]] int find_lane(int rank) const {
    return static_cast<int>((std::int64_t{rank - first_rank + 1} * lane_count - 1) / rank_count);
  }
};

// A non-owning view. The endpoints are in rank order and cover all ranks.
struct Topology {
  std::span<const EndpointLayout> endpoints;

  [[nodiscard]] int get_endpoint_count() const { return static_cast<int>(endpoints.size()); }
  [[nodiscard]] int get_rank_count() const { return endpoints.back().first_rank + endpoints.back().rank_count; }
  [[nodiscard]] int find_endpoint(int rank) const {
    const auto next = std::upper_bound(endpoints.begin(), endpoints.end(), rank,
                                       [](int value, const EndpointLayout& other) { return value < other.first_rank; });
    return static_cast<int>(next - endpoints.begin()) - 1;
  }
};

}  // namespace rankscan::plan
