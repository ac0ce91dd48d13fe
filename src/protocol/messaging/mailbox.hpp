// The received messages of the executions in flight. Each key has one slot, so a duplicate is never combined twice.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/messaging/call_datagram.hpp"
#include "protocol/messaging/loss_estimator.hpp"
#include "protocol/shared_region/shared_state.hpp"

namespace rankscan::protocol {

struct ReceivedMessage {
  MessageKey key;
  Nanoseconds delivery_time = 0;
  std::uint32_t hop_count = 0;
  std::uint32_t application_ns = kUnknownCost;
  std::uint32_t eager_bytes = 0;    // What the sender's leader has sent; the whole message if that is unknown.
  std::int64_t repaired_bytes = 0;  // Eager bytes that the agent supplied, less those that arrived after all.
  int burst_end_count = 0;          // With redundancy, two datagrams end the eager burst.
  std::uint32_t previous_in_bucket = 0;  // For the mailbox: one more than the index of a slot, or 0.
  PartialMessage content;
};

class Mailbox {
 public:
  // `memory` has get_mailbox_bytes(settings) bytes. An exchange receives a message from each of the endpoints.
  Mailbox(std::byte* memory, const EpochSettings& settings, LossEstimator& loss_estimator, int endpoint_count = 1);

  struct StoreResult {
    const ReceivedMessage* message = nullptr;  // Null if the fragment is malformed or obsolete.
    bool is_new = false;                       // This is the message's first datagram.
    std::uint32_t added_bytes = 0;

    [[nodiscard]] bool has_progressed() const { return is_new || added_bytes != 0; }
  };
  // Invalidates the pointers to messages.
  StoreResult store_fragment(const FragmentHeader& header, Bytes fragment, Nanoseconds delivery_time);

  // If nothing of the message has arrived, and it has `part_bytes` for each of `parts`, it will be stored there instead
  // of in the mailbox. They stay valid while fragments are stored, or until the message is complete.
  void post_receive(const MessageKey& key, std::span<std::byte* const> parts, std::uint64_t part_bytes);

  // Returns null if nothing of the message has arrived.
  [[nodiscard]] const ReceivedMessage* find(const MessageKey& key) const;
  // True if part of a message with the same sender and round has arrived for a later execution.
  [[nodiscard]] bool has_later_message(const MessageKey& key) const;

 private:
  static constexpr std::uint32_t kBucketCount = 64;

  struct PostedReceive {
    MessageKey key;
    std::uint64_t message_bytes = 0;
    std::size_t first_part = 0;  // In Inbox::posted_parts.
    std::size_t part_count = 0;
  };

  // The messages of the execution that uses one entry. A message of a later execution proves that all endpoints have
  // finished this one, since a sender reuses an entry only when it knows that.
  struct Inbox {
    std::uint64_t offset = 0;
    std::uint64_t capacity_bytes = 0;
    ExecutionIndex execution = 0;
    std::uint64_t used_bytes = 0;
    std::size_t message_count = 0;
    std::vector<ReceivedMessage> slots;  // Those from message_count on keep their allocations for later executions.
    // By sender modulo kBucketCount: one more than the index of the latest slot. Those of earlier executions remain.
    std::vector<std::uint32_t> buckets;
    std::vector<PostedReceive> posted_receives;  // Of one execution, which may be later than `execution`.
    std::vector<std::byte*> posted_parts;

    [[nodiscard]] std::span<const ReceivedMessage> get_messages() const { return {slots.data(), message_count}; }
    // Returns the latest message of `sender` that `is_match` accepts, or null.
    template <typename Predicate>
    [[nodiscard]] const ReceivedMessage* find_message(std::uint32_t sender, const Predicate& is_match) const;
    [[nodiscard]] std::uint32_t get_bucket(std::uint32_t sender) const;
  };

  void reset_inbox(Inbox& inbox, ExecutionIndex execution);
  bool add_message(const FragmentHeader& header);
  void update_loss_estimator(ReceivedMessage& message, const FragmentHeader& header, std::size_t fragment_bytes,
                             bool is_duplicate);

  std::byte* memory_;
  std::size_t max_message_count_;
  LossEstimator& loss_estimator_;
  std::array<ExecutionIndex, kBucketCount> latest_executions_{};  // Of the messages of each bucket.
  std::array<Inbox, kEntryCount> inboxes_;
};

}  // namespace rankscan::protocol
