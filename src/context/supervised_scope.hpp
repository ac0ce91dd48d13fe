// Encloses a step loop or a stage, which the library recovers. Under the default timeout, the agents then look for lost
// hosts and stopped ranks themselves, and the timeout of a call only has to find a rank that hangs.
#pragma once

#include "context/loop_state.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::detail {

// All ranks construct it before the first call of the loop or stage. Scopes may nest. It has no effect on a subgroup.
class SupervisedScope {
 public:
  explicit SupervisedScope(Communicator& communicator)
      : state_(get_loop_state(communicator)), signal_(state_.reporter, LoopSignal::kSupervised) {
    ++state_.supervised_depth;
    state_.update_timeout();
  }
  SupervisedScope(const SupervisedScope&) = delete;
  SupervisedScope& operator=(const SupervisedScope&) = delete;
  ~SupervisedScope() {
    --state_.supervised_depth;
    state_.update_timeout();
  }

 private:
  LoopState& state_;
  ScopedLoopSignal signal_;
};

}  // namespace rankscan::detail
