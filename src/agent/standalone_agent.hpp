// The agent of a host that has no launcher of ours. The host's first rank spawns it in connect().
#pragma once

namespace rankscan::agent {

// The whole of that process. Returns its exit status.
int run_standalone_agent();

}  // namespace rankscan::agent
