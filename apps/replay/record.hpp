// The output record, and the digest of a sequence of records.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "rankscan/affine.hpp"
#include "replay/hash.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

static_assert(std::endian::native == std::endian::little, "records and checkpoints are stored in native byte order");

// A book's state after one leg of an event.
struct Record {
  std::uint64_t event_index = 0;
  std::uint32_t book = 0;
  std::uint16_t kind = 0;  // An EventKind.
  std::uint16_t leg = 0;
  AffineState state{};

  friend bool operator==(const Record&, const Record&) = default;
};
static_assert(sizeof(Record) == 64, "no padding");

// A financing charge accrues without a record. A fee settlement and a close-out have two legs: the cash movement, then
// the reset of the fees or the position.
[[nodiscard]] constexpr std::uint16_t get_record_count(EventKind kind) noexcept {
  if (kind == EventKind::kFeeSettlement || kind == EventKind::kCloseOut) {
    return 2;
  }
  return kind == EventKind::kFinancing ? 0 : 1;
}

// The digest is the sum of these hashes modulo 2^64, so ranks can add their parts in any order.
[[nodiscard]] inline std::uint64_t hash_record(const Record& record, std::uint64_t offset) noexcept {
  // These are the record's own bytes. As whole words they stay in registers; a load of the three narrow fields at
  // once would wait until their stores have retired.
  const auto get_low = [&](std::size_t index) { return static_cast<std::uint64_t>(record.state[index]); };
  const auto get_high = [&](std::size_t index) { return static_cast<std::uint64_t>(record.state[index] >> 64U); };
  const std::uint64_t tag = record.book | std::uint64_t{record.kind} << 32U | std::uint64_t{record.leg} << 48U;
  const std::array words{
      record.event_index, tag, get_low(kPosition), get_high(kPosition), get_low(kCash), get_high(kCash), get_low(kFees),
      get_high(kFees)};
  return hash_object(words, offset);
}

// The sum of the hashes of consecutive records.
[[nodiscard]] std::uint64_t hash_records(std::span<const Record> records, std::uint64_t first_offset) noexcept;

}  // namespace rankscan::replay
