// The stored form of one partition's records of one step, which is an extent of the output. docs/binary-format.md
// specifies it.
//
// An extent depends on no other, so it can be recomputed, copied and read alone. It has its events, or their generator;
// each book's first state; and whatever else the events do not predict.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "replay/generator.hpp"
#include "replay/input/binary/event_run.hpp"
#include "replay/input/fee.hpp"
#include "replay/record.hpp"

namespace rankscan::replay {

class PackedReader;

inline constexpr std::size_t kMaxRunRecordCount = 2 * kMaxRunEventCount;

struct ExtentHeader {
  std::uint64_t first_event_index = 0;  // Of the first run.
  std::uint64_t first_offset = 0;       // Of the first record in the whole output.
  FeeRate fee_rate;                     // Without a surcharge. Any rate gives the same records, but more bytes.
};

// Replaces `extent`, which is empty if `records` is. `runs` has all events of the step and partition, and `records`
// are theirs. The records' books may be numbered otherwise than the events'.
void encode_records(const ExtentHeader& header, Bytes runs, std::span<const Record> records,
                    std::vector<std::byte>& extent);
// Likewise for generated events, which are not stored.
void encode_records(const ExtentHeader& header, const EventGenerator& generator, std::span<const Record> records,
                    std::vector<std::byte>& extent);

// The records of one run, and their events.
struct DecodedRun {
  std::span<const Record> records;
  std::optional<EventRun> run{};  // Of stored events, with their annotations.
  // An extent of release 0.3 has no events. Otherwise a record's event is events[event_index - first_event_index].
  std::span<const Event> events{};
  std::uint64_t first_event_index = 0;
};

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
  // Requires a remaining record. The result has at most kMaxRunRecordCount records, possibly none, and is valid until
  // the next call.
  DecodedRun decode_run();

 private:
  struct Slot {
    std::uint32_t record_book = 0;
    AffineState state{};
  };

  void read_generator(PackedReader& reader);
  DecodedRun take_events();

  Bytes bytes_;  // Of the remaining runs.
  std::optional<std::uint64_t> first_offset_;
  std::uint64_t remaining_count_ = 0;
  std::uint64_t event_index_ = 0;
  FeeRate fee_rate_;
  bool is_generated_ = false;
  std::optional<EventGenerator> generator_;           // That of the latest generated extent.
  std::array<std::int64_t, kSlotCount> slot_tags_{};  // extent_tag_ plus the events' book.
  std::int64_t extent_tag_ = 0;
  std::vector<Slot> slots_ = std::vector<Slot>(kSlotCount);
  std::vector<Event> events_ = std::vector<Event>(kMaxRunEventCount);
  std::vector<Record> records_ = std::vector<Record>(kMaxRunRecordCount);
};

}  // namespace rankscan::replay
