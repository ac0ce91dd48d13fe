// What a process remembers of the step loops that have ended on subgroups. Each subgroup is new after a restart, so its
// result log cannot tell whether the restarted rank is still in an earlier loop.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include "base/block_history.hpp"

namespace rankscan::detail {

// One for all connections, because the first connect() of a restarted rank pairs with any connect() of the others.
struct SubgroupLoopHistory {
  struct EndedLoop {
    std::uint64_t call_hash = 0;  // Of this rank's arguments.
    // The values of the history's fields when the loop ended.
    std::uint64_t block_count = 0;
    std::uint64_t recovery_count = 0;
  };

  struct CompletedLoop {
    std::uint64_t call_hash = 0;
    std::uint64_t result_hash = 0;
    std::uint64_t recovery_count = 0;
    bool has_successor = false;  // A loop with equal arguments has begun without a failure, so it was no retry.
  };

  static SubgroupLoopHistory& get_instance() {
    static auto& history = *new SubgroupLoopHistory;  // A loop may run in an exit handler.
    return history;
  }

  void record_job_epoch(std::uint64_t job_recovery_count) {
    const std::lock_guard lock(mutex);
    recovery_count = job_recovery_count;
    first_recovery_count = first_recovery_count.value_or(job_recovery_count);
    blocks.record_job_epoch();
  }

  void begin_block() {
    const std::lock_guard lock(mutex);
    blocks.begin_block();
  }

  std::optional<BlockComparison> end_block(bool is_final) {
    const std::lock_guard lock(mutex);
    return blocks.end_block(is_final);
  }

  std::vector<BlockFingerprint> list_fingerprints(int rank, int rank_count) {
    const std::lock_guard lock(mutex);
    return blocks.list_fingerprints(rank, rank_count, first_recovery_count.value_or(0) > 0);
  }

  void record_split(int rank, std::vector<BlockFingerprint> fingerprints, const std::vector<int>& colors) {
    const std::lock_guard lock(mutex);
    blocks.record_split(rank, std::move(fingerprints), colors);
  }

  std::mutex mutex;
  std::uint64_t recovery_count = 0;                   // Of the job's communicator.
  std::optional<std::uint64_t> first_recovery_count;  // When this process first connected.
  // The first with each LoopKey::configuration and LoopState::member_hash. A hash of 0 stands for any members.
  std::map<std::pair<std::uint64_t, std::uint64_t>, EndedLoop> ended_loops;
  // The first with each configuration and members that has run all its steps.
  std::map<std::pair<std::uint64_t, std::uint64_t>, CompletedLoop> completed_loops;
  BlockHistory blocks;
};

}  // namespace rankscan::detail
