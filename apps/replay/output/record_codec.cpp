#include "replay/output/record_codec.hpp"

#include <algorithm>
#include <bitset>
#include <cstring>
#include <numeric>
#include <utility>

#include "base/assert.hpp"
#include "replay/input/binary/packed_column.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

using Unsigned128 = __uint128_t;

static_assert(kMaxRunRecordCount <= kMaxPackedValueCount);

// The first word is the first event's index with this in its high byte, which is 0 in an array of Record.
constexpr std::uint64_t kEncodingVersion = 2;
constexpr unsigned kVersionShift = 56;
static_assert(kMaxEventCount <= std::uint64_t{1} << kVersionShift);

// A run takes more bytes than this for each kMaxRunRecordCount records.
constexpr std::uint64_t kMinRunBytes = 4;

Int128 add_wrapping(Int128 left, Int128 right) {
  return static_cast<Int128>(static_cast<Unsigned128>(left) + static_cast<Unsigned128>(right));
}

// The state after `event` if it is a trade at `fee_rate`, and otherwise the state before it, modulo 2^128. This is a
// part of the format, whatever the rules of the replay become.
AffineState predict_state(const AffineState& previous, const Event& event, FeeRate fee_rate) {
  if (event.kind != EventKind::kTrade) return previous;
  return {add_wrapping(previous[kPosition], event.quantity),
          add_wrapping(previous[kCash], -(Int128{event.quantity} * event.price)),
          add_wrapping(previous[kFees], compute_trade_fee(event, fee_rate, fee_rate))};
}

// One column for each element of a state. Not initialized.
struct StateColumns {
  std::array<std::array<Int128, kMaxRunRecordCount>, kStateSize> columns;

  void add_row(std::size_t row, AffineState& state) const {
    for (std::size_t index = 0; index < kStateSize; ++index) {
      state[index] = add_wrapping(state[index], columns[index][row]);
    }
  }
  void write_columns(std::size_t row_count, PackedWriter& writer) {
    for (auto& column : columns) writer.write_wide_column(std::span(column).first(row_count));
  }
  void read_columns(std::size_t row_count, PackedReader& reader) {
    for (auto& column : columns) reader.read_wide_column(std::span(column).first(row_count));
  }
};

// The previous record of each book in the extent.
struct PreviousRecords {
  std::bitset<RecordDecoder::kSlotCount> used_slots;
  std::array<std::uint32_t, RecordDecoder::kSlotCount> event_books;  // Not initialized, like the next.
  std::array<const Record*, RecordDecoder::kSlotCount> records;

  const Record* exchange_record(std::uint32_t event_book, const Record& record) {
    const std::size_t slot = event_book % records.size();
    const Record* const previous = used_slots[slot] && event_books[slot] == event_book ? records[slot] : nullptr;
    used_slots[slot] = true;
    event_books[slot] = event_book;
    records[slot] = &record;
    return previous;
  }
};

// Removes the records of `events` from the start of `records`.
void write_states(std::span<const Event> events, std::uint64_t event_index, FeeRate fee_rate,
                  std::span<const Record>& records, PreviousRecords& previous_records, PackedWriter& writer) {
  PackedValues book_shifts;  // Not initialized, like the next three.
  PackedValues residual_flags;
  StateColumns first_states;
  StateColumns residuals;
  std::size_t first_count = 0;
  std::size_t later_count = 0;
  std::size_t residual_count = 0;
  for (const Event& event : events) {
    for (std::uint16_t leg = 0; leg < get_record_count(event.kind); ++leg, records = records.subspan(1)) {
      RANKSCAN_ASSERT(!records.empty() && records.front().event_index == event_index && records.front().leg == leg &&
                      records.front().kind == static_cast<std::uint16_t>(event.kind));
      const Record& record = records.front();
      const Record* const previous = previous_records.exchange_record(event.book, record);
      if (previous == nullptr) {
        for (std::size_t index = 0; index < kStateSize; ++index) {
          first_states.columns[index][first_count] = record.state[index];
        }
        book_shifts[first_count++] = std::int64_t{record.book} - event.book;
        continue;
      }
      RANKSCAN_ASSERT(previous->book == record.book);
      const AffineState prediction = predict_state(previous->state, event, fee_rate);
      Unsigned128 bits = 0;
      for (std::size_t index = 0; index < kStateSize; ++index) {
        const Unsigned128 residual =
            static_cast<Unsigned128>(record.state[index]) - static_cast<Unsigned128>(prediction[index]);
        residuals.columns[index][residual_count] = static_cast<Int128>(residual);
        bits |= residual;
      }
      residual_count += residual_flags[later_count++] = static_cast<int>(bits != 0);
    }
    ++event_index;
  }
  writer.write_column(std::span(book_shifts).first(first_count));
  first_states.write_columns(first_count, writer);
  writer.write_column(std::span(residual_flags).first(later_count));
  residuals.write_columns(residual_count, writer);
}

}  // namespace

[[gnu::hot]] void encode_records(const ExtentHeader& header, Bytes runs, std::span<const Record> records,
                                 std::vector<std::byte>& extent) {
  extent.clear();
  if (records.empty()) return;
  RANKSCAN_ASSERT(header.first_event_index >> kVersionShift == 0);
  PackedWriter writer(extent);
  const std::uint64_t first_word = header.first_event_index | kEncodingVersion << kVersionShift;
  writer.write_bytes(std::as_bytes(std::span(&first_word, 1)));
  writer.write_varint(header.first_offset);
  writer.write_varint(records.size());
  writer.write_varint(header.fee_rate.numerator);
  PreviousRecords previous_records;
  thread_local std::vector<Event> buffer(kMaxRunEventCount);
  // The runs after the last record are omitted.
  for (std::uint64_t event_index = header.first_event_index; !records.empty();) {
    RANKSCAN_ASSERT(!runs.empty());
    const EventRun run = EventRun::take_run(runs);
    writer.write_bytes(run.get_bytes());
    write_states(run.decode_events(kMaxBookCount, buffer), event_index, header.fee_rate, records, previous_records,
                 writer);
    event_index += run.get_event_count();
  }
}

void RecordDecoder::begin_extent(Bytes extent) {
  bytes_ = extent;
  first_offset_.reset();
  remaining_count_ = 0;
  if (extent.empty()) return;
  PackedReader reader(extent);
  std::uint64_t first_word = 0;
  std::memcpy(&first_word, reader.read_bytes(sizeof(first_word)).data(), sizeof(first_word));
  if (first_word >> kVersionShift == 0) {
    if (extent.size() % sizeof(Record) != 0) PackedReader::throw_malformed();
    remaining_count_ = extent.size() / sizeof(Record);
    return;
  }
  if (first_word >> kVersionShift != kEncodingVersion) {
    throw InputError("the records have the encoding of a later release, or of a development version");
  }
  event_index_ = first_word ^ kEncodingVersion << kVersionShift;
  const std::uint64_t first_offset = reader.read_varint(INT64_MAX);
  const std::uint64_t record_count = reader.read_varint(extent.size() / kMinRunBytes * kMaxRunRecordCount);
  fee_rate_.numerator = reader.read_varint(kFeeRateScale);
  if (record_count == 0) PackedReader::throw_malformed();
  bytes_ = reader.get_remaining_bytes();
  first_offset_ = first_offset;
  remaining_count_ = record_count;
  extent_tag_ += kMaxBookCount;
}

DecodedRun RecordDecoder::decode_run() {
  RANKSCAN_ASSERT(remaining_count_ != 0);
  if (!first_offset_) {
    const std::span<Record> records = std::span(records_).first(std::min(remaining_count_, kMaxRunRecordCount));
    std::ranges::copy(bytes_.first(records.size_bytes()), std::as_writable_bytes(records).begin());
    bytes_ = bytes_.subspan(records.size_bytes());
    remaining_count_ -= records.size();
    return {records};
  }
  const EventRun run = EventRun::take_run(bytes_);
  const std::span<const Event> events = run.decode_events(kMaxBookCount, events_);
  std::array<bool, kMaxRunRecordCount> is_first;  // Not initialized.
  std::size_t record_count = 0;
  std::size_t first_count = 0;
  for (const Event& event : events) {
    for (std::uint16_t leg = 0; leg < get_record_count(event.kind); ++leg) {
      const std::int64_t tag = extent_tag_ + event.book;
      first_count += is_first[record_count++] = std::exchange(slot_tags_[event.book % kSlotCount], tag) != tag;
    }
  }
  if (record_count > remaining_count_) PackedReader::throw_malformed();

  PackedReader reader(bytes_);
  PackedValues book_shifts;  // Not initialized, like the next three.
  PackedValues residual_flags;
  StateColumns first_states;
  StateColumns residuals;
  reader.read_column(std::span(book_shifts).first(first_count));
  first_states.read_columns(first_count, reader);
  const std::span<std::int64_t> flags = std::span(residual_flags).first(record_count - first_count);
  reader.read_column(flags, 1);
  residuals.read_columns(std::reduce(flags.begin(), flags.end()), reader);
  bytes_ = reader.get_remaining_bytes();
  remaining_count_ -= record_count;
  if (remaining_count_ == 0) reader.check_end();

  std::size_t record_index = 0;
  std::size_t first_index = 0;
  std::size_t residual_index = 0;
  for (const Event& event : events) {
    Slot& slot = slots_[event.book % kSlotCount];
    for (std::uint16_t leg = 0; leg < get_record_count(event.kind); ++leg, ++record_index) {
      if (is_first[record_index]) {
        const auto& columns = first_states.columns;
        slot = {event.book + static_cast<std::uint32_t>(book_shifts[first_index]),
                {columns[kPosition][first_index], columns[kCash][first_index], columns[kFees][first_index]}};
        ++first_index;
      } else {
        slot.state = predict_state(slot.state, event, fee_rate_);
        if (flags[record_index - first_index] != 0) residuals.add_row(residual_index++, slot.state);
      }
      records_[record_index] = {event_index_, slot.record_book, static_cast<std::uint16_t>(event.kind), leg,
                                slot.state};
    }
    ++event_index_;
  }
  return {std::span(records_).first(record_count), run, events, event_index_ - events.size()};
}

}  // namespace rankscan::replay
