// Decides which lanes give up their core to an unrelated busy process. See journal/waiting.md.
//
// The scheduler divides a session's weight among all its cores, so another session's process takes nearly all of the
// core that it runs on, and that lane stalls every step. Spreading the lane's ranks costs only that core's share.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "protocol/decision.hpp"

namespace rankscan::runtime {

class CoreBalancer {
 public:
  static constexpr int kLanesPerVacatedLane = 4;

  // `get_idle_time` returns the total idle time of a lane's core.
  CoreBalancer(int lane_count, std::function<protocol::Nanoseconds(int lane)> get_idle_time);

  // `late_lanes` have a rank that has not entered `step`. Returns true if the set of vacated lanes changed.
  bool record_sample(protocol::Nanoseconds now, protocol::Step step, const std::set<int>& late_lanes);

  [[nodiscard]] bool has_vacated_lanes() const { return vacated_count_ != 0; }
  // The lane on whose core `rank`, which belongs to `lane`, should run.
  [[nodiscard]] int find_host_lane(int lane, int rank) const;

 private:
  struct Lane {
    double late_fraction = 0;  // A moving average over samples.
    bool is_vacated = false;
    protocol::Nanoseconds check_time = 0;  // When idle_time was read.
    protocol::Nanoseconds idle_time = 0;
    protocol::Nanoseconds hold_ns = 0;  // Until the next check of a vacated core.
  };

  bool update_lane(int index, protocol::Nanoseconds now);

  std::function<protocol::Nanoseconds(int)> get_idle_time_;
  std::vector<Lane> lanes_;
  int vacated_count_ = 0;
  protocol::Step latest_step_ = 0;
  int unchanged_step_count_ = 0;
};

// Reads /proc/stat. Returns 0 if that fails.
protocol::Nanoseconds read_core_idle_time(int core);

}  // namespace rankscan::runtime
