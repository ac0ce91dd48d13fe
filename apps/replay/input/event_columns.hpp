// The contents of an EventBatch by column, in the form in which both the spool and the runs store them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "replay/input/event_batch.hpp"
#include "replay/input/text_pattern.hpp"

namespace rankscan::replay {

// The codes after those of EventKind are trades with the other values of FeeKind.
inline constexpr unsigned kLastKindCode = static_cast<unsigned>(kLastEventKind);
inline constexpr unsigned kLastEventCode = kLastKindCode + static_cast<unsigned>(kLastFeeKind);

// Only a trade has another FeeKind than kComputed.
[[nodiscard]] constexpr unsigned get_event_code(const Event& event) noexcept {
  return event.fee_kind == FeeKind::kComputed ? static_cast<unsigned>(event.kind)
                                              : kLastKindCode + static_cast<unsigned>(event.fee_kind);
}

constexpr void assign_event_code(std::uint64_t code, Event& event) noexcept {
  event.kind = static_cast<EventKind>(code > kLastKindCode ? 0 : code);
  event.fee_kind = static_cast<FeeKind>(code > kLastKindCode ? code - kLastKindCode : 0);
}

// All of a time but its nanoseconds and its precision. It is 0 without a time.
[[nodiscard]] constexpr std::uint64_t get_time_format(const EventTime& time) noexcept {
  return static_cast<std::uint64_t>(time.base) | std::uint64_t{time.date_layouts} << 3U |
         std::uint64_t{static_cast<std::uint16_t>(time.zone_minutes)} << 11U | std::uint64_t{time.zone_hash} << 27U;
}

constexpr void assign_time_format(std::uint64_t format, EventTime& time) noexcept {
  time.base = static_cast<TimeBase>(format & 7U);
  time.date_layouts = static_cast<std::uint8_t>(format >> 3U);
  time.zone_minutes = static_cast<std::int16_t>(format >> 11U);
  time.zone_hash = static_cast<std::uint16_t>(format >> 27U);
}

// A view of integers, of which only one is stored if all are equal.
class IntegerView {
 public:
  IntegerView(const std::int64_t* values, bool is_constant) noexcept
      : values_(values), index_mask_(is_constant ? 0 : SIZE_MAX) {}

  [[nodiscard]] std::int64_t operator[](std::size_t row) const noexcept { return values_[row & index_mask_]; }
  // One value for all rows, or one for each.
  [[nodiscard]] std::span<const std::int64_t> select_rows(EventRange rows) const noexcept {
    return {values_ + (rows.begin & index_mask_), index_mask_ == 0 ? 1 : rows.end - rows.begin};
  }

 private:
  const std::int64_t* values_;
  std::size_t index_mask_;
};

struct IntegerColumn {
  std::vector<std::int64_t> values;  // One for each row, or one for all.
  unsigned exponent = 0;             // The values have been divided by this power of ten.

  [[nodiscard]] IntegerView get_view() const noexcept { return {values.data(), values.size() == 1}; }
  // The exponent is 0.
  void set_value(std::size_t row_count, std::size_t row, std::int64_t value) {
    if (get_view()[row] == value) return;
    values.resize(row_count, std::int64_t{values.front()});
    values[row] = value;
  }
};

struct EventColumns {
  // Reads whole events, unless a column has an exponent.
  struct EventView {
    IntegerView codes, books, quantities, prices, declared_fees;

    [[nodiscard]] Event operator[](std::size_t row) const noexcept {
      Event event{.quantity = quantities[row],
                  .price = prices[row],
                  .book = static_cast<std::uint32_t>(books[row]),
                  .declared_fee = declared_fees[row]};
      assign_event_code(codes[row], event);
      return event;
    }
  };

  std::uint64_t first_index = 0;  // As in EventBatch.
  std::size_t row_count = 0;
  IntegerColumn codes, books, quantities, prices, declared_fees;  // Only the last three may have an exponent.
  IntegerColumn file_indices, lines;
  bool has_times = false;
  IntegerColumn time_formats, precisions, nanoseconds;
  TextValues keys;
  std::vector<TextValues> kept_columns;

  [[nodiscard]] EventView get_events() const noexcept {
    return {codes.get_view(), books.get_view(), quantities.get_view(), prices.get_view(), declared_fees.get_view()};
  }
  [[nodiscard]] EventTime get_time(std::size_t row) const noexcept {
    EventTime time{nanoseconds.get_view()[row], precisions.get_view()[row]};
    assign_time_format(time_formats.get_view()[row], time);
    return time;
  }
  // These need columns without an exponent. The second moves the texts.
  void set_event(std::size_t row, const Event& event);
  [[nodiscard]] EventBatch take_batch();
};

}  // namespace rankscan::replay
