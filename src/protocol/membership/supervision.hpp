// Ends the job's epoch when a host is suspected or a rank is stopped, while the ranks are in a step loop or a stage.
#pragma once

#include <vector>

#include "context/relocation.hpp"
#include "protocol/membership/agent_platform.hpp"

namespace rankscan::protocol {

// Call it in each tick of the job's epoch, which `membership` has begun. The result is empty unless the epoch has
// failed, and suspected hosts lose their ranks without the takeover delay.
std::vector<OverdueHost> supervise_epoch(Nanoseconds now, EpochDriver& epoch, const Membership& membership,
                                         Relocation relocation);

}  // namespace rankscan::protocol
