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
#include "replay/schema/time_text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::int64_t kMaxZoneOffsetNs = 14 * kHourNs;

// Another delivery of a night may round its times, or add or omit their zone. Such times may be equal.
TimeRelation compare_deliveries(const EventTime& first_time, const EventTime& opening_time) {
  const TimeRelation relation = compare_times(first_time, opening_time);
  if (relation != TimeRelation::kLater || first_time.is_date() || opening_time.is_date() || first_time.is_ambiguous() ||
      opening_time.is_ambiguous()) {
    return relation;
  }
  const std::int64_t tolerance_ns = std::max(first_time.precision_ns, opening_time.precision_ns) +
                                    (first_time.base != opening_time.base ? kMaxZoneOffsetNs : 0);
  return first_time.nanoseconds - tolerance_ns < opening_time.nanoseconds ? TimeRelation::kEqual : relation;
}

class OpeningChecker {
 public:
  OpeningChecker(std::span<const BookRow> opening, const InputMetadata& input, const Schema& schema,
                 const BatchSource& read_batches)
      : opening_(opening),
        input_(input),
        schema_(schema),
        read_batches_(read_batches),
        history_(load_input_history(input)) {}

  void check_books() {
    match_names();
    if (schema_.duplicate_policy != DuplicatePolicy::kKeep) check_repeated_input();
    for (const auto& [book, history] : history_.books) check_continuation(book, history);
    if (!adjoining_name_hashes_.empty()) read_batches_([&](const EventBatch& batch) { check_adjoining_events(batch); });
    check_amounts();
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

  // Two nights may end alike in one book, but not in all.
  void check_repeated_input() const {
    bool has_event = false;
    bool ends_alike = true;
    for (const auto& [book, history] : history_.books) {
      const std::uint64_t opening_hash = opening_rows_[book] == nullptr ? 0 : opening_rows_[book]->last_event_hash;
      has_event |= history.last_event_hash != 0;
      ends_alike &= merge_event_hashes(opening_hash, history.last_event_hash) == opening_hash;
    }
    if (has_event && ends_alike) {
      throw InputError(
          "each book of the trades already ends with their last event, so they would be applied twice; open "
          "with the books of the night before, or pass --duplicates keep if the events apply again");
    }
    for (const auto& [book, history] : history_.books) {
      if (opening_rows_[book] != nullptr && history.first_event_hash != 0 &&
          history.first_event_hash == static_cast<std::uint32_t>(opening_rows_[book]->last_event_hash)) {
        throw InputError(
            fmt::format("{} already ends with its first event in the trades; remove the overlap, or pass "
                        "--duplicates keep if the event applies again",
                        describe_input_book(book)));
      }
    }
  }

  void check_continuation(std::uint32_t book, const BookHistory& history) {
    const BookRow* const row = opening_rows_[book];
    const std::string reversal_location =
        history.reversals ? describe_source_row(history.reversals->source, input_.source_files) + ": " : "";
    if (row == nullptr) {
      if (history.reversals && history.reversals->names_trade) {
        throw InputError(
            fmt::format("{}the reversed trade is not in the input, and {} has no opening book; pass --opening "
                        "with the books that have the trade",
                        reversal_location, describe_input_book(book)));
      }
      return;
    }
    const BookHistory earlier{.times = {row->last_time, row->last_time},
                              .currency = parse_currency(row->currency).value_or(Currency()),
                              .last_position_event_time = row->last_position_event_time};
    const bool has_dates = has_date(row->last_time) && has_date(history.times.first);
    const bool checks_order = has_dates && schema_.row_order != RowOrder::kFile;
    const TimeRelation relation =
        has_dates ? compare_deliveries(history.times.first, row->last_time) : TimeRelation::kLater;
    // An equal time may be that of the day's next batch, or of another delivery. The hashes of the last events can
    // reveal the latter if the times have one form, but cannot exclude it, so a next batch needs an option.
    const bool has_comparable_hashes = relation == TimeRelation::kEqual && read_batches_ && row->last_event_hash != 0 &&
                                       row->last_event_hash < kInputHashMark && history.first_event_hash != 0 &&
                                       history.times.first.nanoseconds == row->last_time.nanoseconds;
    const bool keeps_duplicates = schema_.duplicate_policy == DuplicatePolicy::kKeep;
    if (checks_order && (relation == TimeRelation::kEarlier || relation == TimeRelation::kEqual) &&
        !(has_comparable_hashes && keeps_duplicates)) {
      throw InputError(
          fmt::format("{} has events until {}, and its trades begin at {}, so some may be applied twice; open with the "
                      "books of the night before, or pass --row-order file{} if the opening books have none of these "
                      "trades",
                      describe_input_book(book), format_time(row->last_time), format_time(history.times.first),
                      has_comparable_hashes ? " or --duplicates keep" : ""));
    }
    if (has_comparable_hashes && !keeps_duplicates) {
      adjoining_name_hashes_.resize(input_.book_names.size());
      adjoining_name_hashes_[book] = hash_bytes(std::as_bytes(std::span(input_.book_names[book])));
    }
    const BookConflict conflict = earlier.find_conflict(history.get_start(), checks_order);
    if (conflict != BookConflict::kNone) {
      throw InputError((conflict == BookConflict::kReversal ? reversal_location : "") +
                       earlier.describe_conflict(conflict, history.get_start(), input_.book_names[book],
                                                 "the opening books", RowOrder::kAscending));
    }
    if (!has_dates) check_undated_continuation(book, history);
  }

  // Only dates show that a book's events are later than those of its closing file: another delivery of one night may
  // differ in any event that a hash records.
  void check_undated_continuation(std::uint32_t book, const BookHistory& history) const {
    // The time of a reversal may be that of its trade, and is then not among the book's times.
    const bool has_only_reversals =
        history.reversals && history.times.empty() && has_date(history_.row_times.span.first);
    if (opening_rows_[book]->last_event_hash == 0 || history.last_event_hash == 0 || has_only_reversals ||
        schema_.row_order == RowOrder::kFile || schema_.duplicate_policy == DuplicatePolicy::kKeep) {
      return;
    }
    throw InputError(fmt::format(
        "{} has {} without a date, so nothing shows that the trades are later, and they may be applied twice; pass "
        "--row-order file if the opening books have none of these trades, and give each night's rows a date column or "
        "--date",
        describe_input_book(book), has_date(history.times.first) ? "earlier events" : "trades"));
  }

  // Another delivery of the rows at that time would have the book's last trade or its last event.
  void check_adjoining_events(const EventBatch& batch) const {
    for (std::size_t index = 0; index < batch.events.size(); ++index) {
      const std::uint32_t book = batch.events[index].book;
      if (!adjoining_name_hashes_[book]) continue;
      const std::uint64_t last_hashes = opening_rows_[book]->last_event_hash;
      const auto is_last = [&](std::uint32_t hash) {
        return hash == static_cast<std::uint32_t>(last_hashes) || hash == last_hashes >> 32U;
      };
      // The earlier delivery may have had no keys. One of an earlier format version has no time for each event either.
      const std::uint64_t name_hash = *adjoining_name_hashes_[book];
      const Event& event = batch.events[index];
      const std::vector<EventTime>& times = batch.annotations.times;
      if (is_last(hash_final_event(batch, index, name_hash)) || is_last(hash_final_event(event, {}, "", name_hash)) ||
          (!times.empty() && is_last(hash_final_event(event, times[index], "", name_hash)))) {
        throw InputError(fmt::format(
            "{}: {} already has this event, so it would be applied twice; open with the books before these trades, or "
            "pass --duplicates keep if the event applies again",
            describe_source_row(batch.annotations.source_rows[index], input_.source_files), describe_input_book(book)));
      }
    }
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

  std::span<const BookRow> opening_;
  const InputMetadata& input_;
  const Schema& schema_;
  const BatchSource& read_batches_;
  InputHistory history_;
  std::vector<const BookRow*> opening_rows_;  // By the input's book. Null for a new one.
  // By the input's book, if one begins at the last time of its opening row. Only such a book has a value.
  std::vector<std::optional<std::uint64_t>> adjoining_name_hashes_;
};

}  // namespace

void check_opening_books(std::span<const BookRow> opening, const InputMetadata& input, const Schema& schema,
                         const BatchSource& read_batches) {
  OpeningChecker(opening, input, schema, read_batches).check_books();
}

}  // namespace rankscan::replay
