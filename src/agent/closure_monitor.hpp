// Fails an epoch whose other ranks go on after a local rank has closed the communicator.
#pragma once

#include <optional>

#include "protocol/engine/host_control.hpp"

namespace rankscan::agent {

// All ranks close at the end of a correct program, so a closure by itself starts no view change. One starts when a
// rank enters a call that the closed rank never made. This host's agent may have exited by then, so one also starts if
// the communicator outlives the closure for long. That fails no earlier call, because the closed rank had completed
// them all, which under agreement means that every host has their results.
class ClosureMonitor {
 public:
  ClosureMonitor(Nanoseconds now, int closed_rank, Agreement agreement);

  std::optional<protocol::Cause> find_cause(Nanoseconds now, const protocol::HostControl& control);
  [[nodiscard]] Nanoseconds get_next_deadline() const { return next_sample_time_; }

 private:
  int closed_rank_;
  Nanoseconds next_sample_time_;
  Nanoseconds failure_time_;
};

// Such a decision is an error only for a rank that makes another call, so the launcher does not print it.
bool is_caused_by_closure(const protocol::Decision& decision);

}  // namespace rankscan::agent
