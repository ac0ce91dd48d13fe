// Numbers the steps, and decides their entries of shared memory and where barriers are needed. It sees only the calls
// and their plans, never when a step finishes, so all ranks decide alike.
#pragma once

#include <algorithm>
#include <array>

#include "base/assert.hpp"
#include "protocol/engine/commit_rule.hpp"
#include "protocol/shared_region/shared_state.hpp"
#include "protocol/shared_region/working_set.hpp"

namespace rankscan::protocol {

class StepSequencer {
 public:
  [[nodiscard]] Step get_last_step() const { return last_step_; }

  // The step that a rank must have finished before it appends one with at most `max_depth` steps in flight.
  [[nodiscard]] Step get_predecessor(int max_depth) const {
    return last_step_ - std::min<Step>(last_step_ - fence_step_, max_depth - 1);
  }

  // Later steps overlap none of the steps so far.
  void add_fence() { fence_step_ = last_step_; }

  [[nodiscard]] bool has_free_entries(int max_depth, int entry_count) const {
    const Step released_step = find_released_step(get_predecessor(max_depth));
    for (const Step step : entry_steps_) {
      if (step <= released_step && --entry_count == 0) return true;
    }
    return false;
  }

  // Requires a free entry. It takes the lowest, so that synchronizing steps cycle through few entries, which stay in
  // the cache.
  StepPosition append_step(const plan::Plan& plan, int max_depth) {
    fence_step_ = get_predecessor(max_depth);
    const Step released_step = find_released_step(fence_step_);
    StepPosition position{.step = last_step_ + 1, .depth = static_cast<int>(last_step_ + 1 - fence_step_)};
    RANKSCAN_ASSERT(position.depth <= plan::kMaxWindow);
    while (entry_steps_[position.entry] > released_step) {
      ++position.entry;
      RANKSCAN_ASSERT(position.entry < kEntryCount);
    }
    entry_steps_[position.entry] = position.step;
    if (max_depth > 1) earlier_released_steps_[last_step_ % plan::kMaxWindow] = released_step_;
    last_step_ = position.step;
    released_step_ = std::max(released_step_, get_released_step(plan, position));
    committed_step_ = std::max(committed_step_, get_committed_step(plan, position, Completion::kByBarrier));
    return position;
  }

  // The caller waits for the commit of `step` before it starts another call.
  void await_commit(Step step) { awaited_step_ = std::max(awaited_step_, step); }
  void request_barrier() { await_commit(last_step_ + 1); }
  // If true, the next step must be a barrier, which commits itself and all earlier steps.
  [[nodiscard]] bool needs_barrier() const { return awaited_step_ > committed_step_; }

  void list_working_set(WorkingSet& working_set) const { working_set.add_members(last_step_, entry_steps_[2]); }

 private:
  // What a rank that has finished the steps up to `predecessor` knows every rank to have finished.
  [[nodiscard]] Step find_released_step(Step predecessor) const {
    return predecessor == last_step_ ? released_step_ : earlier_released_steps_[predecessor % plan::kMaxWindow];
  }

  Step last_step_ = 0;
  Step fence_step_ = 0;  // The least predecessor of any later step.
  // What the steps up to last_step_ will have released and committed once they have finished.
  Step released_step_ = 0;
  Step committed_step_ = 0;
  Step awaited_step_ = 0;
  std::array<Step, kEntryCount> entry_steps_{};                  // The latest step of each entry.
  std::array<Step, plan::kMaxWindow> earlier_released_steps_{};  // released_step_ as of each step from fence_step_.
};

}  // namespace rankscan::protocol
