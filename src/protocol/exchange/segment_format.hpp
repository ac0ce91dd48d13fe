// One segment of an exchange, in a source's input slot and in messages.
//
// A block is what one source sends to one destination. The blocks of a source for one endpoint form a stream, which
// begins at another destination for each source, so that all destinations receive at the same time. A piece is the
// bytes of a stream in one segment, and has one part for each of its consecutive blocks.
//
//   slot:    SlotHeader | a PieceLocation for each piece, by ascending endpoint | pieces
//   piece:   PieceHeader | the end of each part, as a PartEnd | the bytes of the parts
//   message: ExchangeSummary | the pieces of the sender's ranks for the receiver
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "base/bytes.hpp"

namespace rankscan::protocol {

// Of a rank, an endpoint or all endpoints. The first segment of a transfer gives the last of these to all ranks.
struct ExchangeSummary {
  // A hash of each block's source, destination and size, added by the source and subtracted by the destination.
  std::uint64_t checksum = 0;
  std::uint64_t max_unsent_bytes = 0;   // Of one source, after this segment.
  std::uint64_t max_inbound_bytes = 0;  // Of one endpoint, from other endpoints, in all segments.

  void merge_summary(const ExchangeSummary& other) {
    checksum += other.checksum;
    max_unsent_bytes = std::max(max_unsent_bytes, other.max_unsent_bytes);
    max_inbound_bytes = std::max(max_inbound_bytes, other.max_inbound_bytes);
  }
};

struct SlotHeader {
  ExchangeSummary summary;
  std::uint64_t piece_count = 0;
};

struct PieceLocation {
  static constexpr std::uint32_t kAllEndpoints = UINT32_MAX;

  std::uint32_t endpoint = 0;
  std::uint32_t offset = 0;  // In the slot.
  std::uint32_t byte_count = 0;
};

using PartEnd = std::uint32_t;

struct PieceHeader {
  std::uint32_t source = 0;
  std::uint32_t first_destination = 0;  // An index among the endpoint's destinations. Later parts wrap around.
  std::uint32_t part_count = 0;
  std::uint32_t data_bytes = 0;

  [[nodiscard]] std::uint64_t get_data_offset() const {
    return sizeof(PieceHeader) + std::uint64_t{part_count} * sizeof(PartEnd);
  }
  [[nodiscard]] std::uint64_t get_piece_bytes() const { return get_data_offset() + data_bytes; }
};

// A stream's size includes a PartEnd for each block. This bounds what a piece takes of a slot beyond its quota of those
// bytes: its location, its header, and the PartEnd of a last part that the quota does not cover.
inline constexpr std::uint64_t kPieceOverheadBytes = sizeof(PieceLocation) + sizeof(PieceHeader) + sizeof(PartEnd);

// Pieces are not aligned.
template <typename T>
T load_unaligned(const std::byte* address) {
  T value;
  std::memcpy(&value, address, sizeof value);
  return value;
}

template <typename T>
void store_unaligned(std::byte* address, const T& value) {
  std::memcpy(address, &value, sizeof value);
}

}  // namespace rankscan::protocol
