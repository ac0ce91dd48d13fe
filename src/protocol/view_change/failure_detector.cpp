#include "protocol/view_change/failure_detector.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/view_change/overlay.hpp"
#include "protocol/view_change/timing.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kMillisecondNs = 1'000'000;
constexpr int kMissedHeartbeatCount = 2;
// In probe intervals. The first probe follows one interval after a missed heartbeat.
constexpr Nanoseconds kOverdueIntervalCount = 3;
// From then on, the heartbeats serve as probes.
constexpr Nanoseconds kMaxProbedSilenceNs = 10'000'000'000;
// The stalls of a shared machine recur for minutes, and the longest is several times the usual one.
constexpr Nanoseconds kLatenessFactor = 4;
constexpr Nanoseconds kMinToleranceNs = 300'000'000;
constexpr Nanoseconds kMaxLatenessNs = 425'000'000;
constexpr double kLatenessHalfLifeNs = 30e9;
// What one observer needs in addition. A lost host gets its second observer well within that time.
constexpr Nanoseconds kSingleObserverDelayNs = 500'000'000;
constexpr Nanoseconds kStallProbePeriodNs = 250'000'000;  // For a peer that answers.

std::uint16_t convert_to_milliseconds(Nanoseconds duration_ns) {
  return static_cast<std::uint16_t>(std::clamp<Nanoseconds>(duration_ns / kMillisecondNs, 0, UINT16_MAX));
}

}  // namespace

FailureDetector::FailureDetector(Nanoseconds now, const EpochSettings& settings)
    : own_host_(settings.host),
      host_count_(settings.host_count),
      probe_interval_ns_(compute_probe_interval(settings)),
      lateness_time_(now) {
  const std::vector<int> hosts = list_neighbors(settings.host, settings.host_count);
  period_ns_ = compute_heartbeat_period(settings, static_cast<int>(hosts.size()));
  short_period_ns_ = std::min(period_ns_, compute_short_heartbeat_period(static_cast<int>(hosts.size())));
  for (const int host : hosts) {
    peers_.find_or_add_entry(host) = {
        .host = host, .send_time = now + period_ns_, .receive_time = now, .probe_time = now + period_ns_};
  }
  spread_heartbeats(now);
}

// No heartbeat becomes later than its receiver expects it.
void FailureDetector::spread_heartbeats(Nanoseconds now) {
  const Nanoseconds period_ns = is_probing() ? short_period_ns_ : period_ns_;
  const Nanoseconds count = std::ranges::count_if(peers_.get_entries(), &MonitoredPeer::is_neighbor);
  Nanoseconds index = 0;
  for (MonitoredPeer& peer : peers_.get_entries()) {
    if (peer.is_neighbor()) peer.send_time = std::min(peer.send_time, now + period_ns * ++index / count);
  }
}

void FailureDetector::set_suspicion_timeout(Nanoseconds now, Nanoseconds timeout_ns) {
  if (std::exchange(timeout_ns_, timeout_ns) == timeout_ns) return;
  if (timeout_ns != kNever) {
    spread_heartbeats(now);
    // A neighbor that is lost before its first heartbeat on this overlay must not have the long period.
    for (MonitoredPeer& peer : peers_.get_entries()) {
      if (peer.heartbeat.interval_ms == 0) peer.probe_time = std::min(peer.probe_time, now + short_period_ns_);
    }
    return;
  }
  end_stall();
  for (MonitoredPeer& peer : peers_.get_entries()) peer.silence_ns = 0;
}

void FailureDetector::begin_stall(Nanoseconds now, const std::set<int>& peers) {
  is_stalled_ = true;
  stall_peers_ = peers;
  for (const int host : peers) {
    const MonitoredPeer* const peer = peers_.find_entry(host);
    if (peer == nullptr || !peer->is_neighbor()) peers_.find_or_add_entry(host) = {.host = host, .probe_time = now};
  }
}

void FailureDetector::end_stall() {
  is_stalled_ = false;
  stall_peers_.clear();
  for (MonitoredPeer& peer : peers_.get_entries()) {
    if (!peer.is_neighbor()) peer = {.host = peer.host, .probe_time = kNever};
  }
}

void FailureDetector::record_closed_port(int host) {
  MonitoredPeer* const peer = peers_.find_entry(host);
  if (peer != nullptr && peer->silence_ns != 0) peer->is_port_closed = true;
}

void FailureDetector::record_lateness(Nanoseconds now, Nanoseconds lateness_ns) {
  const auto elapsed_ns = static_cast<double>(now - std::exchange(lateness_time_, now));
  const double earlier_ns = static_cast<double>(lateness_ns_) * std::exp2(-elapsed_ns / kLatenessHalfLifeNs);
  lateness_ns_ = std::max(static_cast<Nanoseconds>(earlier_ns), std::min(lateness_ns, kMaxLatenessNs));
}

// A host cannot see the stalls of its network interface itself. A silence that only one observer reports may be that
// observer's own.
void FailureDetector::record_probe(Nanoseconds now, int sender, Nanoseconds silence_ns) {
  if (std::ranges::count(reply_hosts_, sender) == 0) reply_hosts_.push_back(sender);
  if (now - longest_probe_time_ > probe_interval_ns_) longest_probe_ = {};
  if (longest_probe_.host != sender) record_lateness(now, std::min(silence_ns, longest_probe_.silence_ns));
  if (silence_ns < longest_probe_.silence_ns) return;
  longest_probe_ = {sender, silence_ns};
  longest_probe_time_ = now;
}

std::vector<int> FailureDetector::take_due_receivers(Nanoseconds now) {
  IndexSet receivers(reply_hosts_);
  reply_hosts_.clear();
  const Nanoseconds period_ns = is_probing() ? short_period_ns_ : period_ns_;
  for (MonitoredPeer& peer : peers_.get_entries()) {
    if (is_probing() && now >= peer.probe_time) probe_peer(now, peer, receivers);
    if (now < peer.send_time) continue;
    record_lateness(now, now - peer.send_time);
    peer.send_time += ((now - peer.send_time) / period_ns + 1) * period_ns;
    peer.missed_heartbeat_count = std::min(peer.missed_heartbeat_count + 1, kMissedHeartbeatCount);
    receivers.insert(peer.host);
  }
  return receivers.list_below(host_count_);
}

// A late probe counts as at most two intervals, so a pause of this host raises no suspicion.
void FailureDetector::probe_peer(Nanoseconds now, MonitoredPeer& peer, IndexSet& receivers) {
  const bool was_overdue = is_overdue(peer);
  peer.silence_ns += probe_interval_ns_ + std::min(now - peer.probe_time, probe_interval_ns_);
  peer.probe_time = peer.silence_ns < kMaxProbedSilenceNs ? now + probe_interval_ns_ : kNever;
  receivers.insert(peer.host);
  if (was_overdue || !is_overdue(peer)) return;
  // Its other neighbors may not expect a heartbeat for most of a period. An observer that was told need not tell them.
  if (peer.is_neighbor() && !peer.is_reported) {
    for (const int observer : list_neighbors(peer.host, host_count_)) {
      if (observer != own_host_) receivers.insert(observer);
    }
  }
  for (const MonitoredPeer* const observer : list_other_observers(peer.host)) receivers.insert(observer->host);
}

Heartbeat FailureDetector::make_heartbeat(Nanoseconds now, int receiver) const {
  Heartbeat heartbeat{.tolerance_ms = convert_to_milliseconds(get_tolerance())};
  for (const MonitoredPeer& peer : peers_.get_entries()) {
    if (peer.is_neighbor() && is_overdue(peer)) heartbeat.overdue_hosts.push_back(peer.host);
    if (peer.host != receiver) continue;
    heartbeat.is_receiver_silent = is_silent(now, peer);
    heartbeat.silence_ms = is_probing() ? convert_to_milliseconds(peer.silence_ns) : 0;
    if (peer.is_neighbor()) heartbeat.interval_ms = convert_to_milliseconds(peer.send_time - now + kMillisecondNs);
  }
  return heartbeat;
}

void FailureDetector::record_message(Nanoseconds now, int sender, const Heartbeat& heartbeat) {
  if (heartbeat.silence_ms != 0 && sender < host_count_)
    record_probe(now, sender, heartbeat.silence_ms * kMillisecondNs);
  for (const int host : heartbeat.overdue_hosts) {
    MonitoredPeer* const overdue = peers_.find_entry(host);
    if (overdue == nullptr || !overdue->is_neighbor()) continue;
    overdue->is_reported = true;
    if (overdue->silence_ns == 0) overdue->probe_time = std::min(overdue->probe_time, now);
  }
  MonitoredPeer* const peer = peers_.find_entry(sender);
  if (peer == nullptr || (!peer->is_neighbor() && !stall_peers_.contains(sender))) return;
  const Nanoseconds interval_ns = peer->is_neighbor() ? heartbeat.interval_ms * kMillisecondNs : kStallProbePeriodNs;
  *peer = {.host = sender,
           .send_time = peer->send_time,
           .receive_time = now,
           .probe_time = now + interval_ns + probe_interval_ns_,
           .heartbeat = heartbeat};
}

Nanoseconds FailureDetector::get_next_deadline() const {
  Nanoseconds deadline = has_pending_replies() ? 0 : kNever;
  for (const MonitoredPeer& peer : peers_.get_entries()) {
    deadline = std::min({deadline, peer.send_time, is_probing() ? peer.probe_time : kNever});
  }
  return deadline;
}

Nanoseconds FailureDetector::get_tolerance() const {
  return std::max(kMinToleranceNs + kLatenessFactor * lateness_ns_, scheduling_delay_ns_);
}

// Hosts that share a machine are late together, so this host's own load counts too.
Nanoseconds FailureDetector::get_silence_limit(const MonitoredPeer& peer) const {
  const Nanoseconds limit_ns = std::max({timeout_ns_, get_tolerance(), peer.heartbeat.tolerance_ms * kMillisecondNs});
  return std::min(limit_ns, kMaxProbedSilenceNs - kSingleObserverDelayNs);
}

bool FailureDetector::is_overdue(const MonitoredPeer& peer) const {
  return is_probing() && peer.silence_ns >= kOverdueIntervalCount * probe_interval_ns_;
}

bool FailureDetector::is_suspected(const MonitoredPeer& peer) const {
  return peer.is_neighbor() && is_overdue(peer) && (peer.is_port_closed || peer.silence_ns >= get_silence_limit(peer));
}

bool FailureDetector::is_silent(Nanoseconds now, const MonitoredPeer& peer) const {
  const bool has_missed_heartbeats = peer.missed_heartbeat_count == kMissedHeartbeatCount &&
                                     now - peer.receive_time > kMissedHeartbeatCount * period_ns_ + period_ns_ / 4;
  return !is_stopped_ && peer.is_neighbor() && (has_missed_heartbeats || is_overdue(peer));
}

bool FailureDetector::is_silent(Nanoseconds now, int host) const {
  const MonitoredPeer* const peer = peers_.find_entry(host);
  return peer != nullptr && is_silent(now, *peer);
}

std::vector<const FailureDetector::MonitoredPeer*> FailureDetector::list_other_observers(int host) const {
  std::vector<const MonitoredPeer*> observers;
  for (const int neighbor : list_neighbors(host, host_count_)) {
    const MonitoredPeer* const peer = peers_.find_entry(neighbor);
    if (peer != nullptr && peer->is_neighbor()) observers.push_back(peer);
  }
  return observers;
}

bool FailureDetector::is_confirmed(const MonitoredPeer& suspect) const {
  const std::vector<const MonitoredPeer*> observers = list_other_observers(suspect.host);
  return observers.empty() || std::ranges::any_of(observers, [&](const MonitoredPeer* observer) {
           return !is_overdue(*observer) && std::ranges::count(observer->heartbeat.overdue_hosts, suspect.host) > 0;
         });
}

IndexSet FailureDetector::find_unreachable_hosts(Nanoseconds now) const {
  IndexSet hosts;
  for (const MonitoredPeer& peer : peers_.get_entries()) {
    if ((peer.heartbeat.is_receiver_silent && !is_stopped_) || is_silent(now, peer)) hosts.insert(peer.host);
  }
  return hosts;
}

std::vector<int> FailureDetector::list_silent_hosts(Nanoseconds now) const {
  std::vector<int> hosts;
  for (const MonitoredPeer& peer : peers_.get_entries()) {
    if (is_silent(now, peer)) hosts.push_back(peer.host);
  }
  return hosts;
}

std::vector<int> FailureDetector::list_probed_hosts() const {
  std::vector<int> hosts;
  for (const MonitoredPeer& peer : peers_.get_entries()) {
    if (is_probing() && peer.is_neighbor() && peer.silence_ns != 0 && !is_suspected(peer)) hosts.push_back(peer.host);
  }
  return hosts;
}

std::optional<Suspicion> FailureDetector::find_failed_host() const {
  for (const MonitoredPeer& peer : peers_.get_entries()) {
    if (!is_overdue(peer)) continue;
    if (is_suspected(peer) && is_confirmed(peer)) return Suspicion{peer.host, peer.silence_ns};
    if (peer.silence_ns < get_silence_limit(peer) + kSingleObserverDelayNs) continue;
    // If no other observer is left, this host may be the one that is cut off.
    const auto is_lost = [this](const MonitoredPeer* observer) { return is_overdue(*observer); };
    if (is_stalled_ || std::ranges::all_of(list_other_observers(peer.host), is_lost))
      return Suspicion{peer.host, peer.silence_ns};
  }
  return std::nullopt;
}

}  // namespace rankscan::protocol
