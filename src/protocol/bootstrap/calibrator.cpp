#include "protocol/bootstrap/calibrator.hpp"

#include <algorithm>

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kFirstReplyTimeoutNs = 2'000'000'000;
constexpr Nanoseconds kTimeLimitNs = 250'000'000;    // Of an attempt, without the wait for a late first reply.
constexpr Nanoseconds kRoundTimeoutNs = 30'000'000;  // A later reply still completes its round.
constexpr std::size_t kMaxRoundCount = 60;
constexpr std::size_t kMaxAttemptCount = 2;
constexpr std::size_t kMinSampleCount = 3;
// That of virtual machines in a cloud. It does not shorten the deadline of a call with the default timeout.
constexpr double kUnmeasuredRoundTripNs = 3'000'000;
constexpr int kBurstSize = 8;
constexpr double kLeastOverheadNs = 1'000;
constexpr std::size_t kPaddingKibibytes = 24;
// In a call every endpoint sends and receives at once, and a round ends with the slowest of their messages. On 64
// machines that made a hop and a byte cost about twice what an otherwise idle network measures.
constexpr double kLoadFactor = 2;

double compute_median(std::vector<Nanoseconds> samples) {
  std::ranges::sort(samples);
  return static_cast<double>(samples[(samples.size() - 1) / 2]);
}

}  // namespace

bool Calibrator::Attempt::is_timely() const {
  const auto is_slow = [](const auto& samples) {
    return !samples.empty() && compute_median(samples) > kRoundTimeoutNs;
  };
  return durations_ns[kSingle].size() >= kMinSampleCount && std::ranges::none_of(durations_ns, is_slow);
}

std::size_t Calibrator::Attempt::count_samples() const {
  return durations_ns[kSingle].size() + durations_ns[kBurst].size() + durations_ns[kLargeBurst].size();
}

Calibrator::Calibrator(Nanoseconds now, std::vector<Peer> peers, Outbox& outbox)
    : peers_(std::move(peers)), outbox_(outbox), attempts_{{.end_time = now + kFirstReplyTimeoutNs}} {
  start_round(now);
}

void Calibrator::start_round(Nanoseconds now) {
  if (const Attempt& last = attempts_.back(); now >= last.end_time || last.round_count == kMaxRoundCount) {
    is_complete_ = last.round_count == 0 || attempts_.size() == kMaxAttemptCount || last.is_timely();
    if (is_complete_) return;
    pending_rounds_.clear();
    attempts_.push_back({.end_time = now + kFirstReplyTimeoutNs});
  }
  Attempt& attempt = attempts_.back();
  const RoundKind kind =
      attempt.round_count == 0 ? kSingle : static_cast<RoundKind>(attempt.round_count++ % kRoundKindCount);
  const int size = kind == kSingle ? 1 : kBurstSize;
  Ping ping{.round = next_round_index_++};
  if (kind == kLargeBurst) ping.padding.resize(kPaddingKibibytes);
  for (int index = 0; index < size; ++index) outbox_.emplace_back(peers_[ping_count_++ % peers_.size()], ping);
  pending_rounds_[ping.round] = {.start_time = now, .kind = kind, .pending_count = size};
  round_deadline_ = std::min(now + kRoundTimeoutNs, attempt.end_time);
}

void Calibrator::on_pong(Nanoseconds now, std::uint32_t round_index) {
  const auto entry = pending_rounds_.find(round_index);
  if (is_complete_ || now > attempts_.back().end_time || entry == pending_rounds_.end() ||
      --entry->second.pending_count != 0)
    return;
  const Round round = pending_rounds_.extract(entry).mapped();
  Attempt& attempt = attempts_.back();
  attempt.durations_ns[round.kind].push_back(now - round.start_time);
  const bool is_first_reply = attempt.round_count == 0;
  if (is_first_reply) {
    pending_rounds_.clear();  // The repetitions of the first ping would count one delay many times.
    attempt.round_count = 1;
    attempt.end_time = std::max(round.start_time, now - kRoundTimeoutNs) + kTimeLimitNs;
  }
  if (is_first_reply || round_index + 1 == next_round_index_) start_round(now);
}

void Calibrator::on_tick(Nanoseconds now) {
  if (now >= get_next_deadline()) start_round(now);
}

plan::CostParameters Calibrator::get_costs() const {
  plan::CostParameters costs;
  const bool is_first_disturbed = attempts_.back().count_samples() > 2 * attempts_.front().count_samples();
  const auto& [singles, bursts, large_bursts] =
      (is_first_disturbed ? attempts_.back() : attempts_.front()).durations_ns;
  // Only a first reply can exceed the time limit, and a pause may have delayed it.
  const double round_trip_ns =
      singles.empty() ? kUnmeasuredRoundTripNs : std::min<double>(compute_median(singles), kTimeLimitNs);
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
