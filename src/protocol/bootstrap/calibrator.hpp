// Measures the latency, the per-message overhead and the per-byte cost between the root and other hosts.
//
// Three kinds of round alternate: one ping, which takes a round trip; a burst, which also takes the overhead of each
// further message; and a burst of large pings, which also takes the cost of their bytes.
//
// The job keeps the result, and one slow attempt does not distinguish a slow network from an outage or a pause. So a
// second attempt follows it, and replaces it if that completes far more rounds. An attempt repeats its first ping until
// a peer replies, so that one fault does not delay both.
#pragma once

#include <array>
#include <map>
#include <vector>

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
  enum RoundKind : std::uint8_t { kSingle, kBurst, kLargeBurst, kRoundKindCount };
  struct Round {
    Nanoseconds start_time = 0;
    RoundKind kind = kSingle;
    int pending_count = 0;
  };
  struct Attempt {
    Nanoseconds end_time = 0;
    std::size_t round_count = 0;  // 0 until the first reply.
    std::array<std::vector<Nanoseconds>, kRoundKindCount> durations_ns{};

    // Whether it has several round trips, and no median exceeds the round timeout.
    [[nodiscard]] bool is_timely() const;
    [[nodiscard]] std::size_t count_samples() const;
  };

  void start_round(Nanoseconds now);

  std::vector<Peer> peers_;
  Outbox& outbox_;
  Nanoseconds round_deadline_ = 0;
  std::size_t ping_count_ = 0;
  std::uint32_t next_round_index_ = 0;
  bool is_complete_ = false;
  std::map<std::uint32_t, Round> pending_rounds_;  // By index.
  std::vector<Attempt> attempts_;
};

}  // namespace rankscan::protocol
