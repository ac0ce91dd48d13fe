// The coordinator's decisions about hosts: which ones lose their ranks, where those go, and whether the job stops.
// A state machine without I/O or clocks, for one ballot. It knows nothing of votes: Paxos makes any placement safe.
#pragma once

#include "protocol/membership/formation_options.hpp"
#include "protocol/policy/eviction.hpp"

namespace rankscan::protocol {

struct PolicyDecision {
  JobDirective directive;
  std::optional<Membership> placement;  // To propose. It has no epoch, and the version of the current membership.
  // If present, an epoch may be proposed once all hosts have offers, with this as its Membership::policy.
  std::optional<PolicyState> epoch_state;
};

class PlacementPolicy {
 public:
  // `options` and `membership` outlive this object. This host adopted `membership` at `adoption_time`.
  PlacementPolicy(const FormationOptions& options, const Membership& membership, Nanoseconds adoption_time);

  // Call it after each new response, and at get_next_deadline().
  PolicyDecision make_decision(Nanoseconds now, const PollResult& poll_result);
  // For a membership that is proposed at the time of the latest decision.
  [[nodiscard]] const PolicyState& get_state() const { return state_; }
  // Whether the survivors' limits have prevented a takeover in the latest decision.
  [[nodiscard]] bool lacks_room() const { return lacks_room_; }
  [[nodiscard]] Nanoseconds get_next_deadline() const { return deadline_; }

 private:
  void observe_hosts(const PollResult& poll_result);
  // Each of these five returns true if no epoch may begin yet. A drain without a release needs the next epoch.
  bool decide_drain(const PollResult& poll_result, PolicyDecision& decision);
  bool decide_stop(const PollResult& poll_result, PolicyDecision& decision);
  bool decide_move(const PollResult& poll_result, PolicyDecision& decision);
  bool decide_quarantine(const PollResult& poll_result, PolicyDecision& decision) const;
  bool decide_links(const PollResult& poll_result, PolicyDecision& decision);
  // Directs the ranks to leave the epoch, and proposes `placement` once they have.
  void direct_move(const PollResult& poll_result, Membership placement, PolicyDecision& decision);
  [[nodiscard]] bool may_late_hosts_allow_drain(PollResult poll_result) const;
  std::optional<Membership> build_rebalancing(const PollResult& poll_result);
  std::optional<Membership> build_takeover(const PollResult& poll_result, Nanoseconds takeover_after_ns);
  // Also makes a later `time` a deadline.
  bool has_reached(Nanoseconds time);

  const FormationOptions& options_;
  const Membership& membership_;
  Nanoseconds adoption_time_;
  Nanoseconds now_ = 0;
  Nanoseconds deadline_ = kNever;
  PolicyState state_;                                        // For a membership that is proposed at now_.
  std::map<int, std::set<std::uint64_t>> new_incarnations_;  // By host identifier: those that the membership lacks.
  std::map<int, Nanoseconds> earlier_silences_;  // Membership::policy's silent hosts that have not responded since.
  std::set<int> draining_ids_;
  std::optional<MoveRequest> directed_request_;  // The latest optional rebalancing for which a drain was directed.
  bool lacks_room_ = false;
  bool is_stop_for_drain_ = false;
  bool needs_draining_hosts_ = false;        // See JobDirective.
  Nanoseconds first_request_time_ = kNever;  // Of the current drain requests.
  Nanoseconds last_request_time_ = kNever;
  Nanoseconds drain_wait_time_ = kNever;  // When the epoch ended for the drain.
  Nanoseconds stop_time_ = kNever;        // When the stop was decided.
  Nanoseconds probe_time_ = kNever;       // Since when the links are being probed.
};

}  // namespace rankscan::protocol
