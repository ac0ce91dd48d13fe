// The durations of the view change and of the overlay. Every host of an epoch derives the same ones.
#pragma once

#include "protocol/epoch_config.hpp"

namespace rankscan::protocol {

inline constexpr int kIntervalsPerViewChange = 32;

// The part of `timeout_ns` (which may be kNever) to reserve for a view change: EpochSettings::view_change_timeout_ns.
// `latency_ns` is one hop between hosts.
Nanoseconds compute_view_change_timeout(Nanoseconds timeout_ns, Nanoseconds latency_ns);

// What a host adds to the view change timeout if its agent works on `view_change_count` view changes at once. It is 0
// for a few.
Nanoseconds compute_timeout_extension(int view_change_count, int neighbor_count);

// The unit of the view change's timers: two round trips, but from 1/32 to 1/12 of its timeout.
Nanoseconds compute_timer_interval(const EpochSettings& settings);

// A host that learns of a view change from a message reports after a round trip and its send spacing. The round trip
// counts as at most half of the timeout, which leaves time for a ballot if the latency is overestimated.
Nanoseconds compute_min_report_wait(const EpochSettings& settings);

// The mean time between two messages that a host sends in a view change. What arrives meanwhile is merged, so this
// bounds the host's traffic, however many hosts take part.
Nanoseconds compute_send_spacing(const EpochSettings& settings, int neighbor_count);

// The least mean time between two datagrams, which leaves a part of the core idle.
Nanoseconds compute_datagram_spacing(const EpochSettings& settings);

// The time between two heartbeats to the same neighbor.
Nanoseconds compute_heartbeat_period(const EpochSettings& settings, int neighbor_count);

// The same while the failure detector has a suspicion timeout.
Nanoseconds compute_short_heartbeat_period(int neighbor_count);

// The time between two probes of a host whose heartbeat is overdue. It exceeds a round trip.
Nanoseconds compute_probe_interval(const EpochSettings& settings);

}  // namespace rankscan::protocol
