// Finds the lost bytes of one path. Bytes count as lost only once a datagram that was sent after them has arrived, and
// never on a timeout alone, so bytes that wait in the queue of a slow link are not sent twice.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/messaging/call_datagram.hpp"

namespace rankscan::protocol {

// Bytes that have been sent or granted, and that have not arrived in order.
struct ExpectedRange {
  MessageKey key;
  DatagramKind kind = DatagramKind::kEager;
  std::uint32_t sequence = 0;
  OffsetRange range;
  Nanoseconds grant_time = kNever;  // Until the first fragment of a grant arrives.
};

// Expected bytes that a later datagram has overtaken. Those still missing at `loss_time` are lost.
struct OvertakenRange {
  MessageKey key;
  OffsetRange range;
  Nanoseconds loss_time = 0;
  Nanoseconds queueing_delay_ns = 0;
  bool is_revealed_by_probe = false;
  bool is_whole_grant = false;  // The loss of one datagram, the request, would explain it.
};

class LossDetector {
 public:
  void add_expected_range(const ExpectedRange& expected) { expected_ranges_.push_back(expected); }

  struct Arrival {
    OffsetRange range;
    Nanoseconds loss_time = 0;
    Nanoseconds queueing_delay_ns = 0;
  };
  // Returns the time of the grant if this is its first fragment, otherwise kNever.
  Nanoseconds record_arrival(const FragmentHeader& header, const Arrival& arrival);

  void remove_message(const MessageKey& key);

  // Removes and returns a range whose loss_time has passed.
  std::optional<OvertakenRange> take_overdue_range(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_next_loss_time() const;

  // The answer to a probe for this message overtakes all expected ranges of `kind`. Null if there are none.
  [[nodiscard]] const MessageKey* find_newest_message(DatagramKind kind) const;
  [[nodiscard]] std::uint64_t count_granted_bytes() const;
  [[nodiscard]] bool has_expected_ranges() const { return !expected_ranges_.empty(); }

 private:
  std::vector<ExpectedRange> expected_ranges_;
  std::vector<OvertakenRange> overtaken_ranges_;
};

}  // namespace rankscan::protocol
