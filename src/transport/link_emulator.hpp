// Emulated loss, delay and jitter between the virtual nodes of one machine, which share a monotonic clock.
#pragma once

#include <optional>
#include <random>

#include "protocol/epoch_config.hpp"

namespace rankscan::transport {

class LinkEmulator {
 public:
  explicit LinkEmulator(const protocol::LinkEmulation& link);

  // Returns nullopt if the next datagram is lost. Otherwise its delivery time, or 0 if the link has no delay.
  std::optional<Nanoseconds> draw_delivery_time();

 private:
  protocol::LinkEmulation link_;
  std::minstd_rand random_;
};

}  // namespace rankscan::transport
