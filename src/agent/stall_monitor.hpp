// Notices that a host's ranks have stopped entering calls, and looks for one that the kernel has stopped.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "protocol/membership/agent_platform.hpp"

namespace rankscan::agent {

// Time is counted in samples, so a pause of the whole host counts as one.
class StallMonitor {
 public:
  StallMonitor(Nanoseconds now, std::vector<int> ranks, std::function<bool(int)> is_rank_stopped)
      : ranks_(std::move(ranks)), is_rank_stopped_(std::move(is_rank_stopped)), sample_time_(now) {}

  // Call it at get_next_deadline(), with the greatest execution that a rank of the host has entered.
  void record_sample(Nanoseconds now, protocol::ExecutionIndex execution);

  [[nodiscard]] Nanoseconds get_next_deadline() const { return sample_time_; }
  // No rank has entered an execution for so long that a broken link may be the cause.
  [[nodiscard]] bool is_stalled() const;
  [[nodiscard]] const std::optional<protocol::StoppedRank>& get_stopped_rank() const { return stopped_rank_; }

 private:
  std::vector<int> ranks_;
  std::function<bool(int)> is_rank_stopped_;
  Nanoseconds sample_time_;
  protocol::ExecutionIndex execution_ = 0;
  int stalled_sample_count_ = 0;
  std::size_t next_rank_index_ = 0;
  std::optional<protocol::StoppedRank> stopped_rank_;
};

}  // namespace rankscan::agent
