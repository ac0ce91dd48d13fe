// What a process remembers of the step loops that have ended on subgroups. Each subgroup is new after a restart, so its
// result log cannot tell whether the restarted rank is still in an earlier loop.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "base/loop_order.hpp"
#include "rankscan/status.hpp"

namespace rankscan::detail {

// Of a loop's digest and final carry.
struct ResultHashes {
  std::uint64_t reproducible = 0;  // Omits what can differ in a retry, such as a carry with unknown padding.
  std::uint64_t complete = 0;
};

// One for all connections, because the first connect() of a restarted rank pairs with any connect() of the others.
// A block is a call of run_with_recovery on the job's communicator.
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

  // For the job's calls. They need no lock. The first omits those with LoopState::is_in_internal_call.
  static void record_call_start(std::uint64_t sequence) {
    started_sequence_.store(sequence, std::memory_order_relaxed);
  }
  static void record_call_success(std::uint64_t sequence, bool is_internal) {
    std::atomic<std::uint64_t>& latest = is_internal ? internal_sequence_ : succeeded_sequence_;
    if (sequence > latest.load(std::memory_order_relaxed)) latest.store(sequence, std::memory_order_relaxed);
  }

  // These three lock `mutex`.
  void record_job_epoch(std::uint64_t job_recovery_count, bool is_recovery);
  void begin_block();
  // A block that ends with a transient failure is not final, because the program may call it again.
  void end_block(bool is_final);

  // The other members require a lock on `mutex`.
  void begin_split();
  void begin_loop(std::uint64_t argument_hash);
  void record_completed_loop(const CompletedSubgroupLoop& loop, const ResultHashes& result);
  [[nodiscard]] JobCallProgress get_job_calls() const;
  [[nodiscard]] bool is_in_block() const { return !block_positions_.empty(); }
  // The call after which the innermost block begins each attempt, or kMaxJobCallId outside blocks.
  [[nodiscard]] JobCallId get_retry_position() const { return is_in_block() ? block_positions_.back() : kMaxJobCallId; }
  // True if this epoch has completed loops, all of which an earlier attempt of the block had completed.
  [[nodiscard]] bool has_only_repeated_loops() const {
    return latest_loop_call_.recovery_count == recovery_count && new_result_recovery_count_ != recovery_count;
  }

  std::mutex mutex;
  std::uint64_t recovery_count = 0;                   // Of the job's communicator.
  std::optional<std::uint64_t> first_recovery_count;  // When this process first connected.
  // The first with each LoopKey::configuration and LoopState::member_hash. A hash of 0 stands for any members.
  std::map<std::pair<std::uint64_t, std::uint64_t>, EndedLoop> ended_loops;
  // The first with each configuration and members that has run all its steps.
  std::map<std::pair<std::uint64_t, std::uint64_t>, CompletedLoop> completed_loops;
  // A successful call and then a split() of the job have followed a loop of this attempt, and no loop has begun since.
  bool is_between_loops = false;
  // A member has closed a subgroup at the entry of a loop, since the latest outermost block ended or completed_loops
  // grew.
  bool has_retried_loop_entry = false;
  std::uint64_t ended_block_count = 0;
  bool has_ended_block_after_split = false;
  LoopOrder order;

 private:
  struct UnnamedLoop {
    std::uint64_t id = 0;
    JobCallId previous_call;  // Of its latest run.
  };

  [[nodiscard]] JobCallId get_latest_success() const;
  // True if a later call has succeeded, and no recover() of the job has followed `call`.
  [[nodiscard]] bool has_attempt_passed(const JobCallId& call) const;
  // A loop without a name gets the id of an earlier one only if it may be a retry of that loop.
  std::uint64_t assign_unnamed_id(const ResultHashes& result);

  static inline std::atomic<std::uint64_t> started_sequence_ = 0;
  static inline std::atomic<std::uint64_t> succeeded_sequence_ = 0;
  static inline std::atomic<std::uint64_t> internal_sequence_ = 0;
  JobCallId earlier_success_;  // The latest of earlier epochs.
  JobCallId attempt_start_;    // Follows the job's latest recover().
  // The latest started calls when the latest loop completed, and when the latest split() of the job began.
  JobCallId latest_loop_call_ = kMaxJobCallId;
  JobCallId latest_split_call_ = kMaxJobCallId;
  bool has_later_split_ = false;  // Outside blocks, the program is on its way to a loop that may equal the latest.
  std::uint64_t latest_argument_hash_ = 0;
  std::map<std::uint64_t, UnnamedLoop> unnamed_loops_;  // Those that the program may retry, by a hash of the result.
  std::uint64_t latest_unnamed_hash_ = 0;
  std::uint64_t unnamed_loop_count_ = 0;
  std::vector<JobCallId> block_positions_;  // The latest successful call before each open block.
  std::set<std::uint64_t> block_results_;   // ResultHashes::reproducible of the loops in the open blocks.
  std::optional<std::uint64_t> new_result_recovery_count_;  // When that set last grew.
};

// `cause` follows "rank N ".
Status make_sequence_error(int restarted_rank, std::string_view cause);

}  // namespace rankscan::detail
