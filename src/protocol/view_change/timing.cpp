#include "protocol/view_change/timing.hpp"

#include <algorithm>

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kHopsPerInterval = 4;
// Enough for the wait for reports, a stalled ballot and its successor.
constexpr Nanoseconds kMinIntervalsPerViewChange = 12;
// Silent hosts delay a decision in proportion to the view change timeout, so a long call timeout does not extend it.
constexpr Nanoseconds kMaxPreferredTimeoutNs = 2'000'000'000;
// A datagram costs its two hosts up to 0.15 ms, so heartbeats take at most 0.75% of a core.
constexpr Nanoseconds kMinHeartbeatSpacingNs = 20'000'000;
// Far below the 30 s after which tunnels, firewalls and neighbor caches typically drop an idle path.
constexpr Nanoseconds kMaxHeartbeatPeriodNs = 2'000'000'000;

Nanoseconds get_latency(const EpochSettings& settings) {
  return std::max({Nanoseconds{1}, static_cast<Nanoseconds>(settings.costs.latency_ns),
                   settings.link.delay_ns + settings.link.jitter_ns});
}

}  // namespace

Nanoseconds compute_view_change_timeout(Nanoseconds timeout_ns, Nanoseconds latency_ns) {
  const Nanoseconds required_ns = kIntervalsPerViewChange * kHopsPerInterval * latency_ns;
  const Nanoseconds preferred_ns = std::min(timeout_ns / 4, kMaxPreferredTimeoutNs);
  return std::min(std::max(required_ns, preferred_ns), timeout_ns / 2);
}

Nanoseconds compute_timeout_extension(int view_change_count, int neighbor_count) {
  constexpr int kIncludedViewChangeCount = 32;
  constexpr Nanoseconds kCostPerNeighborNs = 500'000;
  return std::max(view_change_count - kIncludedViewChangeCount, 0) * kCostPerNeighborNs * std::max(neighbor_count, 2);
}

Nanoseconds compute_timer_interval(const EpochSettings& settings) {
  const Nanoseconds timeout_ns = settings.view_change_timeout_ns;
  return std::clamp(kHopsPerInterval * get_latency(settings), timeout_ns / kIntervalsPerViewChange,
                    std::max<Nanoseconds>(timeout_ns / kMinIntervalsPerViewChange, 1));
}

Nanoseconds compute_min_report_wait(const EpochSettings& settings) {
  return std::min(2 * get_latency(settings), settings.view_change_timeout_ns / 2) +
         compute_timer_interval(settings) / 2;
}

// A neighbor gets at most one message for each round trip, and the messages leave a part of the core idle.
Nanoseconds compute_send_spacing(const EpochSettings& settings, int neighbor_count) {
  const Nanoseconds degree = std::max(neighbor_count, 1);
  return std::min(std::max(2 * get_latency(settings) / degree, compute_datagram_spacing(settings)),
                  compute_timer_interval(settings) / 2 / degree);
}

Nanoseconds compute_datagram_spacing(const EpochSettings& settings) {
  return 2 * static_cast<Nanoseconds>(settings.costs.message_overhead_ns * settings.costs.lanes_per_core);
}

Nanoseconds compute_heartbeat_period(const EpochSettings& settings, int neighbor_count) {
  return std::min(std::max(settings.timeout_ns / 4, neighbor_count * kMinHeartbeatSpacingNs), kMaxHeartbeatPeriodNs);
}

Nanoseconds compute_short_heartbeat_period(int neighbor_count) {
  // The first observer of a loss misses a heartbeat within this time.
  constexpr Nanoseconds kSpacingNs = 50'000'000;
  return neighbor_count * kSpacingNs;
}

Nanoseconds compute_probe_interval(const EpochSettings& settings) {
  return std::max(2 * kMinHeartbeatSpacingNs, kHopsPerInterval * get_latency(settings));
}

}  // namespace rankscan::protocol
