// Flow control: which entry of shared memory a step may use.
#pragma once

#include <algorithm>
#include <array>

#include "protocol/shared_state.hpp"

namespace rankscan::protocol {

// An entry is free once this rank knows that every rank has finished the step that used it. That knowledge comes from
// the plans alone, never from timing, so all ranks choose the same entries. The lowest free entry is chosen, so that
// synchronizing steps alternate between two entries and stay in the cache.
class EntryAllocator {
 public:
  void record_finished_everywhere(Step step) { finished_step_ = std::max(finished_step_, step); }

  [[nodiscard]] bool has_free_entries(int count) const {
    for (const Step step : last_steps_) {
      if (step <= finished_step_ && --count == 0) return true;
    }
    return false;
  }

  // Requires a free entry.
  int allocate(Step step) {
    int entry = 0;
    while (last_steps_[entry] > finished_step_) ++entry;
    last_steps_[entry] = step;
    return entry;
  }

 private:
  Step finished_step_ = 0;
  std::array<Step, kEntryCount> last_steps_{};
};

}  // namespace rankscan::protocol
