#include "protocol/formation/calibrator.hpp"

#include <algorithm>

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kTimeLimitNs = 50'000'000;
constexpr Nanoseconds kRoundTimeoutNs = 10'000'000;  // A later reply still completes its round.
constexpr std::size_t kMaxRoundCount = 30;
constexpr int kBurstSize = 8;
constexpr double kLeastOverheadNs = 1'000;

double compute_median(std::vector<Nanoseconds> samples) {
  std::ranges::sort(samples);
  return static_cast<double>(samples[(samples.size() - 1) / 2]);
}

}  // namespace

Calibrator::Calibrator(Nanoseconds now, std::vector<Peer> peers, Outbox& outbox)
    : peers_(std::move(peers)), outbox_(outbox), end_time_(now + kTimeLimitNs) {
  start_round(now);
}

void Calibrator::start_round(Nanoseconds now) {
  is_complete_ = now >= end_time_ || rounds_.size() == kMaxRoundCount;
  if (is_complete_) return;
  const auto round_index = static_cast<std::uint32_t>(rounds_.size());
  const int size = round_index % 2 == 0 ? 1 : kBurstSize;
  for (int ping = 0; ping < size; ++ping)
    outbox_.emplace_back(peers_[ping_count_++ % peers_.size()], Ping{round_index});
  rounds_.push_back({.start_time = now, .pending_count = size});
  round_deadline_ = std::min(now + kRoundTimeoutNs, end_time_);
}

void Calibrator::on_pong(Nanoseconds now, std::uint32_t round_index) {
  if (is_complete_ || round_index >= rounds_.size() || --rounds_[round_index].pending_count != 0) return;
  (round_index % 2 == 0 ? single_durations_ns_ : burst_durations_ns_).push_back(now - rounds_[round_index].start_time);
  if (round_index + 1 == rounds_.size()) start_round(now);
}

void Calibrator::on_tick(Nanoseconds now) {
  if (now >= get_next_deadline()) start_round(now);
}

plan::CostParameters Calibrator::get_costs() const {
  plan::CostParameters costs;
  // Without any reply, the time limit is a lower bound of the round trip.
  const double round_trip_ns = single_durations_ns_.empty() ? kTimeLimitNs : compute_median(single_durations_ns_);
  costs.latency_ns = round_trip_ns / 2;
  if (!burst_durations_ns_.empty()) {
    const double overhead_ns = (compute_median(burst_durations_ns_) - round_trip_ns) / (kBurstSize - 1);
    costs.message_overhead_ns = std::max(overhead_ns, kLeastOverheadNs);
  }
  return costs;
}

}  // namespace rankscan::protocol
