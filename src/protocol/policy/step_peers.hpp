// The paths that a host's latest steps use, which are the ones to probe after a timeout.
#pragma once

#include <set>

#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {

// The indexes of the hosts with which this one exchanges messages in the steps that are still in its shared memory.
std::set<int> list_step_peers(const SharedRegion& region);

}  // namespace rankscan::protocol
