#include "replay/reconciliation/event_search.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "replay/input/book_name.hpp"
#include "replay/input/input_error.hpp"
#include "replay/reconciliation/input_history.hpp"
#include "replay/reconciliation/override_scope.hpp"

namespace rankscan::replay {

EventSearch::EventSearch(const InputMetadata& input)
    : book_names_(input.book_names), source_files_(input.source_files), books_(book_names_.size()) {}

void EventSearch::add_last_events(std::uint32_t book, const BookRow& opening) {
  SearchedBook& searched = books_[book];
  searched.last_event_hash = opening.last_event_hash;
  searched.name_hash = hash_bytes(std::as_bytes(std::span(book_names_[book])));
  searched.last_time = opening.last_time;
}

bool EventSearch::may_repeat_event(std::span<const Event> events) const {
  return std::ranges::any_of(events, [&](const Event& event) {
    const SearchedBook& book = books_[event.book];
    return book.last_event_hash != 0 ||
           (book.last_trade_hash != 0 && hash_trade_values(event) == book.last_trade_hash >> 32U);
  });
}

void EventSearch::check_batch(const EventBatch& batch) const {
  const EventAnnotations& annotations = batch.annotations;
  for (std::size_t index = 0; index < batch.events.size(); ++index) {
    const Event& event = batch.events[index];
    if (!may_repeat_event({&event, 1})) continue;
    const auto refuse_event = [&](fmt::format_string<std::string> format) {
      const SourceRow source = annotations.source_rows.empty() ? SourceRow() : annotations.source_rows[index];
      throw InputError(
          append_override_scopes(describe_source_row(source, source_files_) + ": " +
                                 fmt::format(format, describe_book(split_book_name(book_names_[event.book])))));
    };
    const SearchedBook& book = books_[event.book];
    if (book.last_event_hash != 0 && is_last_event(batch, index)) {
      refuse_event(
          "{} already has this event, so it would be applied twice; open with the books before these trades, "
          "or pass --duplicates keep if the event applies again");
    }
    if (book.last_trade_hash != 0 && !annotations.keys.empty() &&
        hash_keyed_trade(event, annotations.keys[index]) == book.last_trade_hash) {
      refuse_event(
          "the trade has the key, the quantity and the price of the last trade of {}, so it may be applied "
          "twice; remove the rows of the earlier night. If keys restart each day, declare the date as a part "
          "of the key, or pass --duplicates keep");
    }
  }
}

bool EventSearch::is_last_event(const EventBatch& batch, std::size_t index) const {
  const Event& event = batch.events[index];
  const SearchedBook& book = books_[event.book];
  const EventTime time = batch.annotations.times.empty() ? EventTime() : batch.annotations.times[index];
  if (has_date(time) && compare_deliveries(time, book.last_time) == TimeRelation::kLater) return false;
  const auto is_last = [&](std::uint32_t hash) {
    return hash == static_cast<std::uint32_t>(book.last_event_hash) || hash == book.last_event_hash >> 32U;
  };
  // The earlier delivery may have had no keys. One of an earlier format version has no time for each event either.
  return is_last(hash_final_event(batch, index, book.name_hash)) ||
         is_last(hash_final_event(event, {}, "", book.name_hash)) ||
         is_last(hash_final_event(event, time, "", book.name_hash));
}

}  // namespace rankscan::replay
