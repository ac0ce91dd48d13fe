#include "replay/reconciliation/book_history.hpp"

#include <fmt/format.h>

#include "replay/input/book_name.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/time_text.hpp"

namespace rankscan::replay {
namespace {

const char* get_order_advice(RowOrder row_order) {
  return row_order == RowOrder::kReverse
             ? "--row-order reverse needs the newest row of each file first, and the oldest file first"
             : "sort the rows, and give the files from the oldest to the newest without an overlap; pass --row-order "
               "reverse if the newest row is first, --row-order file if the events happened in the given order, or "
               "--merge-by time if the files are those of several venues";
}

}  // namespace

std::uint32_t hash_final_event(const Event& event, const EventTime& time, std::string_view key,
                               std::uint64_t name_hash) {
  const bool is_identified = !key.empty() && has_date(time);
  const std::uint64_t seed = hash_object(time.nanoseconds, is_identified ? name_hash : hash_event(event, name_hash));
  return std::max(1U, static_cast<std::uint32_t>(hash_bytes(std::as_bytes(std::span(key)), seed)));
}

std::uint32_t hash_final_event(const EventBatch& batch, std::size_t index, std::uint64_t name_hash) {
  const EventAnnotations& annotations = batch.annotations;
  return hash_final_event(batch.events[index], annotations.times.empty() ? EventTime() : annotations.times[index],
                          annotations.keys.empty() ? std::string_view() : annotations.keys[index], name_hash);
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
                                           std::string_view last_time_location, RowOrder row_order) const {
  const std::string book = describe_book(split_book_name(book_name));
  if (conflict == BookConflict::kCurrency) {
    return fmt::format("{} is in {}, but earlier in {}; a book has one currency, so replay each currency separately",
                       book, quote_value(later.currency.get_text()), quote_value(currency.get_text()));
  }
  if (conflict == BookConflict::kReversal) {
    return fmt::format(
        "the reversal of a trade in {} follows a split, dividend, financing event or close-out{}, whose effect may "
        "depend on that trade; declare the trade's own time with the role original-time if it is later, or replay the "
        "trade's night again without it",
        book, has_date(last_position_event_time) ? " of " + format_time(last_position_event_time) : "");
  }
  if (conflict == BookConflict::kSequenceNumber) {
    return fmt::format("the sequence number {} of {} is less than its previous one, {}; {}", later.sequence_number,
                       book, last_sequence_number, get_order_advice(row_order));
  }
  if (compare_times(later.time, times.last) == TimeRelation::kUnknown) {
    return fmt::format(
        "the order of the time {} of {} and its previous one, {} ({}), is unknown; pass --date-order if the order of "
        "day and month is open, write both as in 2031-03-14T16:00:00Z, or pass --row-order file if the rows are in "
        "order",
        format_time(later.time), book, format_time(times.last), last_time_location);
  }
  return fmt::format(
      "the time {} of {} is earlier than its previous one, {} ({}); {}{}", format_time(later.time), book,
      format_time(times.last), last_time_location,
      later.time.base == TimeBase::kTimeOfDay ? "add a date column if the input spans several days, or " : "",
      get_order_advice(row_order));
}

void BookHistory::append_range(const BookHistory& later) {
  if (times.add_span(later.times)) last_time_source = later.last_time_source;
  append_values(later.get_start(), later.last_sequence_number);
  if (later.last_position_event_time.has_value()) last_position_event_time = later.last_position_event_time;
  if (last_event_hash == 0) first_event_hash = later.first_event_hash;
  last_event_hash = merge_event_hashes(last_event_hash, later.last_event_hash);
  position.append_range(later.position);
}

void BookHistory::shift_source_files(std::uint32_t offset) noexcept {
  last_time_source.file_index += offset;
  if (reversals) reversals->source.file_index += offset;
  position.shift_source_files(offset);
}

}  // namespace rankscan::replay
