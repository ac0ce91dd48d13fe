// Finds the hosts that the job waits for, and makes them known to all hosts. A state machine without I/O.
//
// Each host probes one overlay neighbor a second, and compares itself with their answers. The probes also carry the few
// slowest hosts, so the traffic does not depend on how many are slow. journal/job-status.md has the alternatives.
#pragma once

#include <deque>

#include "protocol/status/status_messages.hpp"

namespace rankscan::protocol {

class SlowHostDetector {
 public:
  static constexpr std::size_t kMaxSlowHostCount = 4;

  SlowHostDetector(Nanoseconds now, int host, int host_count);

  void on_probe(Nanoseconds now, const ActivityProbe& probe);
  // Returns the neighbor to probe, if one is due.
  std::optional<int> on_tick(Nanoseconds now, const HostActivity& own_activity);

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  // The slowest first.
  [[nodiscard]] std::vector<SlowHost> list_slow_hosts(Nanoseconds now) const;
  [[nodiscard]] std::uint32_t get_round_trip_us() const;

 private:
  struct Answer {
    HostActivity activity;
    std::uint32_t round_trip_us = 0;
  };
  struct Finding {
    SlowHost host;
    Nanoseconds time = 0;
  };

  void compare_with_neighbors(Nanoseconds now, const HostActivity& own_activity);
  void add_finding(const SlowHost& host, Nanoseconds time);

  std::vector<int> neighbors_;
  std::size_t probe_count_;
  Nanoseconds probe_time_;
  Nanoseconds normal_time_;  // When this host was last found not to be slow.
  std::deque<Answer> answers_;
  std::vector<Finding> findings_;
};

}  // namespace rankscan::protocol
