// The durations of the view change and of the overlay. Every host of an epoch derives the same ones.
#pragma once

#include "protocol/epoch_config.hpp"

namespace rankscan::protocol {

inline constexpr int kIntervalsPerViewChange = 32;

// The part of `timeout_ns` (which may be kNever) to reserve for a view change: EpochSettings::view_change_timeout_ns.
// `latency_ns` is one hop between hosts.
Nanoseconds compute_view_change_timeout(Nanoseconds timeout_ns, Nanoseconds latency_ns);

// The unit of the view change's timers: 1/32 of its timeout, but at least two round trips.
Nanoseconds compute_timer_interval(const EpochSettings& settings);

// The mean time between two datagrams that a host sends in a view change. What arrives meanwhile is merged, so this
// bounds the host's traffic, however many hosts and communicators take part.
Nanoseconds compute_send_spacing(const EpochSettings& settings, int neighbor_count);

// The time between two heartbeats to the same neighbor.
Nanoseconds compute_heartbeat_period(const EpochSettings& settings, int neighbor_count);

}  // namespace rankscan::protocol
