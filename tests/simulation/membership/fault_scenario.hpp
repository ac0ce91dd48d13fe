// Whole jobs under faults. Each function throws at the first violated property.
#pragma once

#include "simulated_job.hpp"

namespace rankscan::protocol {

struct ScenarioCounts {
  std::uint64_t fault_count = 0;
  std::uint64_t epoch_count = 0;
  std::uint64_t takeover_count = 0;
};

// The seed draws the job, the network and the faults. Safety is checked throughout. After the faults have ended the job
// must complete a call, and all its agents must exit with status 0. A `host_count` of 0 is drawn too.
ScenarioCounts run_fault_scenario(std::uint64_t seed, int host_count = 0, bool is_traced = false);

struct TakeoverCost {
  Nanoseconds start_ns = 0;     // From the launch to the first call.
  Nanoseconds recovery_ns = 0;  // From the loss to the next call.
  std::size_t max_peer_count = 0;
  std::size_t max_datagram_count = 0;  // That one host sent during the recovery.
};

// Destroys `lost_host_ids` in a replay with default options on kCloudNetwork.
TakeoverCost measure_takeover(int host_count, const std::vector<int>& lost_host_ids, Nanoseconds path_setup_ns = 0);

}  // namespace rankscan::protocol
