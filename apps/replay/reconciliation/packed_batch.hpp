// The temporary form of a RowBatch. Each column has a fixed width that fits its range within the batch, so a row with a
// key takes about 12 bytes, and any row can be read without the others.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/bytes.hpp"
#include "replay/csv/row_batch.hpp"
#include "replay/input/event_columns.hpp"

namespace rankscan::replay {

class BatchPacker {
 public:
  // `source_rows` is empty, or replaces the batch's lines. A stored input may have neither; each row then has line 0.
  // If `is_reversed`, the last row becomes the first. The result is valid until the next call.
  [[nodiscard]] Bytes pack_batch(const RowBatch& batch, std::span<const SourceRow> source_rows, bool is_reversed);
  // Of that batch, in its own order. They have no texts, and so are empty if they have too many patterns.
  [[nodiscard]] const TextValues& get_split_keys() const noexcept { return keys_; }

 private:
  std::vector<std::byte> bytes_;
  TextValues keys_;
  TextValues kept_values_;
};

// Whether quantities, prices and fees may have an IntegerColumn::exponent.
enum class Scaling : std::uint8_t { kNone, kWithExponents };

// Ascending ranges of rows.
struct RowSelection {
  std::vector<EventRange> ranges;
  std::size_t row_count = 0;

  void add_rows(EventRange rows) {
    row_count += rows.end - rows.begin;
    if (!ranges.empty() && ranges.back().end == rows.begin) {
      ranges.back().end = rows.end;
    } else if (rows.begin != rows.end) {
      ranges.push_back(rows);
    }
  }
};

// The values are those of the RowBatch.
class PackedBatch {
 public:
  // Value i is base + scale * (the integer at offset + i * width).
  struct Column {
    std::uint64_t base = 0;
    std::uint64_t scale = 0;
    std::uint64_t mask = 0;
    std::uint32_t offset = 0;
    std::uint32_t width = 0;
    std::uint64_t exponent = 0;  // This power of ten divides the base and the scale, and no value has wrapped.
  };
  struct Pattern {
    std::string prefix;
    std::uint8_t digit_count = 0;
    std::string suffix;

    [[nodiscard]] TextPattern get_view() const noexcept { return {prefix, digit_count, suffix}; }
    static auto get_fields(auto& self) { return std::tie(self.prefix, self.digit_count, self.suffix); }
  };
  // Patterns with their indices and numbers, or bytes with their end offsets, or neither.
  struct Text {
    std::vector<Pattern> patterns{};
    Column pattern_indices{};
    Column numbers{};
    Column end_offsets{};  // Less `mean_length` for each row up to and including the value's own.
    std::uint32_t offset = 0;
    std::uint32_t mean_length = 0;

    // False only if all values are empty.
    [[nodiscard]] bool has_values() const noexcept {
      return !patterns.empty() || (end_offsets.base | end_offsets.mask | mean_length) != 0;
    }
    static auto get_fields(auto& self) {
      return std::tie(self.patterns, self.pattern_indices, self.numbers, self.end_offsets, self.offset,
                      self.mean_length);
    }
  };
  struct Columns {
    Column quantities, prices, books, codes, actions, declared_fees, files, lines, nanoseconds, precisions,
        time_formats, sequence_numbers, currencies;
    std::uint64_t line_stride = 0;  // `lines` lacks this much for each earlier row.
  };
  struct Header {
    Columns columns;
    Text keys;
    std::vector<Text> kept_columns;
    std::vector<Amendment> amendments;  // By ascending row, like the payments.
    std::vector<PositionPayment> payments;

    static auto get_fields(auto& self) {
      return std::tie(self.columns, self.keys, self.kept_columns, self.amendments, self.payments);
    }
  };

  PackedBatch(std::size_t byte_count, const std::function<void(std::span<std::byte>)>& read_bytes);

  [[nodiscard]] Event get_event(std::size_t row) const noexcept {
    Event event{.quantity = static_cast<std::int64_t>(get_value(header_.columns.quantities, row)),
                .price = static_cast<std::int64_t>(get_value(header_.columns.prices, row)),
                .book = get_book(row),
                .declared_fee = static_cast<std::int64_t>(get_value(header_.columns.declared_fees, row))};
    assign_event_code(get_value(header_.columns.codes, row), event);
    return event;
  }
  [[nodiscard]] std::uint32_t get_book(std::size_t row) const noexcept {
    return static_cast<std::uint32_t>(get_value(header_.columns.books, row));
  }
  [[nodiscard]] RowAction get_action(std::size_t row) const noexcept {
    return static_cast<RowAction>(get_value(header_.columns.actions, row));
  }
  [[nodiscard]] SourceRow get_source_row(std::size_t row) const noexcept {
    return {static_cast<std::uint32_t>(get_value(header_.columns.files, row)),
            get_value(header_.columns.lines, row) + row * header_.columns.line_stride};
  }
  [[nodiscard]] EventTime get_time(std::size_t row) const noexcept {
    EventTime time{static_cast<std::int64_t>(get_value(header_.columns.nanoseconds, row)),
                   static_cast<std::int64_t>(get_value(header_.columns.precisions, row))};
    assign_time_format(get_value(header_.columns.time_formats, row), time);
    return time;
  }
  [[nodiscard]] std::int64_t get_sequence_number(std::size_t row) const noexcept {
    return static_cast<std::int64_t>(get_value(header_.columns.sequence_numbers, row));
  }
  [[nodiscard]] Currency get_currency(std::size_t row) const noexcept {
    return std::bit_cast<Currency>(get_value(header_.columns.currencies, row));
  }
  // The results of both may be in `buffer`.
  [[nodiscard]] std::string_view get_key(std::size_t row, std::string& buffer) const {
    return get_text(header_.keys, row, buffer);
  }
  [[nodiscard]] std::string_view get_kept_value(std::size_t column, std::size_t row, std::string& buffer) const {
    return get_text(header_.kept_columns[column], row, buffer);
  }
  [[nodiscard]] bool has_key(std::size_t row) const noexcept;
  // Both are false only if no row has one.
  [[nodiscard]] bool has_times() const noexcept {
    return (header_.columns.time_formats.base | header_.columns.time_formats.mask) != 0;
  }
  [[nodiscard]] bool has_keys() const noexcept { return header_.keys.has_values(); }
  // Whether all rows have the same base, precision and zone, so that their nanoseconds alone differ.
  [[nodiscard]] bool has_one_time_form() const noexcept {
    return (header_.columns.time_formats.mask | header_.columns.precisions.mask) == 0;
  }
  [[nodiscard]] std::size_t get_kept_column_count() const noexcept { return header_.kept_columns.size(); }
  [[nodiscard]] std::span<const Amendment> get_amendments() const noexcept { return header_.amendments; }
  // Both return nullptr if the row has none.
  [[nodiscard]] const Amendment* find_amendment(std::size_t row) const noexcept;
  [[nodiscard]] const StatedPayment* find_payment(std::size_t row) const noexcept;
  // Whether a filter omits the row, an amendment that only the key join may read.
  [[nodiscard]] bool is_hidden(std::size_t row) const noexcept {
    return get_action(row) != RowAction::kBook && find_amendment(row)->hidden != HiddenAmendment::kNone;
  }

  // Each replaces values of its result by those of `rows`. That is much faster than a call for each row. Patterns refer
  // to this batch.
  void unpack_column(Column Columns::*column, const RowSelection& rows, IntegerColumn& result) const;
  void unpack_events(const RowSelection& rows, Scaling scaling, EventColumns& result) const;
  void unpack_annotations(const RowSelection& rows, EventColumns& result) const;
  void unpack_keys(const RowSelection& rows, TextValues& result) const { unpack_text(header_.keys, rows, result); }

 private:
  // Adds `stride` for each earlier row.
  void unpack_values(const Column& column, const RowSelection& rows, std::vector<std::int64_t>& values,
                     std::uint64_t stride = 0) const;
  void unpack_text(const Text& text, const RowSelection& rows, TextValues& result) const;

  // The header follows the columns, so eight bytes can be loaded at any value.
  [[nodiscard]] std::uint64_t get_value(const Column& column, std::size_t row) const noexcept {
    std::uint64_t bits = 0;
    std::memcpy(&bits, bytes_.get() + column.offset + row * column.width, sizeof bits);
    return column.base + (bits & column.mask) * column.scale;
  }
  [[nodiscard]] std::uint64_t get_text_offset(const Text& text, std::size_t row) const noexcept {
    return row == 0 ? 0 : row * text.mean_length + get_value(text.end_offsets, row - 1);
  }
  [[nodiscard]] std::string_view get_text(const Text& text, std::size_t row, std::string& buffer) const;

  std::unique_ptr<char[]> bytes_;
  Header header_;
};

}  // namespace rankscan::replay
