// What a process remembers of the step loops that have ended on the subgroups of one job. Each subgroup is new after a
// restart, so its result log cannot tell whether the restarted rank is still in an earlier loop.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>

namespace rankscan::detail {

struct SubgroupLoopHistory {
  struct EndedLoop {
    std::uint64_t call_hash = 0;    // Of this rank's arguments.
    std::uint64_t block_count = 0;  // Its value when the loop ended.
  };

  bool is_restarted = false;                       // This process has joined the job in a recovery.
  std::atomic<std::uint64_t> block_count = 0;      // The calls of run_with_recovery on the job that have returned.
  std::mutex mutex;                                // Guards the following.
  std::map<std::uint64_t, EndedLoop> ended_loops;  // The first with each LoopKey::configuration.
};

}  // namespace rankscan::detail
