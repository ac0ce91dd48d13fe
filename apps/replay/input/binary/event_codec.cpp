#include "replay/input/binary/event_codec.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/assert.hpp"
#include "replay/hash.hpp"
#include "replay/input/binary/decimal_zeros.hpp"

namespace rankscan::replay {
namespace {

// A tag has 3 bits for the kind, 3 for each exponent, and 7 for the two byte counts as digits in this base.
constexpr unsigned kByteCountBase = 9;
constexpr std::size_t kTagBytes = 2;
constexpr std::size_t kWordBytes = 8;
constexpr std::size_t kMaxBookBytes = 4;
constexpr std::size_t kMaxEventBytes = kTagBytes + kMaxBookBytes + 1 + 3 * kWordBytes;
constexpr std::size_t kMaxBlockBytes = 1 + kBlockEventCount * kMaxEventBytes;
constexpr std::uint64_t kBlockSizeMask = 0xffff;  // Of a table entry. Its other bits are those of the block's hash.
static_assert(kMaxBlockBytes <= kBlockSizeMask);
// The codes after those of EventKind are trades with the other values of FeeKind.
constexpr unsigned kLastKindCode = static_cast<unsigned>(kLastEventKind);
static_assert(kLastKindCode + static_cast<unsigned>(kLastFeeKind) == 7);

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
constexpr std::array<std::array<ValueRange, 2>, kLastKindCode + 1> kValueRanges{{
    {kNegatable, kNegatable},
    {kUnused, kNegatable},
    {kNegatable, kNegatable},
    {kPositive, kUnused},
    {kUnused, kUnused},
    {kUnused, kNegatable},
}};

struct PackedInteger {
  std::uint64_t mantissa = 0;  // Zigzag encoded.
  unsigned exponent = 0;
  unsigned byte_count = 0;
};

[[gnu::always_inline]] inline PackedInteger pack_integer(std::int64_t value) {
  const auto sign_mask = static_cast<std::uint64_t>(value >> 63);
  std::uint64_t magnitude = (static_cast<std::uint64_t>(value) ^ sign_mask) - sign_mask;
  const unsigned exponent = remove_up_to_7_zeros(magnitude);
  const std::uint64_t mantissa = 2 * magnitude + sign_mask;
  return {mantissa, exponent, static_cast<unsigned>(std::bit_width(mantissa) + 7) / 8};
}

std::int64_t unpack_integer(std::uint64_t mantissa, std::uint64_t exponent) {
  return static_cast<std::int64_t>((mantissa >> 1U ^ (0 - (mantissa & 1U))) * kStoredPowersOfTen[exponent]);
}

// Both access a whole word at `cursor`, so a buffer has that much slack.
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

using BlockBuffer = std::array<std::byte, kMaxBlockBytes + kWordBytes>;

// The tags precede the values, so that a decoder knows where a value begins without decoding the one before it.
Bytes encode_block(std::span<const Event> events, BlockBuffer& buffer) {
  std::uint32_t book_bits = 0;
  for (const Event& event : events) book_bits |= event.book;
  const std::size_t book_bytes = (std::bit_width(book_bits) + 7) / 8;
  buffer[0] = static_cast<std::byte>(book_bytes);
  std::byte* tags = &buffer[1];
  std::byte* cursor = tags + events.size() * kTagBytes;
  for (const Event& event : events) {
    const PackedInteger quantity = pack_integer(event.quantity);
    const PackedInteger price = pack_integer(event.price);
    write_integer(cursor, event.book, book_bytes);
    write_integer(cursor, quantity.mantissa, quantity.byte_count);
    write_integer(cursor, price.mantissa, price.byte_count);
    auto kind_code = static_cast<unsigned>(event.kind);
    RANKSCAN_ASSERT(kind_code <= kLastKindCode);
    if (event.fee_kind != FeeKind::kComputed) {
      RANKSCAN_ASSERT(event.kind == EventKind::kTrade);
      kind_code = kLastKindCode + static_cast<unsigned>(event.fee_kind);
    }
    if (event.fee_kind == FeeKind::kDeclared) {
      const PackedInteger fee = pack_integer(event.declared_fee);
      write_integer(cursor, fee.exponent | fee.byte_count << 3U, 1);
      write_integer(cursor, fee.mantissa, fee.byte_count);
    }
    const auto tag = static_cast<std::uint16_t>(kind_code | quantity.exponent << 3U | price.exponent << 6U |
                                                (quantity.byte_count * kByteCountBase + price.byte_count) << 9U);
    std::memcpy(tags, &tag, kTagBytes);
    tags += kTagBytes;
  }
  return {buffer.data(), cursor};
}

// Decodes the events from `first_index` on of a block of `event_count`. No event consumes more than kMaxEventBytes, so
// the reads stay in the buffer whatever the bytes are.
[[gnu::flatten]] bool decode_block(Bytes block, std::size_t event_count, std::size_t first_index,
                                   std::size_t book_count, std::span<Event> events) {
  if (block.empty() || block.size() > kMaxBlockBytes || std::to_integer<std::size_t>(block[0]) > kMaxBookBytes) {
    return false;
  }
  BlockBuffer buffer;  // Not initialized: what a valid block reads after its end is masked.
  std::ranges::copy(block, buffer.begin());
  const auto book_bytes = std::to_integer<std::size_t>(block[0]);
  const std::byte* tags = &buffer[1];
  const std::byte* cursor = tags + event_count * kTagBytes;
  const std::byte* const end = buffer.data() + block.size();
  for (std::size_t index = 0; index < first_index && cursor <= end; ++index) {
    const auto tag = static_cast<unsigned>(read_integer(tags, kTagBytes));
    cursor +=
        book_bytes + std::min<std::size_t>((tag >> 9U) / kByteCountBase, kWordBytes) + (tag >> 9U) % kByteCountBase;
    if ((tag & 7U) == kLastKindCode + static_cast<unsigned>(FeeKind::kDeclared)) {
      const std::uint64_t fee_tag = read_integer(cursor, 1);
      cursor += std::min(fee_tag >> 3U, kWordBytes);
    }
  }
  for (Event& result : events) {
    if (cursor > end) return false;
    const auto tag = static_cast<unsigned>(read_integer(tags, kTagBytes));
    const unsigned quantity_bytes = (tag >> 9U) / kByteCountBase;
    if (quantity_bytes > kWordBytes) return false;
    Event event;
    event.book = static_cast<std::uint32_t>(read_integer(cursor, book_bytes));
    event.quantity = unpack_integer(read_integer(cursor, quantity_bytes), tag >> 3U & 7U);
    event.price = unpack_integer(read_integer(cursor, (tag >> 9U) % kByteCountBase), tag >> 6U & 7U);
    if ((tag & 7U) <= kLastKindCode) {
      event.kind = static_cast<EventKind>(tag & 7U);
    } else {
      event.fee_kind = static_cast<FeeKind>((tag & 7U) - kLastKindCode);
      if (event.fee_kind == FeeKind::kDeclared) {
        const std::uint64_t fee_tag = read_integer(cursor, 1);
        if (fee_tag >> 3U > kWordBytes) return false;
        event.declared_fee = unpack_integer(read_integer(cursor, fee_tag >> 3U), fee_tag & 7U);
      }
    }
    if (!is_valid_event(event, book_count)) return false;
    result = event;
  }
  return first_index + events.size() == event_count ? cursor == end : cursor <= end;
}

std::uint64_t make_table_entry(Bytes block) { return (hash_bytes(block) & ~kBlockSizeMask) | block.size(); }

std::size_t count_blocks(std::size_t event_count) { return (event_count + kBlockEventCount - 1) / kBlockEventCount; }

}  // namespace

bool is_valid_event(const Event& event, std::size_t book_count) noexcept {
  const auto kind = static_cast<std::size_t>(event.kind);
  return event.book < book_count && kind < kValueRanges.size() &&
         kValueRanges[kind][0].contains_value(event.quantity) && kValueRanges[kind][1].contains_value(event.price) &&
         kNegatable.contains_value(event.declared_fee);
}

std::size_t get_segment_table_bytes(std::size_t event_count) noexcept { return count_blocks(event_count) * kWordBytes; }

std::size_t get_max_segment_bytes(std::size_t event_count) noexcept {
  return count_blocks(event_count) * (kWordBytes + 1) + event_count * kMaxEventBytes;
}

std::uint64_t encode_event_segment(std::span<const Event> events, std::vector<std::byte>& bytes) {
  const std::size_t table_offset = bytes.size();
  const std::size_t table_bytes = get_segment_table_bytes(events.size());
  bytes.resize(table_offset + table_bytes);
  BlockBuffer buffer;
  for (std::size_t index = 0; index < count_blocks(events.size()); ++index) {
    const std::span<const Event> remaining = events.subspan(index * kBlockEventCount);
    const Bytes block = encode_block(remaining.first(std::min(remaining.size(), kBlockEventCount)), buffer);
    const std::uint64_t entry = make_table_entry(block);
    std::memcpy(&bytes[table_offset + index * kWordBytes], &entry, kWordBytes);
    bytes.insert(bytes.end(), block.begin(), block.end());
  }
  return hash_bytes(Bytes(bytes).subspan(table_offset, table_bytes), events.size());
}

std::optional<SegmentTable> SegmentTable::parse_table(Bytes bytes, std::size_t event_count,
                                                      std::uint64_t checksum) noexcept {
  const std::size_t table_bytes = get_segment_table_bytes(event_count);
  if (bytes.size() < table_bytes || hash_bytes(bytes.first(table_bytes), event_count) != checksum) return std::nullopt;
  return SegmentTable(bytes.first(table_bytes), event_count);
}

std::uint64_t SegmentTable::get_entry(std::size_t block) const noexcept {
  const std::byte* cursor = &entries_[block * kWordBytes];
  return read_integer(cursor, kWordBytes);
}

EventRange SegmentTable::locate_blocks(EventRange range) const noexcept {
  RANKSCAN_ASSERT(range.begin < range.end && range.end <= event_count_);
  EventRange bytes{0, entries_.size()};
  for (std::size_t block = 0; block < count_blocks(range.end); ++block) {
    if (block == range.begin / kBlockEventCount) bytes.begin = bytes.end;
    bytes.end += get_entry(block) & kBlockSizeMask;
  }
  return bytes;
}

bool SegmentTable::decode_events(Bytes blocks, std::size_t first_index, std::size_t book_count,
                                 std::span<Event> events) const noexcept {
  RANKSCAN_ASSERT(first_index + events.size() <= event_count_);
  std::size_t skipped_count = first_index % kBlockEventCount;
  for (std::size_t index = first_index / kBlockEventCount; !events.empty(); ++index, skipped_count = 0) {
    const std::uint64_t entry = get_entry(index);
    const Bytes block = blocks.first(std::min<std::size_t>(blocks.size(), entry & kBlockSizeMask));
    if (make_table_entry(block) != entry) return false;
    const std::size_t block_event_count = std::min(kBlockEventCount, event_count_ - index * kBlockEventCount);
    const std::size_t count = std::min(events.size(), block_event_count - skipped_count);
    if (!decode_block(block, block_event_count, skipped_count, book_count, events.first(count))) return false;
    blocks = blocks.subspan(block.size());
    events = events.subspan(count);
  }
  return true;
}

}  // namespace rankscan::replay
