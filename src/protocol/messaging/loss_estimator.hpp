// How long an endpoint waits before it suspects a loss, and when it sends redundant datagrams.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "protocol/epoch_config.hpp"

namespace rankscan::protocol {

// A receiver cannot tell a lost message from a late sender, so a probe costs a few typical waits. With hundreds of
// messages in an execution, 1% loss would put that delay into every execution. Redundancy makes it rare again: a short
// message is sent twice, and a marker follows a long one.
class LossEstimator {
 public:
  static constexpr Nanoseconds kMaxRequestInterval = 50'000'000;

  explicit LossEstimator(const plan::CostParameters& costs) : latency_ns_(costs.latency_ns), byte_ns_(costs.byte_ns) {}

  // How long the socket must be silent before the first probe for a message of `execution`. A needless probe delays
  // other messages on a busy network, so without loss the delay settles where about one execution in a hundred has one.
  [[nodiscard]] Nanoseconds get_request_delay(ExecutionIndex execution, std::uint64_t bytes_in_flight) const {
    const bool has_loss = execution < redundancy_end_execution_;
    const double min_delay_ns = has_loss ? 2e5 : 1e6;
    const double transfer_ns =
        execution == repaired_execution_ ? 0 : 2 * static_cast<double>(bytes_in_flight) * byte_ns_;
    const double base_delay_ns = std::max(min_delay_ns, 8 * latency_ns_ + transfer_ns);
    // With loss, most long waits are for a repair elsewhere. A delay that grew with them would only lengthen them.
    const double factor = has_loss ? 1 : 1 + extra_delay_;
    return static_cast<Nanoseconds>(
        std::min(base_delay_ns * factor, std::max<double>(8 * latency_ns_, kMaxRequestInterval)));
  }

  // How long bytes may arrive after a datagram that was sent later.
  [[nodiscard]] Nanoseconds get_reordering_delay() const {
    constexpr double kMinDelayNs = 5e4;
    return static_cast<Nanoseconds>(std::max(kMinDelayNs, latency_ns_ / 2) * extra_reordering_delay_);
  }

  // The request delay expired.
  void record_request() { scale_delay(extra_delay_, kGrowth); }
  void record_execution() {
    scale_delay(extra_delay_, kDecay);
    scale_delay(extra_reordering_delay_, kReorderingDecay);
  }

  // A fragment of a long message arrived twice, so it was reordered and not lost. The growth follows the wasted bytes.
  void record_needless_copy(std::size_t fragment_bytes) {
    const double weight = std::min(1.0, static_cast<double>(fragment_bytes) / 16'384);
    scale_delay(extra_reordering_delay_, 1 + (kGrowth - 1) * weight);
  }

  // A retransmission filled a gap. More are likely to follow, as after a partition, so requests are prompt again.
  void record_repair(ExecutionIndex execution) {
    repaired_execution_ = execution;
    suspended_delay_ = std::max(suspended_delay_, std::exchange(extra_delay_, 0));
  }
  // The original of a repaired fragment arrived after all.
  void record_late_original() { extra_delay_ = std::max(extra_delay_, std::exchange(suspended_delay_, 0)); }

  // A datagram of `execution` never arrived.
  void record_loss(ExecutionIndex execution) {
    constexpr ExecutionIndex kLossIntervalExecutions = 64;
    constexpr std::uint8_t kRedundancyDuration = 1024 / kExecutionsPerDurationUnit;
    if (last_loss_execution_ != 0 && execution > last_loss_execution_ &&
        execution - last_loss_execution_ <= kLossIntervalExecutions) {
      extend_redundancy(execution, kRedundancyDuration);
    }
    last_loss_execution_ = execution;
    suspended_delay_ = 0;
  }

  // Messages carry the duration of redundancy from `execution` on, in units of kExecutionsPerDurationUnit, to all
  // endpoints.
  [[nodiscard]] std::uint8_t get_redundancy_duration(ExecutionIndex execution) const {
    return static_cast<std::uint8_t>((std::max(redundancy_end_execution_, execution) - execution) /
                                     kExecutionsPerDurationUnit);
  }
  void extend_redundancy(ExecutionIndex execution, std::uint8_t duration) {
    if (duration != 0)
      redundancy_end_execution_ =
          std::max(redundancy_end_execution_, execution + duration * kExecutionsPerDurationUnit);
  }

 private:
  static constexpr double kGrowth = 1.5;
  static constexpr double kDecay = 0.996;
  static constexpr double kReorderingDecay = 0.95;
  static constexpr double kMaxExtraDelay = 15;
  static constexpr ExecutionIndex kExecutionsPerDurationUnit = 8;

  static void scale_delay(double& extra_delay, double factor) {
    extra_delay = std::clamp((1 + extra_delay) * factor - 1, 0.0, kMaxExtraDelay);
  }

  double latency_ns_;
  double byte_ns_;
  double extra_delay_ = 0;  // In multiples of the base delay.
  double extra_reordering_delay_ = 0;
  double suspended_delay_ = 0;
  ExecutionIndex repaired_execution_ = 0;
  ExecutionIndex last_loss_execution_ = 0;
  ExecutionIndex redundancy_end_execution_ = 0;
};

}  // namespace rankscan::protocol
