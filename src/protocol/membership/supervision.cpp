#include "protocol/membership/supervision.hpp"

#include <fmt/format.h>

#include "base/duration.hpp"

namespace rankscan::protocol {
namespace {

// If no rank can move, an early failure gains nothing. This is the deadline of a call with the default timeout.
constexpr Nanoseconds kLongSuspicionTimeoutNs = 1'440'000'000;
// A stopped rank can only be killed, which costs more than the wait for a short pause.
constexpr Nanoseconds kMinStopTimeoutNs = 1'000'000'000;

void fail_epoch(Nanoseconds now, EpochDriver& epoch, Nanoseconds elapsed_ns, const std::string& description) {
  constexpr Nanoseconds kPrintedUnitNs = 10'000'000;
  const std::string duration = format_duration(elapsed_ns / kPrintedUnitNs * kPrintedUnitNs);
  epoch.start_view_change(now, {.code = StatusCode::kTimeout, .message = fmt::format("{} for {}", description, duration)});
  // A host without a quorum gives up no earlier than it would after a call's deadline.
  epoch.enable_view_change_timeout(now + kLongSuspicionTimeoutNs - elapsed_ns);
}

}  // namespace

Nanoseconds get_suspicion_timeout(const EpochDriver& epoch, const JobSettings& settings, Relocation relocation) {
  if (!settings.has_default_timeout || !epoch.has_loop_signal(LoopSignal::kSupervised)) return kNever;
  return settings.has_automatic_takeover(relocation) ? kShortSuspicionTimeoutNs : kLongSuspicionTimeoutNs;
}

std::vector<Peer> supervise_epoch(Nanoseconds now, EpochDriver& epoch, const Membership& membership,
                                  Relocation relocation) {
  const Nanoseconds timeout_ns = get_suspicion_timeout(epoch, membership.settings, relocation);
  FailureDetector& detector = epoch.get_detector();
  detector.set_suspicion_timeout(now, timeout_ns);
  if (timeout_ns == kNever) return {};
  if (!epoch.is_frozen()) {
    const std::optional<StoppedRank> stopped = epoch.find_stopped_rank();
    if (const std::optional<Suspicion> suspicion = detector.find_failed_host()) {
      const int host = membership.settings.host_count > 0 ? membership.hosts[suspicion->host].host_id : suspicion->host;
      fail_epoch(now, epoch, suspicion->silence_ns, fmt::format("no heartbeat of host {}", host));
    } else if (stopped && stopped->duration_ns >= std::max(timeout_ns, kMinStopTimeoutNs)) {
      fail_epoch(now, epoch, stopped->duration_ns, fmt::format("rank {} was stopped", stopped->rank));
    }
  }
  // After kNoQuorum this host's suspicions may be due to a partition that is just healing.
  const std::optional<Decision>& decision = epoch.get_decision();
  if (!decision || decision->code == StatusCode::kNoQuorum || !membership.settings.has_automatic_takeover(relocation))
    return {};
  std::vector<Peer> suspects;
  for (const int host : detector.list_suspected_hosts()) suspects.push_back(membership.hosts[host]);
  return suspects;
}

}  // namespace rankscan::protocol
