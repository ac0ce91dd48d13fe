#include "replay/reconciliation/packed_batch.hpp"

#include <algorithm>
#include <functional>

#include "replay/reconciliation/intermediate_codec.hpp"

namespace rankscan::replay {
namespace {

class ColumnWriter {
 public:
  // `values` has an element for each row.
  ColumnWriter(std::vector<std::uint64_t>& values, bool is_reversed, std::vector<std::byte>& bytes)
      : values_(values), is_reversed_(is_reversed), bytes_(bytes) {}

  // An empty `column` stands for `absent_value` in each row.
  template <typename Values, typename Projection>
  PackedBatch::Column write_column(const Values& column, Projection project, std::int64_t absent_value = 0) {
    if (column.empty()) return {.base = static_cast<std::uint64_t>(absent_value)};
    const auto get_bits = [&](const auto& value) { return static_cast<std::uint64_t>(std::invoke(project, value)); };
    const std::uint64_t first = get_bits(column[0]);
    if (std::ranges::all_of(column, [&](const auto& value) { return get_bits(value) == first; }))
      return {.base = first};
    std::ranges::transform(column, values_.begin(), get_bits);
    if (is_reversed_) std::ranges::reverse(values_);
    return write_values();
  }

  PackedBatch::Text write_text(const TextColumn& column) {
    if (column.empty()) return {};
    const std::size_t offset = bytes_.size();
    const std::size_t last_row = column.size() - 1;
    if (is_reversed_) {
      for (std::size_t row = 0; row <= last_row; ++row) {
        append_bytes(std::as_bytes(std::span(column[last_row - row])));
        values_[row] = bytes_.size() - offset;
      }
    } else {
      append_bytes(std::as_bytes(std::span(column.get_bytes())));
      std::ranges::copy(column.get_end_offsets(), values_.begin());
    }
    return {write_values(), offset};
  }

  void append_bytes(Bytes bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }
  [[nodiscard]] Bytes get_bytes() const noexcept { return bytes_; }

 private:
  PackedBatch::Column write_values() {
    auto least = static_cast<std::int64_t>(values_[0]);
    std::int64_t greatest = least;
    std::uint64_t differing_bits = 0;
    for (const std::uint64_t value : values_) {
      least = std::min(least, static_cast<std::int64_t>(value));
      greatest = std::max(greatest, static_cast<std::int64_t>(value));
      differing_bits |= value ^ values_[0];
    }
    const auto base = static_cast<std::uint64_t>(least);
    if (differing_bits == 0) return {.base = base};
    const auto shift = static_cast<unsigned>(std::countr_zero(differing_bits));
    const std::size_t width = (std::bit_width((static_cast<std::uint64_t>(greatest) - base) >> shift) + 7) / 8;
    const std::size_t offset = bytes_.size();
    bytes_.resize(offset + values_.size() * width + sizeof(std::uint64_t));
    std::byte* output = bytes_.data() + offset;
    for (const std::uint64_t value : values_) {
      const std::uint64_t bits = (value - base) >> shift;
      std::memcpy(output, &bits, sizeof bits);
      output += width;
    }
    return {base, UINT64_MAX >> (64 - 8 * width), static_cast<std::uint32_t>(offset), static_cast<std::uint16_t>(width),
            static_cast<std::uint16_t>(shift)};
  }

  std::vector<std::uint64_t>& values_;
  bool is_reversed_;
  std::vector<std::byte>& bytes_;
};

std::uint64_t encode_time_form(const EventTime& time) noexcept {
  return static_cast<std::uint64_t>(time.base) | std::uint64_t{time.date_layouts} << 8U |
         std::uint64_t{static_cast<std::uint16_t>(time.zone_minutes)} << 16U | std::uint64_t{time.zone_hash} << 32U;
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
  values_.resize(batch.get_row_count());
  bytes_.clear();
  ColumnWriter writer(values_, is_reversed, bytes_);
  PackedBatch::Header header{{}, {}, batch.amendments, batch.position_payments};
  PackedBatch::Columns& columns = header.columns;
  columns.quantities = writer.write_column(batch.events, [](const Event& event) { return event.quantity; });
  columns.prices = writer.write_column(batch.events, [](const Event& event) { return event.price; });
  columns.books = writer.write_column(batch.events, [](const Event& event) { return event.book; });
  columns.kinds = writer.write_column(batch.events, [&](const Event& event) {
    return static_cast<unsigned>(event.kind) | static_cast<unsigned>(event.fee_kind) << 3U |
           static_cast<unsigned>(batch.actions[&event - batch.events.data()]) << 5U;
  });
  columns.declared_fees = writer.write_column(batch.events, [](const Event& event) { return event.declared_fee; });
  columns.files = writer.write_column(source_rows, &SourceRow::file_index);
  columns.lines = source_rows.empty() ? writer.write_column(batch.line_offsets, std::identity())
                                      : writer.write_column(source_rows, &SourceRow::line);
  if (source_rows.empty()) columns.lines.base += batch.first_line;
  columns.nanoseconds = writer.write_column(batch.times, [](const EventTime& time) { return time.nanoseconds; });
  columns.precisions = writer.write_column(
      batch.times, [](const EventTime& time) { return time.precision_ns; }, 1);
  columns.time_forms = writer.write_column(batch.times, [](const EventTime& time) { return encode_time_form(time); });
  columns.sequence_numbers = writer.write_column(batch.sequence_numbers, std::identity(), kNoSequenceNumber);
  columns.currencies =
      writer.write_column(batch.currencies, [](Currency currency) { return std::bit_cast<std::uint64_t>(currency); });
  columns.keys = writer.write_text(batch.keys);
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

const Amendment* PackedBatch::find_amendment(std::size_t row) const noexcept {
  return find_entry(header_.amendments, row);
}

const StatedPayment* PackedBatch::find_payment(std::size_t row) const noexcept {
  const PositionPayment* const entry = find_entry(header_.payments, row);
  return entry == nullptr ? nullptr : &entry->payment;
}

}  // namespace rankscan::replay
