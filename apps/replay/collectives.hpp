// The small collectives that the replay uses between its steps. All throw rankscan::Error if the call fails.
#pragma once

#include <cstdint>
#include <functional>

#include "rankscan/communicator.hpp"
#include "replay/snapshot.hpp"

namespace rankscan::replay {

[[nodiscard]] std::uint64_t reduce_minimum(Communicator& communicator, std::uint64_t value);
// Modulo 2^64.
[[nodiscard]] std::uint64_t reduce_sum(Communicator& communicator, std::uint64_t value);

// Returns the snapshot with the highest step among all ranks' offers.
[[nodiscard]] Snapshot select_latest_snapshot(Communicator& communicator, const Snapshot& offer);

// True on the lowest rank of each host.
[[nodiscard]] bool elect_host_leader(Communicator& communicator);

// Returns once `is_ready` holds on all ranks. Each poll is a call of its own, so a slow disk causes no timeout, and a
// failure during the wait is detected as usual.
void wait_until_all(Communicator& communicator, const std::function<bool()>& is_ready);

}  // namespace rankscan::replay
