// Notifications of a replay's progress.
#pragma once

#include <cstdint>

namespace rankscan::replay {

// Called on the stepping thread, so every method must return quickly.
class Observer {
 public:
  virtual ~Observer() = default;

  // Stepping starts at `step`: the first time, and after each recovery.
  virtual void on_start(std::uint64_t step) = 0;
  // `step_count` steps have been computed.
  virtual void on_step(std::uint64_t step_count) = 0;
  // The output of the first `step_count` steps is durable on every host.
  virtual void on_saved(std::uint64_t step_count) = 0;
};

}  // namespace rankscan::replay
