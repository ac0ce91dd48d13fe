// The level between the endpoints of one host, in a plan that uses gateways.
//
// The network lane of an attached endpoint exports its total and signals. The gateway's network lane takes all totals
// of the host to the network, exports the attached endpoints' prefixes and the total, and signals. Without attached
// endpoints, the level has no instructions.
#pragma once

#include <vector>

#include "plan/generators/generators.hpp"

namespace rankscan::plan {

class GatewayLink {
 public:
  GatewayLink(PartialAlgebra& algebra, const Topology& topology, const Plan& plan, int endpoint);

  // If so, every lane of the endpoint signals once for this level.
  [[nodiscard]] bool has_peers() const { return !peers_.empty(); }
  [[nodiscard]] bool is_attached() const { return has_peers() && topology_.endpoints[endpoint_].is_attached(); }
  // The first key of the endpoint's LaneGroup that this level leaves free.
  [[nodiscard]] int get_end_key() const;

  // For the network lane of an attached endpoint.
  ScanResult exchange_with_gateway(LaneGroup& lanes, const Partial& endpoint_total);
  // For that of a gateway. The totals are in rank order.
  Runs gather_totals();
  void scatter_results(LaneGroup& lanes, const ScanResult& result);

  // Blocks until the network lane of each peer has made its first signal after kPrepare.
  void await_confirmations();

 private:
  [[nodiscard]] Range get_ranks(int endpoint) const;
  // Empty unless `endpoint` has the total as an output.
  [[nodiscard]] Range get_total_ranks(int endpoint) const;
  // Where `gateway` exports the prefix of `endpoint`.
  [[nodiscard]] int find_prefix_key(int gateway, int endpoint) const;
  [[nodiscard]] int get_peer_lane(int peer_index) const {
    return topology_.endpoints[endpoint_].lane_count + peer_index;
  }
  void export_values(std::span<const Value> values, int key);
  std::vector<Value> import_values(int peer_index, int key, int value_count);
  void await_exports();

  PartialAlgebra& algebra_;
  const Topology& topology_;
  const Plan& plan_;
  int endpoint_;
  std::vector<int> peers_;
};

}  // namespace rankscan::plan
