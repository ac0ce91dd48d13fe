// Who coordinates a view change, and when. Every host of an epoch derives the same schedule.
#pragma once

#include "protocol/epoch_config.hpp"
#include "protocol/view_change_message.hpp"

namespace rankscan::protocol {

// The agent reads its socket between batches; otherwise the replies of 1,000 hosts would overflow its buffer.
inline constexpr int kBroadcastBatchSize = 32;

// The part of `timeout_ns` (which may be kNever) to reserve for a view change: EpochSettings::view_change_timeout_ns.
// `latency_ns` is one hop between hosts.
Nanoseconds compute_view_change_timeout(Nanoseconds timeout_ns, int host_count, Nanoseconds latency_ns);

// Hosts take over as coordinator in a cyclic order that begins at host 0. A host's index in it is its position. The
// order advances by about 0.618 of the host count, so the loss of a block of adjacent hosts, such as a rack, removes at
// most a few consecutive positions.
class ViewChangeSchedule {
 public:
  explicit ViewChangeSchedule(const EpochSettings& settings);

  [[nodiscard]] int get_host_count() const { return host_count_; }
  [[nodiscard]] int get_own_position() const { return own_position_; }
  [[nodiscard]] int get_position(int host) const;
  // `position` is taken modulo the host count.
  [[nodiscard]] int get_host(std::int64_t position) const;

  // Ballot b belongs to position (b - 1) modulo the host count.
  [[nodiscard]] int get_owner_position(Ballot ballot) const;
  [[nodiscard]] Ballot get_own_ballot_above(Ballot ballot) const;

  // The unit of all timers: 1/32 of the allowance, but at least two round trips.
  [[nodiscard]] Nanoseconds get_interval() const { return interval_ns_; }
  // The time in which one host sends a message to every other.
  [[nodiscard]] Nanoseconds get_broadcast_time() const;
  // How long a broadcast can continue after its first batch, while the sender receives a reply to each message.
  [[nodiscard]] Nanoseconds get_remaining_broadcast_time() const;

 private:
  int host_count_;
  int stride_;
  int own_position_;
  Nanoseconds interval_ns_;
};

}  // namespace rankscan::protocol
