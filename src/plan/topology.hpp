// Where the ranks of a communicator run.
//
// An endpoint is a run of consecutive ranks on one host; endpoints exchange messages through sockets. A lane is a run
// of an endpoint's ranks that share a core; lanes exchange values through shared memory. One rank of a lane executes
// the lane's routine for all of them.
//
// If a host's ranks are not consecutive, it has several endpoints. The largest is its gateway, and the others are
// attached to it: they can exchange values with it through shared memory, and leave the network to it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "plan/range.hpp"

namespace rankscan::plan {

struct EndpointLayout {
  static constexpr int kNoGateway = -1;

  int first_rank = 0;
  int rank_count = 1;
  int lane_count = 1;  // From 1 to rank_count.
  int host = 0;
  int gateway = kNoGateway;  // The endpoint that this one is attached to.

  // Those that are serialized. Each host derives `gateway` itself.
  static auto get_fields(auto& self) { return std::tie(self.first_rank, self.rank_count, self.lane_count, self.host); }

  [[nodiscard]] bool is_attached() const { return gateway != kNoGateway; }
  [[nodiscard]] Range get_ranks() const { return {first_rank, first_rank + rank_count}; }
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

  // An endpoint that is not attached is its own gateway.
  [[nodiscard]] int get_gateway(int endpoint) const {
    return endpoints[endpoint].is_attached() ? endpoints[endpoint].gateway : endpoint;
  }
  [[nodiscard]] bool has_attached_endpoints() const {
    return std::ranges::any_of(endpoints, &EndpointLayout::is_attached);
  }
  [[nodiscard]] std::vector<int> list_gateways() const;
  // The gateway of an attached endpoint, or the endpoints that are attached to a gateway. In the routines of
  // `endpoint`, their network lanes have the lane indices that follow its own.
  [[nodiscard]] std::vector<int> list_linked_endpoints(int endpoint) const;
};

// Sets every EndpointLayout::gateway from the hosts. A `--flat` job omits it, so that all ranks use sockets.
void assign_gateways(std::span<EndpointLayout> endpoints);

}  // namespace rankscan::plan
