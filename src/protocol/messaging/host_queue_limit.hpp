// Limits the call data in the queue of the sender's own interface to about 1 ms, like TCP Small Queues.
//
// TCP keeps its part of that queue short, so it would lose the link to a sender that fills the queue until it drops.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace rankscan::protocol {

class HostQueueLimit {
 public:
  static constexpr Nanoseconds kPollIntervalNs = 400'000;

  [[nodiscard]] std::uint32_t get_limit_bytes() const { return limit_bytes_; }

  // Returns how many bytes may be sent now. After 0, ask again in kPollIntervalNs.
  std::uint32_t compute_room(Nanoseconds now, std::uint32_t queued_bytes) {
    if (const Nanoseconds elapsed_ns = now - sample_time_; elapsed_ns >= kPollIntervalNs) {
      const std::uint32_t drained_bytes = sampled_bytes_ - std::min(sampled_bytes_, queued_bytes);
      const auto target_bytes = static_cast<std::uint32_t>(2 * kPollIntervalNs * drained_bytes / elapsed_ns);
      limit_bytes_ =
          queued_bytes == 0 ? 2 * limit_bytes_ : std::max(std::min(limit_bytes_, queued_bytes) / 2, target_bytes);
      limit_bytes_ = std::clamp(limit_bytes_, kMinBytes, kMaxBytes);
      record_queue(now, queued_bytes);
    }
    return limit_bytes_ - std::min(limit_bytes_, queued_bytes);
  }

  // Call it after sending.
  void record_queue(Nanoseconds now, std::uint32_t queued_bytes) {
    sample_time_ = now;
    sampled_bytes_ = queued_bytes;
  }

 private:
  static constexpr std::uint32_t kMinBytes = 4096;
  static constexpr std::uint32_t kMaxBytes = 1U << 30U;

  std::uint32_t limit_bytes_ = kMaxBytes;
  std::uint32_t sampled_bytes_ = 0;
  Nanoseconds sample_time_ = 0;
};

}  // namespace rankscan::protocol
