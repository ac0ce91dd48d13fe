// From the hosts' probe results to the broken links, and to the fewest hosts without which none remains.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/policy/host_condition.hpp"
#include "protocol/policy/policy_state.hpp"

namespace rankscan::protocol {

// `reports` is by the identifier of the probing host. Each pair of hosts appears once in the result.
std::vector<BrokenLink> collect_broken_links(const std::map<int, std::vector<UnreachablePeer>>& reports);

// A vertex cover of `links`. The search is bounded: the cover is a minimum one unless dozens of hosts each have several
// broken links, and then it is no larger than the greedy one. Where two hosts cover the same links, it has the one for
// which `get_cost` is lower.
std::set<int> find_link_cover(const std::vector<BrokenLink>& links, const std::function<std::int64_t(int)>& get_cost);

}  // namespace rankscan::protocol
