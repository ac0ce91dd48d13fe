// When an endpoint asks for a retransmission, and when it duplicates its datagrams. See journal/retransmission.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/epoch_config.hpp"

namespace rankscan::protocol {

// Lives in shared memory and starts as zero bytes. Only the endpoint's current leader uses it.
//
// A receiver cannot tell a lost message from a late sender, so a request costs a few typical waits. With hundreds of
// messages in a step, 1% loss would put that delay into every step; duplication makes it rare again.
class LossEstimator {
 public:
  static constexpr Nanoseconds kMaxRequestInterval = 50'000'000;

  // Tracks the median, which stragglers and repairs do not inflate as they would a mean.
  void record_wait(Nanoseconds duration) {
    const Nanoseconds increment = median_wait_ / 16 + 1'000;
    median_wait_ = std::max<Nanoseconds>(0, median_wait_ + (duration > median_wait_ ? increment : -increment));
  }

  // How long the socket must be silent before the first request.
  [[nodiscard]] Nanoseconds get_request_delay(const EpochSettings& settings) const {
    constexpr Nanoseconds kMinRequestDelay = 1'000'000;
    const auto latency = static_cast<Nanoseconds>(settings.costs.latency_ns);
    return std::clamp(4 * (median_wait_ + latency), kMinRequestDelay, kMaxRequestInterval / 2 + 4 * latency);
  }

  // A retransmission completed a message whose original never arrived.
  void record_loss(Step step) {
    constexpr Step kLossIntervalSteps = 64;
    constexpr Step kRedundantStepCount = 1024;
    if (last_loss_step_ != 0 && step > last_loss_step_ && step - last_loss_step_ <= kLossIntervalSteps) {
      extend_redundancy(step + kRedundantStepCount);
    }
    last_loss_step_ = step;
  }

  void extend_redundancy(Step end_step) { redundancy_end_step_ = std::max(redundancy_end_step_, end_step); }

  [[nodiscard]] std::uint16_t get_redundant_step_count(Step step) const {
    return static_cast<std::uint16_t>(step < redundancy_end_step_ ? redundancy_end_step_ - step : 0);
  }

 private:
  Nanoseconds median_wait_;
  Step last_loss_step_;
  Step redundancy_end_step_;
};

}  // namespace rankscan::protocol
