#include "replay/input/shards/event_codec.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/assert.hpp"
#include "replay/hash.hpp"

namespace rankscan::replay {
namespace {

// A tag has 3 bits for the kind, 3 for each exponent, and 7 for the two byte counts as digits in this base.
constexpr unsigned kByteCountBase = 9;
constexpr std::size_t kTagBytes = 2;
constexpr std::size_t kWordBytes = 8;
constexpr std::size_t kMaxEventBytes = kTagBytes + 2 + 2 * kWordBytes;
constexpr std::array<std::uint64_t, 8> kPowersOfTen{1, 10, 100, 1000, 10'000, 100'000, 1'000'000, 10'000'000};

struct PackedInteger {
  std::uint64_t mantissa = 0;  // Zigzag encoded.
  unsigned exponent = 0;
  unsigned byte_count = 0;
};

// Modulo 2^64, by Newton's iteration.
constexpr std::uint64_t invert_odd_integer(std::uint64_t value) {
  std::uint64_t inverse = value;
  while (inverse * value != 1) inverse *= 2 - inverse * value;
  return inverse;
}

// Divides by 10^kZeroCount if that is exact, and returns the zeros removed. Granlund and Montgomery's test needs one
// multiplication and no branch, which would be unpredictable.
template <unsigned kZeroCount>
unsigned remove_zeros(std::uint64_t& magnitude) {
  constexpr std::uint64_t kInverse = invert_odd_integer(kPowersOfTen[kZeroCount] >> kZeroCount);
  const std::uint64_t quotient = std::rotr(magnitude * kInverse, kZeroCount);
  const std::uint64_t mask = 0 - static_cast<std::uint64_t>(quotient <= UINT64_MAX / kPowersOfTen[kZeroCount]);
  magnitude ^= (magnitude ^ quotient) & mask;
  return kZeroCount & static_cast<unsigned>(mask);
}

[[gnu::always_inline]] inline PackedInteger pack_integer(std::int64_t value) {
  const auto sign_mask = static_cast<std::uint64_t>(value >> 63);
  std::uint64_t magnitude = (static_cast<std::uint64_t>(value) ^ sign_mask) - sign_mask;
  unsigned exponent = remove_zeros<4>(magnitude);
  exponent += remove_zeros<2>(magnitude);
  exponent += remove_zeros<1>(magnitude);
  const std::uint64_t mantissa = 2 * magnitude + sign_mask;
  return {mantissa, exponent, static_cast<unsigned>(std::bit_width(mantissa) + 7) / 8};
}

std::uint64_t unpack_integer(std::uint64_t mantissa, std::uint64_t exponent) {
  return (mantissa >> 1U ^ (0 - (mantissa & 1U))) * kPowersOfTen[exponent];
}

// Both access a whole word at `cursor`. The hash after the last event keeps that within the buffer.
void write_integer(std::byte*& cursor, std::uint64_t value, std::size_t byte_count) {
  std::memcpy(cursor, &value, kWordBytes);
  cursor += byte_count;
}

std::uint64_t read_integer(const std::byte*& cursor, std::size_t byte_count) {
  std::uint64_t value = 0;
  std::memcpy(&value, cursor, kWordBytes);
  cursor += byte_count;
  return value & ~(UINT64_MAX << (4 * byte_count) << (4 * byte_count));
}

std::size_t get_book_bytes(std::size_t book_count) { return book_count <= 256 ? 1 : 2; }

// An Event has padding, so its fields are copied.
std::uint64_t hash_events(std::span<const Event> events) {
  std::array<std::array<std::int64_t, 3>, 256> rows{};
  std::uint64_t hash = 0;
  for (std::size_t first = 0; first < events.size(); first += rows.size()) {
    const std::size_t count = std::min(events.size() - first, rows.size());
    for (std::size_t index = 0; index < count; ++index) {
      const Event& event = events[first + index];
      rows[index] = {event.quantity, event.price,
                     std::int64_t{event.book} << 8U | static_cast<std::int64_t>(event.kind)};
    }
    hash = hash_bytes(std::as_bytes(std::span(rows).first(count)), hash);
  }
  return hash;
}

// The price of each book's latest trade, which is the base of its next. The last entry, the base of other events, is 0.
class BasePrices {
 public:
  explicit BasePrices(std::size_t book_count) : prices_(book_count + 1) {}

  [[nodiscard]] std::uint64_t get_base(const Event& event) const { return prices_[get_index(event)]; }
  void record_event(const Event& event) {
    prices_[get_index(event)] = static_cast<std::uint64_t>(event.price);
    prices_.back() = 0;
  }

 private:
  [[nodiscard]] std::size_t get_index(const Event& event) const {
    return event.kind == EventKind::kTrade ? event.book : prices_.size() - 1;
  }

  std::vector<std::uint64_t> prices_;  // Unsigned, because a difference may wrap around.
};

}  // namespace

std::size_t get_max_packed_bytes(std::size_t event_count) noexcept { return event_count * kMaxEventBytes + kWordBytes; }

std::vector<std::byte> pack_events(std::span<const Event> events, std::size_t book_count) {
  RANKSCAN_ASSERT(book_count <= kMaxBookCount);
  std::vector<std::byte> bytes(get_max_packed_bytes(events.size()));
  std::byte* cursor = bytes.data();
  BasePrices prices(book_count);
  for (const Event& event : events) {
    RANKSCAN_ASSERT(event.book < book_count);
    const PackedInteger quantity = pack_integer(event.quantity);
    const PackedInteger price =
        pack_integer(static_cast<std::int64_t>(static_cast<std::uint64_t>(event.price) - prices.get_base(event)));
    prices.record_event(event);
    const unsigned tag = static_cast<unsigned>(event.kind) | quantity.exponent << 3U | price.exponent << 6U |
                         (quantity.byte_count * kByteCountBase + price.byte_count) << 9U;
    write_integer(cursor, tag, kTagBytes);
    write_integer(cursor, event.book, get_book_bytes(book_count));
    write_integer(cursor, quantity.mantissa, quantity.byte_count);
    write_integer(cursor, price.mantissa, price.byte_count);
  }
  write_integer(cursor, hash_events(events), kWordBytes);
  bytes.resize(cursor - bytes.data());
  return bytes;
}

bool unpack_events(Bytes bytes, std::size_t book_count, std::span<Event> events) {
  if (bytes.size() < kWordBytes) return false;
  const std::byte* cursor = bytes.data();
  const std::byte* const end = cursor + bytes.size() - kWordBytes;
  const std::size_t book_bytes = get_book_bytes(book_count);
  BasePrices prices(book_count);
  for (Event& event : events) {
    const std::size_t remaining_bytes = end - cursor;
    const std::uint64_t tag = read_integer(cursor, kTagBytes);
    const std::size_t quantity_bytes = (tag >> 9U) / kByteCountBase;
    const std::size_t price_bytes = (tag >> 9U) % kByteCountBase;
    if (quantity_bytes > kWordBytes || kTagBytes + book_bytes + quantity_bytes + price_bytes > remaining_bytes) {
      return false;
    }
    event.kind = static_cast<EventKind>(tag & 7U);
    event.book = static_cast<std::uint32_t>(read_integer(cursor, book_bytes));
    if (event.kind > kLastEventKind || event.book >= book_count) return false;
    event.quantity = static_cast<std::int64_t>(unpack_integer(read_integer(cursor, quantity_bytes), tag >> 3U & 7U));
    event.price = static_cast<std::int64_t>(unpack_integer(read_integer(cursor, price_bytes), tag >> 6U & 7U) +
                                            prices.get_base(event));
    prices.record_event(event);
  }
  return cursor == end && read_integer(cursor, kWordBytes) == hash_events(events);
}

}  // namespace rankscan::replay
