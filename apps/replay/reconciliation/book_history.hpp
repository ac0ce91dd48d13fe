// The summary of one book's events in a range of the input. Summaries of consecutive ranges combine associatively, so
// the checks of order, currency, reversals and amounts are a scan over batches.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "replay/hash.hpp"
#include "replay/input/book_row.hpp"
#include "replay/input/event_batch.hpp"
#include "replay/reconciliation/amendment_history.hpp"
#include "replay/reconciliation/position_constraints.hpp"
#include "replay/reconciliation/time_span.hpp"

namespace rankscan::replay {

// `name_hash` stands for the book, whose index differs between inputs.
[[nodiscard]] inline std::uint64_t hash_event(const Event& event, std::uint64_t name_hash) noexcept {
  const std::uint64_t book_and_kind = name_hash + static_cast<std::uint64_t>(event.kind);
  return hash_object(std::array{event.quantity, event.price, static_cast<std::int64_t>(book_and_kind)});
}

// A half of BookRow::last_event_hash, which is never 0. A key and a date identify an event even if another delivery of
// it has other values.
[[nodiscard]] std::uint32_t hash_final_event(const Event& event, const EventTime& time, std::string_view key,
                                             std::uint64_t name_hash);

// The high half of BookRow::last_trade_hash.
[[nodiscard]] inline std::uint32_t hash_trade_values(const Event& trade) noexcept {
  return static_cast<std::uint32_t>(hash_event(trade, 0));
}
// BookRow::last_trade_hash. It omits the time, which another delivery may take from --date or renew.
[[nodiscard]] std::uint64_t hash_keyed_trade(const Event& trade, std::string_view key);

// The reversals of a range of events.
struct Reversals {
  EventTime original_time;   // The earliest of their trades. It has no value if one is unknown.
  SourceRow source;          // Of that reversal.
  bool names_trade = false;  // One has a key, so its trade is known not to be in the input.

  // Whether an event at `position_event_time`, if it has a value, provably precedes all their trades.
  [[nodiscard]] bool follow_event(const EventTime& position_event_time) const noexcept;
  void add_reversals(const Reversals& later) noexcept;

  static auto get_fields(auto& self) { return std::tie(self.original_time, self.source, self.names_trade); }
};

// The values of a range of events that must agree with the events before it.
struct RangeStart {
  const EventTime& time;
  std::int64_t sequence_number;
  Currency currency;
  const Reversals* reversals;
};

enum class BookConflict : std::uint8_t { kNone, kTime, kSequenceNumber, kCurrency, kReversal };

enum class OrderCheck : std::uint8_t { kNone, kTimes, kTimesAndSequenceNumbers };

// For the rows of one file. A merge sorts them by their times, so it needs those in order with any RowOrder.
[[nodiscard]] constexpr OrderCheck get_order_check(const Schema& schema) noexcept {
  return schema.row_order != RowOrder::kFile ? OrderCheck::kTimesAndSequenceNumbers
         : schema.merges_by_time             ? OrderCheck::kTimes
                                             : OrderCheck::kNone;
}

struct BookHistory {
  TimeSpan times;
  SourceRow last_time_source;
  std::int64_t first_sequence_number = kNoSequenceNumber;
  std::int64_t last_sequence_number = kNoSequenceNumber;
  Currency currency;
  EventTime last_position_event_time;  // As in BookRow.
  std::uint64_t last_event_hash = 0;   // Likewise.
  std::uint32_t first_event_hash = 0;  // As the low half of that, or 0 if the event has neither a key nor a time.
  std::optional<Reversals> reversals;
  PositionConstraints position;
  std::uint64_t last_trade_hash = 0;           // As in BookRow.
  bool begins_with_reversal = false;           // Its first event is one.
  std::vector<AmendmentHistory> amendments{};  // At most one. An optional would enlarge every history.

  [[nodiscard]] bool has_first_event() const noexcept { return last_event_hash != 0 || begins_with_reversal; }
  [[nodiscard]] RangeStart get_start() const noexcept {
    return {times.first, first_sequence_number, currency, reversals ? &*reversals : nullptr};
  }

  [[nodiscard]] BookConflict find_conflict(const RangeStart& later, OrderCheck order_check) const noexcept {
    const TimeRelation relation = order_check != OrderCheck::kNone && later.time.has_value() && !times.empty()
                                      ? compare_times(later.time, times.last)
                                      : TimeRelation::kEqual;
    if (relation == TimeRelation::kEarlier || relation == TimeRelation::kUnknown) return BookConflict::kTime;
    // Numbers may restart each day, so they order only rows that the times do not.
    if (order_check == OrderCheck::kTimesAndSequenceNumbers && later.sequence_number != kNoSequenceNumber &&
        later.sequence_number < last_sequence_number && relation == TimeRelation::kEqual) {
      return BookConflict::kSequenceNumber;
    }
    if (later.currency != currency && !merge_currencies(currency, later.currency)) return BookConflict::kCurrency;
    return later.reversals != nullptr && !later.reversals->follow_event(last_position_event_time)
               ? BookConflict::kReversal
               : BookConflict::kNone;
  }
  // A message without the location of `later`. `last_time_location` describes last_time_source.
  [[nodiscard]] std::string describe_conflict(BookConflict conflict, const RangeStart& later,
                                              std::string_view book_name, std::string_view last_time_location,
                                              const Schema& schema) const;

  // Both need a start without a conflict. The first leaves the hashes unchanged.
  void append_event(const Event& event, const RangeStart& row, const SourceRow& source) {
    if (row.reversals != nullptr) [[unlikely]] {
      add_crossing_reversals(*row.reversals);
    }
    if (depends_on_position(event) || event.kind == EventKind::kFeeSettlement) [[unlikely]] {
      append_position_event(row.time.has_value() ? row.time : kUntimedEventMark);
    }
    if (times.add_time(row.time)) last_time_source = source;
    append_values(row, row.sequence_number);
    position.append_event(event);
  }
  void append_range(const BookHistory& later);
  // For the hashes of later events. `event_hashes` is as last_event_hash, and `trade_hash` counts if it has a trade.
  void append_hashes(std::uint64_t event_hashes, std::uint64_t trade_hash) noexcept {
    last_event_hash = merge_event_hashes(last_event_hash, event_hashes);
    if (event_hashes >> 32U != 0) last_trade_hash = trade_hash;
  }
  void add_amendments(std::span<const AmendmentHistory> others);

  void shift_source_files(std::uint32_t offset) noexcept;

  // A stored input has these two groups in separate attachments.
  static auto get_base_fields(auto& self) {
    return std::tie(self.times, self.last_time_source, self.first_sequence_number, self.last_sequence_number,
                    self.currency, self.last_position_event_time, self.last_event_hash, self.first_event_hash,
                    self.reversals, self.position);
  }
  static auto get_added_fields(auto& self) {
    return std::tie(self.last_trade_hash, self.begins_with_reversal, self.amendments);
  }
  static auto get_fields(auto& self) { return std::tuple_cat(get_base_fields(self), get_added_fields(self)); }

 private:
  void add_crossing_reversals(const Reversals& later);
  // Before `time` is added to `times`.
  void append_position_event(const EventTime& time) noexcept;
  void append_values(const RangeStart& later, std::int64_t later_last_sequence_number) noexcept {
    if (later.sequence_number != kNoSequenceNumber) {
      if (first_sequence_number == kNoSequenceNumber) first_sequence_number = later.sequence_number;
      last_sequence_number = later_last_sequence_number;
    }
    if (later.currency != currency) currency = merge_currencies(currency, later.currency).value_or(currency);
    if (later.reversals != nullptr) [[unlikely]] {
      (reversals ? *reversals : reversals.emplace(*later.reversals)).add_reversals(*later.reversals);
    }
  }
};

// Release 0.4.0 dropped a zone in a column's name, and wrote a minor unit in upper case. If it has closed `book`, this
// takes both from `later`, the history of the book's next events.
void upgrade_opening_row(BookRow& book, const BookHistory& later);
// The history of the book that an opening row describes.
[[nodiscard]] BookHistory make_opening_history(const BookRow& book);
// Updates what `book` records of its events, for those of a later input.
void merge_book_history(BookRow& book, const BookHistory& later);

}  // namespace rankscan::replay
