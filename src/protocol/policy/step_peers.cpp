#include "protocol/policy/step_peers.hpp"

namespace rankscan::protocol {

std::set<int> list_step_peers(const SharedRegion& region) {
  const plan::Topology topology = region.get_topology();
  std::set<int> hosts;
  for (int endpoint = 0; endpoint < topology.get_endpoint_count(); ++endpoint) {
    if (!region.is_local(endpoint)) continue;
    const LaneView lane = region.get_lane(endpoint, plan::kNetworkLane);
    for (int entry = 0; entry < kEntryCount; ++entry) {
      const auto step = lane.read_descriptor(entry, lane.entries[entry].started_step.load());
      if (!step) continue;
      const plan::LaneProgram program =
          plan::build_lane_program(topology, step->plan, step->variant, endpoint, plan::kNetworkLane);
      for (const plan::Instruction& instruction : program.instructions) {
        if (instruction.opcode == plan::Opcode::kSend || instruction.opcode == plan::Opcode::kReceive) {
          hosts.insert(topology.endpoints[instruction.peer].host);
        }
      }
    }
  }
  return hosts;
}

}  // namespace rankscan::protocol
