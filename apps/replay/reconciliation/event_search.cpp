#include "replay/reconciliation/event_search.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "replay/input/book_name.hpp"
#include "replay/input/input_error.hpp"
#include "replay/reconciliation/input_history.hpp"
#include "replay/reconciliation/override_scope.hpp"

namespace rankscan::replay {

EventSearch::EventSearch(const InputMetadata& input)
    : book_names_(input.book_names),
      source_files_(input.source_files),
      books_(book_names_.size()),
      is_input_of_release_0_4_(is_of_release_0_4(input)) {}

void EventSearch::add_last_events(std::uint32_t book, const BookRow& opening) {
  SearchedBook& searched = books_[book];
  searched.last_event_hash = opening.last_event_hash;
  searched.name_hash = hash_bytes(std::as_bytes(std::span(book_names_[book])));
  searched.last_time = opening.last_time;
  searched.is_of_release_0_4 = opening.last_trade_hash == kUnknownTradeHash;
}

bool EventSearch::is_refused_settlement(const Event& event) const {
  return event.kind == EventKind::kFeeSettlement && books_[event.book].refuses_settlement;
}

bool EventSearch::may_have_searched_event(std::span<const Event> events) const {
  return std::ranges::any_of(events, [&](const Event& event) {
    const SearchedBook& book = books_[event.book];
    return book.last_event_hash != 0 || is_refused_settlement(event) ||
           (book.last_trade_hash != 0 && hash_trade_values(event) == book.last_trade_hash >> 32U);
  });
}

// The windows are aligned, so the result does not depend on how tasks divide the events.
void EventSearch::check_events(EventReader& reader, EventRange range) const {
  constexpr std::uint64_t kWindowEventCount = std::uint64_t{1} << 20U;
  for (std::uint64_t begin = range.begin - range.begin % kWindowEventCount; begin < range.end;
       begin += kWindowEventCount) {
    std::string message;
    reader.copy_batches(
        {std::max(begin, range.begin), std::min(begin + kWindowEventCount, range.end)},
        [&](const EventBatch& batch) {
          check_single_events(batch);
          if (message.empty()) message = describe_repeated_trade(batch);
        },
        [&](std::span<const Event> events) { return may_have_searched_event(events); });
    if (message.empty()) continue;
    std::vector<KeyMatch> matches(books_.size());
    reader.copy_batches({begin - std::min(begin, kWindowEventCount),
                         std::min(begin + 2 * kWindowEventCount, reader.get_summary().event_count)},
                        [&](const EventBatch& batch) { add_key_matches(batch, matches); });
    refuse_unless_keys_restart(matches, message);
  }
}

bool EventSearch::has_match(EventReader& reader, EventRange range) const {
  while (range.begin < range.end) {
    const std::span<const Event> events = reader.read_events(range);
    const std::uint64_t begin = std::exchange(range.begin, range.begin + events.size());
    if (!may_have_searched_event(events)) continue;
    EventBatch batch{begin, {events.begin(), events.end()}};
    batch.annotations = reader.read_annotations({begin, range.begin});
    try {
      check_single_events(batch);
    } catch (const InputError&) {
      return true;
    }
    if (!describe_repeated_trade(batch).empty()) return true;
  }
  return false;
}

void EventSearch::check_single_events(const EventBatch& batch) const {
  for (std::size_t index = 0; index < batch.events.size(); ++index) {
    if (is_refused_settlement(batch.events[index])) {
      throw InputError(describe_event(batch, index,
                                      "a reversal in {} may follow this fee settlement, which release 0.4.0 has not "
                                      "checked; convert the trade files again"));
    }
    if (books_[batch.events[index].book].last_event_hash != 0 && is_last_event(batch, index)) {
      throw InputError(describe_event(
          batch, index,
          "{} already has this event, so it would be applied twice; open with the books before these trades, "
          "or pass --duplicates keep if the event applies again"));
    }
  }
}

EventSearch::KeyMatch EventSearch::match_last_trade(const EventBatch& batch, std::size_t index) const {
  const Event& event = batch.events[index];
  const std::uint64_t last_hash = books_[event.book].last_trade_hash;
  if (last_hash == 0 || batch.annotations.keys.empty()) return KeyMatch::kNone;
  const std::uint64_t difference = hash_keyed_trade(event, batch.annotations.keys[index]) ^ last_hash;
  if (static_cast<std::uint32_t>(difference) != 0) return KeyMatch::kNone;
  return difference == 0 ? KeyMatch::kEqualValues : KeyMatch::kOtherValues;
}

std::string EventSearch::describe_repeated_trade(const EventBatch& batch) const {
  for (std::size_t index = 0; index < batch.events.size(); ++index) {
    if (match_last_trade(batch, index) == KeyMatch::kEqualValues) {
      return describe_event(
          batch, index,
          "the trade has the key, the quantity and the price of the last trade of {}, so it may be applied "
          "twice; remove the rows of the earlier night. If keys restart each day, give the rows a date column "
          "instead of --date, or pass --duplicates keep");
    }
  }
  return "";
}

void EventSearch::add_key_matches(const EventBatch& batch, std::span<KeyMatch> matches) const {
  for (std::size_t index = 0; index < batch.events.size(); ++index) {
    KeyMatch& match = matches[batch.events[index].book];
    match = std::max(match, match_last_trade(batch, index));
  }
}

// If keys restart each day, most of them return with other values.
void EventSearch::refuse_unless_keys_restart(std::span<const KeyMatch> matches, const std::string& message) {
  if (std::ranges::count(matches, KeyMatch::kEqualValues) >= std::ranges::count(matches, KeyMatch::kOtherValues)) {
    throw InputError(message);
  }
}

std::string EventSearch::describe_event(const EventBatch& batch, std::size_t index,
                                        fmt::format_string<std::string> format) const {
  const SourceRow source = batch.annotations.source_rows.empty() ? SourceRow() : batch.annotations.source_rows[index];
  const std::string& name = book_names_[batch.events[index].book];
  return append_override_scopes(describe_source_row(source, source_files_) + ": " +
                                fmt::format(format, describe_book(split_book_name(name))));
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
  const std::string_view key = batch.annotations.keys.empty() ? std::string_view() : batch.annotations.keys[index];
  const auto is_last_at = [&](const EventTime& hashed_time) {
    return is_last(hash_final_event(event, hashed_time, key, book.name_hash)) ||
           is_last(hash_final_event(event, hashed_time, "", book.name_hash));
  };
  // Release 0.4.0 did not subtract the offset in a column's name, in its hashes and in its converted events.
  EventTime shifted_time = time;
  if (book.is_of_release_0_4) shifted_time.nanoseconds = get_local_ns(time);
  if (is_input_of_release_0_4_ && time.base == TimeBase::kLocal) {
    shifted_time.nanoseconds -= get_local_ns(book.last_time) - book.last_time.nanoseconds;
  }
  return is_last_at(time) || (shifted_time != time && is_last_at(shifted_time)) ||
         is_last(hash_final_event(event, {}, "", book.name_hash));
}

}  // namespace rankscan::replay
