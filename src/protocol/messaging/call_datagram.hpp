// The wire format of a call's messages, and of the requests for them. The transport adds the epoch and authenticates.
// docs/internals/transport.md defines the terms.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <type_traits>
#include <vector>

#include "base/fragments.hpp"
#include "protocol/platform.hpp"
#include "protocol/signature.hpp"

namespace rankscan::protocol {

enum class DatagramKind : std::uint8_t {
  kEager = 1,    // A fragment from the sender's leader.
  kGranted = 2,  // A fragment from the sender's agent, in answer to a Grant.
  kRequest = 3,
  // Asks for every endpoint's input of a committed kSurvivors execution. `receiver` is the index of a host, whose agent
  // gets the answer.
  kRepairRequest = 4,
};

struct MessageKey {
  ExecutionIndex execution = 0;
  std::uint64_t hash = 0;    // Of the signature and the plan. A message of a mismatched call matches no receive.
  std::uint32_t sender = 0;  // Endpoint indices.
  std::uint32_t receiver = 0;
  std::uint32_t round = 0;
  std::uint32_t entry = 0;

  bool operator==(const MessageKey&) const = default;
};

// Up to this size, a needless copy of a message costs less than the round trip that would avoid it.
inline constexpr std::uint32_t kMaxShortMessageBytes = 16'384;
// A grant for fewer bytes would add more traffic than it withholds.
inline constexpr std::uint64_t kMinEagerBytes = 4096;

// Followed by one fragment of the message. A burst is a range of one message that is sent in ascending order.
// A marker is a datagram without a fragment; it shows that the bytes before its offset have been sent.
struct FragmentHeader {
  DatagramKind kind = DatagramKind::kEager;
  std::uint8_t redundancy_duration = 0;  // See LossEstimator.
  std::uint16_t hop_count = 0;           // The longest chain of messages that ends with this one. 0 if unknown.
  std::uint32_t application_ns = 0;
  std::uint32_t sequence = 0;  // kEager: counts the leader's messages. kGranted: Grant::sequence.
  std::uint32_t burst_end = 0;
  MessageKey key;
  FragmentPosition position;
};
static_assert(std::has_unique_object_representations_v<FragmentHeader>);

// Sequence numbers wrap around.
inline bool is_sequence_before(std::uint32_t first, std::uint32_t second) {
  return static_cast<std::int32_t>(first - second) < 0;
}

// The permission to send `range`. With an empty range it is a probe: if the leader has sent the message, the agent
// answers with a marker.
struct Grant {
  MessageKey key;
  std::uint32_t sequence = 0;  // Counts the receiver's grants to this sender.
  OffsetRange range;
  // The receiver's call, in a probe for a message of which nothing has arrived. A short message precedes the marker.
  std::optional<Signature> signature;

  static auto get_fields(auto& self) { return std::tie(self.key, self.sequence, self.range, self.signature); }
};

enum class Congestion : std::uint8_t { kNone, kDelay, kLoss };

// What a receiver has observed since its previous sample.
struct CongestionSample {
  std::uint32_t delivered_bytes = 0;
  std::uint32_t undelayed_bytes = 0;  // The part of delivered_bytes that met no queue.
  Nanoseconds round_trip_ns = 0;
  Congestion congestion = Congestion::kNone;

  static auto get_fields(auto& self) {
    return std::tie(self.delivered_bytes, self.undelayed_bytes, self.round_trip_ns, self.congestion);
  }
};

// From a receiver to the agent of a sender.
struct TransferRequest {
  DatagramKind kind = DatagramKind::kRequest;
  std::uint32_t sender = 0;
  std::uint32_t receiver = 0;
  std::uint32_t credit_bytes = 0;    // The receiver's limit on the bytes in flight to it.
  std::uint32_t datagram_bytes = 0;  // The greatest size that the path is known to carry.
  bool needs_size_probes = false;
  // The latest granted fragment that has arrived. Earlier ones have arrived too, or are lost.
  std::uint32_t acknowledged_sequence = 0;
  std::uint32_t acknowledged_offset = 0;
  CongestionSample sample;
  std::vector<Grant> grants;

  static auto get_fields(auto& self) {
    return std::tie(self.kind, self.sender, self.receiver, self.credit_bytes, self.datagram_bytes,
                    self.needs_size_probes, self.acknowledged_sequence, self.acknowledged_offset, self.sample,
                    self.grants);
  }
};

// The payload of a datagram of `datagram_bytes`.
inline std::uint32_t get_fragment_capacity(std::uint32_t datagram_bytes) {
  return datagram_bytes - static_cast<std::uint32_t>(sizeof(FragmentHeader));
}

// Returns a multiple of `capacity`, at least one, that exceeds `byte_count` only if it must.
inline std::uint32_t round_to_fragments(std::uint32_t byte_count, std::uint32_t capacity) {
  return std::max(byte_count / capacity, 1U) * capacity;
}

// A message in the sender's shared memory.
struct OutboundMessage {
  Address destination;
  FragmentHeader header;      // write_range() sets the position.
  std::vector<Bytes> values;  // The message is their concatenation.

  [[nodiscard]] std::uint32_t get_byte_count() const {
    std::size_t byte_count = 0;
    for (const Bytes value : values) byte_count += value.size();
    return static_cast<std::uint32_t>(byte_count);
  }
};

// Cuts messages into datagrams, for a lane's leader and for the agent.
class MessageWriter {
 public:
  explicit MessageWriter(Network& network) : network_(network) {}

  // Queues `range` in datagrams of at most `datagram_bytes`, or a marker if it is empty.
  void write_range(const OutboundMessage& message, OffsetRange range, std::uint32_t datagram_bytes);

 private:
  Network& network_;
  std::vector<Bytes> parts_;
};

}  // namespace rankscan::protocol
