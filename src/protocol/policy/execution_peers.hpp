// The paths that a host's latest executions use, which are the ones to probe after a timeout.
#pragma once

#include <set>

#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {

// The indexes of the hosts with which this one exchanges messages in the executions that are still in its shared
// memory.
std::set<int> list_execution_peers(const SharedRegion& region);

}  // namespace rankscan::protocol
