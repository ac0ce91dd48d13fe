// Direct messages between the endpoints that have sources and those that have destinations.
//
// Invariant: after its last kReceive, the network lane has every piece for its endpoint, and depends on the start of
// every lane.
//
// - All-gather and all-to-all take 1 round of h - 1 ports.
// - Gather and scatter take 2 rounds and 2(h - 1) messages: to the root's endpoint, and back. One of them has no
// pieces.
#include "plan/generators/exchange.hpp"

namespace rankscan::plan {
namespace {

constexpr int kNetworkPipelineDepth = 4;
constexpr int kLocalPipelineDepth = 2;  // More segments would only evict each other from the caches.

// Each endpoint begins with another peer, and receives in the order in which its peers send.
void add_messages_for_all_peers(LaneRoutine& routine, Opcode opcode, int round, int endpoint, int endpoint_count) {
  for (int distance = 1; distance < endpoint_count; ++distance) {
    const int offset = opcode == Opcode::kSend ? distance : endpoint_count - distance;
    routine.instructions.push_back({.opcode = opcode, .peer = (endpoint + offset) % endpoint_count, .round = round});
  }
}

void add_messages(LaneRoutine& routine, const Topology& topology, const Plan& plan, int endpoint) {
  const int endpoint_count = topology.get_endpoint_count();
  const int root_endpoint = topology.find_endpoint(plan.root);
  if (plan.algorithm != Algorithm::kStar) {
    add_messages_for_all_peers(routine, Opcode::kSend, 0, endpoint, endpoint_count);
    add_messages_for_all_peers(routine, Opcode::kReceive, 0, endpoint, endpoint_count);
  } else if (endpoint == root_endpoint) {
    add_messages_for_all_peers(routine, Opcode::kReceive, 0, endpoint, endpoint_count);
    add_messages_for_all_peers(routine, Opcode::kSend, 1, endpoint, endpoint_count);
  } else {
    routine.instructions.push_back({.opcode = Opcode::kSend, .peer = root_endpoint, .round = 0});
    routine.instructions.push_back({.opcode = Opcode::kReceive, .peer = root_endpoint, .round = 1});
  }
}

}  // namespace

ExchangeRoles::ExchangeRoles(Collective collective, int root, int rank_count)
    : sources(collective == Collective::kScatter ? Range{root, root + 1} : Range{0, rank_count}),
      destinations(collective == Collective::kGather ? Range{root, root + 1} : Range{0, rank_count}),
      is_block_shared(collective == Collective::kAllGather) {}

Plan choose_exchange_plan(const Topology& topology, Collective collective, int root) {
  return {.algorithm = has_root(collective) ? Algorithm::kStar : Algorithm::kButterfly,
          .collective = collective,
          .root = root,
          .is_synchronizing = true,
          .is_pipelined = true,
          .pipeline_depth = topology.get_endpoint_count() > 1 ? kNetworkPipelineDepth : kLocalPipelineDepth,
          .synchronizes_compute = true,
          .radix = topology.get_endpoint_count()};
}

LaneRoutine build_exchange_routine(const Topology& topology, const Plan& plan, int endpoint, int lane) {
  LaneRoutine routine;
  if (lane != kNetworkLane) {
    routine.instructions = {{.opcode = Opcode::kSignal},
                            {.opcode = Opcode::kAwait, .peer = kNetworkLane, .signal_count = 1}};
    return routine;
  }
  const int lane_count = topology.endpoints[endpoint].lane_count;
  for (int peer = 1; peer < lane_count; ++peer) {
    routine.instructions.push_back({.opcode = Opcode::kAwait, .peer = peer, .signal_count = 1});
  }
  routine.instructions.push_back({.opcode = Opcode::kRoute});
  add_messages(routine, topology, plan, endpoint);
  if (lane_count > 1) routine.instructions.push_back({.opcode = Opcode::kSignal});
  return routine;
}

}  // namespace rankscan::plan
