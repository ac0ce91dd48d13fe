// Whether the job can continue without some of its running hosts, and with which placement. Pure functions.
#pragma once

#include "protocol/membership/rank_assignment.hpp"

namespace rankscan::protocol {

// What the coordinator knows of the hosts at one instant.
struct PollResult {
  ResponseList hosts;  // The hosts with ranks that have responded recently.
  // The other hosts with ranks, by identifier: when each last responded, or when the coordinator began to wait.
  std::map<int, Nanoseconds> silent_hosts;
  ResponseList spares;               // The hosts without ranks that have responded recently, voters or not.
  Nanoseconds quorum_time = kNever;  // Since when a quorum that may move ranks has responded. kNever without one.
  bool is_terminated = false;        // No further epoch can form.

  // The greatest of `hosts`.
  [[nodiscard]] Relocation get_relocation() const;
  [[nodiscard]] RankLimits list_rank_limits() const;
};

// Returns false if the draining hosts have the last responding copy of a finished loop's output.
bool keeps_all_output(const Membership& current, const PollResult& poll_result);

// The draining idle hosts without which the job would lose output.
std::set<int> list_required_spares(const Membership& current, const PollResult& poll_result);

// The idle hosts that are neither leaving nor quarantined. `is_required` admits those that are recallable.
ResponseList list_usable_spares(const PolicyState& state, const PollResult& poll_result, bool is_required = false);

// limit_inherited_ranks for the hosts that a new agent has replaced, with the receivers of move_ranks.
std::optional<Membership> move_inherited_ranks(const Membership& current, const PolicyState& state,
                                               const PollResult& poll_result);

// reassign_ranks, but no rank moves to a host that is silent, draining or quarantined. The result has `state`.
std::optional<Membership> move_ranks(const Membership& current, const PolicyState& state, const PollResult& poll_result,
                                     LostHosts lost_hosts);

// Moves all ranks of `host_ids`, or returns nullopt if no spare and no survivor may take one of them.
std::optional<Membership> vacate_hosts(const Membership& current, const PolicyState& state,
                                       const PollResult& poll_result, const std::set<int>& host_ids);

// The same, and records the evictions. Returns nullopt too unless a majority remains. That is more than half of
// --nodes, unless spares replace all evicted hosts. For a broken link or a crash loop it is a majority of the current
// hosts. In both cases the responding voters must be a quorum of the result. `evictions` is not empty.
std::optional<Membership> evict_hosts(const Membership& current, const PolicyState& state,
                                      const PollResult& poll_result, const std::vector<Eviction>& evictions);
std::optional<Membership> evict_hosts(const Membership& current, const PolicyState& state,
                                      const PollResult& poll_result, const std::set<int>& host_ids,
                                      EvictionReason reason);

}  // namespace rankscan::protocol
