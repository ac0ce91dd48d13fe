// Measures the latency and the per-message overhead between the root and other hosts.
//
// Rounds alternate between one ping, which takes a round trip, and a burst, which takes a round trip plus the overhead
// of each further message.
#pragma once

#include "protocol/formation/messages.hpp"

namespace rankscan::protocol {

class Calibrator {
 public:
  // `peers` is not empty.
  Calibrator(Nanoseconds now, std::vector<Peer> peers, Outbox& outbox);

  void on_pong(Nanoseconds now, std::uint32_t round_index);
  void on_tick(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_next_deadline() const { return is_complete_ ? kNever : round_deadline_; }
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  [[nodiscard]] plan::CostParameters get_costs() const;

 private:
  struct Round {
    Nanoseconds start_time = 0;
    int pending_count = 0;
  };

  void start_round(Nanoseconds now);

  std::vector<Peer> peers_;
  Outbox& outbox_;
  Nanoseconds end_time_;
  Nanoseconds round_deadline_ = 0;
  std::size_t ping_count_ = 0;
  bool is_complete_ = false;
  std::vector<Round> rounds_;
  std::vector<Nanoseconds> single_durations_ns_;
  std::vector<Nanoseconds> burst_durations_ns_;
};

}  // namespace rankscan::protocol
