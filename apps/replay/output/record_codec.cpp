#include "replay/output/record_codec.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/assert.hpp"
#include "replay/input/binary/decimal_zeros.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/partition.hpp"

namespace rankscan::replay {
namespace {

using Unsigned128 = __uint128_t;

// The first word is the first event's index with this in its high byte, which is 0 in an array of Record.
constexpr std::uint64_t kEncodingVersion = 1;
constexpr unsigned kVersionShift = 56;
static_assert(kMaxEventCount <= std::uint64_t{1} << kVersionShift);

// A record's tag has 3 bits for the kind, 1 for the leg, 2 for the distance from the previous event, and 2 for the size
// of the book's index.
constexpr std::uint64_t kLongGap = 3;  // The distance follows as an integer.
constexpr std::array<std::size_t, 4> kBookBytes{0, 1, 2, 4};

// An integer is a byte with a decimal exponent and a size, 4 bits each, and then its zigzag encoded mantissa.
constexpr unsigned kFullSizeCode = 15;  // Of 16 bytes.
constexpr std::size_t kMaxIntegerBytes = 1 + sizeof(Unsigned128);
constexpr std::size_t kMaxRecordBytes = 1 + sizeof(Record::book) + (1 + kStateSize) * kMaxIntegerBytes;
constexpr std::size_t kMaxHeaderBytes = sizeof(std::uint64_t) + 3 * kMaxIntegerBytes;

// It stores kMaxIntegerBytes at `cursor`.
void write_integer(std::byte*& cursor, Unsigned128 value) {
  const auto sign_mask = static_cast<Unsigned128>(static_cast<Int128>(value) >> 127U);
  Unsigned128 magnitude = (value ^ sign_mask) - sign_mask;
  unsigned exponent = remove_zeros<8>(magnitude);
  unsigned byte_count = 0;
  Unsigned128 mantissa = 0;
  if (magnitude >> 63U == 0) [[likely]] {  // The same steps are cheaper on one word.
    auto word = static_cast<std::uint64_t>(magnitude);
    exponent += remove_up_to_7_zeros(word);
    mantissa = word = 2 * word + static_cast<std::uint64_t>(sign_mask);
    byte_count = static_cast<unsigned>(std::bit_width(word) + 7) / 8;
  } else {
    exponent += remove_up_to_7_zeros(magnitude);
    mantissa = 2 * magnitude + sign_mask;
    while (byte_count < sizeof(mantissa) && mantissa >> (8 * byte_count) != 0) ++byte_count;
    if (byte_count == kFullSizeCode) byte_count = sizeof(mantissa);
  }
  *cursor = static_cast<std::byte>(exponent << 4U | std::min(byte_count, kFullSizeCode));
  std::memcpy(cursor + 1, &mantissa, sizeof(mantissa));
  cursor += 1 + byte_count;
}

[[noreturn]] void throw_malformed() { throw InputError("a block of stored records is malformed"); }

// Of at most 16 bytes.
Unsigned128 read_bytes(Bytes& bytes, std::size_t byte_count) {
  Unsigned128 value = 0;
  if (bytes.size() >= sizeof(value)) [[likely]] {
    std::memcpy(&value, bytes.data(), sizeof(value));
    value &= ~(~Unsigned128{0} << (4 * byte_count) << (4 * byte_count));
  } else if (byte_count <= bytes.size()) {
    std::copy_n(bytes.begin(), byte_count, reinterpret_cast<std::byte*>(&value));
  } else {
    throw_malformed();
  }
  bytes = bytes.subspan(byte_count);
  return value;
}

Unsigned128 read_integer(Bytes& bytes) {
  const auto tag = static_cast<unsigned>(read_bytes(bytes, 1));
  const unsigned size_code = tag & 15U;
  const Unsigned128 mantissa = read_bytes(bytes, size_code + static_cast<unsigned>(size_code == kFullSizeCode));
  return (mantissa >> 1U ^ (0 - (mantissa & 1U))) * kStoredPowersOfTen[tag >> 4U];
}

void write_record(std::byte*& cursor, const Record& record, std::uint64_t gap, const AffineState& previous_state) {
  const unsigned book_code = std::min(3U, static_cast<unsigned>(std::bit_width(record.book) + 7) / 8);
  *cursor++ = static_cast<std::byte>(record.kind | record.leg << 3U | std::min(gap, kLongGap) << 4U | book_code << 6U);
  std::memcpy(cursor, &record.book, sizeof(record.book));
  cursor += kBookBytes[book_code];
  if (gap >= kLongGap) [[unlikely]]
    write_integer(cursor, gap);
  for (std::size_t index = 0; index < kStateSize; ++index) {
    write_integer(cursor,
                  static_cast<Unsigned128>(record.state[index]) - static_cast<Unsigned128>(previous_state[index]));
  }
}

}  // namespace

[[gnu::hot, gnu::flatten]] void encode_records(std::span<const Record> records, std::uint64_t first_offset,
                                               std::vector<std::byte>& extent) {
  extent.clear();
  if (records.empty()) return;
  std::array<std::byte, kMaxHeaderBytes + 32 * kMaxRecordBytes> buffer;  // Not initialized.
  std::byte* cursor = buffer.data();
  std::uint64_t event_index = records.front().event_index;
  RANKSCAN_ASSERT(event_index >> kVersionShift == 0);
  const std::uint64_t first_word = event_index | kEncodingVersion << kVersionShift;
  std::memcpy(cursor, &first_word, sizeof(first_word));
  cursor += sizeof(first_word);
  write_integer(cursor, first_offset);
  write_integer(cursor, records.size());
  write_integer(cursor, 0);  // The size of the annotations, which would precede the records.
  std::bitset<RecordDecoder::kSlotCount> used_slots;
  std::array<const Record*, RecordDecoder::kSlotCount> slots;  // Not initialized.
  for (const Record& record : records) {
    if (cursor > &buffer[buffer.size() - kMaxRecordBytes]) {
      extent.insert(extent.end(), buffer.data(), cursor);
      cursor = buffer.data();
    }
    static constexpr AffineState kZeroState{};
    const std::size_t slot = record.book % slots.size();
    const bool has_previous = used_slots[slot] && slots[slot]->book == record.book;
    write_record(cursor, record, record.event_index - event_index, has_previous ? slots[slot]->state : kZeroState);
    event_index = record.event_index;
    used_slots[slot] = true;
    slots[slot] = &record;
  }
  extent.insert(extent.end(), buffer.data(), cursor);
}

void RecordDecoder::begin_extent(Bytes extent) {
  bytes_ = extent;
  first_offset_.reset();
  remaining_count_ = 0;
  const auto first_word = extent.empty() ? 0 : static_cast<std::uint64_t>(read_bytes(extent, sizeof(std::uint64_t)));
  if (first_word >> kVersionShift == 0) {
    if (bytes_.size() % sizeof(Record) != 0) throw_malformed();
    remaining_count_ = bytes_.size() / sizeof(Record);
    return;
  }
  if (first_word >> kVersionShift != kEncodingVersion) {
    throw InputError("the records have the encoding of a later release");
  }
  event_index_ = first_word ^ kEncodingVersion << kVersionShift;
  first_offset_ = static_cast<std::uint64_t>(read_integer(extent));
  const Unsigned128 record_count = read_integer(extent);
  const Unsigned128 annotation_bytes = read_integer(extent);
  if (annotation_bytes > extent.size() || record_count - 1 >= (extent.size() - annotation_bytes) / kMinRecordBytes) {
    throw_malformed();
  }
  bytes_ = extent.subspan(static_cast<std::size_t>(annotation_bytes));
  remaining_count_ = static_cast<std::uint64_t>(record_count);
  used_slots_.reset();
  slots_.resize(kSlotCount);
}

void RecordDecoder::decode_record(Record& record) {
  const auto tag = static_cast<unsigned>(read_bytes(bytes_, 1));
  record.kind = tag & 7U;
  record.leg = tag >> 3U & 1U;
  if (record.kind > static_cast<unsigned>(kLastEventKind)) throw_malformed();
  record.book = static_cast<std::uint32_t>(read_bytes(bytes_, kBookBytes[tag >> 6U]));
  const std::uint64_t gap = tag >> 4U & 3U;
  record.event_index = event_index_ += gap < kLongGap ? gap : static_cast<std::uint64_t>(read_integer(bytes_));
  Slot& slot = slots_[record.book % kSlotCount];
  if (!used_slots_[record.book % kSlotCount] || slot.book != record.book) slot = {record.book};
  used_slots_[record.book % kSlotCount] = true;
  for (Int128& value : slot.state) value = static_cast<Int128>(static_cast<Unsigned128>(value) + read_integer(bytes_));
  record.state = slot.state;
}

[[gnu::flatten]] std::span<Record> RecordDecoder::decode_records(std::span<Record> records) {
  records = records.first(std::min<std::uint64_t>(records.size(), remaining_count_));
  if (first_offset_) {
    for (Record& record : records) decode_record(record);
  } else {
    std::ranges::copy(bytes_.first(records.size_bytes()), std::as_writable_bytes(records).begin());
    bytes_ = bytes_.subspan(records.size_bytes());
  }
  remaining_count_ -= records.size();
  if (remaining_count_ == 0 && !bytes_.empty()) throw_malformed();
  return records;
}

}  // namespace rankscan::replay
