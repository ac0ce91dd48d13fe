#include "protocol/policy/execution_peers.hpp"

namespace rankscan::protocol {

std::set<int> list_execution_peers(const SharedRegion& region) {
  const plan::Topology topology = region.get_topology();
  std::set<int> hosts;
  for (int endpoint = 0; endpoint < topology.get_endpoint_count(); ++endpoint) {
    if (!region.is_local(endpoint)) continue;
    const LaneView lane = region.get_lane(endpoint, plan::kNetworkLane);
    for (int entry = 0; entry < kEntryCount; ++entry) {
      const auto execution = lane.read_descriptor(entry, lane.entries[entry].started_execution.load());
      if (!execution) continue;
      const plan::LaneRoutine routine =
          plan::build_lane_routine(topology, execution->plan, execution->variant, endpoint, plan::kNetworkLane);
      for (const plan::Instruction& instruction : routine.instructions) {
        if (instruction.opcode == plan::Opcode::kSend || instruction.opcode == plan::Opcode::kReceive) {
          hosts.insert(topology.endpoints[instruction.peer].host);
        }
      }
    }
  }
  return hosts;
}

}  // namespace rankscan::protocol
