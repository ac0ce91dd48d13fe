// What a process remembers of the step loops that have ended on subgroups. Each subgroup is new after a restart, so its
// result log cannot tell whether the restarted rank is still in an earlier loop.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

namespace rankscan::detail {

// One for all connections, because the first connect() of a restarted rank pairs with any connect() of the others.
struct SubgroupLoopHistory {
  struct EndedLoop {
    std::uint64_t call_hash = 0;  // Of this rank's arguments.
    // The values of the history's fields when the loop ended.
    std::uint64_t block_count = 0;
    std::uint64_t recovery_count = 0;
  };

  static SubgroupLoopHistory& get_instance() {
    static auto& history = *new SubgroupLoopHistory;  // A loop may run in an exit handler.
    return history;
  }

  void record_job_epoch(std::uint64_t job_recovery_count) {
    const std::lock_guard lock(mutex);
    recovery_count = job_recovery_count;
    first_recovery_count = first_recovery_count.value_or(job_recovery_count);
  }

  void record_block_end() {
    const std::lock_guard lock(mutex);
    ++block_count;
  }

  std::mutex mutex;
  std::uint64_t recovery_count = 0;                   // Of the job's communicator.
  std::optional<std::uint64_t> first_recovery_count;  // When this process first connected.
  std::uint64_t block_count = 0;                      // The calls of run_with_recovery on the job that have returned.
  std::map<std::uint64_t, EndedLoop> ended_loops;     // The first with each LoopKey::configuration.
};

}  // namespace rankscan::detail
