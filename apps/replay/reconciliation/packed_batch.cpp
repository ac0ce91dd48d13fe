#include "replay/reconciliation/packed_batch.hpp"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include "replay/reconciliation/intermediate_codec.hpp"
#include "replay/schema/short_text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kMaxKeyWordCount = 8;

// Returns the dictionary, and replaces each value by its index, unless there are many distinct values.
std::vector<std::uint64_t> replace_by_indices(std::vector<std::uint64_t>& values) {
  constexpr std::size_t kMaxEntryCount = 64;
  std::vector<std::uint64_t> dictionary;
  std::array<std::uint8_t, 256> slots{};  // 1 + an index, or 0.
  for (std::size_t row = 0; row < values.size(); ++row) {
    auto slot = static_cast<std::uint8_t>(values[row] * 0x9e37'79b9'7f4a'7c15 >> 56U);
    while (slots[slot] != 0 && dictionary[slots[slot] - 1] != values[row]) ++slot;
    if (slots[slot] == 0) [[unlikely]] {
      if (dictionary.size() == kMaxEntryCount) {
        for (std::uint64_t& index : std::span(values).first(row)) index = dictionary[index];
        return {};
      }
      dictionary.push_back(values[row]);
      slots[slot] = static_cast<std::uint8_t>(dictionary.size());
    }
    values[row] = slots[slot] - 1;
  }
  return dictionary;
}

class ColumnWriter {
 public:
  ColumnWriter(std::size_t row_count, bool is_reversed, std::vector<std::byte>& buffer)
      : row_count_(row_count), is_reversed_(is_reversed), buffer_(buffer) {}

  // An empty `column` stands for `absent_value` in each row.
  template <typename Values, typename Projection>
  PackedBatch::Column write_column(const Values& column, Projection project, std::int64_t absent_value = 0) {
    if (column.empty()) return {.base = static_cast<std::uint64_t>(absent_value)};
    return write_values(is_reversed_, [values = column.data(), project](std::size_t row) {
      return static_cast<std::uint64_t>(project(values[row]));
    });
  }

  // Also returns the stride.
  template <typename Function>
  std::pair<PackedBatch::Column, std::uint64_t> write_lines(Function get_line) {
    const std::uint64_t stride = is_reversed_ ? UINT64_MAX : 1;
    PackedBatch::Column column =
        write_values(is_reversed_, [get_line](std::size_t row) { return get_line(row) - row; });
    if (is_reversed_) column.base += row_count_ - 1;
    return {column, stride};
  }

  // Most keys have a constant prefix, a counter and a scope with few values.
  PackedBatch::Text write_keys(const TextColumn& keys, std::vector<PackedBatch::KeyWord>& words) {
    const std::size_t length = keys.get_bytes().size() / row_count_;
    std::size_t differences = 0;
    for (std::size_t row = 0; row < keys.size(); ++row) differences |= keys.get_end_offsets()[row] - (row + 1) * length;
    if (differences != 0 || length < kWordBytes || length > kMaxKeyWordCount * kWordBytes) return write_text(keys);
    std::vector<std::uint64_t> values(row_count_);
    for (std::size_t offset = 0; offset < length; offset += kWordBytes) {
      const std::size_t load_offset = std::min(offset, length - kWordBytes);
      const char* bytes = keys.get_bytes().data() + load_offset;
      for (std::uint64_t& value : values) {
        std::memcpy(&value, std::exchange(bytes, bytes + length), sizeof value);
        value = __builtin_bswap64(value) << 8 * (offset - load_offset);
      }
      std::vector<std::uint64_t> dictionary = replace_by_indices(values);
      words.push_back({write_column(values, std::identity()), std::move(dictionary)});
    }
    return {.end_offsets = {}, .mean_length = static_cast<std::uint32_t>(length)};
  }

  PackedBatch::Text write_text(const TextColumn& column) {
    if (column.empty()) return {};
    TextColumn reversed;
    for (std::size_t row = is_reversed_ ? row_count_ : 0; row > 0; --row) reversed.push_back(column[row - 1]);
    const TextColumn& values = is_reversed_ ? reversed : column;
    const auto offset = static_cast<std::uint32_t>(size_);
    const auto mean_length = static_cast<std::uint32_t>(values.get_bytes().size() / row_count_);
    append_bytes(std::as_bytes(std::span(values.get_bytes())));
    const auto get_end = [ends = values.get_end_offsets().data(), mean_length](std::size_t row) {
      return ends[row] - (row + 1) * mean_length;
    };
    return {write_values(false, get_end), offset, mean_length};
  }

  void append_bytes(Bytes bytes) { std::ranges::copy(bytes, extend_buffer(bytes.size())); }
  [[nodiscard]] Bytes get_bytes() const noexcept { return Bytes(buffer_).first(size_); }

 private:
  // Eight more bytes are writable.
  std::byte* extend_buffer(std::size_t byte_count) {
    buffer_.resize(std::max(buffer_.size(), size_ + byte_count + sizeof(std::uint64_t)));
    return buffer_.data() + std::exchange(size_, size_ + byte_count);
  }

  // The values are stored as their signed distances from the first, so one pass without comparisons finds the width.
  // The distances are divided by a power of 2, and by one of 5 that the first rows suggest. That division multiplies by
  // the inverse modulo 2^64, so it loses nothing even if it is not exact, which only makes the quotient long.
  template <typename Function>
  PackedBatch::Column write_values(bool is_reversed, Function get_value) {
    constexpr std::uint64_t kInverseOfFive = 0xcccc'cccc'cccc'cccd;
    constexpr std::uint64_t kMaxDivisor = 1'953'125;  // 5^9.
    constexpr std::size_t kSampleRowCount = 16;
    const std::size_t row_count = row_count_;
    const std::uint64_t first = get_value(0);
    std::size_t first_other_row = 1;
    while (first_other_row < row_count && get_value(first_other_row) == first) ++first_other_row;
    if (first_other_row == row_count) return {.base = first};
    std::int64_t divisor = kMaxDivisor;
    for (std::size_t row = first_other_row; row < std::min(row_count, first_other_row + kSampleRowCount); ++row) {
      while (divisor > 1 && static_cast<std::int64_t>(get_value(row) - first) % divisor != 0) divisor /= 5;
    }
    std::uint64_t inverse = 1;
    for (std::int64_t rest = divisor; rest > 1; rest /= 5) inverse *= kInverseOfFive;
    std::uint64_t distances = 0;
    std::uint64_t magnitudes = 0;
    for (;; divisor /= 5, inverse *= 5, magnitudes = 0) {
      for (std::size_t row = 0; row < row_count; ++row) {
        const std::uint64_t distance = (get_value(row) - first) * inverse;
        distances |= distance;
        magnitudes |= distance ^ (0 - (distance >> 63U));
      }
      if (divisor == 1 || magnitudes <= UINT64_MAX / 4 / divisor) break;
    }
    const auto shift = static_cast<unsigned>(std::countr_zero(distances));
    const auto sign_bit = static_cast<unsigned>(std::bit_width(magnitudes >> shift));
    const std::uint32_t width = sign_bit / 8 + 1;
    const std::uint64_t scale = static_cast<std::uint64_t>(divisor) << shift;
    const std::uint64_t base = first - (scale << sign_bit);
    const auto offset = static_cast<std::uint32_t>(size_);
    std::byte* const output = extend_buffer(row_count * width);
    for (std::size_t row = 0; row < row_count; ++row) {
      const std::uint64_t bits = (get_value(is_reversed ? row_count - 1 - row : row) - base) * inverse >> shift;
      std::memcpy(output + row * width, &bits, sizeof bits);
    }
    return {base, scale, UINT64_MAX >> (64 - 8 * width), offset, width};
  }

  std::size_t row_count_;
  bool is_reversed_;
  std::vector<std::byte>& buffer_;
  std::size_t size_ = 0;
};

std::uint64_t encode_time_form(const EventTime& time) noexcept {
  return static_cast<std::uint64_t>(time.base) | std::uint64_t{time.date_layouts} << 8U |
         std::uint64_t{static_cast<std::uint16_t>(time.zone_minutes)} << 16U | std::uint64_t{time.zone_hash} << 32U;
}

// For vector::assign, GCC assembles the value on the stack for each element, and stalls on loading it.
template <typename Element>
void fill_elements(std::vector<Element>& elements, std::size_t count, const Element& value) {
  elements.resize(count);
  if (count > 0) elements[0] = value;
  for (std::size_t filled = 1; filled < count; filled *= 2) {
    std::memcpy(&elements[filled], elements.data(), std::min(filled, count - filled) * sizeof value);
  }
}

template <typename Entry>
void reverse_rows(std::vector<Entry>& entries, std::size_t row_count) {
  std::ranges::reverse(entries);
  for (Entry& entry : entries) entry.row = static_cast<std::uint32_t>(row_count - 1 - entry.row);
}

template <typename Entry>
const Entry* find_entry(const std::vector<Entry>& entries, std::size_t row) noexcept {
  const auto entry = std::ranges::lower_bound(entries, row, {}, &Entry::row);
  return entry != entries.end() && entry->row == row ? &*entry : nullptr;
}

}  // namespace

Bytes BatchPacker::pack_batch(const RowBatch& batch, std::span<const SourceRow> source_rows, bool is_reversed) {
  ColumnWriter writer(batch.get_row_count(), is_reversed, bytes_);
  PackedBatch::Header header{{}, {}, {}, batch.amendments, batch.position_payments};
  PackedBatch::Columns& columns = header.columns;
  columns.quantities = writer.write_column(batch.events, [](const Event& event) { return event.quantity; });
  columns.prices = writer.write_column(batch.events, [](const Event& event) { return event.price; });
  columns.books = writer.write_column(batch.events, [](const Event& event) { return event.book; });
  columns.kinds = writer.write_column(
      batch.events, [events = batch.events.data(), actions = batch.actions.data()](const Event& event) {
        return static_cast<unsigned>(event.kind) | static_cast<unsigned>(event.fee_kind) << 3U |
               static_cast<unsigned>(actions[&event - events]) << 5U;
      });
  columns.declared_fees = writer.write_column(batch.events, [](const Event& event) { return event.declared_fee; });
  columns.files = writer.write_column(source_rows, [](const SourceRow& source) { return source.file_index; });
  if (!source_rows.empty()) {
    std::tie(columns.lines, columns.line_stride) =
        writer.write_lines([&](std::size_t row) { return source_rows[row].line; });
  } else if (!batch.line_offsets.empty()) {
    std::tie(columns.lines, columns.line_stride) =
        writer.write_lines([&](std::size_t row) { return batch.get_line(row); });
  }
  columns.nanoseconds = writer.write_column(batch.times, [](const EventTime& time) { return time.nanoseconds; });
  columns.precisions = writer.write_column(
      batch.times, [](const EventTime& time) { return time.precision_ns; }, 1);
  columns.time_forms = writer.write_column(batch.times, [](const EventTime& time) { return encode_time_form(time); });
  columns.sequence_numbers = writer.write_column(batch.sequence_numbers, std::identity(), kNoSequenceNumber);
  columns.currencies =
      writer.write_column(batch.currencies, [](Currency currency) { return std::bit_cast<std::uint64_t>(currency); });
  columns.keys = writer.write_keys(batch.keys, header.key_words);
  for (const TextColumn& column : batch.kept_columns) header.kept_columns.push_back(writer.write_text(column));
  if (is_reversed) {
    reverse_rows(header.amendments, batch.get_row_count());
    reverse_rows(header.payments, batch.get_row_count());
  }
  const std::uint64_t header_offset = writer.get_bytes().size();
  writer.append_bytes(encode_fields(header));
  writer.append_bytes(std::as_bytes(std::span(&header_offset, 1)));
  return writer.get_bytes();
}

PackedBatch::PackedBatch(std::size_t byte_count, const std::function<void(std::span<std::byte>)>& read_bytes)
    : bytes_(std::make_unique_for_overwrite<char[]>(byte_count)) {
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(bytes_.get(), byte_count));
  read_bytes(bytes);
  std::uint64_t header_offset = 0;
  const std::size_t header_end = bytes.size() - sizeof header_offset;
  std::memcpy(&header_offset, &bytes[header_end], sizeof header_offset);
  if (header_offset > header_end) throw_corrupt_intermediate();
  header_ = decode_intermediate<Header>(bytes.first(header_end).subspan(header_offset));
}

template <typename Element, typename Function>
void PackedBatch::assign_values(Column column, std::span<const std::uint32_t> rows, std::vector<Element>& elements,
                                const Function& assign) const {
  if (column.mask == 0) return;
  const char* const values = bytes_.get() + column.offset;
  Element* element = elements.data();
  for (const std::size_t row : rows) {
    std::uint64_t bits = 0;
    std::memcpy(&bits, values + row * column.width, sizeof bits);
    assign(*element++, column.base + (bits & column.mask) * column.scale);
  }
}

void PackedBatch::unpack_events(std::span<const std::uint32_t> rows, std::vector<Event>& events) const {
  const Columns& columns = header_.columns;
  fill_elements(events, rows.size(), get_event(0));
  assign_values(columns.quantities, rows, events, [](Event& event, std::int64_t value) { event.quantity = value; });
  assign_values(columns.prices, rows, events, [](Event& event, std::int64_t value) { event.price = value; });
  assign_values(columns.books, rows, events, [](Event& event, std::uint32_t value) { event.book = value; });
  assign_values(columns.kinds, rows, events, [](Event& event, std::uint64_t value) { assign_kinds(event, value); });
  assign_values(columns.declared_fees, rows, events,
                [](Event& event, std::int64_t value) { event.declared_fee = value; });
}

void PackedBatch::unpack_source_rows(std::span<const std::uint32_t> rows, std::vector<SourceRow>& source_rows) const {
  fill_elements(source_rows, rows.size(), get_source_row(0));
  assign_values(header_.columns.files, rows, source_rows,
                [](SourceRow& source, std::uint32_t value) { source.file_index = value; });
  const Column lines = header_.columns.lines;
  const std::uint64_t stride = header_.columns.line_stride;
  SourceRow* source = source_rows.data();
  for (const std::size_t row : rows) source++->line = get_value(lines, row) + row * stride;
}

void PackedBatch::unpack_times(std::span<const std::uint32_t> rows, std::vector<EventTime>& times) const {
  const Columns& columns = header_.columns;
  fill_elements(times, rows.size(), get_time(0));
  assign_values(columns.nanoseconds, rows, times,
                [](EventTime& time, std::int64_t value) { time.nanoseconds = value; });
  assign_values(columns.precisions, rows, times,
                [](EventTime& time, std::int64_t value) { time.precision_ns = value; });
  assign_values(columns.time_forms, rows, times,
                [](EventTime& time, std::uint64_t value) { assign_time_form(time, value); });
}

void PackedBatch::unpack_order_values(std::span<const std::uint32_t> rows, std::vector<OrderValues>& values) const {
  const Columns& columns = header_.columns;
  fill_elements(values, rows.size(), OrderValues{get_time(0).nanoseconds, get_sequence_number(0), get_currency(0)});
  assign_values(columns.nanoseconds, rows, values,
                [](OrderValues& row, std::int64_t value) { row.nanoseconds = value; });
  assign_values(columns.sequence_numbers, rows, values,
                [](OrderValues& row, std::int64_t value) { row.sequence_number = value; });
  assign_values(columns.currencies, rows, values,
                [](OrderValues& row, std::uint64_t value) { row.currency = std::bit_cast<Currency>(value); });
}

// The padding of a last word overlaps the next key, so the first words are stored last.
void PackedBatch::unpack_key_words(std::span<const std::uint32_t> rows, std::string& bytes) const {
  const std::size_t length = header_.columns.keys.mean_length;
  bytes.resize(rows.size() * length + kWordBytes);
  for (std::size_t index = header_.key_words.size(); index-- > 0;) {
    const Column values = header_.key_words[index].values;
    const std::span<const std::uint64_t> dictionary = header_.key_words[index].dictionary;
    char* output = bytes.data() + index * kWordBytes;
    for (const std::size_t row : rows) {
      const std::uint64_t value = get_value(values, row);
      const std::uint64_t word = __builtin_bswap64(dictionary.empty() ? value : dictionary[value]);
      std::memcpy(std::exchange(output, output + length), &word, sizeof word);
    }
  }
  bytes.resize(rows.size() * length);
}

std::string_view PackedBatch::get_key(std::size_t row, std::string& buffer) const {
  if (header_.key_words.empty()) return get_text(header_.columns.keys, row);
  unpack_key_words(std::array{static_cast<std::uint32_t>(row)}, buffer);
  return buffer;
}

// The bytes of consecutive rows are copied together.
void PackedBatch::unpack_keys(std::span<const std::uint32_t> rows, TextColumn& keys) const {
  keys.clear();
  if (!has_keys() || rows.empty()) return;
  const Text text = header_.columns.keys;
  if (!header_.key_words.empty()) {
    unpack_key_words(rows, keys.assign_equal_lengths(rows.size(), text.mean_length));
    return;
  }
  std::vector<std::uint32_t> offsets(rows.back() + 2);
  for (std::size_t row = 1; row < offsets.size(); ++row)
    offsets[row] = static_cast<std::uint32_t>(get_text_offset(text, row));
  keys.reserve(rows.size(), offsets.back());
  while (!rows.empty()) {
    const auto is_consecutive = [&](const std::uint32_t& row) { return row - rows[0] == &row - rows.data(); };
    const std::size_t count = std::ranges::partition_point(rows, is_consecutive) - rows.begin();
    keys.append_values({bytes_.get() + text.offset, offsets.back()}, std::span(offsets).subspan(rows[0], count + 1));
    rows = rows.subspan(count);
  }
}

const Amendment* PackedBatch::find_amendment(std::size_t row) const noexcept {
  return find_entry(header_.amendments, row);
}

const StatedPayment* PackedBatch::find_payment(std::size_t row) const noexcept {
  const PositionPayment* const entry = find_entry(header_.payments, row);
  return entry == nullptr ? nullptr : &entry->payment;
}

}  // namespace rankscan::replay
