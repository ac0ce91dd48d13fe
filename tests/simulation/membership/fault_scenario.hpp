// Whole jobs under faults. Each function throws at the first violated property.
#pragma once

#include "simulated_job.hpp"

namespace rankscan::protocol {

struct ScenarioCounts {
  std::uint64_t fault_count = 0;
  std::uint64_t epoch_count = 0;
  std::uint64_t takeover_count = 0;
  std::uint64_t job_count = 0;
  // Each of these three is 0 or 1 for one scenario.
  std::uint64_t majority_count = 0;  // The job continued before the lasting faults were repaired.
  std::uint64_t forced_job_count = 0;
  std::uint64_t stateless_restart_count = 0;
};

// From this seed on, the job is a step loop with the default timeout, and its failure detectors are wrong at random.
inline constexpr std::uint64_t kFirstSupervisedSeed = 1'000'000'000;

// The seed draws the job, the network and the faults. Safety is checked throughout. A connected majority must continue
// while faults last, and all hosts once they are repaired. check_job_ending follows. A `host_count` of 0 is drawn too.
// With `has_stages`, the program has Relocation::kAllowed instead of --takeover-after, and asks for idle hosts.
ScenarioCounts run_fault_scenario(std::uint64_t seed, int host_count = 0, bool is_traced = false,
                                  bool has_stages = false);

struct TakeoverCost {
  Nanoseconds start_ns = 0;     // From the launch to the first call.
  Nanoseconds recovery_ns = 0;  // From the loss to the next call.
  std::size_t max_peer_count = 0;
  std::size_t max_datagram_count = 0;  // That one host sent during the recovery.
};

// Destroys `lost_host_ids` in a replay with default options on kCloudNetwork.
TakeoverCost measure_takeover(int host_count, const std::vector<int>& lost_host_ids, Nanoseconds path_setup_ns = 0);

}  // namespace rankscan::protocol
