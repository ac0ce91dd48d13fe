#include "protocol/membership/calibrator.hpp"

#include <algorithm>

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kTimeLimitNs = 250'000'000;
constexpr Nanoseconds kRoundTimeoutNs = 30'000'000;  // A later reply still completes its round.
constexpr std::size_t kMaxRoundCount = 60;
constexpr int kBurstSize = 8;
constexpr double kLeastOverheadNs = 1'000;
constexpr std::size_t kPaddingKibibytes = 24;
// In a call every endpoint sends and receives at once, and a round ends with the slowest of their messages. On 64
// machines that made a hop and a byte cost about twice what an otherwise idle network measures.
constexpr double kLoadFactor = 2;

enum RoundKind : std::uint8_t { kSingle, kBurst, kLargeBurst, kRoundKindCount };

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
  const int size = round_index % kRoundKindCount == kSingle ? 1 : kBurstSize;
  Ping ping{.round = round_index};
  if (round_index % kRoundKindCount == kLargeBurst) ping.padding.resize(kPaddingKibibytes);
  for (int index = 0; index < size; ++index) outbox_.emplace_back(peers_[ping_count_++ % peers_.size()], ping);
  rounds_.push_back({.start_time = now, .pending_count = size});
  round_deadline_ = std::min(now + kRoundTimeoutNs, end_time_);
}

void Calibrator::on_pong(Nanoseconds now, std::uint32_t round_index) {
  if (is_complete_ || round_index >= rounds_.size() || --rounds_[round_index].pending_count != 0) return;
  durations_ns_[round_index % kRoundKindCount].push_back(now - rounds_[round_index].start_time);
  if (round_index + 1 == rounds_.size()) start_round(now);
}

void Calibrator::on_tick(Nanoseconds now) {
  if (now >= get_next_deadline()) start_round(now);
}

plan::CostParameters Calibrator::get_costs() const {
  plan::CostParameters costs;
  const auto& [singles, bursts, large_bursts] = durations_ns_;
  // Without any reply, the time limit is a lower bound of the round trip.
  const double round_trip_ns = singles.empty() ? kTimeLimitNs : compute_median(singles);
  costs.latency_ns = round_trip_ns / 2;
  costs.load_factor = kLoadFactor;
  if (bursts.empty()) return costs;
  const double burst_ns = compute_median(bursts);
  costs.message_overhead_ns = std::max((burst_ns - round_trip_ns) / (kBurstSize - 1), kLeastOverheadNs);
  if (large_bursts.empty()) return costs;
  const double byte_ns = (compute_median(large_bursts) - burst_ns) / (kBurstSize * kPaddingKibibytes * 1024);
  costs.byte_ns = std::max(costs.byte_ns, byte_ns);
  return costs;
}

}  // namespace rankscan::protocol
