// The proposer of one Paxos ballot for the next membership. It polls all hosts until it can propose an epoch or, if
// hosts stay silent, a placement without them. spec/membership.pml is its model.
//
// A quorum is a majority of the current membership's agents; exactly half suffices if it includes the tie breaker. An
// agent that was restarted has forgotten its votes, so it counts only in a quorum that has every host.
#pragma once

#include "protocol/membership/formation_options.hpp"
#include "protocol/policy/placement_policy.hpp"

namespace rankscan::protocol {

class FormationCoordinator {
 public:
  // `options` and `membership` outlive this object. A host that never answers counts as silent from `start_time`.
  FormationCoordinator(Nanoseconds now, Nanoseconds start_time, const FormationOptions& options,
                       const Membership& membership, Nanoseconds adoption_time);

  void on_status(Nanoseconds now, const HostStatus& status);
  // `accepted` is the proposal with the greatest earlier ballot among all statuses. Returns a poll to flood.
  std::optional<Poll> on_tick(Nanoseconds now, const std::optional<AcceptedMembership>& accepted);

  [[nodiscard]] Nanoseconds get_next_deadline() const {
    return std::min(poll_timer_.get_deadline(), policy_.get_next_deadline());
  }
  // The proposal, once a quorum has accepted it; otherwise null.
  [[nodiscard]] const MembershipUpdate* get_chosen_update() const { return is_chosen_ ? &*proposal_ : nullptr; }

 private:
  struct Entry {
    HostStatus status;
    Nanoseconds arrival_time = 0;
  };
  // The agents that have reported with one host identifier.
  struct HostEntries {
    std::optional<Entry> member;       // The one that the membership lists.
    std::optional<Entry> replacement;  // The other one that reported last.
  };
  struct RecentStatuses {
    StatusList hosts;
    std::vector<int> silent_host_ids;
  };

  template <typename Predicate>
  [[nodiscard]] bool has_majority(Predicate has_voted) const;
  template <typename Predicate>
  [[nodiscard]] bool has_quorum(Predicate has_voted) const;
  [[nodiscard]] bool is_recent(Nanoseconds now, const Entry& entry) const;
  [[nodiscard]] bool is_paused_half(Nanoseconds now) const;
  [[nodiscard]] RecentStatuses list_recent_statuses(Nanoseconds now) const;
  [[nodiscard]] std::optional<Membership> build_epoch(const RecentStatuses& statuses) const;
  [[nodiscard]] HostSurvey make_survey(Nanoseconds now, const RecentStatuses& statuses) const;
  void try_propose(Nanoseconds now, const RecentStatuses& statuses, const std::optional<AcceptedMembership>& accepted,
                   PolicyDecision decision);
  Poll make_poll(const RecentStatuses& statuses);

  const FormationOptions& options_;
  const Membership& membership_;
  Nanoseconds start_time_;
  std::vector<HostEntries> hosts_;  // By host index.
  std::map<int, Entry> spares_;     // By host identifier.
  bool has_new_status_ = false;
  StatusSummary summary_;
  BackoffTimer poll_timer_;
  std::uint32_t poll_count_ = 0;
  Nanoseconds quorum_time_ = kNever;  // Since when a quorum has answered, and this host has run, without interruption.
  PlacementPolicy policy_;
  std::optional<MembershipUpdate> proposal_;
  bool is_chosen_ = false;
};

}  // namespace rankscan::protocol
