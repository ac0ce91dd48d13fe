// Decides which lanes give up their core to an unrelated busy process.
//
// The scheduler divides a session's weight among all its cores, so another session's process takes nearly all of the
// core that it runs on, and that lane stalls every execution. Spreading the lane's ranks costs only that core's share.
#pragma once

#include <sys/types.h>

#include <functional>
#include <set>
#include <vector>

#include "protocol/decision.hpp"

namespace rankscan::agent {

class CoreBalancer {
 public:
  static constexpr int kLanesPerVacatedLane = 4;

  using LaneClock = std::function<Nanoseconds(int lane)>;

  // `get_idle_time` returns the total idle time of a lane's core, and `get_cpu_time` the total CPU time of its ranks.
  CoreBalancer(int lane_count, LaneClock get_idle_time, LaneClock get_cpu_time);

  // `late_lanes` have a rank that has not entered `execution`. Returns true if the set of vacated lanes changed.
  bool record_sample(Nanoseconds now, protocol::ExecutionIndex execution, const std::set<int>& late_lanes);

  [[nodiscard]] bool has_vacated_lanes() const { return vacated_count_ != 0; }
  // The lane on whose core `rank`, which belongs to `lane`, should run.
  [[nodiscard]] int find_host_lane(int lane, int rank) const;

 private:
  struct Lane {
    double late_fraction = 0;  // A moving average over samples.
    bool is_vacated = false;
    Nanoseconds cpu_read_time = 0;  // When cpu_time was read, or 0 unless a measurement is in progress.
    Nanoseconds cpu_time = 0;
    Nanoseconds next_cpu_read_time = 0;
    Nanoseconds check_time = 0;  // When idle_time was read.
    Nanoseconds idle_time = 0;
    Nanoseconds hold_ns = 0;  // Until the next check of a vacated core.
  };

  bool update_lane(int index, Nanoseconds now);
  // Measures across two samples whether a late lane has lost its core. Moving a lane that is only slow would cost more
  // than it gains.
  bool has_lost_core(int index, Nanoseconds now);

  LaneClock get_idle_time_;
  LaneClock get_cpu_time_;
  std::vector<Lane> lanes_;
  int vacated_count_ = 0;
  protocol::ExecutionIndex latest_execution_ = 0;
  int unchanged_execution_count_ = 0;
};

// Returns 0 if the process is gone.
Nanoseconds read_process_cpu_time(pid_t process);
// Reads /proc/stat. Returns 0 if that fails.
Nanoseconds read_core_idle_time(int core);

}  // namespace rankscan::agent
