// Finds the hosts that the job waits for, and makes them known to all hosts. A state machine without I/O.
//
// Each host probes its overlay neighbors in turn, and compares itself with their answers. The probes also carry the few
// slowest hosts, so the traffic does not depend on how many are slow.
#pragma once

#include <deque>
#include <map>

#include "protocol/status/slowness.hpp"

namespace rankscan::protocol {

// Receives one line with the inputs and the result of each comparison.
using ComparisonLog = std::function<void(const std::string&)>;

class SlowHostDetector {
 public:
  static constexpr std::size_t kMaxSlowHostCount = 4;

  // `host` is an index into the hosts of `membership`. `evidence` is that of earlier epochs. `log` may be empty.
  SlowHostDetector(Nanoseconds now, int host, const Membership& membership, const SlownessEvidence& evidence,
                   ComparisonLog log);

  void on_probe(Nanoseconds now, const ActivityProbe& probe);
  // Returns the neighbor to probe, if one is due.
  std::optional<int> on_tick(Nanoseconds now, const HostActivity& own_activity, std::uint64_t completed_step_count);

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  // The slowest first.
  [[nodiscard]] std::vector<SlowHost> list_slow_hosts(Nanoseconds now) const;
  // The same, and this host if it is slow but not among the slowest.
  [[nodiscard]] std::vector<SlowHost> list_known_slow_hosts(Nanoseconds now) const;
  [[nodiscard]] const SlownessEvidence& get_evidence() const { return evidence_; }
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

  void shorten_probe_interval(const HostActivity& own_activity);
  void compare_with_neighbors(Nanoseconds now, const HostActivity& own_activity, std::uint64_t completed_step_count);
  [[nodiscard]] HostMeasurement make_measurement(const HostActivity& activity) const;
  void add_finding(const SlowHost& host, Nanoseconds time);

  std::vector<int> neighbors_;
  std::map<int, double> rank_loads_;
  ComparisonLog log_;
  std::size_t probe_count_;
  Nanoseconds probe_time_;
  Nanoseconds probe_interval_ns_;
  bool is_answer_pending_ = false;
  std::uint64_t completed_step_count_ = 0;  // At the previous comparison.
  SlownessEvidence evidence_;
  std::deque<Answer> answers_;
  std::vector<Finding> findings_;
  std::optional<Finding> own_finding_;
};

}  // namespace rankscan::protocol
