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
constexpr std::uint64_t kEncodingVersion = 3;
constexpr unsigned kVersionShift = 56;
static_assert(kMaxEventCount <= std::uint64_t{1} << kVersionShift);

// A run takes more bytes than this for each kMaxRunRecordCount records.
constexpr std::uint64_t kMinRunBytes = 3;

Int128 add_wrapping(Int128 left, Int128 right) {
  return static_cast<Int128>(static_cast<Unsigned128>(left) + static_cast<Unsigned128>(right));
}

Int128 add_product(Int128 sum, Int128 value, std::int64_t factor) {
  return add_wrapping(sum, static_cast<Int128>(static_cast<Unsigned128>(value) * static_cast<Unsigned128>(factor)));
}

// Applies one leg of `event` without a surcharge, modulo 2^128. This is a part of the format, whatever the rules of the
// replay become.
void predict_state(AffineState& state, const Event& event, std::uint16_t leg, FeeRate fee_rate) {
  auto& [position, cash, fees] = state;
  if (event.kind == EventKind::kTrade) [[likely]] {
    position = add_wrapping(position, event.quantity);
    cash = add_wrapping(cash, -(Int128{event.quantity} * event.price));
    fees = add_wrapping(fees, compute_trade_fee(event, fee_rate, fee_rate));
  } else if (leg != 0) {
    (event.kind == EventKind::kCloseOut ? position : fees) = 0;
  } else if (event.kind == EventKind::kFinancing) {
    fees = add_product(fees, position, event.price);
  } else if (event.kind == EventKind::kSplit) {
    position = add_product(0, position, event.quantity);
  } else if (event.kind == EventKind::kFeeSettlement) {
    cash = add_product(cash, fees, -1);
  } else {
    cash = add_product(cash, event.quantity != 0 ? event.quantity : position, event.price);
  }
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

// What the decoder knows of each book.
struct KnownStates {
  struct Slot {
    std::uint32_t event_book;
    std::uint32_t record_book;
    AffineState state;
  };

  std::bitset<RecordDecoder::kSlotCount> used_slots;
  std::array<Slot, RecordDecoder::kSlotCount> slots;  // Not initialized.

  Slot* find_slot(std::uint32_t event_book) {
    const std::size_t index = event_book % slots.size();
    return used_slots[index] && slots[index].event_book == event_book ? &slots[index] : nullptr;
  }
  void add_slot(std::uint32_t event_book, const Record& record) {
    used_slots[event_book % slots.size()] = true;
    slots[event_book % slots.size()] = {event_book, record.book, record.state};
  }
};

// Removes the records of `events` from the start of `records`.
void write_states(std::span<const Event> events, std::uint64_t event_index, FeeRate fee_rate,
                  std::span<const Record>& records, KnownStates& known_states, PackedWriter& writer) {
  PackedValues book_shifts;  // Not initialized, like the next three.
  PackedValues residual_flags;
  StateColumns first_states;
  StateColumns residuals;
  std::size_t first_count = 0;
  std::size_t later_count = 0;
  std::size_t residual_count = 0;
  for (const Event& event : events) {
    if (event.kind == EventKind::kFinancing) [[unlikely]] {
      if (auto* const slot = known_states.find_slot(event.book)) predict_state(slot->state, event, 0, fee_rate);
    }
    for (std::uint16_t leg = 0; leg < get_record_count(event.kind); ++leg, records = records.subspan(1)) {
      RANKSCAN_ASSERT(!records.empty() && records.front().event_index == event_index && records.front().leg == leg &&
                      records.front().kind == static_cast<std::uint16_t>(event.kind));
      const Record& record = records.front();
      KnownStates::Slot* const slot = known_states.find_slot(event.book);
      if (slot == nullptr) {
        known_states.add_slot(event.book, record);
        for (std::size_t index = 0; index < kStateSize; ++index) {
          first_states.columns[index][first_count] = record.state[index];
        }
        book_shifts[first_count++] = std::int64_t{record.book} - event.book;
        continue;
      }
      RANKSCAN_ASSERT(slot->record_book == record.book);
      AffineState prediction = std::exchange(slot->state, record.state);
      predict_state(prediction, event, leg, fee_rate);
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

// write_events(writer, event_index, buffer) writes a run, and returns its events.
template <typename EventWriter>
void write_extent(const ExtentHeader& header, const EventGenerator* generator, std::span<const Record> records,
                  std::vector<std::byte>& extent, const EventWriter& write_events) {
  extent.clear();
  if (records.empty()) return;
  RANKSCAN_ASSERT(header.first_event_index >> kVersionShift == 0);
  PackedWriter writer(extent);
  const std::uint64_t first_word = header.first_event_index | kEncodingVersion << kVersionShift;
  writer.write_bytes(std::as_bytes(std::span(&first_word, 1)));
  writer.write_varint(header.first_offset);
  writer.write_varint(records.size());
  writer.write_varint(header.fee_rate.numerator);
  writer.write_varint(generator != nullptr ? EventGenerator::kVersion : 0);
  if (generator != nullptr) {
    writer.write_varint(generator->get_seed());
    writer.write_varint(generator->get_book_count());
  }
  KnownStates known_states;
  thread_local std::vector<Event> buffer(kMaxRunEventCount);
  // The runs after the last record are omitted.
  for (std::uint64_t event_index = header.first_event_index; !records.empty();) {
    const std::span<const Event> events = write_events(writer, event_index, buffer);
    write_states(events, event_index, header.fee_rate, records, known_states, writer);
    event_index += events.size();
  }
}

std::span<const Event> generate_events(const EventGenerator& generator, std::uint64_t index, std::span<Event> events) {
  for (Event& event : events) event = generator.get_event(index++);
  return events;
}

}  // namespace

[[gnu::hot]] void encode_records(const ExtentHeader& header, Bytes runs, std::span<const Record> records,
                                 std::vector<std::byte>& extent) {
  const auto write_run = [&](PackedWriter& writer, std::uint64_t /*event_index*/, std::span<Event> buffer) {
    RANKSCAN_ASSERT(!runs.empty());
    const EventRun run = EventRun::take_run(runs);
    writer.write_bytes(run.get_bytes());
    return run.decode_events(kMaxBookCount, buffer);
  };
  write_extent(header, nullptr, records, extent, write_run);
}

[[gnu::hot]] void encode_records(const ExtentHeader& header, const EventGenerator& generator,
                                 std::span<const Record> records, std::vector<std::byte>& extent) {
  const auto write_count = [&](PackedWriter& writer, std::uint64_t event_index, std::span<Event> buffer) {
    const std::size_t event_count = std::min(records.back().event_index + 1 - event_index, buffer.size());
    writer.write_varint(event_count - 1);
    return generate_events(generator, event_index, buffer.first(event_count));
  };
  write_extent(header, &generator, records, extent, write_count);
}

void RecordDecoder::read_generator(PackedReader& reader) {
  is_generated_ = reader.read_varint(EventGenerator::kVersion) != 0;
  static_assert(EventGenerator::kVersion == 1, "stored records need the events of each earlier version");
  if (!is_generated_) return;
  const std::uint64_t seed = reader.read_varint();
  const auto book_count = static_cast<std::uint32_t>(reader.read_varint(EventGenerator::kMaxBookCount));
  if (!generator_ || generator_->get_seed() != seed || generator_->get_book_count() != book_count) {
    generator_.emplace(seed, book_count);
  }
}

DecodedRun RecordDecoder::take_events() {
  if (!is_generated_ || !generator_) {
    const EventRun run = EventRun::take_run(bytes_);
    return {{}, run, run.decode_events(kMaxBookCount, events_), event_index_};
  }
  PackedReader reader(bytes_);
  const std::span<Event> events = std::span(events_).first(reader.read_varint(kMaxRunEventCount - 1) + 1);
  bytes_ = reader.get_remaining_bytes();
  return {{}, std::nullopt, generate_events(*generator_, event_index_, events), event_index_};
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
  read_generator(reader);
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
  DecodedRun decoded = take_events();
  const std::span<const Event> events = decoded.events;
  std::array<bool, kMaxRunRecordCount> is_first;  // Not initialized, like the next.
  std::array<bool, kMaxRunEventCount> is_known;   // Whether the event's book has a slot.
  std::size_t record_count = 0;
  std::size_t first_count = 0;
  for (const Event& event : events) {
    const std::int64_t tag = extent_tag_ + event.book;
    is_known[&event - events.data()] = slot_tags_[event.book % kSlotCount] == tag;
    for (std::uint16_t leg = 0; leg < get_record_count(event.kind); ++leg) {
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
    if (event.kind == EventKind::kFinancing && is_known[&event - events.data()]) {
      predict_state(slot.state, event, 0, fee_rate_);
    }
    for (std::uint16_t leg = 0; leg < get_record_count(event.kind); ++leg, ++record_index) {
      if (is_first[record_index]) {
        const auto& columns = first_states.columns;
        slot = {event.book + static_cast<std::uint32_t>(book_shifts[first_index]),
                {columns[kPosition][first_index], columns[kCash][first_index], columns[kFees][first_index]}};
        ++first_index;
      } else {
        predict_state(slot.state, event, leg, fee_rate_);
        if (flags[record_index - first_index] != 0) residuals.add_row(residual_index++, slot.state);
      }
      records_[record_index] = {event_index_, slot.record_book, static_cast<std::uint16_t>(event.kind), leg,
                                slot.state};
    }
    ++event_index_;
  }
  decoded.records = std::span(records_).first(record_count);
  return decoded;
}

}  // namespace rankscan::replay
