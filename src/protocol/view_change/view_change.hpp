// One host's part in the view change of one epoch: single-decree Paxos on the outcome of the calls in flight. This is
// the proposer and the learner; the acceptor is a Voter in the host's OverlayNode, which sends all messages.
// A state machine without I/O or clocks. spec/view_change.pml is its model.
//
// The caller calls on_tick no later than get_next_deadline(), which expires at once when a datagram has changed the
// state, and publishes get_decision() once it has a value.
#pragma once

#include <functional>
#include <optional>
#include <random>

#include "protocol/view_change/overlay_node.hpp"

namespace rankscan::protocol {

struct HostCallbacks {
  std::function<HostReport()> freeze;  // Called at most once, from start or on_tick.
  // The greatest execution that a lane of the host knows every lane of the epoch to have prepared. It can grow after
  // freeze.
  std::function<ExecutionIndex()> find_confirmed_execution;
  // Whether a call of the host has reached its deadline, or the host has another reason to stop waiting for a quorum.
  // The view change timeout begins only then.
  std::function<bool()> has_call_timed_out = [] { return true; };
};

class ViewChange {
 public:
  // `overlay` is that of this epoch or, for a subgroup, of the job's epoch that formed it. It outlives its use here.
  ViewChange(const EpochHosts& epoch, OverlayNode& overlay, HostCallbacks host);
  ViewChange(const ViewChange&) = delete;
  ViewChange& operator=(const ViewChange&) = delete;
  ~ViewChange() { overlay_->detach_voter(epoch_.settings.epoch_id); }

  // Freezes the host and asks for a decision. `cause` is merged with the cause in the host's report, so an empty one
  // suffices after a rank has written its own. The next on_tick submits the report, and other hosts see no later cause.
  void start(Nanoseconds now, const Cause& cause);
  void on_tick(Nanoseconds now);
  // Fences the current overlay, and continues on the first of `successors` once a quorum has promised to accept nothing
  // further on the current one. Returns true then; until then the caller repeats the call before each on_tick.
  // `successors` are consecutive, and an overlay has the same successor on all hosts. `job_hosts` replaces
  // EpochHosts::job_hosts.
  bool try_change_overlay(Nanoseconds now, std::span<OverlayNode* const> successors, std::span<const int> job_hosts);

  // kNever if no timer is pending.
  [[nodiscard]] Nanoseconds get_next_deadline() const;
  [[nodiscard]] bool is_frozen() const { return report_.has_value(); }
  // The agreed decision, or kNoQuorum if the view change timed out first. It never changes once it has a value.
  // The host still votes afterwards.
  [[nodiscard]] const std::optional<Decision>& get_decision() const { return decision_; }
  [[nodiscard]] const ConsensusState& get_state() const { return voter_->get_state(); }
  // What this host adds to the view change timeout for the load of other view changes. It never decreases.
  [[nodiscard]] Nanoseconds get_timeout_extension() const { return timeout_extension_ns_; }
  // `voters` are indexes of the current overlay.
  [[nodiscard]] bool is_quorum(const IndexSet& voters) const;

 private:
  void attach_to_overlay();
  [[nodiscard]] bool has_begun() const;
  [[nodiscard]] double get_clock_slowdown() const;
  void advance_clock(Nanoseconds now);
  HostReport& freeze();
  void update_state(const ConsensusState& change);
  void observe_state();
  void run_periodic_tasks();
  bool advance_consensus();
  void propose(Ballot ballot);
  [[nodiscard]] bool has_round_quorum() const;
  [[nodiscard]] bool are_missing_hosts_suspected() const;
  [[nodiscard]] Nanoseconds get_ballot_time() const;
  [[nodiscard]] Nanoseconds get_expiry_time() const;

  EpochHosts epoch_;
  std::vector<int> job_hosts_;  // Holds epoch_.job_hosts after a change of the overlay.
  OverlayNode* overlay_;
  Voter* voter_ = nullptr;
  HostCallbacks host_;
  IndexSet member_hosts_;  // The hosts of the epoch that the overlay has, by their indexes there.
  Nanoseconds interval_ns_;
  std::minstd_rand random_;

  // The time since the freeze in which the agent ran, divided by get_clock_slowdown(). All timers are on this clock.
  Nanoseconds clock_ = 0;
  Nanoseconds last_now_ = 0;
  Nanoseconds timeout_start_time_ = 0;  // The last time at which no call had timed out.
  Nanoseconds timeout_extension_ns_ = 0;
  Nanoseconds periodic_time_ = 0;
  Nanoseconds change_time_ = 0;  // Of the last change of the state.
  Nanoseconds report_time_ = 0;  // Of the arrival of the last new report.
  std::uint64_t observed_version_ = 0;
  int report_count_ = 0;

  std::optional<HostReport> report_;
  std::optional<ReportSummary> submitted_report_;
  std::optional<Proposal> inherited_proposal_;  // It may have been decided on an earlier overlay.
  std::optional<Decision> decision_;
};

}  // namespace rankscan::protocol
