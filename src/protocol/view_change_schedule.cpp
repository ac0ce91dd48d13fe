#include "protocol/view_change_schedule.hpp"

#include <algorithm>
#include <numeric>

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kSendCostNs = 150'000;  // One datagram on a cloud virtual machine.
constexpr Nanoseconds kIntervalsPerAllowance = 32;
constexpr Nanoseconds kHopsPerInterval = 4;
// A decision takes three broadcasts, and retransmissions to silent hosts take as much again.
constexpr Nanoseconds kBroadcastsPerAllowance = 6;
// Silent hosts delay a decision in proportion to the allowance, so a long timeout does not extend it beyond this.
constexpr Nanoseconds kMaxPreferredAllowanceNs = 2'000'000'000;

int find_stride(int host_count) {
  int stride = std::max(1, static_cast<int>(host_count * std::int64_t{618} / 1000));
  while (std::gcd(stride, host_count) != 1) ++stride;
  return stride;
}

Nanoseconds compute_interval(const EpochSettings& settings) {
  const Nanoseconds latency_ns = std::max({Nanoseconds{1}, static_cast<Nanoseconds>(settings.costs.latency_ns),
                                           settings.link.delay_ns + settings.link.jitter_ns});
  return std::max(settings.view_change_timeout_ns / kIntervalsPerAllowance, kHopsPerInterval * latency_ns);
}

}  // namespace

Nanoseconds compute_view_change_timeout(Nanoseconds timeout_ns, int host_count, Nanoseconds latency_ns) {
  const Nanoseconds required_ns =
      kIntervalsPerAllowance * kHopsPerInterval * latency_ns + kBroadcastsPerAllowance * host_count * kSendCostNs;
  const Nanoseconds preferred_ns = std::min(timeout_ns / 4, kMaxPreferredAllowanceNs);
  return std::min(std::max(required_ns, preferred_ns), timeout_ns / 2);
}

ViewChangeSchedule::ViewChangeSchedule(const EpochSettings& settings)
    : host_count_(settings.host_count),
      stride_(find_stride(host_count_)),
      own_position_(get_position(settings.host)),
      interval_ns_(compute_interval(settings)) {}

int ViewChangeSchedule::get_position(int host) const {
  int position = 0;
  while (position < host_count_ && get_host(position) != host) ++position;
  return position;
}

int ViewChangeSchedule::get_host(std::int64_t position) const {
  return static_cast<int>(position * stride_ % host_count_);
}

int ViewChangeSchedule::get_owner_position(Ballot ballot) const {
  return static_cast<int>((ballot - 1) % static_cast<Ballot>(host_count_));
}

Ballot ViewChangeSchedule::get_own_ballot_above(Ballot ballot) const {
  const auto host_count = static_cast<Ballot>(host_count_);
  const Ballot candidate = ballot / host_count * host_count + static_cast<Ballot>(own_position_) + 1;
  return candidate > ballot ? candidate : candidate + host_count;
}

Nanoseconds ViewChangeSchedule::get_broadcast_time() const { return host_count_ * kSendCostNs; }

Nanoseconds ViewChangeSchedule::get_remaining_broadcast_time() const {
  return 2 * kSendCostNs * std::max(host_count_ - kBroadcastBatchSize, 0);
}

}  // namespace rankscan::protocol
