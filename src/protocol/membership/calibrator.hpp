// Measures the latency, the per-message overhead and the per-byte cost between the root and other hosts.
//
// Three kinds of round alternate: one ping, which takes a round trip; a burst, which also takes the overhead of each
// further message; and a burst of large pings, which also takes the cost of their bytes.
#pragma once

#include "protocol/membership/formation_messages.hpp"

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
  std::array<std::vector<Nanoseconds>, 3> durations_ns_;  // By kind of round.
};

}  // namespace rankscan::protocol
