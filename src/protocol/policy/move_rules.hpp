// Whether moving ranks away from slow hosts, or back to idle ones, shortens the job. Pure functions.
#pragma once

#include "protocol/policy/eviction.hpp"

namespace rankscan::protocol {

// Whether slow hosts, and hosts with a failed disk, may lose their ranks.
bool is_eviction_enabled(const Membership& membership, Relocation relocation);

// For ending the epoch, starting the moved ranks and beginning the next epoch.
Nanoseconds estimate_move_cost(int host_count);

// `time_factor` is the time of the remaining steps after the move, relative to `remaining_ns`.
bool is_move_profitable(Nanoseconds remaining_ns, double time_factor, Nanoseconds cost_ns);

struct EvictionEstimate {
  int host_count = 0;
  int slow_host_count = 1;
  double slowdown = 1;               // The factor by which the slow hosts lengthen a step.
  Nanoseconds slow_duration_ns = 0;  // See SlowHostReport::expected_duration_ns.
  double load_factor = 1;            // By which the ranks of the busiest host increase.
};

// Whether an eviction shortens the remaining steps of `request`, of which there must be some.
bool is_eviction_profitable(const MoveRequest& request, const EvictionEstimate& estimate);

// How long a host must have been idle before it gets ranks. It grows if the host keeps losing the ranks that it gets.
Nanoseconds get_probation_time(const HostPenalty& penalty);

// Whether a crash of `job_rank` counts against its host. One of a moved rank does not while a host is without ranks for
// a crash loop: that rank is the likelier cause of both. A host with only moved ranks is judged by those.
bool should_count_crash(const Membership& membership, int host_id, int job_rank);

// The placement without the slow hosts of the poll result's requests. Returns nullopt if that saves too little, if more
// than a quarter of --nodes would be slow or evicted as slow, if another host is silent, or if evict_hosts refuses.
std::optional<Membership> evict_slow_hosts(const Membership& current, const PolicyState& state,
                                           const PollResult& poll_result);

// The placement without the hosts that report a failed disk. Returns nullopt if none does, or if evict_hosts refuses.
std::optional<Membership> evict_failed_disks(const Membership& current, const PolicyState& state,
                                             const PollResult& poll_result);

// A request to give ranks to idle hosts. Returns nullopt if a host may be slow, unless the move is required.
std::optional<MoveRequest> find_rebalancing_request(const PollResult& poll_result);

// The placement in which the idle hosts of `request` have ranks. Returns nullopt if a host with ranks is silent, or if
// the move is optional and saves no time.
std::optional<Membership> rebalance_ranks(const Membership& current, const PolicyState& state,
                                          const PollResult& poll_result, const std::optional<MoveRequest>& request);

}  // namespace rankscan::protocol
