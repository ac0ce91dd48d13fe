// Ends the job's epoch when the failure detector reports a host, while the ranks are in a step loop or a stage.
#pragma once

#include <vector>

#include "base/relocation.hpp"
#include "protocol/membership/agent_platform.hpp"

namespace rankscan::protocol {

// Healthy machines of a shared cluster are silent for up to 0.2 s, and a job must tolerate a pause of 0.2 s more.
inline constexpr Nanoseconds kShortSuspicionTimeoutNs = 440'000'000;

// The least silence after which a neighbor is suspected, or kNever if only the calls' deadlines end the epoch.
Nanoseconds get_suspicion_timeout(const EpochDriver& epoch, const JobSettings& settings, Relocation relocation);

// Call it in each tick of the job's epoch, which `membership` has begun. Returns the neighbors that may lose their
// ranks without a further wait, if a second observer suspects them too.
std::vector<Peer> supervise_epoch(Nanoseconds now, EpochDriver& epoch, const Membership& membership,
                                  Relocation relocation);

}  // namespace rankscan::protocol
