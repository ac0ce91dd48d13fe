#include "replay/output/record_codec.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "replay/input/binary/packed_column.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

using Unsigned128 = __uint128_t;

// The first word has the digest's low bytes, and the form in its high byte. In an array of Record it is an event index.
constexpr unsigned kFormShift = 56;
constexpr std::uint64_t kDigestMask = (std::uint64_t{1} << kFormShift) - 1;
static_assert(kMaxEventCount <= kDigestMask);

Int128 add_wrapping(Int128 left, Int128 right) {
  return static_cast<Int128>(static_cast<Unsigned128>(left) + static_cast<Unsigned128>(right));
}

Int128 add_product(Int128 sum, Int128 value, std::int64_t factor) {
  return add_wrapping(sum, static_cast<Int128>(static_cast<Unsigned128>(value) * static_cast<Unsigned128>(factor)));
}

// Applies one leg of `event`, modulo 2^128. Stored output depends on it, so other rules need another ExtentForm.
void apply_leg(ListedBook& book, const Event& event, std::uint16_t leg, FeeRate base_fee_rate) {
  auto& [position, cash, fees] = book.state;
  if (event.kind == EventKind::kTrade) [[likely]] {
    position = add_wrapping(position, event.quantity);
    cash = add_wrapping(cash, -(Int128{event.quantity} * event.price));
    fees = add_wrapping(fees, compute_trade_fee(event, book.fee_rate, base_fee_rate));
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

using WideValues = std::array<Int128, kMaxPackedValueCount>;

// Both take at most kMaxPackedValueCount books.
void write_book_columns(std::span<const ListedBook> books, bool is_renumbered, PackedWriter& writer) {
  PackedValues values;  // Not initialized, like the next.
  WideValues wide_values;
  if (is_renumbered) {
    std::ranges::transform(books, values.begin(), &ListedBook::book);
    writer.write_column(std::span(values).first(books.size()));
  }
  std::ranges::transform(books, values.begin(), [](const ListedBook& book) { return book.fee_rate.numerator; });
  writer.write_column(std::span(values).first(books.size()));
  for (std::size_t element = 0; element < kStateSize; ++element) {
    std::ranges::transform(books, wide_values.begin(), [&](const ListedBook& book) { return book.state[element]; });
    writer.write_wide_column(std::span(wide_values).first(books.size()));
  }
}

void read_book_columns(std::span<ListedBook> books, bool is_renumbered, PackedReader& reader) {
  PackedValues values;  // Not initialized, like the next.
  WideValues wide_values;
  if (is_renumbered) {
    reader.read_column(std::span(values).first(books.size()), UINT32_MAX);
    for (std::size_t row = 0; row < books.size(); ++row) books[row].book = static_cast<std::uint32_t>(values[row]);
  }
  reader.read_column(std::span(values).first(books.size()), kFeeRateScale);
  for (std::size_t row = 0; row < books.size(); ++row) books[row].fee_rate.numerator = values[row];
  for (std::size_t element = 0; element < kStateSize; ++element) {
    reader.read_wide_column(std::span(wide_values).first(books.size()));
    for (std::size_t row = 0; row < books.size(); ++row) books[row].state[element] = wide_values[row];
  }
}

}  // namespace

[[gnu::hot]] void encode_extent_start(const ExtentHeader& header, std::span<const ListedBook> books,
                                      std::vector<std::byte>& bytes) {
  bytes.clear();
  PackedWriter writer(bytes);
  const std::uint64_t first_word = (header.digest & kDigestMask) | static_cast<std::uint64_t>(header.form)
                                                                       << kFormShift;
  writer.write_bytes(std::as_bytes(std::span(&first_word, 1)));
  writer.write_varint(header.record_count);
  if (header.form != ExtentForm::kContinuation) {
    writer.write_varint(header.first_offset);
    writer.write_varint(header.events.begin);
    writer.write_varint(header.base_fee_rate.numerator);
    writer.write_varint(header.generator != nullptr ? EventGenerator::kVersion : 0);
    if (header.generator != nullptr) {
      writer.write_varint(header.generator->get_seed());
      writer.write_varint(header.generator->get_book_count());
    }
    writer.write_varint(2 * books.size() + (header.is_renumbered ? 1 : 0));
    for (std::size_t first = 0; first < books.size(); first += kMaxPackedValueCount) {
      write_book_columns(books.subspan(first, std::min(books.size() - first, kMaxPackedValueCount)),
                         header.is_renumbered, writer);
    }
  }
  if (header.generator != nullptr) writer.write_varint(header.events.end - header.events.begin);
}

void RecordDecoder::begin_extent(Bytes extent, std::optional<std::uint64_t> array_offset) {
  can_continue_ = can_continue_ && phase_ == Phase::kEnd;
  phase_ = Phase::kEnd;
  form_ = ExtentForm::kRecordArray;
  first_offset_.reset();
  array_offset_ = array_offset;
  bytes_ = extent;
  record_count_ = 0;
  if (extent.empty()) return;
  PackedReader reader(extent);
  std::uint64_t first_word = 0;
  std::memcpy(&first_word, reader.read_bytes(sizeof(first_word)).data(), sizeof(first_word));
  form_ = static_cast<ExtentForm>(first_word >> kFormShift);
  if (form_ == ExtentForm::kRecordArray) {
    if (extent.size() % sizeof(Record) != 0) PackedReader::throw_malformed();
    record_count_ = extent.size() / sizeof(Record);
  } else if (form_ < ExtentForm::kEventBooks || form_ > ExtentForm::kContinuation) {
    throw InputError("the records have the encoding of a later release, or of a development version");
  } else {
    record_count_ = reader.read_varint(2 * kMaxEventCount);
    if (form_ != ExtentForm::kContinuation) first_offset_ = reader.read_varint(INT64_MAX);
    bytes_ = reader.get_remaining_bytes();
  }
  remaining_count_ = record_count_;
  remaining_digest_ = first_word;
  phase_ = Phase::kBooks;
}

DecodedRun RecordDecoder::decode_array_run() {
  if (!array_offset_) {
    throw InputError(
        "records of version 0.3.0 or earlier have no offsets, so read them with `rankscan records` and the directories "
        "of all hosts");
  }
  can_continue_ = false;
  const std::span<Record> records = std::span(records_).first(std::min(remaining_count_, kMaxRunRecordCount));
  std::ranges::copy(bytes_.first(records.size_bytes()), std::as_writable_bytes(records).begin());
  bytes_ = bytes_.subspan(records.size_bytes());
  remaining_count_ -= records.size();
  if (remaining_count_ == 0) phase_ = Phase::kEnd;
  const std::uint64_t first_offset = std::exchange(*array_offset_, *array_offset_ + records.size());
  return {records, first_offset, hash_records(records, first_offset)};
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

void RecordDecoder::read_books() {
  PackedReader reader(bytes_);
  const bool has_previous_books = std::exchange(can_continue_, false);
  if (first_offset_) {
    offset_ = *first_offset_;
    event_index_ = reader.read_varint(kMaxEventCount);
    base_fee_rate_.numerator = reader.read_varint(kFeeRateScale);
    read_generator(reader);
    const std::uint64_t word = reader.read_varint(2 * kMaxBookCount + 1);
    is_renumbered_ = word % 2 != 0;
    books_.resize(word / 2);
    for (std::size_t first = 0; first < books_.size(); first += kMaxPackedValueCount) {
      read_book_columns(std::span(books_).subspan(first, std::min(books_.size() - first, kMaxPackedValueCount)),
                        is_renumbered_, reader);
    }
    // One more, so that the first book beyond the list can be refused.
    if (form_ == ExtentForm::kEventBooks) book_index_.reset(books_.size() + 1);
  } else if (!has_previous_books) {
    throw InputError("an extent of records continues the previous partition's, which has not been read");
  }
  if (is_generated_) generated_count_ = reader.read_varint(kMaxEventCount);
  bytes_ = reader.get_remaining_bytes();
  phase_ = Phase::kRuns;
}

DecodedRun RecordDecoder::take_events() {
  DecodedRun decoded{.first_offset = offset_, .first_event_index = event_index_};
  if (!is_generated_ || !generator_) {
    decoded.events = decoded.run.emplace(EventRun::take_run(bytes_)).decode_events(kMaxBookCount, events_);
    return decoded;
  }
  const std::span<Event> events = std::span(events_).first(std::min(generated_count_, kMaxRunEventCount));
  for (std::size_t index = 0; index < events.size(); ++index)
    events[index] = generator_->get_event(event_index_ + index);
  generated_count_ -= events.size();
  decoded.events = events;
  return decoded;
}

inline ListedBook& RecordDecoder::find_event_book(std::uint32_t book) {
  const std::uint32_t index = form_ == ExtentForm::kEventBooks ? book_index_.add_book(book) : book;
  if (index >= books_.size()) PackedReader::throw_malformed();
  return books_[index];
}

void RecordDecoder::end_extent() {
  if (!bytes_.empty() || remaining_count_ != 0) PackedReader::throw_malformed();
  if ((remaining_digest_ & kDigestMask) != 0) {
    throw InputError(
        fmt::format("the {} records before offset {} do not have their stored digest", record_count_, offset_));
  }
  phase_ = Phase::kEnd;
  can_continue_ = form_ != ExtentForm::kEventBooks;
}

[[gnu::hot]] std::optional<DecodedRun> RecordDecoder::decode_run() {
  if (phase_ == Phase::kEnd) return std::nullopt;
  if (form_ == ExtentForm::kRecordArray) return decode_array_run();
  if (phase_ == Phase::kBooks) read_books();
  DecodedRun decoded = has_events() ? take_events() : DecodedRun{.first_offset = offset_};
  Record* record = records_.data();
  std::uint64_t event_index = event_index_;
  const FeeRate base_fee_rate = base_fee_rate_;
  for (const Event& event : decoded.events) {
    ListedBook& book = find_event_book(event.book);
    if (event.kind == EventKind::kFinancing) apply_leg(book, event, 0, base_fee_rate);
    for (std::uint16_t leg = 0; leg < replay::get_record_count(event.kind); ++leg) {
      apply_leg(book, event, leg, base_fee_rate);
      *record++ = {event_index, is_renumbered_ ? book.book : event.book, static_cast<std::uint16_t>(event.kind), leg,
                   book.state};
    }
    ++event_index;
  }
  event_index_ = event_index;
  decoded.records = {records_.data(), record};
  if (decoded.records.size() > remaining_count_) PackedReader::throw_malformed();
  decoded.digest = hash_records(decoded.records, offset_);
  offset_ += decoded.records.size();
  remaining_count_ -= decoded.records.size();
  remaining_digest_ -= decoded.digest;
  if (!has_events()) end_extent();
  return decoded;
}

}  // namespace rankscan::replay
