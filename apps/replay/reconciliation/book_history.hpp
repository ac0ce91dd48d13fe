// The summary of one book's events in a range of the input. Summaries of consecutive ranges combine associatively, so
// the checks of order, currency, reversals and amounts are a scan over batches.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>

#include "replay/hash.hpp"
#include "replay/input/book_row.hpp"
#include "replay/input/event_batch.hpp"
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
[[nodiscard]] std::uint32_t hash_final_event(const EventBatch& batch, std::size_t index, std::uint64_t name_hash);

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

  [[nodiscard]] RangeStart get_start() const noexcept {
    return {times.first, first_sequence_number, currency, reversals ? &*reversals : nullptr};
  }

  [[nodiscard]] BookConflict find_conflict(const RangeStart& later, bool checks_order) const noexcept {
    const TimeRelation relation = checks_order && later.time.has_value() && !times.empty()
                                      ? compare_times(later.time, times.last)
                                      : TimeRelation::kEqual;
    if (relation == TimeRelation::kEarlier || relation == TimeRelation::kUnknown) return BookConflict::kTime;
    // Numbers may restart each day, so they order only rows that the times do not.
    if (checks_order && later.sequence_number != kNoSequenceNumber && later.sequence_number < last_sequence_number &&
        relation == TimeRelation::kEqual) {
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
                                              RowOrder row_order) const;

  // Both need a start without a conflict. The first leaves the hashes unchanged.
  void append_event(const Event& event, const RangeStart& row, const SourceRow& source) noexcept {
    if (times.add_time(row.time)) last_time_source = source;
    append_values(row, row.sequence_number);
    if (depends_on_position(event)) [[unlikely]] {
      last_position_event_time = row.time.has_value() ? row.time : EventTime{.base = TimeBase::kNumber};
    }
    position.append_event(event);
  }
  void append_range(const BookHistory& later);

  void shift_source_files(std::uint32_t offset) noexcept;

  static auto get_fields(auto& self) {
    return std::tie(self.times, self.last_time_source, self.first_sequence_number, self.last_sequence_number,
                    self.currency, self.last_position_event_time, self.last_event_hash, self.first_event_hash,
                    self.reversals, self.position);
  }

 private:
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

}  // namespace rankscan::replay
