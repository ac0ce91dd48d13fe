// Decides which host runs which ranks. Pure functions.
#pragma once

#include <map>
#include <set>
#include <variant>

#include "protocol/membership/host_response.hpp"

namespace rankscan::protocol {

// The rank count of each host at the start. Hosts whose `requested_counts` entry is 0 share the remainder equally.
std::variant<std::vector<int>, TerminationReason> divide_ranks(int rank_count, std::vector<int> requested_counts);

// Makes `membership` one without an epoch, in which rank r runs on the listed host `rank_hosts[r]`. An endpoint whose
// ranks stay together keeps its lanes.
void set_placement(Membership& membership, const std::vector<int>& rank_hosts);

// Gives each of `endpoints` the lane count of the `previous` endpoint with the same ranks, so that plans stay the same.
void inherit_lanes(const std::vector<plan::EndpointLayout>& previous, std::vector<plan::EndpointLayout>& endpoints);

// By host identifier: HostCapacity::max_rank_count, where that is set. No function below gives a host further ranks
// beyond it. Each returns nullopt if the other hosts cannot take the excess.
using RankLimits = std::map<int, int>;

// The hosts whose ranks may move.
struct LostHosts {
  std::set<int> for_spares;       // Identifiers of the hosts that a spare may replace.
  std::set<int> for_survivors;    // The subset whose ranks survivors may take too.
  std::set<int> unavailable_ids;  // Hosts that must get no further rank.
};

// Returns the placement without the hosts whose ranks have moved, or nullopt if none has. Its version is unchanged.
// A spare takes all ranks of one host. Other ranks go to their initial host if that has returned, otherwise to the less
// loaded of the hosts with a copy of their input, and otherwise to the host with the least load.
std::optional<Membership> reassign_ranks(const Membership& current, const LostHosts& lost_hosts,
                                         const ResponseList& spares, const RankLimits& limits = {});

// Returns the placement in which the current hosts and `idle_hosts` run whole blocks, or nullopt if no rank would move.
// A block is the initial ranks of one host. It stays on a spare that has all of it. Otherwise it goes to its initial
// host, or to an idle host that has no block, or in chunks to the others. An added host that gets no block then takes
// an equal share from the hosts with the most ranks.
std::optional<Membership> restore_ranks(const Membership& current, const ResponseList& idle_hosts,
                                        const RankLimits& limits = {});

// The same, but every current host keeps ranks, and each of `idle_hosts` gets some while a host has more than one.
std::optional<Membership> spread_ranks(const Membership& current, const ResponseList& idle_hosts,
                                       const RankLimits& limits = {});

// The most ranks that a new agent of the node rank `host_id` starts, whose predecessor may have taken over others.
// It always starts as many as the node rank had at first. INT_MAX for a host without a node rank or a limit.
int count_inheritable_ranks(const Membership& membership, int host_id, std::optional<int> max_rank_count);

// Returns the placement in which the hosts `replaced_ids` have at most count_inheritable_ranks(), or nullopt if that is
// the current one.
std::optional<Membership> limit_inherited_ranks(const Membership& current, const std::set<int>& replaced_ids,
                                                const ResponseList& spares, const std::set<int>& unavailable_ids,
                                                const RankLimits& limits);

// By host identifier: the host's ranks relative to its initial share. Empty if ranks cannot move.
std::map<int, double> compute_rank_loads(const Membership& membership);

}  // namespace rankscan::protocol
