// What a process remembers of the step loops that have ended on subgroups. Each subgroup is new after a restart, so its
// result log cannot tell whether the restarted rank is still in an earlier loop.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string_view>
#include <utility>

#include "base/block_history.hpp"
#include "rankscan/status.hpp"

namespace rankscan {
class Communicator;
}  // namespace rankscan

namespace rankscan::detail {

// Of a loop's digest and final carry.
struct ResultHashes {
  std::uint64_t reproducible = 0;  // Omits what can differ in a retry, such as a carry with unknown padding.
  std::uint64_t complete = 0;
};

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
    ResultHashes result;
    std::uint64_t recovery_count = 0;
    // Outside run_with_recovery, a loop with equal arguments has begun without a failure, so it was no retry.
    bool has_successor = false;
    // The same inside run_with_recovery, or a failure has interrupted the program on its way to another loop.
    bool may_have_successor = false;
  };

  static SubgroupLoopHistory& get_instance() {
    static auto& history = *new SubgroupLoopHistory;  // A loop may run in an exit handler.
    return history;
  }

  void record_job_epoch(std::uint64_t job_recovery_count, bool is_recovery) {
    const std::lock_guard lock(mutex);
    if (std::exchange(is_between_loops, false)) {
      for (auto& [key, loop] : completed_loops) loop.may_have_successor = true;
    }
    if (is_recovery) has_loop_since_recovery = false;
    recovery_count = job_recovery_count;
    first_recovery_count = first_recovery_count.value_or(job_recovery_count);
    blocks.record_job_epoch(is_recovery);
    has_blocked_request.store(false, std::memory_order_relaxed);
  }

  void record_subgroup_call() {
    if (!has_blocked_request.load(std::memory_order_relaxed)) return;
    const std::lock_guard lock(mutex);
    blocks.record_delayed_call();
  }

  void begin_block() {
    const std::lock_guard lock(mutex);
    blocks.begin_block();
  }

  void end_block(bool is_final) {
    const std::lock_guard lock(mutex);
    blocks.end_block(is_final);
  }

  void record_call_after_split() {
    const std::lock_guard lock(mutex);
    blocks.record_call_after_split();
  }

  // Returns this rank's input to a split() of the job.
  std::vector<BlockFingerprint> begin_split(int rank, int rank_count) {
    const std::lock_guard lock(mutex);
    is_between_loops = has_loop_since_recovery;
    blocks.begin_split();
    return blocks.list_fingerprints(rank, rank_count, first_recovery_count.value_or(0) > 0);
  }

  // Returns false inside run_with_recovery, and true if the job's next call ends the block.
  bool record_split(int rank, std::vector<BlockFingerprint> fingerprints, const std::vector<int>& colors) {
    const std::lock_guard lock(mutex);
    blocks.record_split(rank, std::move(fingerprints), colors);
    return !blocks.is_in_block();
  }

  std::mutex mutex;
  std::uint64_t recovery_count = 0;                   // Of the job's communicator.
  std::optional<std::uint64_t> first_recovery_count;  // When this process first connected.
  // The first with each LoopKey::configuration and LoopState::member_hash. A hash of 0 stands for any members.
  std::map<std::pair<std::uint64_t, std::uint64_t>, EndedLoop> ended_loops;
  // The first with each configuration and members that has run all its steps.
  std::map<std::pair<std::uint64_t, std::uint64_t>, CompletedLoop> completed_loops;
  bool has_loop_since_recovery = false;  // One has completed since the job's latest recover().
  bool is_between_loops = false;         // A split() of the job has followed that, and no loop has begun since.
  BlockHistory blocks;
  // A nonblocking call's check_restarted_subgroups has failed in this epoch.
  std::atomic<bool> has_blocked_request = false;
};

// `cause` follows "rank N ".
Status make_sequence_error(int restarted_rank, std::string_view cause);

// Collective, at the end of a block. Fails `job` with the returned kInvalidArgument if a subgroup of restarted ranks
// may have repeated an earlier block. If a fault interrupts the check, the next call returns that failure.
// `is_request` is true if the check delays a nonblocking call.
Status check_restarted_subgroups(Communicator& job, bool is_request = false);

}  // namespace rankscan::detail
