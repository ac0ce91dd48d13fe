#include "replay/input/binary/trade_format.hpp"

#define XXH_INLINE_ALL  // Specialises the hash for the size of an event.
#include <xxhash.h>

#include <cstring>
#include <vector>

#include "base/assert.hpp"

namespace rankscan::replay {
namespace {

// The hash loads words that span two fields, so it stalls on an event whose stores have not retired.
std::uint32_t compute_event_checksum(const void* stored_event, std::uint64_t seed) {
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(stored_event, offsetof(StoredEvent, checksum), seed));
}

// The values that a field may have, as a range of unsigned integers that may wrap around.
struct ValueRange {
  std::uint64_t least = 0;
  std::uint64_t width = 0;

  [[nodiscard]] bool contains_value(std::int64_t value) const {
    return static_cast<std::uint64_t>(value) - least <= width;
  }
};

constexpr ValueRange kUnused;
constexpr ValueRange kNegatable{static_cast<std::uint64_t>(-INT64_MAX), UINT64_MAX - 1};
constexpr ValueRange kPositive{1, INT64_MAX - 1};
// The quantity and the price of each EventKind. A table, because a branch on the kind would be unpredictable.
constexpr std::array<std::array<ValueRange, 2>, static_cast<std::size_t>(kLastEventKind) + 1> kValueRanges{{
    {kNegatable, kNegatable},
    {kUnused, kNegatable},
    {kNegatable, kNegatable},
    {kPositive, kUnused},
    {kUnused, kUnused},
    {kUnused, kNegatable},
}};

bool is_valid(const StoredEvent& event, std::size_t book_count) {
  return event.book < book_count && event.kind < kValueRanges.size() &&
         kValueRanges[event.kind][0].contains_value(event.quantity) &&
         kValueRanges[event.kind][1].contains_value(event.price);
}

}  // namespace

std::uint64_t compute_header_checksum(const TradeFileHeader& header) noexcept {
  return XXH3_64bits(&header, offsetof(TradeFileHeader, header_checksum));
}

std::uint64_t compute_symbol_table_checksum(std::string_view symbol_table) noexcept {
  return XXH3_64bits(symbol_table.data(), symbol_table.size());
}

void encode_events(std::span<const Event> events, std::uint64_t first_seed, std::span<StoredEvent> stored) noexcept {
  RANKSCAN_ASSERT(events.size() == stored.size());
  for (std::size_t index = 0; index < events.size(); ++index) {
    const Event& event = events[index];
    RANKSCAN_ASSERT(event.fee_kind == FeeKind::kComputed);
    stored[index] = {.quantity = event.quantity,
                     .price = event.price,
                     .book = static_cast<std::uint16_t>(event.book),
                     .kind = static_cast<std::uint16_t>(event.kind)};
  }
  for (std::size_t index = 0; index < events.size(); ++index) {
    stored[index].checksum = compute_event_checksum(&stored[index], first_seed + index);
  }
}

std::size_t decode_events_in_place(std::span<Event> events, std::uint64_t first_seed, BlockKey key,
                                   std::size_t book_count) noexcept {
  std::vector<StoredEvent> stored(events.size());
  std::memcpy(static_cast<void*>(stored.data()), events.data(), stored.size() * sizeof(StoredEvent));
  for (std::size_t index = 0; index < events.size(); ++index) {
    const StoredEvent& event = stored[index];
    if ((event.checksum ^ key) != compute_event_checksum(&event, first_seed + index) || !is_valid(event, book_count)) {
      return index;
    }
    events[index] = {event.quantity, event.price, event.book, static_cast<EventKind>(event.kind)};
  }
  return events.size();
}

}  // namespace rankscan::replay
