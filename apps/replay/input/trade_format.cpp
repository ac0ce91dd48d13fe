#include "replay/input/trade_format.hpp"

#define XXH_INLINE_ALL  // Specialises the hash for the size of an event.
#include <xxhash.h>

#include <limits>

namespace rankscan::replay {
namespace {

std::uint32_t compute_event_checksum(const StoredEvent& event, std::uint64_t index) {
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(&event, offsetof(StoredEvent, checksum), index));
}

bool is_valid(const StoredEvent& event, std::size_t book_count) {
  constexpr std::int64_t kLeast = std::numeric_limits<std::int64_t>::min();
  return event.book < book_count && event.kind <= static_cast<std::uint16_t>(kLastEventKind) &&
         event.quantity != kLeast && event.price != kLeast &&
         (event.kind != static_cast<std::uint16_t>(EventKind::kSplit) || event.quantity >= 1);
}

}  // namespace

std::uint64_t compute_header_checksum(const TradeFileHeader& header) noexcept {
  return XXH3_64bits(&header, offsetof(TradeFileHeader, header_checksum));
}

std::uint64_t compute_symbol_table_checksum(std::string_view symbol_table) noexcept {
  return XXH3_64bits(symbol_table.data(), symbol_table.size());
}

void encode_events(std::span<const Event> events, std::uint64_t first_index, std::span<StoredEvent> stored) noexcept {
  for (std::size_t index = 0; index < events.size(); ++index) {
    const Event& event = events[index];
    stored[index] = {.quantity = event.quantity,
                     .price = event.price,
                     .book = static_cast<std::uint16_t>(event.book),
                     .kind = static_cast<std::uint16_t>(event.kind)};
    stored[index].checksum = compute_event_checksum(stored[index], first_index + index);
  }
}

std::size_t decode_events(std::span<const StoredEvent> stored, std::uint64_t first_index, std::size_t book_count,
                          std::span<Event> events) noexcept {
  for (std::size_t index = 0; index < stored.size(); ++index) {
    const StoredEvent& event = stored[index];
    if (event.checksum != compute_event_checksum(event, first_index + index) || !is_valid(event, book_count)) {
      return index;
    }
    events[index] = {event.quantity, event.price, event.book, static_cast<EventKind>(event.kind)};
  }
  return stored.size();
}

}  // namespace rankscan::replay
