// Numbers the executions, and decides their entries of shared memory and where barriers are needed. It sees only the
// calls and their plans, never when an execution finishes, so all ranks decide alike.
#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "base/assert.hpp"
#include "protocol/engine/commit_rule.hpp"
#include "protocol/shared_region/shared_state.hpp"
#include "protocol/shared_region/working_set.hpp"

namespace rankscan::protocol {

class ExecutionSequencer {
 public:
  [[nodiscard]] ExecutionIndex get_last_execution() const { return last_execution_; }

  // The execution that a rank must have finished before it appends one with at most `max_depth` executions in flight.
  [[nodiscard]] ExecutionIndex get_predecessor(int max_depth) const {
    return last_execution_ - std::min<ExecutionIndex>(last_execution_ - fence_execution_, max_depth - 1);
  }

  // Later executions overlap none of the executions so far.
  void add_fence() { fence_execution_ = last_execution_; }

  [[nodiscard]] bool has_free_entries(int max_depth, int entry_count) const {
    const ExecutionIndex released_execution = find_released_execution(get_predecessor(max_depth));
    for (const ExecutionIndex execution : std::span(entry_executions_).first(kOrdinaryEntryCount)) {
      if (execution <= released_execution && --entry_count == 0) return true;
    }
    return false;
  }

  // Requires a free entry. It takes the lowest, so that synchronizing executions cycle through few entries, which stay
  // in the cache.
  ExecutionPosition append_execution(const plan::Plan& plan, int max_depth, bool uses_lane_entry = false) {
    fence_execution_ = get_predecessor(max_depth);
    const ExecutionIndex released_execution = find_released_execution(fence_execution_);
    ExecutionPosition position{.execution = last_execution_ + 1,
                               .depth = static_cast<int>(last_execution_ + 1 - fence_execution_),
                               .entry = uses_lane_entry ? kOrdinaryEntryCount : 0};
    RANKSCAN_ASSERT(position.depth <= plan::kMaxPipelineDepth);
    while (entry_executions_[position.entry] > released_execution) {
      ++position.entry;
      RANKSCAN_ASSERT(position.entry < (uses_lane_entry ? kEntryCount : kOrdinaryEntryCount));
    }
    entry_executions_[position.entry] = position.execution;
    if (max_depth > 1) earlier_released_executions_[last_execution_ % plan::kMaxPipelineDepth] = released_execution_;
    last_execution_ = position.execution;
    released_execution_ = std::max(released_execution_, get_released_execution(plan, position));
    committed_execution_ =
        std::max(committed_execution_, get_committed_execution(plan, position, Completion::kByBarrier));
    return position;
  }

  // The caller waits for the commit of `execution` before it starts another call.
  void await_commit(ExecutionIndex execution) { awaited_execution_ = std::max(awaited_execution_, execution); }
  void request_barrier() { await_commit(last_execution_ + 1); }
  // If true, the next execution must be a barrier, which commits itself and all earlier executions.
  [[nodiscard]] bool needs_barrier() const { return awaited_execution_ > committed_execution_; }

  void list_working_set(WorkingSet& working_set) const {
    working_set.add_members(last_execution_, entry_executions_[2]);
  }

 private:
  // What a rank that has finished the executions up to `predecessor` knows every rank to have finished.
  [[nodiscard]] ExecutionIndex find_released_execution(ExecutionIndex predecessor) const {
    return predecessor == last_execution_ ? released_execution_
                                          : earlier_released_executions_[predecessor % plan::kMaxPipelineDepth];
  }

  ExecutionIndex last_execution_ = 0;
  ExecutionIndex fence_execution_ = 0;  // The least predecessor of any later execution.
  // What the executions up to last_execution_ will have released and committed once they have finished.
  ExecutionIndex released_execution_ = 0;
  ExecutionIndex committed_execution_ = 0;
  ExecutionIndex awaited_execution_ = 0;
  std::array<ExecutionIndex, kEntryCount> entry_executions_{};  // The latest execution of each entry.
  // released_execution_ as of each execution from fence_execution_.
  std::array<ExecutionIndex, plan::kMaxPipelineDepth> earlier_released_executions_{};
};

}  // namespace rankscan::protocol
