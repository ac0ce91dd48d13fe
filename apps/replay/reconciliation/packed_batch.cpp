#include "replay/reconciliation/packed_batch.hpp"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include "replay/input/vectorized_call.hpp"
#include "replay/reconciliation/intermediate_codec.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kMinCompressedHeaderBytes = 4096;  // A header with about 40 amendments.

// The greatest power of ten that divides all values of a column, as far as its base and scale show that.
unsigned find_exponent(std::uint64_t base, std::uint64_t scale, unsigned value_bits) {
  const auto is_small = [](std::uint64_t value, unsigned bits) { return std::bit_width(value) + bits <= 62; };
  const auto signed_base = static_cast<std::int64_t>(base);
  if (!is_small(scale, value_bits) || !is_small(signed_base < 0 ? 0 - base : base, 0)) return 0;
  unsigned exponent = 0;
  for (std::int64_t power = 10; signed_base % power == 0 && static_cast<std::int64_t>(scale) % power == 0;
       power *= 10) {
    ++exponent;
  }
  return exponent;
}

// Calls visit(Integer()), with the unsigned type of `width` bytes.
template <typename Visitor>
void visit_width(std::size_t width, const Visitor& visit) {
  if (width <= 1) return visit(std::uint8_t());
  if (width == 2) return visit(std::uint16_t());
  if (width == 4) return visit(std::uint32_t());
  visit(std::uint64_t());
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

  // It leaves the patterns of `column` in `split`.
  PackedBatch::Text write_text(const TextColumn& column, TextValues& split) {
    split.patterns.clear();
    if (column.get_bytes().empty()) return {};
    if (split.try_split(column)) {
      PackedBatch::Text text{
          {}, write_column(split.pattern_indices, std::identity()), write_column(split.numbers, std::identity())};
      for (const auto& [prefix, digit_count, suffix] : split.patterns) {
        text.patterns.push_back({std::string(prefix), static_cast<std::uint8_t>(digit_count), std::string(suffix)});
      }
      return text;
    }
    TextColumn reversed;
    for (std::size_t row = is_reversed_ ? row_count_ : 0; row > 0; --row) reversed.push_back(column[row - 1]);
    const TextColumn& values = is_reversed_ ? reversed : column;
    const auto offset = static_cast<std::uint32_t>(size_);
    const auto mean_length = static_cast<std::uint32_t>(values.get_bytes().size() / row_count_);
    append_bytes(std::as_bytes(std::span(values.get_bytes())));
    const auto get_end = [ends = values.get_end_offsets().data(), mean_length](std::size_t row) {
      return ends[row] - (row + 1) * mean_length;
    };
    return {.end_offsets = write_values(false, get_end), .offset = offset, .mean_length = mean_length};
  }

  void append_bytes(Bytes bytes) { std::copy_n(bytes.data(), bytes.size(), extend_buffer(bytes.size())); }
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
    const std::size_t first_other_row = find_other_value(row_count, first, get_value);
    if (first_other_row == row_count) return {.base = first};
    std::int64_t divisor = kMaxDivisor;
    for (std::size_t row = first_other_row; row < std::min(row_count, first_other_row + kSampleRowCount); ++row) {
      while (divisor > 1 && static_cast<std::int64_t>(get_value(row) - first) % divisor != 0) divisor /= 5;
    }
    std::uint64_t inverse = 1;
    for (std::int64_t rest = divisor; rest > 1; rest /= 5) inverse *= kInverseOfFive;
    quotients_.resize(row_count);
    std::uint64_t* const quotients = quotients_.data();
    std::uint64_t distances = 0;
    std::uint64_t magnitudes = 0;
    for (;; divisor /= 5, inverse *= 5) {
#pragma GCC unroll 4
      for (std::size_t row = 0; row < row_count; ++row) quotients[row] = (get_value(row) - first) * inverse;
      std::tie(distances, magnitudes) = merge_bits(quotients_);
      if (divisor == 1 || magnitudes <= UINT64_MAX / 4 / divisor) break;
    }
    if (is_reversed) std::ranges::reverse(quotients_);
    const auto shift = static_cast<unsigned>(std::countr_zero(distances));
    const auto sign_bit = static_cast<unsigned>(std::bit_width(magnitudes >> shift));
    const std::uint32_t width = std::bit_ceil(sign_bit / 8 + 1);
    const std::uint64_t scale = static_cast<std::uint64_t>(divisor) << shift;
    const std::uint64_t base = first - (scale << sign_bit);
    const auto offset = static_cast<std::uint32_t>(size_);
    store_values(quotients_, std::uint64_t{1} << shift << sign_bit, shift, width, extend_buffer(row_count * width));
    return {base, scale, UINT64_MAX >> (64 - 8 * width), offset, width, find_exponent(base, scale, sign_bit + 1)};
  }

  // Returns `row_count` if there is none.
  template <typename Function>
  static std::size_t find_other_value(std::size_t row_count, std::uint64_t value, const Function& get_value) {
    constexpr std::size_t kGroupSize = 8;
    std::size_t row = 0;
    for (; row + kGroupSize <= row_count; row += kGroupSize) {
      std::uint64_t differences = 0;
#pragma GCC unroll 8
      for (std::size_t index = 0; index < kGroupSize; ++index) differences |= get_value(row + index) ^ value;
      if (differences != 0) break;
    }
    while (row < row_count && get_value(row) == value) ++row;
    return row;
  }

  // The union of the bits of the signed values, and that of their magnitudes.
  static std::pair<std::uint64_t, std::uint64_t> merge_bits(std::span<const std::uint64_t> values) {
    return call_vectorized([values] {
      std::uint64_t bits = 0;
      std::uint64_t magnitudes = 0;
      for (const std::uint64_t value : values) {
        bits |= value;
        magnitudes |= value ^ (0 - (value >> 63U));
      }
      return std::pair(bits, magnitudes);
    });
  }

  static void store_values(std::span<const std::uint64_t> values, std::uint64_t bias, unsigned shift, std::size_t width,
                           std::byte* output) {
    visit_width(width, [&]<typename Integer>(Integer) {
      call_vectorized([=] {
        for (std::size_t row = 0; row < values.size(); ++row) {
          const auto bits = static_cast<Integer>((values[row] + bias) >> shift);
          std::memcpy(output + row * sizeof bits, &bits, sizeof bits);
        }
      });
    });
  }

  std::vector<std::uint64_t> quotients_;
  std::size_t row_count_;
  bool is_reversed_;
  std::vector<std::byte>& buffer_;
  std::size_t size_ = 0;
};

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
  columns.codes = writer.write_column(batch.events, [](const Event& event) { return get_event_code(event); });
  columns.actions = writer.write_column(batch.actions, std::identity());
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
  columns.time_formats = writer.write_column(batch.times, [](const EventTime& time) { return get_time_format(time); });
  columns.sequence_numbers = writer.write_column(batch.sequence_numbers, std::identity(), kNoSequenceNumber);
  columns.currencies =
      writer.write_column(batch.currencies, [](Currency currency) { return std::bit_cast<std::uint64_t>(currency); });
  header.keys = writer.write_text(batch.keys, keys_);
  for (const TextColumn& column : batch.kept_columns) {
    header.kept_columns.push_back(writer.write_text(column, kept_values_));
  }
  if (is_reversed) {
    reverse_rows(header.amendments, batch.get_row_count());
    reverse_rows(header.payments, batch.get_row_count());
  }
  const std::uint64_t header_offset = writer.get_bytes().size();
  writer.append_bytes(encode_frame(encode_fields(header), kMinCompressedHeaderBytes));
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
  Bytes frame = bytes.first(header_end).subspan(header_offset);
  header_ = decode_intermediate<Header>(take_frame(frame));
}

std::string_view PackedBatch::get_text(const Text& text, std::size_t row, std::string& buffer) const {
  if (!text.patterns.empty()) {
    return text.patterns[get_value(text.pattern_indices, row)].get_view().format_text(get_value(text.numbers, row),
                                                                                      buffer);
  }
  const char* const bytes = bytes_.get() + text.offset;
  return {bytes + get_text_offset(text, row), bytes + get_text_offset(text, row + 1)};
}

bool PackedBatch::has_key(std::size_t row) const noexcept {
  const Text& keys = header_.keys;
  if (keys.patterns.empty()) return get_text_offset(keys, row) != get_text_offset(keys, row + 1);
  const Pattern& pattern = keys.patterns[get_value(keys.pattern_indices, row)];
  return pattern.digit_count != 0 || !pattern.suffix.empty();
}

void PackedBatch::unpack_values(const Column& column, const RowSelection& rows, std::vector<std::int64_t>& values,
                                std::uint64_t stride) const {
  values.resize(rows.row_count);
  std::int64_t* output = values.data();
  for (const EventRange& range : rows.ranges) {
    const std::size_t row_count = range.end - range.begin;
    const char* const bytes = bytes_.get() + column.offset + range.begin * column.width;
    const std::uint64_t base = column.base + range.begin * stride;
    const auto unpack_rows = [&]<typename Integer, typename Scale>(Integer, Scale scale) {
      call_vectorized([=] {
        std::uint64_t row_base = base;
        for (std::size_t row = 0; row < row_count; ++row, row_base += stride) {
          Integer bits = 0;
          std::memcpy(&bits, bytes + row * sizeof bits, sizeof bits);
          output[row] = static_cast<std::int64_t>(row_base + std::uint64_t{bits} * scale);
        }
      });
    };
    if (column.width == 0) {
      std::ranges::generate_n(
          output, static_cast<std::ptrdiff_t>(row_count),
          [value = base - stride, stride]() mutable { return static_cast<std::int64_t>(value += stride); });
    } else if (column.scale == 1) {
      visit_width(column.width,
                  [&](auto integer) { unpack_rows(integer, std::integral_constant<std::uint64_t, 1>()); });
    } else {
      visit_width(column.width, [&](auto integer) { unpack_rows(integer, column.scale); });
    }
    output += row_count;
  }
}

void PackedBatch::unpack_column(Column Columns::*column, const RowSelection& rows, IntegerColumn& result) const {
  const Column& packed = header_.columns.*column;
  result.exponent = 0;
  packed.mask == 0 ? result.values.assign(1, static_cast<std::int64_t>(packed.base))
                   : unpack_values(packed, rows, result.values);
}

void PackedBatch::unpack_events(const RowSelection& rows, Scaling scaling, EventColumns& result) const {
  const auto unpack_decimals = [&](Column Columns::*column, IntegerColumn& decimals) {
    Column packed = header_.columns.*column;
    if (scaling == Scaling::kNone || packed.exponent == 0) return unpack_column(column, rows, decimals);
    for (decimals.exponent = 0; decimals.exponent < packed.exponent; ++decimals.exponent) {
      packed.base = static_cast<std::uint64_t>(static_cast<std::int64_t>(packed.base) / 10);
      packed.scale /= 10;
    }
    unpack_values(packed, rows, decimals.values);
  };
  result.row_count = rows.row_count;
  unpack_column(&Columns::codes, rows, result.codes);
  unpack_column(&Columns::books, rows, result.books);
  unpack_decimals(&Columns::quantities, result.quantities);
  unpack_decimals(&Columns::prices, result.prices);
  unpack_decimals(&Columns::declared_fees, result.declared_fees);
}

void PackedBatch::unpack_annotations(const RowSelection& rows, EventColumns& result) const {
  unpack_column(&Columns::files, rows, result.file_indices);
  unpack_values(header_.columns.lines, rows, result.lines.values, header_.columns.line_stride);
  result.has_times = has_times();
  unpack_column(&Columns::time_formats, rows, result.time_formats);
  unpack_column(&Columns::precisions, rows, result.precisions);
  unpack_column(&Columns::nanoseconds, rows, result.nanoseconds);
  unpack_text(header_.keys, rows, result.keys);
  result.kept_columns.resize(header_.kept_columns.size());
  for (std::size_t column = 0; column < header_.kept_columns.size(); ++column) {
    unpack_text(header_.kept_columns[column], rows, result.kept_columns[column]);
  }
}

void PackedBatch::unpack_text(const Text& text, const RowSelection& rows, TextValues& result) const {
  result.patterns.clear();
  result.texts.clear();
  if (!text.has_values() || rows.row_count == 0) return;
  if (!text.patterns.empty()) {
    std::ranges::transform(text.patterns, std::back_inserter(result.patterns), &Pattern::get_view);
    unpack_values(text.pattern_indices, rows, result.pattern_indices);
    return unpack_values(text.numbers, rows, result.numbers);
  }
  std::vector<std::uint32_t> offsets;
  for (const auto [begin, end] : rows.ranges) {
    offsets.resize(end - begin + 1);
    for (std::size_t row = begin; row <= end; ++row) {
      offsets[row - begin] = static_cast<std::uint32_t>(get_text_offset(text, row));
    }
    result.texts.append_values({bytes_.get() + text.offset, offsets.back()}, offsets);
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
