// The stored form of one partition's records of one step, which is an extent of the output.
// docs/reference/stored-formats.md specifies it.
//
// An extent has its events, or their generator, and the books' states before them. The decoder applies the events, and
// compares the records with the digest of those that the replay has computed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "replay/generator.hpp"
#include "replay/input/binary/event_run.hpp"
#include "replay/input/fee.hpp"
#include "replay/output/book_index.hpp"
#include "replay/record.hpp"

namespace rankscan::replay {

class PackedReader;

inline constexpr std::size_t kMaxRunRecordCount = 2 * kMaxRunEventCount;

// Which books an extent lists. The values are stored.
enum class ExtentForm : std::uint8_t {
  kRecordArray = 0,   // Release 0.3 and earlier have stored an array of Record.
  kEventBooks = 4,    // Those of its events, in the order of their first events.
  kAllBooks = 5,      // All that events can name, in the events' numbering.
  kContinuation = 6,  // None. It continues the step's previous extent, which is of this form or of kAllBooks.
};

// A book before the extent's first event.
struct ListedBook {
  AffineState state{};
  FeeRate fee_rate;        // In this step.
  std::uint32_t book = 0;  // As the records number it.
};

struct ExtentHeader {
  ExtentForm form = ExtentForm::kEventBooks;
  EventRange events;
  std::uint64_t first_offset = 0;  // Of the first record in the whole output.
  std::uint64_t record_count = 0;
  std::uint64_t digest = 0;                   // Of the records.
  FeeRate base_fee_rate;                      // Without a surcharge.
  const EventGenerator* generator = nullptr;  // Null for stored events.
  bool is_renumbered = false;                 // The records number some book otherwise than the events do.
};

// Replaces `bytes` with the start of an extent. Unless the events are generated, all their runs must follow it.
void encode_extent_start(const ExtentHeader& header, std::span<const ListedBook> books, std::vector<std::byte>& bytes);

// The records of one run, and their events.
struct DecodedRun {
  std::span<const Record> records;
  std::uint64_t first_offset = 0;
  std::uint64_t digest = 0;
  std::optional<EventRun> run{};  // Of stored events, with their annotations.
  // An extent of release 0.3 has no events. Otherwise a record's event is events[event_index - first_event_index].
  std::span<const Event> events{};
  std::uint64_t first_event_index = 0;
};

// Throws InputError if the bytes are malformed.
class RecordDecoder {
 public:
  // Reads only the first bytes of `extent`, which outlives the reads. `array_offset` is the offset of the first record
  // if the extent has the form kRecordArray.
  void begin_extent(Bytes extent, std::optional<std::uint64_t> array_offset = std::nullopt);

  // Decoding it requires that this decoder has decoded all of the previous extent.
  [[nodiscard]] bool is_continuation() const noexcept { return form_ == ExtentForm::kContinuation; }
  // Of the extent's first record. A continuation and an array have not stored it.
  [[nodiscard]] std::optional<std::uint64_t> get_first_offset() const noexcept { return first_offset_; }
  [[nodiscard]] std::uint64_t get_record_count() const noexcept { return record_count_; }
  // Returns nullopt at the extent's end. The result has at most kMaxRunRecordCount records, possibly none, and is valid
  // until the next call. The last run is returned only if the whole extent has its digest.
  std::optional<DecodedRun> decode_run();

 private:
  enum class Phase : std::uint8_t { kBooks, kRuns, kEnd };

  DecodedRun decode_array_run();
  void read_books();
  void read_generator(PackedReader& reader);
  [[nodiscard]] bool has_events() const noexcept { return is_generated_ ? generated_count_ != 0 : !bytes_.empty(); }
  DecodedRun take_events();
  ListedBook& find_event_book(std::uint32_t book);
  void end_extent();

  // Of the current extent.
  Bytes bytes_;  // The unread ones.
  ExtentForm form_ = ExtentForm::kRecordArray;
  Phase phase_ = Phase::kEnd;
  std::optional<std::uint64_t> first_offset_;
  std::optional<std::uint64_t> array_offset_;  // Of the next record.
  std::uint64_t record_count_ = 0;
  std::uint64_t remaining_count_ = 0;
  std::uint64_t remaining_digest_ = 0;
  std::uint64_t generated_count_ = 0;  // The remaining events.

  // A continuation keeps these.
  bool can_continue_ = false;  // They are those at the end of the previous extent, and books_ has all books.
  std::uint64_t offset_ = 0;
  std::uint64_t event_index_ = 0;
  FeeRate base_fee_rate_;
  bool is_generated_ = false;
  bool is_renumbered_ = false;
  std::optional<EventGenerator> generator_;  // That of the latest generated extent.
  std::vector<ListedBook> books_;
  BookIndex book_index_;  // With kEventBooks.

  std::vector<Event> events_ = std::vector<Event>(kMaxRunEventCount);
  std::vector<Record> records_ = std::vector<Record>(kMaxRunRecordCount);
};

}  // namespace rankscan::replay
