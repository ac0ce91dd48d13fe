// A finished loop whose later stages are running (StepLoopOptions::run_later_stages). Its functions still exist, so its
// output can be copied or recomputed. LoopEntry does that for every loop and stage that starts meanwhile.
#pragma once

#include "base/loop_state.hpp"

namespace rankscan::loop {

// Both methods are collective.
class OutputKeeper {
 public:
  virtual ~OutputKeeper() = default;

  // Gives all output its copies and commits it, unless that has been done in this epoch. Returns false if the job must
  // recover first, for a drain. Throws Error(kInterrupted) if the job stops.
  [[nodiscard]] virtual bool restore_output() = 0;
  // Copies what the draining hosts store to the others.
  virtual void prepare_drain() = 0;
};

class ScopedOutputKeeper {
 public:
  ScopedOutputKeeper(Communicator& communicator, OutputKeeper& keeper) : state_(detail::get_loop_state(communicator)) {
    state_.output_keepers.push_back(&keeper);
  }
  ScopedOutputKeeper(const ScopedOutputKeeper&) = delete;
  ScopedOutputKeeper& operator=(const ScopedOutputKeeper&) = delete;
  ~ScopedOutputKeeper() { state_.output_keepers.pop_back(); }

 private:
  detail::LoopState& state_;
};

}  // namespace rankscan::loop
