// What the hosts of a replay must agree on before they read any input, because each sees only its own directory.
#pragma once

#include "rankscan/tasks.hpp"
#include "replay/config.hpp"
#include "replay/worker/replay_monitor.hpp"

namespace rankscan::replay {

struct JobPlan {
  // Of the resumed run, or of this job's earlier steps if all its ranks have restarted. Otherwise 0.
  std::uint64_t step_count = 0;
  FingerprintAlias fingerprint_alias{};
  // Each is 1 if it holds on any host.
  std::uint64_t has_run = 0;
  std::uint64_t has_event_set = 0;
  std::uint64_t is_resumed = 0;
  std::uint64_t is_verified = 0;
};

// Collective, and a stage, so a host that joins later gets the same plan. Throws Error.
[[nodiscard]] JobPlan agree_on_plan(Communicator& communicator, const ReplayConfig& config,
                                    const ReplayProgress& progress);

}  // namespace rankscan::replay
