#include "protocol/membership/supervision.hpp"

#include <fmt/format.h>

#include "base/duration.hpp"

namespace rankscan::protocol {
namespace {

// A stopped rank can only be killed, which costs more than the wait for a short pause.
constexpr Nanoseconds kMinStopTimeoutNs = 1'000'000'000;

// If no rank can move, an early failure gains nothing.
Nanoseconds get_suspicion_timeout(const EpochDriver& epoch, const Membership& membership, Relocation relocation) {
  const JobSettings& settings = membership.settings;
  if (!settings.has_default_timeout || !epoch.has_loop_signal(LoopSignal::kSupervised)) return kNever;
  const Nanoseconds timeout_ns = compute_min_suspicion_timeout(membership.hosts.size());
  return settings.has_automatic_takeover(relocation) ? timeout_ns : std::max(timeout_ns, kDefaultDeadlineNs);
}

void fail_epoch(Nanoseconds now, EpochDriver& epoch, Nanoseconds elapsed_ns, std::string_view event, int index) {
  // A host without a quorum gives up no earlier than it would after a call's deadline.
  epoch.enable_view_change_timeout(now + kDefaultDeadlineNs - elapsed_ns);
  if (epoch.is_frozen()) return;
  constexpr Nanoseconds kPrintedUnitNs = 10'000'000;
  const std::string duration = format_duration(elapsed_ns / kPrintedUnitNs * kPrintedUnitNs);
  epoch.start_view_change(
      now, {.code = StatusCode::kTimeout, .message = fmt::format("{} {} for {}", event, index, duration)});
}

}  // namespace

std::vector<OverdueHost> supervise_epoch(Nanoseconds now, EpochDriver& epoch, const Membership& membership,
                                         Relocation relocation) {
  const Nanoseconds timeout_ns = get_suspicion_timeout(epoch, membership, relocation);
  FailureDetector& detector = epoch.get_detector();
  detector.set_suspicion_timeout(now, timeout_ns);
  if (timeout_ns == kNever) return {};
  const std::optional<Decision>& decision = epoch.get_decision();
  if (!decision) {
    const std::optional<StoppedRank> stopped = epoch.find_stopped_rank();
    if (const std::optional<Suspicion> suspicion = detector.find_failed_host()) {
      const int host = membership.settings.host_count > 0 ? membership.hosts[suspicion->host].host_id : suspicion->host;
      fail_epoch(now, epoch, suspicion->silence_ns, "no heartbeat of host", host);
    } else if (stopped && stopped->duration_ns >= std::max(timeout_ns, kMinStopTimeoutNs)) {
      fail_epoch(now, epoch, stopped->duration_ns, "stop of rank", stopped->rank);
    }
  }
  // After kNoQuorum this host's suspicions may be due to a partition that is just healing.
  if (!decision || decision->code == StatusCode::kNoQuorum || !membership.settings.has_automatic_takeover(relocation))
    return {};
  std::vector<OverdueHost> hosts;
  for (const int host : detector.list_silent_hosts(now)) {
    hosts.push_back({membership.hosts[host].host_id, detector.is_suspected(host)});
  }
  return hosts;
}

}  // namespace rankscan::protocol
