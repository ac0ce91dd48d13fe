#include "protocol/messaging/congestion_detector.hpp"

#include <algorithm>
#include <utility>

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kMinNoiseNs = 1'000'000;
constexpr Nanoseconds kMaxNoiseNs = 3'000'000;
// A queue that stays longer than this would delay the agents' votes, which share the link.
constexpr Nanoseconds kMaxStandingDelayNs = 100'000'000;
// A sender that stalls after taking a timestamp delays one burst. A queue also delays those between two such bursts.
constexpr int kMinStandingSampleCount = 4;
constexpr Nanoseconds kStandingSampleIntervalNs = kMaxStandingDelayNs / kMinStandingSampleCount;
// A long delay that outlasts this is a new route, or an execution of a clock.
constexpr Nanoseconds kRouteChangeNs = 5'000'000'000;
// Transit times come from clocks that no time daemon slews. Their oscillators differ by less than 500 ppm.
constexpr Nanoseconds kClockDriftDivisor = 2000;
// A full queue or a policer drops consecutive datagrams; random loss rarely does.
constexpr std::uint32_t kMinOverflowDatagrams = 3;
// Busy hosts delay most datagrams by a few milliseconds, so a single loss at such a delay proves nothing.
constexpr Nanoseconds kMinSingleLossDelayNs = 8'000'000;

}  // namespace

CongestionDetector::CongestionDetector(const EpochSettings& settings)
    : idle_round_trip_ns_(static_cast<Nanoseconds>(2 * settings.costs.latency_ns)),
      noise_ns_(std::clamp(idle_round_trip_ns_, kMinNoiseNs, kMaxNoiseNs)) {}

CongestionSample CongestionDetector::record_delivery(Nanoseconds now, Nanoseconds transit_ns,
                                                     std::uint32_t byte_count) {
  const Nanoseconds drift_ns = (now - std::exchange(sample_time_, now)) / kClockDriftDivisor;
  const bool is_new_route = min_transit_ns_ == kNever || now - long_delay_start_time_ > kRouteChangeNs;
  min_transit_ns_ = is_new_route ? transit_ns : std::min(min_transit_ns_ + drift_ns, transit_ns);
  previous_delay_ns_ = std::exchange(delay_ns_, transit_ns - min_transit_ns_);
  constexpr double kAveragedBytes = 1 << 20;
  mean_delay_ns_ += (static_cast<double>(delay_ns_) - mean_delay_ns_) * byte_count / kAveragedBytes;
  long_delay_start_time_ = delay_ns_ > kMaxStandingDelayNs ? std::min(long_delay_start_time_, now) : kNever;
  if (long_delay_start_time_ == kNever) {
    long_delay_sample_count_ = 0;
  } else if (long_delay_sample_count_ == 0 || now - long_delay_sample_time_ >= kStandingSampleIntervalNs) {
    long_delay_sample_count_ = std::min(long_delay_sample_count_ + 1, kMinStandingSampleCount);
    long_delay_sample_time_ = now;
  }
  const bool is_queue_standing =
      long_delay_sample_count_ == kMinStandingSampleCount && now - long_delay_start_time_ > kMaxStandingDelayNs;
  return {.delivered_bytes = byte_count,
          .undelayed_bytes = delay_ns_ < noise_ns_ ? byte_count : 0,
          .round_trip_ns = get_round_trip_time(),
          .congestion = is_queue_standing ? Congestion::kDelay : Congestion::kNone};
}

// A queue drops datagrams only while it is full. So if many losses occur at other times, the path loses datagrams at
// random, and a loss that coincides with a long queue proves nothing.
CongestionSample CongestionDetector::record_loss(const Loss& loss) {
  const bool is_overflow = loss.datagram_count >= kMinOverflowDatagrams;
  const bool is_queue_full =
      loss.queueing_delay_ns >= noise_ns_ && static_cast<double>(loss.queueing_delay_ns) >= 0.75 * mean_delay_ns_;
  if (!is_overflow && !loss.is_revealed_by_probe) {
    random_loss_fraction_ += ((is_queue_full ? 0 : 1) - random_loss_fraction_) / 8;
  }
  const bool is_significant = loss.datagram_count > 1 || loss.queueing_delay_ns >= kMinSingleLossDelayNs;
  const bool is_congested = is_overflow || (is_queue_full && is_significant && random_loss_fraction_ < 0.1);
  return {.round_trip_ns = idle_round_trip_ns_ + loss.queueing_delay_ns,
          .congestion = is_congested ? Congestion::kLoss : Congestion::kNone};
}

}  // namespace rankscan::protocol
