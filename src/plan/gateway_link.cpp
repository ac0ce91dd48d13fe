#include "plan/gateway_link.hpp"

#include "plan/blocks.hpp"
#include "plan/collective_traits.hpp"

namespace rankscan::plan {
namespace {

// Key 0 can be the total of an in-place routine.
constexpr int kTotalKey = 1;

// The signals of kNetworkLane in the scan between an endpoint's lanes.
int count_lane_scan_signals(const Plan& plan, const EndpointLayout& layout) {
  const int lane_count = layout.lane_count;
  if (lane_count == 1 || plan.lane_shape == LaneShape::kCentral) return 0;
  if (plan.lane_shape == LaneShape::kFenwick) return count_fenwick_signals(layout);
  if (plan.lane_shape == LaneShape::kButterfly) return compute_ceil_log(plan.lane_radix, lane_count);
  return plan.lane_shape == LaneShape::kSklansky ? compute_ceil_log(2, lane_count) + 1 : 1;
}

}  // namespace

GatewayLink::GatewayLink(PartialAlgebra& algebra, const Topology& topology, const Plan& plan, int endpoint)
    : algebra_(algebra), topology_(topology), plan_(plan), endpoint_(endpoint) {
  if (plan.uses_gateways) peers_ = topology.list_linked_endpoints(endpoint);
}

Range GatewayLink::get_ranks(int endpoint) const { return topology_.endpoints[endpoint].get_ranks(); }

Range GatewayLink::get_total_ranks(int endpoint) const {
  return has_total_output(plan_, get_ranks(endpoint)) ? Range{0, topology_.get_rank_count()} : Range{};
}

int GatewayLink::find_prefix_key(int gateway, int endpoint) const {
  int key = kTotalKey + 1;
  for (int other = 0; other < endpoint; ++other) {
    if (topology_.endpoints[other].gateway == gateway) key += count_prefix_values(plan_, get_ranks(other));
  }
  return key;
}

int GatewayLink::get_end_key() const {
  if (!has_peers()) return 0;
  return is_attached() ? kTotalKey + algebra_.count_values(get_ranks(endpoint_))
                       : find_prefix_key(endpoint_, topology_.get_endpoint_count());
}

void GatewayLink::export_values(std::span<const Value> values, int key) {
  algebra_.get_builder().export_values(values, topology_.endpoints[endpoint_].get_rank_count(kNetworkLane) + key);
}

std::vector<Value> GatewayLink::import_values(int peer_index, int key, int value_count) {
  const int slot = topology_.endpoints[peers_[peer_index]].get_rank_count(kNetworkLane) + key;
  return algebra_.get_builder().refer_to_slots({get_peer_lane(peer_index), slot}, value_count);
}

void GatewayLink::await_exports() {
  for (int index = 0; index < std::ssize(peers_); ++index) {
    const EndpointLayout& peer = topology_.endpoints[peers_[index]];
    algebra_.get_builder().await(get_peer_lane(index), count_lane_scan_signals(plan_, peer) + 1);
  }
}

void GatewayLink::await_confirmations() {
  for (int index = 0; index < std::ssize(peers_); ++index) {
    const EndpointLayout& peer = topology_.endpoints[peers_[index]];
    // Before kPrepare come the scan between the lanes, this level, and the distribution to the lanes.
    const int compute_count = count_lane_scan_signals(plan_, peer) + (peer.lane_count > 1 ? 2 : 1);
    algebra_.get_builder().await(get_peer_lane(index), (plan_.has_compute ? compute_count : 0) + 1);
  }
}

ScanResult GatewayLink::exchange_with_gateway(LaneGroup& lanes, const Partial& endpoint_total) {
  std::vector<Value> values;
  algebra_.append_values(endpoint_total, values);
  export_values(values, kTotalKey);
  lanes.signal();
  await_exports();
  const Range ranks = get_ranks(endpoint_);
  const Range total_ranks = get_total_ranks(endpoint_);
  values = import_values(0, find_prefix_key(peers_.front(), endpoint_), count_prefix_values(plan_, ranks));
  return {.prefix = algebra_.assemble_prefix(ranks, values),
          .total = algebra_.assemble(total_ranks, import_values(0, kTotalKey, algebra_.count_values(total_ranks)))};
}

Runs GatewayLink::gather_totals() {
  await_exports();
  Runs totals;
  for (int index = 0; index < std::ssize(peers_); ++index) {
    const Range ranks = get_ranks(peers_[index]);
    totals.push_back(algebra_.assemble(ranks, import_values(index, kTotalKey, algebra_.count_values(ranks))));
  }
  return totals;
}

void GatewayLink::scatter_results(LaneGroup& lanes, const ScanResult& result) {
  if (!has_peers()) return;
  std::vector<Value> total;
  std::vector<Value> prefixes;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    if (total.empty() && !get_total_ranks(peers_[index]).is_empty()) algebra_.append_values(result.total, total);
    if (!result.attached_prefixes.empty()) {
      algebra_.append_prefix_values(result.attached_prefixes[index], get_ranks(peers_[index]), prefixes);
    }
  }
  export_values(total, kTotalKey);
  export_values(prefixes, kTotalKey + 1);
  lanes.signal();
}

}  // namespace rankscan::plan
