// Marks a communicator as running a loop, and suspends its open call groups. A restarted rank enters the program's
// first loop while the others are in a later one, so their calls must not depend on the groups around either.
#pragma once

#include <utility>

#include "context/loop_state.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::loop {

class LoopScope {
 public:
  explicit LoopScope(Communicator& communicator)
      : state_(detail::get_loop_state(communicator)), group_depth_(state_.group_depth), is_nested_(state_.is_in_loop) {
    while (state_.group_depth != 0) communicator.end_group();
    state_.is_in_loop = true;
  }
  LoopScope(const LoopScope&) = delete;
  LoopScope& operator=(const LoopScope&) = delete;
  ~LoopScope() {
    state_.group_depth += group_depth_;
    state_.is_in_loop = is_nested_;
  }

  [[nodiscard]] bool is_nested() const { return is_nested_; }

 private:
  detail::LoopState& state_;
  int group_depth_;
  bool is_nested_;
};

}  // namespace rankscan::loop
