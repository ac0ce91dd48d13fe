// When a host became silent, according to the heartbeats that its overlay neighbors have received.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "base/time.hpp"

namespace rankscan::protocol {

// `heartbeat_times` has an entry for each responding neighbor: the arrival of the latest heartbeat, or nullopt if none
// is overdue. Returns kNever unless all are overdue, because one neighbor's silence may be a broken link.
inline Nanoseconds estimate_silence_start(std::span<const std::optional<Nanoseconds>> heartbeat_times,
                                          Nanoseconds heartbeat_period_ns) {
  if (heartbeat_times.empty()) return kNever;
  const auto [earliest, latest] = std::ranges::minmax(heartbeat_times);
  if (!earliest || !latest) return kNever;
  // The host ran until the latest heartbeat, and may have run until the first one that it missed.
  return std::max(*latest, *earliest + heartbeat_period_ns);
}

}  // namespace rankscan::protocol
