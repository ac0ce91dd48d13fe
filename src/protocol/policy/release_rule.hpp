// Whether the ranks have stated that the job can finish without its draining hosts. Pure functions.
#pragma once

#include "protocol/policy/eviction.hpp"

namespace rankscan::protocol {

enum class ReleaseVerdict : std::uint8_t {
  kPending,  // The hosts keep their ranks, and the ranks are asked again, in the next epoch if this one has ended.
  kGranted,
  kTooFewHosts,  // The placement has fewer hosts than the copies need.
};

// `placement` lacks the draining hosts. `has_replaced_host` is true if an agent has restarted since the latest epoch
// began: like a silent host, it may have lost the copies on which that epoch's statement relies.
ReleaseVerdict evaluate_release(const Membership& placement, const PollResult& poll_result, bool has_replaced_host);

// Returns false unless the ranks are known to have all input without the hosts that have no ranks.
bool can_release_idle_hosts(const PollResult& poll_result);

// The draining hosts without ranks that may have a partition that the hosts with ranks lack. Only ranks can hand it
// over, so they get some, and then drain as any other host does.
ResponseList list_idle_hosts_with_only_copies(const PolicyState& state, const PollResult& poll_result);

}  // namespace rankscan::protocol
