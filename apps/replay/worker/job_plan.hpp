// What the hosts of a replay must agree on before they read any input, because each sees only its own directory.
#pragma once

#include <tuple>
#include <vector>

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
  // Of the stored run that has given step_count, if the job uses that count. Its host may lose its ranks before the
  // step loop compares the directories, so every rank must compare this once it knows the events.
  std::vector<std::byte> stored_identity{};
  // The StoredRun::event_identity_hash of all hosts, if any has the run of an earlier job.
  std::uint64_t kept_identity_hash = 0;

  static auto get_fields(auto& self) {
    return std::tie(self.step_count, self.fingerprint_alias, self.has_run, self.has_event_set, self.is_resumed,
                    self.is_verified, self.stored_identity, self.kept_identity_hash);
  }
};

// Collective, and a stage, so a host that joins later gets the same plan. Throws Error.
[[nodiscard]] JobPlan agree_on_plan(Communicator& communicator, const ReplayConfig& config,
                                    const ReplayProgress& progress);

}  // namespace rankscan::replay
