// Encloses a stage or a step loop whose input belongs to the library. Such work gives the same result on any host and
// recovers by itself, so a job that does nothing else restarts and moves its ranks without a launch option.
#pragma once

#include "context/loop_state.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::detail {

// Construct it before the stage's first call. All calls of the communicator belong to the stage until its destruction,
// those of the program's callbacks included. Scopes may nest.
class RelocatableScope {
 public:
  explicit RelocatableScope(Communicator& communicator) : state_(get_loop_state(communicator)) {
    ++state_.relocatable_depth;
    state_.allow_relocation();
  }
  RelocatableScope(const RelocatableScope&) = delete;
  RelocatableScope& operator=(const RelocatableScope&) = delete;
  ~RelocatableScope() { --state_.relocatable_depth; }

 private:
  LoopState& state_;
};

}  // namespace rankscan::detail
