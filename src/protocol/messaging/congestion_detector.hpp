// Measures the queueing delay of one path, and tells congestion from random loss.
#pragma once

#include <cstdint>

#include "protocol/messaging/call_datagram.hpp"

namespace rankscan::protocol {

class CongestionDetector {
 public:
  explicit CongestionDetector(const EpochSettings& settings);

  // `transit_ns` is Datagram::transit_ns.
  CongestionSample record_delivery(Nanoseconds now, Nanoseconds transit_ns, std::uint32_t byte_count);

  struct Loss {
    std::uint32_t datagram_count = 0;  // Consecutive.
    Nanoseconds queueing_delay_ns = 0;
    bool is_revealed_by_probe = false;  // The delay is then from long after the loss.
  };
  CongestionSample record_loss(const Loss& loss);

  // The greater of the latest two datagrams' delays, and so the delay around a gap between them.
  [[nodiscard]] Nanoseconds get_queueing_delay() const { return std::max(delay_ns_, previous_delay_ns_); }
  [[nodiscard]] Nanoseconds get_round_trip_time() const { return idle_round_trip_ns_ + get_queueing_delay(); }

 private:
  Nanoseconds idle_round_trip_ns_;
  Nanoseconds noise_ns_;                 // A shorter delay shows no queue.
  Nanoseconds min_transit_ns_ = kNever;  // That of an empty queue.
  Nanoseconds sample_time_ = 0;
  Nanoseconds delay_ns_ = 0;
  Nanoseconds previous_delay_ns_ = 0;
  Nanoseconds long_delay_start_time_ = kNever;
  int long_delay_sample_count_ = 0;  // Since then, of samples that are well apart.
  Nanoseconds long_delay_sample_time_ = 0;
  double mean_delay_ns_ = 0;
  double random_loss_fraction_ = 0;  // Of recent losses, those that occurred while the queue was not full.
};

}  // namespace rankscan::protocol
