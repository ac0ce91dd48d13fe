// The wire format of a call's messages and of retransmission requests. The transport adds the epoch and authenticates.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <type_traits>
#include <vector>

#include "protocol/platform.hpp"
#include "protocol/signature.hpp"

namespace rankscan::protocol {

static_assert(std::endian::native == std::endian::little, "headers and elements are sent in little-endian order");

// kRepairRequest asks for every endpoint's input of a committed kSurvivors step. Its key has only `step`, and in
// `receiver` the index of the host whose agent gets the answer.
enum class DatagramKind : std::uint8_t { kOriginal = 1, kRetransmission = 2, kRequest = 3, kRepairRequest = 4 };

struct MessageKey {
  Step step = 0;
  std::uint64_t hash = 0;    // Of the signature and the plan. A message of a mismatched call matches no receive.
  std::uint32_t sender = 0;  // Endpoint indices.
  std::uint32_t receiver = 0;
  std::uint32_t round = 0;
  std::uint32_t entry = 0;

  bool operator==(const MessageKey&) const = default;
};

// Followed by one fragment of the message. All fragments but the last have get_fragment_capacity() bytes.
struct FragmentHeader {
  DatagramKind kind = DatagramKind::kOriginal;
  std::uint8_t reserved = 0;
  std::uint16_t redundant_step_count = 0;  // For how many more steps the sender duplicates its datagrams.
  std::uint32_t hop_count = 0;             // The longest chain of messages that ends with this one. 0 if unknown.
  MessageKey key;
  std::uint32_t message_bytes = 0;
  std::uint32_t fragment = 0;
  std::uint32_t application_ns = 0;
  std::uint32_t padding = 0;
};

// Followed by a bitmap of the fragments, from `first_fragment` on, that the receiver has. Later ones are missing.
struct RequestHeader {
  DatagramKind kind = DatagramKind::kRequest;
  std::array<std::uint8_t, 3> reserved{};
  std::uint32_t first_fragment = 0;
  MessageKey key;
  Signature signature;
};

static_assert(std::has_unique_object_representations_v<FragmentHeader>);
static_assert(std::has_unique_object_representations_v<RequestHeader>);

template <typename Header>
Bytes get_header_bytes(const Header& header) {
  return std::as_bytes(std::span(&header, 1));
}

inline std::uint32_t get_fragment_capacity(const EpochSettings& settings) {
  return settings.max_datagram_bytes - static_cast<std::uint32_t>(sizeof(FragmentHeader));
}

// An empty message has one fragment.
inline std::uint32_t count_fragments(std::uint32_t message_bytes, std::uint32_t fragment_capacity) {
  return message_bytes <= fragment_capacity ? 1 : (message_bytes - 1) / fragment_capacity + 1;
}

// The fragments that a receiver already has: all below `first_fragment`, and those set in `bitmap`.
struct FragmentSet {
  std::uint32_t first_fragment = 0;
  Bytes bitmap;

  [[nodiscard]] bool contains(std::uint32_t fragment) const {
    if (fragment < first_fragment) return true;
    const std::uint32_t bit = fragment - first_fragment;
    return bit / 8 < bitmap.size() && ((std::to_integer<unsigned>(bitmap[bit / 8]) >> (bit % 8)) & 1U) != 0;
  }
};

// Cuts messages into datagrams, for a lane's leader and for the agent.
class MessageWriter {
 public:
  MessageWriter(Network& network, const EpochSettings& settings)
      : network_(network), fragment_capacity_(get_fragment_capacity(settings)) {}

  // Queues the fragments that are not in `skipped`. The message is the concatenation of `values`, which have one size.
  void write(const Address& destination, FragmentHeader header, std::span<const Bytes> values,
             const FragmentSet& skipped = {});

 private:
  Network& network_;
  std::uint32_t fragment_capacity_;
  std::vector<Bytes> parts_;
};

}  // namespace rankscan::protocol
