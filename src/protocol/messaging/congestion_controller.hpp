// The limit on the bytes in flight over one direction of a host's link.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/messaging/call_datagram.hpp"

namespace rankscan::protocol {

// All transfers of a link share one controller, so together they compete like one TCP connection. There is no slow
// start: the executions in flight bound the bytes, and the limit has no effect until the first congestion.
class CongestionController {
 public:
  static constexpr std::uint32_t kUnlimitedBytes = 1U << 30U;
  static constexpr Nanoseconds kMaxRoundTripNs = 200'000'000;

  explicit CongestionController(const EpochSettings& settings)
      : max_congested_bytes_(2 * static_cast<double>(settings.max_segment_bytes)) {}

  [[nodiscard]] std::uint32_t get_max_bytes_in_flight() const { return static_cast<std::uint32_t>(limit_bytes_); }

  // Several bursts fit the limit, so that a later one reveals the loss of an earlier one.
  [[nodiscard]] std::uint32_t get_burst_bytes() const { return std::min(get_max_bytes_in_flight() / 4, 1U << 18U); }

  void add_sample(Nanoseconds now, const CongestionSample& sample, std::uint32_t datagram_bytes) {
    // Samples describe the former limit until the peers have learned of a reduction, and the queue has drained.
    if (now < recovery_end_time_) return;
    if (sample.congestion == Congestion::kNone) {
      const double additive_bytes = kDatagramsPerRoundTrip * datagram_bytes * sample.delivered_bytes / limit_bytes_;
      const double growth_bytes = std::max(additive_bytes, kUndelayedGrowth * sample.undelayed_bytes);
      limit_bytes_ = std::min<double>(limit_bytes_ + growth_bytes, kUnlimitedBytes);
      return;
    }
    // A queue that other traffic keeps long must not starve the job.
    const double min_bytes =
        sample.congestion == Congestion::kDelay ? std::min(limit_bytes_, kMinBytesWithoutLoss) : 2.0 * datagram_bytes;
    limit_bytes_ = std::max(kDecrease * std::min(limit_bytes_, max_congested_bytes_), min_bytes);
    recovery_end_time_ = now + 2 * std::clamp<Nanoseconds>(sample.round_trip_ns, 0, kMaxRoundTripNs);
  }

 private:
  // Reno's, while the link has a queue.
  static constexpr double kDecrease = 0.5;
  static constexpr double kDatagramsPerRoundTrip = 1;
  static constexpr double kUndelayedGrowth = 0.125;
  static constexpr double kMinBytesWithoutLoss = 131'072;

  double max_congested_bytes_;
  double limit_bytes_ = kUnlimitedBytes;
  Nanoseconds recovery_end_time_ = 0;
};

}  // namespace rankscan::protocol
