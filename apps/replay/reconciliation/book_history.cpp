#include "replay/reconciliation/book_history.hpp"

#include <fmt/format.h>

#include "replay/input/book_name.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/time_text.hpp"

namespace rankscan::replay {
namespace {

const char* get_order_advice(const Schema& schema) {
  if (schema.merges_by_time && schema.row_order != RowOrder::kReverse) {
    return "--merge-by time needs the rows of each file in order, so sort them, or pass --row-order reverse if the "
           "newest row is first";
  }
  return schema.row_order == RowOrder::kReverse
             ? "--row-order reverse needs the newest row of each file first, and the oldest file first"
             : "sort the rows, and give the files from the oldest to the newest without an overlap; pass --row-order "
               "reverse if the newest row is first, --row-order file if the events happened in the given order, or "
               "--merge-by time if the files are those of several venues";
}

// The last time before `time` that has its precision.
EventTime get_preceding_time(EventTime time) {
  if (!time.is_ambiguous()) time.nanoseconds -= time.precision_ns;
  return time;
}

// Returns `time` as a reading of the clock of `zoned_time`, if it has a date and no zone.
EventTime adopt_zone(EventTime time, const EventTime& zoned_time) {
  if (time.base != TimeBase::kLocal || time.zone_hash != 0 || time.is_date()) return time;
  time.nanoseconds -= get_local_ns(zoned_time) - zoned_time.nanoseconds;
  time.base = zoned_time.base;
  time.zone_minutes = zoned_time.zone_minutes;
  time.zone_hash = zoned_time.zone_hash;
  return time;
}

// Whether release 0.4.0 wrote `stored_code` for a spelling of `currency`. "ILs" is now "ILA", and "ZAr" is "ZAC".
bool is_legacy_spelling(std::string stored_code, const Currency& currency) {
  if (equals_ignoring_case(stored_code, currency.get_text())) return true;
  if (stored_code != "ILS" && stored_code != "ZAR") return false;
  stored_code.back() = static_cast<char>(stored_code.back() - 'A' + 'a');
  return parse_currency(stored_code) == currency;
}

}  // namespace

std::uint32_t hash_final_event(const Event& event, const EventTime& time, std::string_view key,
                               std::uint64_t name_hash) {
  const bool is_identified = !key.empty() && has_date(time);
  const std::uint64_t seed = hash_object(time.nanoseconds, is_identified ? name_hash : hash_event(event, name_hash));
  return std::max(1U, static_cast<std::uint32_t>(hash_bytes(std::as_bytes(std::span(key)), seed)));
}

std::uint64_t hash_keyed_trade(const Event& trade, std::string_view key) {
  if (key.empty()) return 0;
  const auto key_hash = static_cast<std::uint32_t>(hash_bytes(std::as_bytes(std::span(key))));
  return std::uint64_t{hash_trade_values(trade)} << 32U | std::max(1U, key_hash);
}

bool Reversals::follow_event(const EventTime& position_event_time) const noexcept {
  return !position_event_time.has_value() ||
         (has_date(original_time) && has_date(position_event_time) &&
          compare_times(original_time, position_event_time) == TimeRelation::kLater);
}

void Reversals::add_reversals(const Reversals& later) noexcept {
  names_trade |= later.names_trade;
  if (!has_date(original_time)) return;
  const TimeRelation relation =
      has_date(later.original_time) ? compare_times(later.original_time, original_time) : TimeRelation::kUnknown;
  if (relation == TimeRelation::kLater || (relation == TimeRelation::kEqual && !later.original_time.is_date())) return;
  original_time = relation == TimeRelation::kUnknown ? EventTime() : later.original_time;
  source = later.source;
}

std::string BookHistory::describe_conflict(BookConflict conflict, const RangeStart& later, std::string_view book_name,
                                           std::string_view last_time_location, const Schema& schema) const {
  const std::string book = describe_book(split_book_name(book_name));
  if (conflict == BookConflict::kCurrency) {
    return fmt::format(
        "{} is in {}, but earlier in {}; a book has one currency, so replay each currency separately. "
        "If a column's name gives the wrong one, declare that column's \"currency\" in a --schema",
        book, quote_value(later.currency.get_text()), quote_value(currency.get_text()));
  }
  if (conflict == BookConflict::kReversal) {
    return fmt::format(
        "the reversal of a trade in {} follows a split, dividend, financing event, close-out or fee settlement{}, "
        "whose effect may "
        "depend on that trade; declare the trade's own time with the role original-time if it is later, or replay the "
        "trade's night again without it",
        book, has_date(last_position_event_time) ? " until " + format_time(last_position_event_time) : "");
  }
  if (conflict == BookConflict::kSequenceNumber) {
    return fmt::format("the sequence number {} of {} is less than its previous one, {}; {}", later.sequence_number,
                       book, last_sequence_number, get_order_advice(schema));
  }
  if (compare_times(later.time, times.last) == TimeRelation::kUnknown) {
    return fmt::format(
        "the order of the time {} of {} and its previous one, {} ({}), is unknown; pass --date-order if the order of "
        "day and month is open, declare the \"zone\" of a time or date column whose name is misread or has no offset "
        "in a "
        "--schema, or write both as in 2031-03-14T16:00:00Z{}",
        format_time(later.time), book, format_time(times.last), last_time_location,
        schema.merges_by_time ? "" : ", or pass --row-order file if the rows are in order");
  }
  return fmt::format(
      "the time {} of {} is earlier than its previous one, {} ({}); {}{}", format_time(later.time), book,
      format_time(times.last), last_time_location,
      later.time.base == TimeBase::kTimeOfDay ? "add a date column if the input spans several days, or " : "",
      get_order_advice(schema));
}

// With RowOrder::kFile, the event can follow a trade that has a later time.
void BookHistory::append_position_event(const EventTime& time) noexcept {
  const TimeRelation relation = times.empty() || time == kUntimedEventMark ? TimeRelation::kEqual
                                : times.is_comparable                      ? compare_times(time, times.last)
                                                                           : TimeRelation::kUnknown;
  last_position_event_time = relation == TimeRelation::kUnknown   ? kUntimedEventMark
                             : relation == TimeRelation::kEarlier ? times.last
                                                                  : time;
}

void BookHistory::add_crossing_reversals(const Reversals& later) {
  if (!last_position_event_time.has_value() || !has_date(later.original_time)) return;
  AmendmentHistory history;
  history.first_crossing_time = later.original_time;
  history.first_crossing_source = later.source;
  add_amendments({&history, 1});
}

void BookHistory::append_range(const BookHistory& later) {
  if (later.reversals) add_crossing_reversals(*later.reversals);
  if (later.last_position_event_time.has_value()) append_position_event(later.last_position_event_time);
  if (times.add_span(later.times)) last_time_source = later.last_time_source;
  append_values(later.get_start(), later.last_sequence_number);
  if (!has_first_event()) {
    first_event_hash = later.first_event_hash;
    begins_with_reversal = later.begins_with_reversal;
  }
  append_hashes(later.last_event_hash, later.last_trade_hash);
  position.append_range(later.position);
  add_amendments(later.amendments);
}

void BookHistory::add_amendments(std::span<const AmendmentHistory> others) {
  for (const AmendmentHistory& other : others) {
    amendments.resize(1);
    amendments.front().add_history(other);
  }
}

void BookHistory::shift_source_files(std::uint32_t offset) noexcept {
  last_time_source.file_index += offset;
  if (reversals) reversals->source.file_index += offset;
  position.shift_source_files(offset);
  for (AmendmentHistory& history : amendments) history.shift_source_files(offset);
}

void upgrade_opening_row(BookRow& book, const BookHistory& later) {
  if (book.last_trade_hash != kUnknownTradeHash) return;
  if (is_legacy_spelling(book.currency, later.currency)) book.currency = later.currency.get_text();
  const EventTime& first_time = later.times.first;
  if (!has_date(first_time) || first_time.is_date() || !has_date(book.last_time)) return;
  // On the same day, a time with an offset may be that of another delivery, which has converted it.
  if (first_time.base == TimeBase::kUtc && get_local_day(first_time) <= get_local_day(book.last_time)) return;
  book.last_time = adopt_zone(book.last_time, first_time);
  book.last_position_event_time = adopt_zone(book.last_position_event_time, first_time);
}

BookHistory make_opening_history(const BookRow& book) {
  return {.times = {book.last_time, book.last_time},
          .currency = parse_currency(book.currency).value_or(Currency()),
          .last_position_event_time = book.last_position_event_time,
          .last_event_hash = book.last_event_hash,
          .last_trade_hash = book.last_trade_hash};
}

void merge_book_history(BookRow& book, const BookHistory& later) {
  upgrade_opening_row(book, later);
  BookHistory history = make_opening_history(book);
  // The events that the opening file has not stated precede the first known one.
  if (history.last_position_event_time == kUnknownHistoryMark && has_date(later.times.first)) {
    history.last_position_event_time = get_preceding_time(later.times.first);
  }
  history.append_range(later);
  TimeSpan& times = history.times;
  for (const AmendmentHistory& amendments : later.amendments) {
    const EventTime& time = amendments.row_times.last;
    if (time.has_value() && (times.empty() || compare_times(time, times.last) != TimeRelation::kUnknown)) {
      times.add_time(time);
    }
    add_reversal_ids(book.reversal_ids, amendments.reversal_ids);
  }
  book.currency = history.currency.get_text();
  book.last_time = times.last;
  book.last_position_event_time = history.last_position_event_time;
  book.last_event_hash = history.last_event_hash;
  book.last_trade_hash = history.last_trade_hash;
}

}  // namespace rankscan::replay
