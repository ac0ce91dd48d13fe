// The temporary form of a RowBatch. Each column has a fixed width that fits its range within the batch, so a row takes
// about 9 bytes besides its text, and any row can be read without the others.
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

namespace rankscan::replay {

class BatchPacker {
 public:
  // `source_rows` is empty, or replaces the batch's lines. A stored input may have neither; each row then has line 0.
  // If `is_reversed`, the last row becomes the first. The result is valid until the next call.
  [[nodiscard]] Bytes pack_batch(const RowBatch& batch, std::span<const SourceRow> source_rows, bool is_reversed);

 private:
  std::vector<std::byte> bytes_;
};

// What a row must have in order to continue its book.
struct OrderValues {
  std::int64_t nanoseconds = 0;
  std::int64_t sequence_number = kNoSequenceNumber;
  Currency currency;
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
  };
  // Eight bytes of each key, as a big-endian integer. The last word of a key is padded with zeros.
  struct KeyWord {
    Column values;
    std::vector<std::uint64_t> dictionary{};  // If it is not empty, the values are indices.

    static auto get_fields(auto& self) { return std::tie(self.values, self.dictionary); }
  };
  struct Text {
    Column end_offsets;  // Less `mean_length` for each row up to and including the value's own.
    std::uint32_t offset = 0;
    std::uint32_t mean_length = 0;
  };
  struct Columns {
    Column quantities, prices, books, kinds, declared_fees, files, lines, nanoseconds, precisions, time_forms,
        sequence_numbers, currencies;
    std::uint64_t line_stride = 0;  // `lines` lacks this much for each earlier row.
    Text keys;                      // Only its mean length if there are key words.
  };
  struct Header {
    Columns columns;
    std::vector<KeyWord> key_words;  // If all keys have one length, which is neither short nor long.
    std::vector<Text> kept_columns;
    std::vector<Amendment> amendments;  // By ascending row, like the payments.
    std::vector<PositionPayment> payments;

    static auto get_fields(auto& self) {
      return std::tie(self.columns, self.key_words, self.kept_columns, self.amendments, self.payments);
    }
  };

  PackedBatch(std::size_t byte_count, const std::function<void(std::span<std::byte>)>& read_bytes);

  [[nodiscard]] Event get_event(std::size_t row) const noexcept {
    Event event{.quantity = static_cast<std::int64_t>(get_value(header_.columns.quantities, row)),
                .price = static_cast<std::int64_t>(get_value(header_.columns.prices, row)),
                .book = get_book(row),
                .declared_fee = static_cast<std::int64_t>(get_value(header_.columns.declared_fees, row))};
    assign_kinds(event, get_value(header_.columns.kinds, row));
    return event;
  }
  [[nodiscard]] std::uint32_t get_book(std::size_t row) const noexcept {
    return static_cast<std::uint32_t>(get_value(header_.columns.books, row));
  }
  [[nodiscard]] RowAction get_action(std::size_t row) const noexcept {
    return static_cast<RowAction>(get_value(header_.columns.kinds, row) >> 5U);
  }
  [[nodiscard]] SourceRow get_source_row(std::size_t row) const noexcept {
    return {static_cast<std::uint32_t>(get_value(header_.columns.files, row)),
            get_value(header_.columns.lines, row) + row * header_.columns.line_stride};
  }
  [[nodiscard]] EventTime get_time(std::size_t row) const noexcept {
    EventTime time{static_cast<std::int64_t>(get_value(header_.columns.nanoseconds, row)),
                   static_cast<std::int64_t>(get_value(header_.columns.precisions, row))};
    assign_time_form(time, get_value(header_.columns.time_forms, row));
    return time;
  }
  [[nodiscard]] std::int64_t get_sequence_number(std::size_t row) const noexcept {
    return static_cast<std::int64_t>(get_value(header_.columns.sequence_numbers, row));
  }
  [[nodiscard]] Currency get_currency(std::size_t row) const noexcept {
    return std::bit_cast<Currency>(get_value(header_.columns.currencies, row));
  }
  // The result may be in `buffer`.
  [[nodiscard]] std::string_view get_key(std::size_t row, std::string& buffer) const;
  [[nodiscard]] bool has_key(std::size_t row) const noexcept {
    return !header_.key_words.empty() || !get_text(header_.columns.keys, row).empty();
  }
  // Both are false only if no row has one.
  [[nodiscard]] bool has_times() const noexcept {
    return (header_.columns.time_forms.base | header_.columns.time_forms.mask) != 0;
  }
  [[nodiscard]] bool has_keys() const noexcept {
    const Text& keys = header_.columns.keys;
    return (keys.end_offsets.base | keys.end_offsets.mask | keys.mean_length) != 0;
  }
  // Whether all rows have the same base, precision and zone, so that their nanoseconds alone differ.
  [[nodiscard]] bool has_one_time_form() const noexcept {
    return (header_.columns.time_forms.mask | header_.columns.precisions.mask) == 0;
  }
  [[nodiscard]] std::size_t get_kept_column_count() const noexcept { return header_.kept_columns.size(); }
  [[nodiscard]] std::string_view get_kept_value(std::size_t column, std::size_t row) const noexcept {
    return get_text(header_.kept_columns[column], row);
  }
  [[nodiscard]] std::span<const Amendment> get_amendments() const noexcept { return header_.amendments; }
  // Both return nullptr if the row has none.
  [[nodiscard]] const Amendment* find_amendment(std::size_t row) const noexcept;
  [[nodiscard]] const StatedPayment* find_payment(std::size_t row) const noexcept;

  // Each replaces its result by the values of `rows`, which ascend. That is much faster than a call for each row.
  void unpack_events(std::span<const std::uint32_t> rows, std::vector<Event>& events) const;
  void unpack_source_rows(std::span<const std::uint32_t> rows, std::vector<SourceRow>& source_rows) const;
  void unpack_times(std::span<const std::uint32_t> rows, std::vector<EventTime>& times) const;
  void unpack_keys(std::span<const std::uint32_t> rows, TextColumn& keys) const;
  void unpack_order_values(std::span<const std::uint32_t> rows, std::vector<OrderValues>& values) const;

 private:
  static void assign_kinds(Event& event, std::uint64_t kinds) noexcept {
    event.kind = static_cast<EventKind>(kinds & 7U);
    event.fee_kind = static_cast<FeeKind>(kinds >> 3U & 3U);
  }
  static void assign_time_form(EventTime& time, std::uint64_t form) noexcept {
    time.base = static_cast<TimeBase>(form & 0xffU);
    time.date_layouts = static_cast<std::uint8_t>(form >> 8U);
    time.zone_minutes = static_cast<std::int16_t>(form >> 16U);
    time.zone_hash = static_cast<std::uint16_t>(form >> 32U);
  }
  void unpack_key_words(std::span<const std::uint32_t> rows, std::string& bytes) const;
  // Calls assign(element, value) for each row, unless the column is constant.
  template <typename Element, typename Function>
  void assign_values(Column column, std::span<const std::uint32_t> rows, std::vector<Element>& elements,
                     const Function& assign) const;

  // The header follows the columns, so eight bytes can be loaded at any value.
  [[nodiscard]] std::uint64_t get_value(const Column& column, std::size_t row) const noexcept {
    std::uint64_t bits = 0;
    std::memcpy(&bits, bytes_.get() + column.offset + row * column.width, sizeof bits);
    return column.base + (bits & column.mask) * column.scale;
  }
  [[nodiscard]] std::uint64_t get_text_offset(const Text& text, std::size_t row) const noexcept {
    return row == 0 ? 0 : row * text.mean_length + get_value(text.end_offsets, row - 1);
  }
  [[nodiscard]] std::string_view get_text(const Text& text, std::size_t row) const noexcept {
    const char* const bytes = bytes_.get() + text.offset;
    if ((text.end_offsets.base | text.end_offsets.mask) == 0) return {bytes + row * text.mean_length, text.mean_length};
    return {bytes + get_text_offset(text, row), bytes + get_text_offset(text, row + 1)};
  }

  std::unique_ptr<char[]> bytes_;
  Header header_;
};

}  // namespace rankscan::replay
