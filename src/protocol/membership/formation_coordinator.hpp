// The proposer of one Paxos ballot for the successor of a membership. It polls all hosts until it can propose an epoch,
// a placement, other voters, an amendment, or the outcome of the job. spec/membership.pml is its model.
//
// A quorum is a majority of the current membership's voters. The response of a learner never counts.
#pragma once

#include "protocol/membership/formation_options.hpp"
#include "protocol/policy/placement_policy.hpp"
#include "protocol/termination/outcome_selector.hpp"

namespace rankscan::protocol {

// What the coordinator's own host knows beyond its response.
struct CoordinatorContext {
  Nanoseconds outcome_time = kNever;  // From then on, a failure or a declaration ends the job without further results.
  bool is_started = true;             // The start tree of the membership is complete.
};

class FormationCoordinator {
 public:
  // `options` and `membership` outlive this object. A host that never answers counts as silent from `start_time`.
  FormationCoordinator(Nanoseconds now, Nanoseconds start_time, const FormationOptions& options,
                       const Membership& membership, Nanoseconds adoption_time);

  void on_response(Nanoseconds now, const HostResponse& response);
  // Before any response: a poll of an earlier ballot had the index `host` in `completed_hosts`.
  void inherit_complete_result(int host);
  // `accepted` is the proposal with the greatest earlier ballot among all responses. Returns a poll to flood.
  std::optional<Poll> on_tick(Nanoseconds now, const std::optional<AcceptedMembership>& accepted,
                              const CoordinatorContext& context);

  [[nodiscard]] Nanoseconds get_next_deadline() const {
    return std::min(poll_timer_.get_deadline(), policy_.get_next_deadline());
  }
  [[nodiscard]] bool has_vote(int host_id) const { return votes_.contains(host_id); }
  // The proposal, once a quorum has accepted it; otherwise null.
  [[nodiscard]] const MembershipUpdate* get_chosen_update() const { return is_chosen_ ? &*proposal_ : nullptr; }

 private:
  struct Entry {
    HostResponse response;
    Nanoseconds arrival_time = 0;
  };
  // The agents that have reported with one host identifier.
  struct HostEntries {
    std::optional<Entry> member;       // The one that the membership lists.
    std::optional<Entry> replacement;  // The other one that reported last.

    [[nodiscard]] bool is_complete() const {
      return member && member->response.state.result && member->response.state.result->is_complete();
    }
  };
  struct Vote {
    Nanoseconds arrival_time = 0;
    bool has_accepted = false;
    bool has_declaration = false;
  };
  struct RecentResponses {
    ResponseList hosts;
    std::vector<int> silent_host_ids;
  };

  template <typename Predicate>
  [[nodiscard]] bool has_quorum(Predicate has_voted) const;
  [[nodiscard]] bool has_required_node_states(Nanoseconds now) const;
  [[nodiscard]] bool is_recent(Nanoseconds now, const Entry& entry) const;
  [[nodiscard]] RecentResponses list_recent_responses(Nanoseconds now) const;
  [[nodiscard]] std::optional<Membership> build_epoch(const RecentResponses& responses) const;
  // kNever unless the heartbeats of the host with index `host` are overdue.
  [[nodiscard]] Nanoseconds find_silence_start(Nanoseconds now, int host) const;
  [[nodiscard]] PollResult make_poll_result(Nanoseconds now, const RecentResponses& responses) const;
  [[nodiscard]] std::vector<IdleHost> select_idle_hosts(Nanoseconds now, const Membership& next) const;
  std::optional<EndedJob> build_end(Nanoseconds now, const RecentResponses& responses, Nanoseconds outcome_time);
  std::optional<Membership> build_successor(Nanoseconds now, const RecentResponses& responses,
                                            const CoordinatorContext& context, PolicyDecision decision);
  std::optional<Membership> build_admission(Nanoseconds now, const RecentResponses& responses);
  [[nodiscard]] Membership build_amendment(Nanoseconds now) const;
  std::optional<Membership> build_idle_host_change(Nanoseconds now, const RecentResponses& responses);
  std::optional<MembershipUpdate> build_proposal(Nanoseconds now, const RecentResponses& responses,
                                                 const CoordinatorContext& context, PolicyDecision decision);
  void describe_missing_quorum(const RecentResponses& responses);
  Poll make_poll(Nanoseconds now);

  const FormationOptions& options_;
  const Membership& membership_;
  Nanoseconds start_time_;
  Nanoseconds election_time_;
  Nanoseconds adoption_time_;
  std::map<int, Vote> votes_;       // By host identifier.
  std::vector<HostEntries> hosts_;  // By host index.
  std::map<int, Entry> spares_;     // By host identifier.
  bool has_new_response_ = false;
  bool has_epoch_ended_ = false;  // A response proves that no further call can complete.
  ResponseSummary summary_;
  BackoffTimer poll_timer_;
  std::uint32_t poll_count_ = 0;
  Nanoseconds quorum_time_ = kNever;   // Since when a quorum has answered, and this host has run, without interruption.
  Nanoseconds idle_time_ = kNever;     // Since when all hosts with ranks respond, and none needs a coordinator.
  Nanoseconds learner_time_ = kNever;  // Since when a learner responds.
  PlacementPolicy policy_;
  OutcomeSelector outcome_selector_{options_, membership_};
  std::optional<MembershipUpdate> proposal_;
  bool is_chosen_ = false;
};

}  // namespace rankscan::protocol
