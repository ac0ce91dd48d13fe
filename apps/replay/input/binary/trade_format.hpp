// The layout of a binary trade file: the header, the events, the symbol table, the time table, the row lists, the
// row table and the key table. Integers are little-endian.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "replay/input/event.hpp"

namespace rankscan::replay {

static_assert(std::endian::native == std::endian::little, "the structures are stored as they are in memory");

// The first byte is not text, and the line end detects a transfer in text mode.
inline constexpr std::array<char, 8> kTradeFileMagic{'\x89', 'R', 'S', 'T', 'R', 'D', '\r', '\n'};
// Version 2 added accounts and dividends with a quantity, version 3 the time table and the key table, version 4 the
// properties of the books, version 5 the row table, version 6 the row lists, and version 7 the identifier columns.
inline constexpr std::uint32_t kTradeFileVersion = 7;
inline constexpr std::size_t kMaxSymbolTableBytes = kMaxBookCount * (1 + kMaxSymbolBytes);

// The fingerprint is chained over blocks of this many events.
inline constexpr std::size_t kBlockEventCount = 16'384;

// The low half of the chained hash after a block. The checksums of the block's events are stored XOR this key, and the
// key XOR the low half of the fingerprint. An event is therefore valid only under the header of its own file.
using BlockKey = std::uint32_t;

struct TradeFileHeader {
  std::array<char, 8> magic = kTradeFileMagic;
  std::uint32_t version = kTradeFileVersion;
  std::uint32_t symbol_table_bytes = 0;  // Each symbol is a length byte followed by its text.
  std::uint64_t event_count = 0;
  std::uint64_t fingerprint = 0;
  std::uint64_t symbol_table_checksum = 0;
  std::uint64_t header_checksum = 0;  // Of the preceding fields.
};
static_assert(sizeof(TradeFileHeader) == 48);

// Each event has its own checksum, so that a rank reads and checks exactly its range, however short.
struct StoredEvent {
  std::int64_t quantity = 0;
  std::int64_t price = 0;
  std::uint16_t book = 0;
  std::uint16_t kind = 0;
  std::uint32_t checksum = 0;  // Of the preceding fields and the event's index.
};
static_assert(sizeof(StoredEvent) == 24);

[[nodiscard]] std::uint64_t compute_header_checksum(const TradeFileHeader& header) noexcept;
[[nodiscard]] std::uint64_t compute_symbol_table_checksum(std::string_view symbol_table) noexcept;

// The checksum of events[i] is seeded with first_seed + i. Both spans have the same size.
void encode_events(std::span<const Event> events, std::uint64_t first_seed, std::span<StoredEvent> stored) noexcept;

// `events` begins with as many StoredEvent as it has elements. Returns the number of events decoded, which is less than
// events.size() if the next one is corrupt or invalid.
[[nodiscard]] std::size_t decode_events_in_place(std::span<Event> events, std::uint64_t first_seed, BlockKey key,
                                                 std::size_t book_count) noexcept;

}  // namespace rankscan::replay
