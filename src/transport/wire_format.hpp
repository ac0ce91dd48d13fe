// The cleartext headers of datagrams. A sealed datagram is its header, the ciphertext and a tag that covers both.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>

#include "protocol/platform.hpp"
#include "transport/aead.hpp"

namespace rankscan::transport {

static_assert(std::endian::native == std::endian::little, "integers on the wire are little-endian");

// Increment it with any incompatible change to a message of any layer.
inline constexpr std::uint8_t kProtocolVersion = 9;

enum class DatagramKind : std::uint8_t { kEpoch = 'E', kControl = 'C', kRejection = 'R' };

// The first bytes of every datagram, in every protocol version.
struct Preamble {
  std::array<char, 2> magic = {'r', 's'};
  DatagramKind kind{};
  std::uint8_t version = kProtocolVersion;

  bool operator==(const Preamble&) const = default;
};

struct EpochHeader {
  Preamble preamble{.kind = DatagramKind::kEpoch};
  std::uint32_t sender_id = 0;  // sender_id and counter are the nonce.
  std::uint64_t counter = 0;
  std::uint64_t epoch_id = 0;
  Nanoseconds timestamp = 0;  // get_raw_monotonic_time at sending or, with an emulated delay, the delivery time.
};

using Cookie = std::array<std::uint8_t, 8>;

// The plaintext that follows begins with the delivery time.
struct ControlHeader {
  Preamble preamble{.kind = DatagramKind::kControl};
  Cookie cookie{};                      // Random for each channel. cookie and salt are the nonce.
  std::array<std::uint8_t, 16> salt{};  // Random for each datagram.
};

// Unauthenticated. Only who has seen a control datagram knows its cookie. Keep its layout and the cookie's offset in
// ControlHeader in every protocol version.
struct RejectionNotice {
  Preamble preamble{.kind = DatagramKind::kRejection};
  Cookie cookie{};
};

}  // namespace rankscan::transport
