#include "replay/reconciliation/opening_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <tuple>
#include <vector>

#include "replay/input/book_name.hpp"
#include "replay/input/decimal.hpp"
#include "replay/input/input_error.hpp"
#include "replay/reconciliation/book_numbering.hpp"
#include "replay/reconciliation/input_history.hpp"
#include "replay/reconciliation/override_scope.hpp"
#include "replay/reconciliation/stored_declarations.hpp"
#include "replay/schema/time_text.hpp"

namespace rankscan::replay {
namespace {

constexpr const char* kLateBatchAdvice =
    ". After a late batch, release 0.4.0 wrote that batch's time as last_time; in that case, write the time of the "
    "book's latest event there, and in last_position_time too if the file has the column last_trade";

class OpeningChecker {
 public:
  OpeningChecker(std::span<const BookRow> opening, const InputMetadata& input, const Schema& schema)
      : opening_(opening.begin(), opening.end()),
        input_(input),
        schema_(schema),
        history_(load_input_history(input)),
        has_assigned_dates_(has_assigned_dates(input)) {}

  std::optional<EventSearch> check_books() {
    match_names();
    for (const auto& [book, history] : history_.books) {
      if (opening_rows_[book] != nullptr) upgrade_opening_row(*opening_rows_[book], history);
    }
    if (schema_.duplicate_policy != DuplicatePolicy::kKeep) check_repeated_input();
    for (const auto& [book, history] : history_.books) check_continuation(book, history);
    if (schema_.duplicate_policy != DuplicatePolicy::kKeep) check_repeated_last_trades();
    check_amounts();
    return std::move(search_);
  }

 private:
  void match_names() {
    std::vector<std::string> names;
    std::ranges::transform(opening_, std::back_inserter(names), &BookRow::name);
    const auto has_accounts = [](const auto& list) { return !split_book_name(list.front()).account.empty(); };
    if (!names.empty() && !input_.book_names.empty() && has_accounts(names) != has_accounts(input_.book_names)) {
      throw InputError(has_accounts(names)
                           ? "its books have accounts, but the trades have none; pass --account-column"
                           : "the trades have accounts, but its books have none; add a column named account, or "
                             "pass --ignore-column for the account column of the trades");
    }
    BookNumbering numbering(schema_.symbol_case);
    const std::vector<std::uint32_t> opening_indices = numbering.add_stored_books(names);
    for (const std::uint32_t index : numbering.add_stored_books(input_.book_names)) {
      opening_rows_.push_back(index < opening_indices.size() ? &opening_[index] : nullptr);
    }
  }

  [[nodiscard]] std::string describe_input_book(std::uint32_t book) const {
    return describe_book(split_book_name(input_.book_names[book]));
  }

  // A reversal with the key and the time of its trade has that trade's hash. check_repeated_reversals finds a second
  // delivery of it, unless the opening book is from a release that recorded no reversals.
  [[nodiscard]] bool may_reverse_last_event(std::uint32_t book, const BookHistory& history) const {
    return opening_rows_[book] != nullptr && opening_rows_[book]->last_trade_hash != kUnknownTradeHash &&
           !history.amendments.empty() && history.amendments.front().least_untimed_reversal &&
           history.amendments.front().find_repeated_reversal(opening_rows_[book]->reversal_ids) == nullptr;
  }

  // Two nights may end alike in one book, but not in all.
  void check_repeated_input() const {
    bool has_event = false;
    bool ends_alike = true;
    for (const auto& [book, history] : history_.books) {
      const std::uint64_t opening_hash = opening_rows_[book] == nullptr ? 0 : opening_rows_[book]->last_event_hash;
      has_event |= history.last_event_hash != 0 && !may_reverse_last_event(book, history);
      ends_alike &= merge_event_hashes(opening_hash, history.last_event_hash) == opening_hash;
    }
    if (has_event && ends_alike) {
      throw InputError(
          "each book of the trades already ends with their last event, so they would be applied twice; open "
          "with the books of the night before, or pass --duplicates keep if the events apply again");
    }
    for (const auto& [book, history] : history_.books) {
      if (opening_rows_[book] != nullptr && history.first_event_hash != 0 &&
          !(history.begins_with_reversal && may_reverse_last_event(book, history)) &&
          history.first_event_hash == static_cast<std::uint32_t>(opening_rows_[book]->last_event_hash)) {
        throw InputError(
            fmt::format("{} already ends with its first event in the trades; remove the overlap, or pass "
                        "--duplicates keep if the event applies again",
                        describe_input_book(book)));
      }
    }
  }

  // Finds a night that returns with new times. If keys restart each day, one book may end with an equal trade.
  void check_repeated_last_trades() const {
    std::size_t repeated_count = 0;
    for (const auto& [book, history] : history_.books) {
      if (history.last_trade_hash == 0) continue;
      if (opening_rows_[book] == nullptr || opening_rows_[book]->last_trade_hash != history.last_trade_hash) return;
      ++repeated_count;
    }
    if (repeated_count > 1) {
      throw InputError(
          "each book of the trades already ends with the key, the quantity and the price of their last trade, so they "
          "may be applied twice; open with the books of the night before, or pass --duplicates keep if they are new");
    }
  }

  [[noreturn]] void refuse_row(const SourceRow& source, std::string_view message) const {
    throw InputError(fmt::format("{}: {}", describe_source_row(source, input_.source_files), message));
  }

  void check_continuation(std::uint32_t book, const BookHistory& history) {
    const BookRow* const row = opening_rows_[book];
    if (history.reversals && is_of_release_0_4(input_)) get_search().add_fee_settlements(book);
    if (row == nullptr) return check_new_book(book, history);
    const bool has_dates = has_date(row->last_time) && has_date(history.times.first);
    const bool checks_order = has_dates && schema_.row_order != RowOrder::kFile;
    const TimeRelation relation =
        has_dates ? compare_deliveries(history.times.first, row->last_time) : TimeRelation::kLater;
    // An equal time may be that of the day's next batch, or of another delivery. The hashes of the last events can
    // reveal the latter if the times have one form, but cannot exclude it, so a next batch needs an option.
    const bool has_hashes =
        row->last_event_hash != 0 && row->last_event_hash < kInputHashMark && history.first_event_hash != 0;
    const bool has_comparable_hashes =
        has_hashes && relation == TimeRelation::kEqual && history.times.first.nanoseconds == row->last_time.nanoseconds;
    const bool keeps_duplicates = schema_.duplicate_policy == DuplicatePolicy::kKeep;
    if (checks_order && (relation == TimeRelation::kEarlier || relation == TimeRelation::kEqual) &&
        !(has_comparable_hashes && keeps_duplicates)) {
      refuse_overlap(book, history.times.first, has_comparable_hashes);
    }
    if (!keeps_duplicates && ((has_hashes && relation != TimeRelation::kLater) || has_legacy_hashes(*row, history))) {
      get_search().add_last_events(book, *row);
    }
    // Rows that state later dates are new, and need no search, which reads all events.
    const bool states_later_dates = has_dates && relation == TimeRelation::kLater && !has_assigned_dates_;
    if (!keeps_duplicates && !states_later_dates && row->last_trade_hash != 0 &&
        row->last_trade_hash != kUnknownTradeHash && history.last_event_hash >> 32U != 0 &&
        !input_.key_column_names.empty() && !has_only_reversals(history)) {
      get_search().add_last_trade(book, *row);
    }
    check_conflicts(book, history, checks_order ? OrderCheck::kTimes : OrderCheck::kNone);
    if (!has_dates) check_undated_continuation(book, history);
    for (const AmendmentHistory& amendments : history.amendments) {
      check_amended_trades(book, amendments);
      if (!keeps_duplicates) check_repeated_reversals(book, amendments);
    }
  }

  // Release 0.4.0 hashed a time without the offset in its column's name, and hashed each reversal of a merge, so
  // check_repeated_input cannot match those. Only a search then finds a repeated event that no date reveals.
  [[nodiscard]] bool has_legacy_hashes(const BookRow& row, const BookHistory& history) const {
    if (row.last_trade_hash != kUnknownTradeHash) return false;
    return (history.reversals && history.last_event_hash >> 32U == 0) ||
           (history_.row_times.span.first.zone_minutes != 0 &&
            (!has_date(row.last_time) || !has_date(history.times.first) || history.reversals));
  }

  EventSearch& get_search() { return search_ ? *search_ : search_.emplace(input_); }

  [[noreturn]] void refuse_overlap(std::uint32_t book, const EventTime& first_time, bool may_keep_duplicates) const {
    throw InputError(
        fmt::format("{} has events until {}, and its trades begin at {}, so some may be applied twice; open with the "
                    "books of the night before, or pass --row-order file{} if the opening books have none of these "
                    "trades",
                    describe_input_book(book), format_time(opening_rows_[book]->last_time), format_time(first_time),
                    may_keep_duplicates ? " or --duplicates keep" : ""));
  }

  // A reversal without a key may be that of an earlier trade of the input.
  void check_new_book(std::uint32_t book, const BookHistory& history) const {
    const std::optional<Reversals>& reversals = history.reversals;
    if (reversals && (reversals->names_trade || history.begins_with_reversal ||
                      (has_date(reversals->original_time) && has_date(history.times.first) &&
                       compare_deliveries(history.times.first, reversals->original_time) == TimeRelation::kLater))) {
      refuse_row(reversals->source,
                 fmt::format("the reversed trade is not in the input, and {} has no opening book; pass --opening with "
                             "the books that have the trade",
                             describe_input_book(book)));
    }
  }

  void check_conflicts(std::uint32_t book, const BookHistory& history, OrderCheck order_check) const {
    const BookHistory earlier = make_opening_history(*opening_rows_[book]);
    const BookConflict conflict = earlier.find_conflict(history.get_start(), order_check);
    if (conflict == BookConflict::kNone) return;
    const std::string message =
        earlier.describe_conflict(conflict, history.get_start(), input_.book_names[book], "the opening books", {});
    if (conflict != BookConflict::kReversal) throw InputError(message);
    const SourceRow& source = history.reversals.value().source;
    if (earlier.last_trade_hash == kUnknownTradeHash) {
      refuse_row(
          source,
          message +
              ". Release 0.4.0 has not recorded fee settlements, so its last event in each book counts as one. If no "
              "book at all has had a fee settlement, add the column last_trade, with the value unknown, to the closing "
              "file of that release. In a file that has that column, set last_position_time to the time of the book's "
              "last split, dividend, financing event, close-out or fee settlement, whichever is latest");
    }
    if (earlier.last_position_event_time == kUnknownHistoryMark) {
      refuse_row(source, fmt::format("the reversal of a trade in {} may follow a split, dividend, financing event, "
                                     "close-out or fee settlement, because the opening books do not state the time of "
                                     "the last one; write it in their column last_position_time, or leave that field "
                                     "empty if the book has had none",
                                     describe_input_book(book)));
    }
    refuse_row(source, message +
                           ". If the book began in a file without last_position_time, or in one of release 0.4.0, "
                           "and has had no such event, empty that field");
  }

  // A trade that the input removes or moves to another book must not be in the opening book, and one that it reverses
  // must be.
  void check_amended_trades(std::uint32_t book, const AmendmentHistory& amendments) const {
    const EventTime& last_time = opening_rows_[book]->last_time;
    if (!has_date(last_time)) return;
    if (const EventTime& first_time = amendments.row_times.first;
        first_time.has_value() && schema_.row_order != RowOrder::kFile) {
      const TimeRelation relation = compare_deliveries(first_time, last_time);
      const bool is_next_batch = schema_.duplicate_policy == DuplicatePolicy::kKeep &&
                                 relation == TimeRelation::kEqual && first_time.nanoseconds == last_time.nanoseconds;
      if (relation != TimeRelation::kLater && !is_next_batch) refuse_overlap(book, first_time, false);
    }
    // With RowOrder::kFile, an event applies to all trades of the opening book, even if its time is earlier than
    // theirs.
    if (const EventTime& time = amendments.first_crossing_time; time.has_value()) {
      const TimeRelation relation = compare_times(time, last_time);
      if (relation == TimeRelation::kEarlier || relation == TimeRelation::kEqual) {
        refuse_row(
            amendments.first_crossing_source,
            fmt::format("the reversal of a trade in {} follows a split, dividend, financing event, close-out or fee "
                        "settlement that applies to the opening book's trades until {}; put the reversal before "
                        "that event, or replay both nights together",
                        describe_input_book(book), format_time(last_time)));
      }
    }
    if (amendments.last_original_time.has_value() &&
        compare_deliveries(amendments.last_original_time, last_time) == TimeRelation::kLater) {
      refuse_row(
          amendments.last_original_source,
          fmt::format("the reversed trade of {} is not in the input, and {} has events only until {}; add the "
                      "file with that trade, or open with the books that have it{}",
                      format_time(amendments.last_original_time), describe_input_book(book), format_time(last_time),
                      opening_rows_[book]->last_trade_hash == kUnknownTradeHash ? kLateBatchAdvice : ""));
    }
  }

  void check_repeated_reversals(std::uint32_t book, const AmendmentHistory& amendments) const {
    const std::vector<std::uint64_t>& opening_ids = opening_rows_[book]->reversal_ids;
    if (const BookedReversal* const reversal = amendments.find_repeated_reversal(opening_ids)) {
      refuse_row(
          reversal->source,
          fmt::format(
              "{} already has the reversal of a trade with these values and this key or original time, so it may be "
              "applied twice; remove the row. If it reverses another trade, declare that trade's time "
              "with the role original-time, or pass --duplicates keep",
              describe_input_book(book)));
    }
    if (schema_.row_order != RowOrder::kFile && amendments.may_repeat_unlisted_reversal(opening_ids)) {
      refuse_row(amendments.least_untimed_reversal.value().source,
                 fmt::format("the reversal has no time apart from that of its trade, and only {} reversals of {} can "
                             "be compared, so it may be applied twice; give the row the time at which it was written, "
                             "or pass --row-order file if the opening books do not have it",
                             kMaxReversalIdCount, describe_input_book(book)));
    }
  }

  // The time of a reversal may be that of its trade, and is then not among the book's times.
  [[nodiscard]] bool has_only_reversals(const BookHistory& history) const {
    const bool has_reversals = history.reversals || (!history.amendments.empty() && history_.row_times.is_complete);
    return has_reversals && history.times.empty() && has_date(history_.row_times.span.first);
  }

  // Only dates show that a book's events are later than those of its closing file: another delivery of one night may
  // differ in any event that a hash records.
  void check_undated_continuation(std::uint32_t book, const BookHistory& history) const {
    if (opening_rows_[book]->last_event_hash == 0 || history.last_event_hash == 0 || has_only_reversals(history) ||
        schema_.row_order == RowOrder::kFile || schema_.duplicate_policy == DuplicatePolicy::kKeep) {
      return;
    }
    throw InputError(fmt::format(
        "{} has {} without a date, so nothing shows that the trades are later, and they may be applied twice; pass "
        "--row-order file if the opening books have none of these trades, and give each night's rows a date column or "
        "--date",
        describe_input_book(book), has_date(history.times.first) ? "earlier events" : "trades"));
  }

  void check_amounts() const {
    std::optional<std::tuple<std::uint32_t, std::uint64_t, std::uint32_t>>
        earliest;  // The file, the line and the book.
    for (const auto& [book, history] : history_.books) {
      if (const SourceRow* const source = history.position.find_violation(get_opening_position(book))) {
        const std::tuple violation(source->file_index, source->line, book);
        earliest = std::min(earliest.value_or(violation), violation);
      }
    }
    if (!earliest) return;
    const auto [file_index, line, book] = *earliest;
    throw InputError(fmt::format(
        "{}: the amount is not the position times the price, if {} opens with the position {}; pass --opening with the "
        "right position, write the price of one unit, or give a dividend its quantity. If the amount is not that of "
        "this book, read the CSV file with --ignore-column",
        describe_source_row({file_index, line}, input_.source_files), describe_input_book(book),
        format_decimal(get_opening_position(book), kQuantityDecimals)));
  }

  [[nodiscard]] Int128 get_opening_position(std::uint32_t book) const {
    return opening_rows_[book] == nullptr ? 0 : opening_rows_[book]->state[0];
  }

  std::vector<BookRow> opening_;
  const InputMetadata& input_;
  const Schema& schema_;
  InputHistory history_;
  bool has_assigned_dates_;
  std::vector<BookRow*> opening_rows_;  // By the input's book. Null for a new one.
  std::optional<EventSearch> search_;
};

}  // namespace

std::optional<EventSearch> check_opening_books(std::span<const BookRow> opening, const InputMetadata& input,
                                               const Schema& schema) try {
  return OpeningChecker(opening, input, schema).check_books();
} catch (const InputError& error) {
  throw InputError(append_override_scopes(error.what()));
}

}  // namespace rankscan::replay
