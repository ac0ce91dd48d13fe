// Packetization layer path MTU discovery (after RFC 8899), at the receiver of one path. It needs no ICMP messages.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/backoff_timer.hpp"
#include "protocol/epoch_config.hpp"

namespace rankscan::protocol {

// The MTUs of common links and tunnels. A sender answers a request for size probes with one datagram for each that is
// above the path's current size, and one of max_datagram_bytes.
inline constexpr std::array<std::uint32_t, 16> kCommonMtus = {9000, 8950, 8896, 8500, 4000, 2000, 1500, 1480,
                                                              1460, 1450, 1430, 1420, 1400, 1380, 1350, 1300};
// The IPv4 and UDP headers, and the transport's. Over IPv6, a probe for a lower MTU arrives.
inline constexpr std::uint32_t kPacketOverheadBytes = 76;

class PathMtu {
 public:
  explicit PathMtu(const EpochSettings& settings)
      : max_bytes_(settings.max_datagram_bytes), datagram_bytes_(max_bytes_) {}

  [[nodiscard]] std::uint32_t get_datagram_bytes() const { return datagram_bytes_; }

  // Returns true if the size has grown.
  bool record_arrival(std::uint32_t byte_count) {
    if (byte_count >= lost_bytes_) consecutive_loss_count_ = 0;
    if (byte_count <= datagram_bytes_ || byte_count > max_bytes_) return false;
    datagram_bytes_ = byte_count;
    return true;
  }

  // Call it once for each round of retransmissions, with the size of the greatest lost datagram. If only smaller ones
  // keep arriving, the path is a black hole for that size.
  void record_loss(Nanoseconds now, std::uint32_t byte_count) {
    if (byte_count <= kBaseDatagramBytes) return;
    lost_bytes_ = byte_count;
    if (++consecutive_loss_count_ < kMaxProbeCount) return;
    consecutive_loss_count_ = 0;
    datagram_bytes_ = kBaseDatagramBytes;
    search_timer_.restart(now);
  }

  // Returns true if it is time to look for a greater size.
  bool consume_search_expiry(Nanoseconds now) {
    return datagram_bytes_ < max_bytes_ && search_timer_.consume_expiry(now);
  }

 private:
  static constexpr int kMaxProbeCount = 3;

  std::uint32_t max_bytes_;
  std::uint32_t datagram_bytes_;
  std::uint32_t lost_bytes_ = 0;
  int consecutive_loss_count_ = 0;
  BackoffTimer search_timer_{100'000'000, 600'000'000'000};
};

}  // namespace rankscan::protocol
