// The stored form of one rank's records of one step, which is an extent of the output. docs/binary-format.md specifies
// it.
//
// An extent depends on no other, so it can be recomputed, copied and read alone. A book's state is stored as the
// difference from its previous record in the extent.
#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "replay/record.hpp"

namespace rankscan::replay {

// In either encoding.
inline constexpr std::size_t kMinRecordBytes = 4;

// Replaces `extent`, which is empty if `records` is. The event indices do not decrease. `first_offset` is the offset of
// records[0] in the whole output.
void encode_records(std::span<const Record> records, std::uint64_t first_offset, std::vector<std::byte>& extent);

// Also reads an extent of release 0.3, which is an array of Record. Throws InputError if the bytes are malformed.
class RecordDecoder {
 public:
  // Books whose indices are equal modulo this count displace each other's previous state.
  static constexpr std::size_t kSlotCount = 1024;

  // `extent` outlives the reads.
  void begin_extent(Bytes extent);

  // Of the extent's first record. Release 0.3 has not stored it.
  [[nodiscard]] std::optional<std::uint64_t> get_first_offset() const noexcept { return first_offset_; }
  [[nodiscard]] std::uint64_t get_remaining_count() const noexcept { return remaining_count_; }
  // Fills the start of `records` with the next ones, and returns that part.
  std::span<Record> decode_records(std::span<Record> records);

 private:
  struct Slot {
    std::uint32_t book = 0;
    AffineState state{};
  };

  void decode_record(Record& record);

  Bytes bytes_;  // Of the remaining records.
  std::optional<std::uint64_t> first_offset_;
  std::uint64_t remaining_count_ = 0;
  std::uint64_t event_index_ = 0;
  std::bitset<kSlotCount> used_slots_;
  std::vector<Slot> slots_;
};

}  // namespace rankscan::replay
