#include "protocol/view_change/failure_detector.hpp"

#include "protocol/view_change/overlay.hpp"
#include "protocol/view_change/timing.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kMissedHeartbeatCount = 2;

}  // namespace

FailureDetector::FailureDetector(Nanoseconds now, const EpochSettings& settings) {
  const std::vector<int> hosts = list_neighbors(settings.host, settings.host_count);
  period_ns_ = compute_heartbeat_period(settings, static_cast<int>(hosts.size()));
  for (const int host : hosts) {
    const Nanoseconds phase_ns = period_ns_ * (std::ssize(neighbors_.get_entries()) + 1) / std::ssize(hosts);
    neighbors_.find_or_add_entry(host) = {.host = host, .send_time = now + phase_ns, .receive_time = now};
  }
}

std::vector<int> FailureDetector::take_due_neighbors(Nanoseconds now) {
  std::vector<int> hosts;
  for (Neighbor& neighbor : neighbors_.get_entries()) {
    if (now < neighbor.send_time) continue;
    neighbor.send_time += ((now - neighbor.send_time) / period_ns_ + 1) * period_ns_;
    neighbor.missed_heartbeat_count = std::min(neighbor.missed_heartbeat_count + 1, kMissedHeartbeatCount);
    hosts.push_back(neighbor.host);
  }
  return hosts;
}

void FailureDetector::record_message(Nanoseconds now, int sender, bool is_one_way) {
  Neighbor* const neighbor = neighbors_.find_entry(sender);
  if (neighbor != nullptr) *neighbor = {sender, neighbor->send_time, now, 0, is_one_way};
}

Nanoseconds FailureDetector::get_next_deadline() const {
  Nanoseconds deadline = kNever;
  for (const Neighbor& neighbor : neighbors_.get_entries()) deadline = std::min(deadline, neighbor.send_time);
  return deadline;
}

bool FailureDetector::is_silent(Nanoseconds now, const Neighbor& neighbor) const {
  return !is_stopped_ && neighbor.missed_heartbeat_count == kMissedHeartbeatCount &&
         now - neighbor.receive_time > kMissedHeartbeatCount * period_ns_ + period_ns_ / 4;
}

bool FailureDetector::is_silent(Nanoseconds now, int host) const {
  const Neighbor* const neighbor = neighbors_.find_entry(host);
  return neighbor != nullptr && is_silent(now, *neighbor);
}

IndexSet FailureDetector::find_suspected_hosts(Nanoseconds now) const {
  IndexSet hosts;
  for (const Neighbor& neighbor : neighbors_.get_entries()) {
    if ((neighbor.is_one_way && !is_stopped_) || is_silent(now, neighbor)) hosts.insert(neighbor.host);
  }
  return hosts;
}

}  // namespace rankscan::protocol
