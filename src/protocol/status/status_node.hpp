// One host's part in reporting the job's status, across memberships. A state machine without I/O or clocks.
#pragma once

#include <memory>

#include "protocol/status/activity_collector.hpp"
#include "protocol/status/slow_host_detector.hpp"

namespace rankscan::protocol {

class StatusNode {
 public:
  struct Transmission {
    Address destination;
    StatusMessage message;
  };

  StatusNode() = default;
  explicit StatusNode(ComparisonLog log) : log_(std::move(log)) {}

  // Call it before the other inputs. `membership` is null before the rendezvous. The call count of `progress` is that
  // of the current epoch, and its rates are ignored.
  void observe_host(Nanoseconds now, const std::shared_ptr<const Membership>& membership, const HostActivity& activity,
                    const JobProgress& progress);
  void on_message(Nanoseconds now, const StatusMessage& message);
  // Returns nullopt while the other hosts' activities are being collected. Callers within a second share a collection.
  std::optional<JobReport> collect_report(Nanoseconds now);
  // Call it after any input, and at get_next_deadline().
  std::vector<Transmission> on_tick(Nanoseconds now);

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  // What this host knows without asking: the report has no other host's activity.
  [[nodiscard]] JobReport make_local_report(Nanoseconds now) const;
  // Null on a host without ranks.
  [[nodiscard]] const SlowHostDetector* get_detector() const { return member_ ? &member_->detector : nullptr; }

 private:
  struct Member {
    int host;
    ActivityCollector collector;
    SlowHostDetector detector;
  };

  void update_progress(Nanoseconds now, const JobProgress& progress);
  void send_probe(Nanoseconds now, int host, ActivityProbe probe);

  ComparisonLog log_;
  std::shared_ptr<const Membership> membership_;
  Nanoseconds adoption_time_ = 0;
  std::optional<Member> member_;  // Absent on a spare.
  HostActivity activity_;
  JobProgress progress_;
  std::uint64_t earlier_call_count_ = 0;
  bool has_neighbor_call_count_ = false;  // In the current membership.
  bool is_call_count_known_ = false;
  std::deque<std::pair<Nanoseconds, JobProgress>> progress_history_;
  std::uint64_t query_id_ = 0;
  Nanoseconds query_expiry_time_ = 0;
  std::vector<OutgoingStatus> messages_;
};

}  // namespace rankscan::protocol
