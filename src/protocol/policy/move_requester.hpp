// Decides when a host asks the coordinator for a move that saves time or ends a wait. A state machine without I/O or
// clocks.
//
// A running job has no coordinator, and a request causes an election. So a request is brief, and one that has moved no
// rank is repeated with a growing delay.
#pragma once

#include <map>

#include "protocol/policy/host_condition.hpp"
#include "protocol/policy/loss_history.hpp"
#include "protocol/policy/progress_history.hpp"
#include "protocol/status/status_messages.hpp"

namespace rankscan::protocol {

// What a host knows about the speed of the job in its current epoch.
struct JobPerformance {
  JobProgress progress;  // Its rates are ignored.
  std::vector<SlowHost> slow_hosts;
  // These two are of this host. See HostActivity.
  std::optional<SlowCause> suspected_cause;
  std::uint8_t busy_percent = 0;
};

// The LoopSignal values of this host's ranks.
struct ProgramPhase {
  bool is_recoverable = false;
  bool is_in_stage = false;
  bool needs_idle_hosts = false;
  bool needs_task_input = false;
};

class MoveRequester {
 public:
  // Call it whenever the membership or `relocation` changes, and for a new epoch.
  void observe_membership(Nanoseconds now, const Membership& membership, int own_host_id, Relocation relocation = {});
  // Call it at least once a second while the epoch runs, unless the ranks have been directed to leave it. The request
  // then remains until the next placement.
  void observe_performance(Nanoseconds now, const JobPerformance& performance, ProgramPhase phase);

  [[nodiscard]] const SpeedReport& get_report() const { return report_; }

 private:
  struct Candidate {
    std::uint64_t incarnation = 0;
    Nanoseconds eligibility_time = 0;
    HostPenalty penalty;
  };

  [[nodiscard]] SlowHostReport make_report(Nanoseconds now, const SlowHost& host) const;
  [[nodiscard]] std::vector<SlowHostReport> list_slow_hosts(Nanoseconds now, const JobPerformance& performance) const;
  [[nodiscard]] MoveRequest describe_remaining_steps(const JobProgress& progress) const;
  [[nodiscard]] std::optional<MoveRequest> request_eviction(Nanoseconds now, const JobPerformance& performance) const;
  [[nodiscard]] std::optional<MoveRequest> request_rebalancing(Nanoseconds now, const JobProgress& progress) const;
  [[nodiscard]] std::optional<MoveRequest> request_machines(Nanoseconds now) const;
  [[nodiscard]] std::vector<int> list_eligible_hosts(Nanoseconds now) const;

  MembershipVersion placement_version_;
  int host_count_ = 0;
  int node_count_ = 0;
  bool is_eviction_enabled_ = false;
  bool has_displaced_block_ = false;
  bool has_unrequested_placement_ = false;  // See Membership.
  std::map<int, Candidate> idle_hosts_;     // By identifier. Only the first host has them.
  std::optional<ProgressHistory> history_;  // Of the current loop or stage in this epoch, while steps remain.
  ProgramPhase phase_;
  LossHistory losses_;                    // It outlasts a placement.
  Nanoseconds start_time_ = kNever;       // Of the epoch.
  Nanoseconds step_duration_ns_ = 0;      // Of all steps of the latest loop in this epoch.
  Nanoseconds final_wait_time_ = kNever;  // Since when a disk is slow although no step remains.
  SpeedReport report_;
  Nanoseconds busy_report_time_ = 0;
  Nanoseconds request_time_ = 0;
  Nanoseconds retry_interval_ns_ = 0;
  std::vector<int> refused_host_ids_;  // Ascending.
};

}  // namespace rankscan::protocol
