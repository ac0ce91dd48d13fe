// When an endpoint asks for a retransmission, and when it duplicates its datagrams. See journal/retransmission.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "protocol/epoch_config.hpp"

namespace rankscan::protocol {

// Lives in shared memory and starts as zero bytes. Only the endpoint's current leader uses it.
//
// A receiver cannot tell a lost message from a late sender, so a request costs a few typical waits. With hundreds of
// messages in a step, 1% loss would put that delay into every step; duplication makes it rare again.
class LossEstimator {
 public:
  static constexpr Nanoseconds kMaxRequestInterval = 50'000'000;

  // How long the socket must be silent before the first request. A needless request costs two messages, and on a busy
  // network those delay others, so the delay settles where about one step in a hundred has a request.
  [[nodiscard]] Nanoseconds get_request_delay(const EpochSettings& settings, std::uint64_t bytes_in_flight) const {
    constexpr double kMinBaseDelayNs = 1e6;
    const double transfer_delay = 8 * static_cast<double>(bytes_in_flight) * settings.costs.byte_ns;
    const double base_delay = std::max(kMinBaseDelayNs, 8 * settings.costs.latency_ns + transfer_delay);
    // Among many hosts every step waits for some lost message, so the delay would grow until calls time out.
    const double max_delay = std::max(base_delay, kMaxRequestInterval + transfer_delay * (1 + extra_delay_));
    return static_cast<Nanoseconds>(std::min(base_delay * (1 + extra_delay_), max_delay));
  }

  // The same for a message that has arrived in part, or that a later segment has overtaken, and so is overdue.
  [[nodiscard]] Nanoseconds get_gap_request_delay(const EpochSettings& settings) const {
    constexpr double kMinDelayNs = 2e5;
    return static_cast<Nanoseconds>(std::max(kMinDelayNs, 2 * settings.costs.latency_ns) * (1 + extra_gap_delay_));
  }

  // The delay expired.
  void record_request() { scale_delay(extra_delay_, kGrowth, kMaxExtraDelay); }
  void record_step() {
    scale_delay(extra_delay_, kDecay, kMaxExtraDelay);
    scale_delay(extra_gap_delay_, kGapDecay, kMaxExtraGapDelay);
  }

  // A retransmitted fragment had already arrived. For a long message, the original may have been in the queue of a slow
  // link, which each further request would lengthen. The growth follows the wasted bytes, because loss and
  // reordering also cause a few needless fragments in most long messages.
  void record_needless_retransmission(std::uint32_t message_bytes, std::size_t fragment_bytes) {
    constexpr std::uint32_t kMinLongMessageBytes = 32'768;
    if (message_bytes < kMinLongMessageBytes) return;
    const double weight = std::min(1.0, static_cast<double>(fragment_bytes) / kMinLongMessageBytes);
    scale_delay(extra_gap_delay_, 1 + (kGapGrowth - 1) * weight, kMaxExtraGapDelay);
  }

  // A retransmission filled a gap. More are likely to follow, as after a partition, so requests are prompt again.
  void record_repair() { suspended_delay_ = std::max(suspended_delay_, std::exchange(extra_delay_, 0)); }
  // The original of a repaired fragment arrived after all.
  void record_late_original() { extra_delay_ = std::max(extra_delay_, std::exchange(suspended_delay_, 0)); }

  // A retransmission completed a message whose original never arrived.
  void record_loss(Step step) {
    constexpr Step kLossIntervalSteps = 64;
    constexpr Step kRedundantStepCount = 1024;
    if (last_loss_step_ != 0 && step > last_loss_step_ && step - last_loss_step_ <= kLossIntervalSteps) {
      extend_redundancy(step + kRedundantStepCount);
    }
    last_loss_step_ = step;
    suspended_delay_ = 0;
  }

  void extend_redundancy(Step end_step) { redundancy_end_step_ = std::max(redundancy_end_step_, end_step); }

  [[nodiscard]] std::uint16_t get_redundant_step_count(Step step) const {
    return static_cast<std::uint16_t>(step < redundancy_end_step_ ? redundancy_end_step_ - step : 0);
  }

 private:
  static constexpr double kGrowth = 1.5;
  static constexpr double kDecay = 0.996;
  static constexpr double kMaxExtraDelay = 15;
  static constexpr double kGapGrowth = 1.25;
  static constexpr double kGapDecay = 0.95;
  static constexpr double kMaxExtraGapDelay = 31;

  static void scale_delay(double& extra_delay, double factor, double max_extra_delay) {
    extra_delay = std::clamp((1 + extra_delay) * factor - 1, 0.0, max_extra_delay);
  }

  double extra_delay_;  // In multiples of the base delay.
  double extra_gap_delay_;
  double suspended_delay_;
  Step last_loss_step_;
  Step redundancy_end_step_;
};

}  // namespace rankscan::protocol
