// An endpoint's received messages. They are kept in shared memory, because the leader of the next step, whose messages
// can arrive early, is another process. Each key has one slot, so a duplicate is never stored or combined twice.
#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/call_datagram.hpp"
#include "protocol/loss_estimator.hpp"

namespace rankscan::protocol {

struct ReceivedMessage {
  MessageKey key;
  Nanoseconds delivery_time;
  std::uint64_t payload_offset;  // In the inbox's arena. The bitmap of received fragments follows the payload.
  std::uint32_t message_bytes;
  std::uint32_t missing_fragment_count;
  std::uint32_t hop_count;
  std::uint32_t application_ns;
  std::int32_t original_deficit;  // Fragments that retransmissions supplied, less originals that arrived after all.
};

// Only the endpoint's current leader uses it; the lane's arrival counter orders one leader after the other.
class Mailbox {
 public:
  static std::uint64_t get_memory_bytes(const EpochSettings& settings);

  Mailbox(std::byte* memory, const EpochSettings& settings, int endpoint);

  // Returns true if the datagram had a new fragment. Malformed, obsolete and misdirected datagrams change nothing.
  bool store(const Datagram& datagram);

  // Returns null if no fragment has arrived.
  [[nodiscard]] const ReceivedMessage* find(const MessageKey& key) const;
  // True if part of a message with the same sender and round has arrived for a later step.
  [[nodiscard]] bool has_later_message(const MessageKey& key) const;
  [[nodiscard]] Bytes get_payload(const ReceivedMessage& message) const;
  // Starts at the first missing fragment, with a bitmap of at most `max_bitmap_bytes`.
  [[nodiscard]] FragmentSet get_received_fragments(const ReceivedMessage& message, std::size_t max_bitmap_bytes) const;

  [[nodiscard]] LossEstimator& get_loss_estimator() const;

 private:
  struct Inbox;

  [[nodiscard]] Inbox& get_inbox(std::uint32_t entry) const;
  [[nodiscard]] ReceivedMessage* find_message(const MessageKey& key) const;
  [[nodiscard]] std::span<std::byte> get_bitmap(const ReceivedMessage& message) const;
  [[nodiscard]] bool is_well_formed(const FragmentHeader& header, std::size_t payload_bytes) const;
  void reset_inbox(Inbox& inbox, Step step) const;
  [[nodiscard]] ReceivedMessage* add_message(const FragmentHeader& header) const;

  std::byte* memory_;
  std::uint64_t arena_bytes_;
  std::uint32_t fragment_capacity_;
  std::uint32_t endpoint_;
};

}  // namespace rankscan::protocol
