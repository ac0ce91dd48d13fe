#include "replay/input/csv/recent_events.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <unordered_map>

#include "base/assert.hpp"
#include "replay/hash.hpp"
#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/row_time.hpp"
#include "replay/input/csv/shared_trades.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kBucketCount = 4 * RecentEvents::kMaxDistance;

// An exchange may number the trades of each symbol separately.
std::size_t get_bucket(std::uint64_t key, std::uint32_t book) {
  constexpr std::uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  return (key + book * kGoldenRatio) * kGoldenRatio >> static_cast<unsigned>(std::countl_zero(kBucketCount - 1));
}

// XOR with the case mask gives the key of the identifier in upper case.
std::uint64_t make_key(const Event& event, const RowDetails& details) {
  return details.is_id_unique ? details.id_hash
                              : make_nonunique_key({.value = details.id_hash, .case_mask = details.id_source.case_mask},
                                                   event, details.time);
}

constexpr std::uint64_t kAnyIdentifier = UINT64_MAX;

std::uint64_t make_overlap_key(const Event& event, bool is_cancellation, std::uint64_t id_hash) {
  return hash_object(std::array<std::int64_t, 5>{event.quantity, event.price, event.book,
                                                 static_cast<std::int64_t>(event.kind), is_cancellation ? 1 : 0},
                     id_hash);
}

bool has_same_magnitudes(const Event& left, const Event& right) {
  return left.price == right.price && left.book == right.book && left.kind == right.kind &&
         std::abs(left.quantity) == std::abs(right.quantity);
}

bool depends_on_earlier_trades(const Event& event) {
  return event.kind != EventKind::kTrade && !(event.kind == EventKind::kDividend && event.quantity != 0);
}

// For a cancellation that no identifier links to a trade.
void check_unlinked_cancellation(const RowDetails& details, bool has_trade, bool is_side_ambiguous,
                                 std::uint64_t row_count) {
  if (!has_trade) {
    throw InputError(
        fmt::format("line {}: the row cancels a trade, but none of the {} rows before it has that trade; remove both "
                    "rows or, if the trade is in the opening books, write the opposite trade",
                    details.line, row_count));
  }
  if (is_side_ambiguous) {
    throw InputError(
        fmt::format("line {}: the row may cancel a purchase or a sale with its quantity and price; remove it and the "
                    "trade that it cancels or, if that is in the opening books, write the opposite trade",
                    details.line));
  }
  if (details.requires_same_id) {
    throw InputError(
        fmt::format("line {}: the row may cancel an earlier trade with the same values, or be a cancelled trade "
                    "itself, and no identifier links the two; keep only the trades that stand",
                    details.line));
  }
}

// An exchange may number its trades anew each day, and a file may negate its cancellations. `days` are those of the
// identified trades, as in Candidates.
void check_sides_have_one_date(const RowDetails& details, const std::array<std::int64_t, 2>& days) {
  const auto [opposite_day, own_day] = days;
  if (opposite_day != 0 && own_day != 0 && own_day != opposite_day && own_day != split_time(details.time).day) {
    throw InputError(fmt::format(
        "line {}: the row may cancel a purchase or a sale with its identifier, which have different dates; remove it "
        "and the trade that it cancels",
        details.line));
  }
}

[[noreturn]] void throw_ambiguous_order(const RowDetails& details) {
  throw InputError(fmt::format(
      "line {}: the row may cancel one of several equal trades, and another event lies between them; remove "
      "it and the trade that it cancels",
      details.line));
}

}  // namespace

RecentEvents::RecentEvents(DuplicatePolicy policy, EventSink sink) : policy_(policy), sink_(std::move(sink)) {}

void RecentEvents::begin_file(std::string file_name, std::span<const std::string> id_column_names) {
  add_file(file_name, id_column_names);
  files_.back().csv_file_index = table_.add_csv_file(std::move(file_name), files_.back().has_both_id_columns);
}

void RecentEvents::begin_converted_file(const std::string& file_name, std::uint64_t event_count,
                                        const IdentifierTable::Index& index, BlockList rows,
                                        std::span<const IdentifierSample::Entry> sample,
                                        std::span<const std::uint32_t> books) {
  add_file(file_name, {});
  table_.add_converted_file(file_name, index, std::move(rows), books, row_count_ + event_count);
  for (const IdentifierSample::Entry& entry : sample) {
    sample_.add_entry({entry.hash, books[entry.book], static_cast<std::uint32_t>(files_.size() - 1)});
  }
}

void RecentEvents::add_file(std::string file_name, std::span<const std::string> id_column_names) {
  std::vector<IdColumn> id_columns;
  for (const std::string& name : id_column_names) {
    IdColumn& column = id_columns.emplace_back(IdColumn{name, normalize_name(name)});
    column.is_execution_id = kExecutionIdNames.matches_name(name);
    column.is_fallback = std::ranges::count(id_columns, column.is_execution_id, &IdColumn::is_execution_id) > 1;
    column.follows_other_column = std::ranges::any_of(files_, [&](const FileStart& file) {
      return std::ranges::any_of(file.id_columns, [&](const IdColumn& other) {
        return other.is_used && other.normalized_name != column.normalized_name;
      });
    });
  }
  const bool has_both_id_columns = std::ranges::any_of(id_columns, &IdColumn::is_execution_id) &&
                                   !std::ranges::all_of(id_columns, &IdColumn::is_execution_id);
  log_.begin_file(has_both_id_columns);
  sample_.begin_file(file_name);
  files_.push_back({row_count_, std::move(file_name), std::move(id_columns), has_both_id_columns});
  for (std::size_t index = 0; policy_ != DuplicatePolicy::kKeep && index + 1 < files_.size(); ++index) {
    check_shared_id_column(files_[index], files_.back());
    check_shared_id_column(files_.back(), files_[index]);
  }
}

// A row records only one identifier beside that of its execution, so `other` must not be identified by a further one.
void RecentEvents::check_shared_id_column(const FileStart& file, const FileStart& other) {
  if (!file.has_both_id_columns || other.id_columns.empty()) {
    return;
  }
  const auto shared_column = std::ranges::find(file.id_columns, false, &IdColumn::is_execution_id);
  const IdColumn& column = other.id_columns.front();
  if (std::ranges::count(shared_column + 1, file.id_columns.end(), column.normalized_name, &IdColumn::normalized_name) >
      0) {
    throw InputError(fmt::format(
        "column {0} identifies the trades of {1}, but column {2} those of {3}, so an overlap cannot be found; pass "
        "--ignore-column {2}",
        quote_value(column.name), other.name, quote_value(shared_column->name), file.name));
  }
}

// `row` must have an identifier.
const RecentEvents::IdColumn& RecentEvents::get_id_column(std::uint64_t row) const {
  return files_[find_file(row)].id_columns.at(identifiers_[row % kCapacity].source.column_index);
}

const RecentEvents::IdColumn& RecentEvents::get_id_column(const RowDetails& details) const {
  return files_.back().id_columns.at(details.id_source.column_index);
}

// Two identifier columns that occur in one file are numbered independently. Both rows must have an identifier.
bool RecentEvents::has_separate_numbering(std::uint64_t row, const RowDetails& details) const {
  const std::string& earlier_name = get_id_column(row).normalized_name;
  const std::string& name = get_id_column(details).normalized_name;
  return name != earlier_name &&
         (std::ranges::count(files_[find_file(row)].id_columns, name, &IdColumn::normalized_name) > 0 ||
          std::ranges::count(files_.back().id_columns, earlier_name, &IdColumn::normalized_name) > 0);
}

// Returns whether `id_hash` exceeds all earlier ones of the book. Most files number their trades in ascending order,
// and then never pay for the cache misses of the index.
bool RecentEvents::update_greatest_id(std::uint32_t book, std::uint64_t id_hash) {
  if (book >= greatest_id_hashes_.size()) {
    greatest_id_hashes_.resize(book + 1);
  }
  return id_hash > std::exchange(greatest_id_hashes_[book], std::max(id_hash, greatest_id_hashes_[book]));
}

RowEffect RecentEvents::add_row(const Event& event, const RowDetails& details) {
  if (details.id_hash != 0) {
    has_identifiers_ = true;
    has_rounded_ids_ = has_rounded_ids_ || details.id_source.may_be_rounded;
    if (details.id_source.lost_digit_count != 0 &&
        lost_digit_counts_.insert(details.id_source.lost_digit_count).second) {
      overlap_index_ = {};  // It lacks the keys of this rounding.
      overlap_rows_ = {};
    }
    log_.record_letter_case(details.id_source.has_upper_case, details.id_source.case_mask != 0);
    files_.back().id_columns.at(details.id_source.column_index).is_used = true;
  }
  if ((has_identifiers_ || policy_ == DuplicatePolicy::kSkip) && bucket_heads_.empty()) {
    bucket_heads_.resize(kBucketCount);
    identifiers_.resize(events_.size());
  }
  if (details.role != RowRole::kEvent) {
    if (policy_ == DuplicatePolicy::kSkip && details.id_hash == 0 && details.reference_hash == 0) {
      check_is_not_in_overlap(event, details);
    }
    const RowEffect effect = cancel_trade(event, details);
    append_row(event, details, State::kCancellation);
    if (!identifiers_.empty()) {
      identifiers_[(row_count_ - 1) % kCapacity].removed_key = removed_key_;
    }
    return effect;
  }
  const bool is_identifier_checked = details.id_hash != 0 && policy_ != DuplicatePolicy::kKeep;
  const bool may_repeat_identifier = is_identifier_checked && !update_greatest_id(event.book, details.id_hash);
  if (may_repeat_identifier) {
    has_ascending_ids_ = false;
    if (const std::optional<std::uint64_t> row = find_same_identifier(event, details)) {
      const std::size_t index = *row % kCapacity;
      skip_duplicate(*row, details, events_[index] == event && is_same_time(identifiers_[index].time, details.time));
      append_skipped_copy(event, details, *row);
      return {false, event, *row < files_.back().first_row ? 1 : 0};
    }
  }
  if (policy_ == DuplicatePolicy::kSkip || (may_repeat_identifier && !details.is_id_unique) ||
      (is_identifier_checked && (has_rounded_ids_ || get_id_column(details).follows_other_column))) {
    check_is_not_in_overlap(event, details);
  }
  if (is_identifier_checked && log_.follows_mixed_case_file()) {
    check_identifier_case(event, details);
  }
  append_row(event, details, State::kLive);
  return {true, event, 1};
}

// An overlap that repeats a trade also repeats the later cancellations, whereas a rebooking follows them.
void RecentEvents::append_skipped_copy(const Event& event, const RowDetails& details, std::uint64_t original_row) {
  Identifier& original = identifiers_[original_row % kCapacity];
  original.has_skipped_copy = true;
  if (original.cancellation_distance != 0) {
    const std::size_t index = (original_row + original.cancellation_distance) % kCapacity;
    unconfirmed_copies_.emplace(make_overlap_key(events_[index], true, identifiers_[index].id_hash),
                                UnconfirmedCopy{details.line, original.line, find_file(original_row)});
  }
  const std::uint64_t row = row_count_;
  append_row(event, details, State::kDuplicate);
  identifiers_[row % kCapacity].original_distance = static_cast<std::uint32_t>(row - original_row);
}

// An exact identifier has a form for each rounding that the input has shown, and a rounded one has its own.
std::vector<std::uint64_t> RecentEvents::hash_rounded_forms(std::uint64_t id_hash, const IdSource& source,
                                                            bool is_key_of_rounded_row) const {
  std::vector<std::uint64_t> hashes;
  for (const std::uint8_t digit_count : lost_digit_counts_) {
    if (id_hash != 0 && (!source.may_be_rounded || source.lost_digit_count == digit_count)) {
      hashes.push_back(hash_rounded_id(id_hash, digit_count, is_key_of_rounded_row ? 1 : 0));
    }
  }
  return hashes;
}

// Adds the recent rows of the earlier files. A row of a binary file has no line, and has lost its identifier and time.
void RecentEvents::update_overlap_index() {
  const std::uint64_t first_row = row_count_ - get_max_distance();
  if (overlap_rows_.begin + kMaxDistance < first_row) {
    overlap_index_ = {};
    overlap_rows_ = {first_row, first_row};
  }
  for (std::uint64_t row = std::max(overlap_rows_.end, first_row); row < files_.back().first_row; ++row) {
    const std::size_t index = row % kCapacity;
    const Identifier& identifier = identifiers_[index];
    const auto add_key = [&](std::uint64_t id_hash) {
      overlap_index_.add_row(make_overlap_key(events_[index], states_[index] == State::kCancellation, id_hash), row,
                             identifier.time);
    };
    if (identifier.line != 0) {
      add_key(identifier.id_hash);
    }
    if (identifier.source.case_mask != 0) {
      add_key(identifier.id_hash ^ identifier.source.case_mask);
    }
    if (identifier.trade_id.value != 0) {
      add_key(identifier.trade_id.value);
    }
    std::ranges::for_each(hash_rounded_forms(identifier.id_hash, identifier.source, identifier.source.may_be_rounded),
                          add_key);
    if (policy_ == DuplicatePolicy::kSkip) {
      add_key(kAnyIdentifier);
    }
  }
  overlap_rows_.end = files_.back().first_row;
}

// Finds a row with the same role and event, possibly the same time, and no other identifier. Unless the files are
// declared to overlap, it must have the same identifier.
std::optional<std::uint64_t> RecentEvents::find_in_earlier_files(const Event& event, const RowDetails& details) {
  const std::uint64_t first_row = row_count_ - get_max_distance();
  if (identifiers_.empty() || first_row >= files_.back().first_row) {
    return std::nullopt;
  }
  update_overlap_index();
  const bool is_cancellation = details.role != RowRole::kEvent;
  // Such identifiers cannot show that two trades differ.
  const auto has_other_source = [&](std::uint64_t row) {
    const Identifier& earlier = identifiers_[row % kCapacity];
    return earlier.id_hash != 0 && (earlier.source.may_be_rounded != details.id_source.may_be_rounded ||
                                    get_id_column(row).normalized_name != get_id_column(details).normalized_name);
  };
  const auto find_row = [&](std::uint64_t id_hash, const auto& predicate) {
    const auto is_candidate = [&](std::uint64_t row) {
      return row >= first_row && events_[row % kCapacity] == event &&
             states_[row % kCapacity] == (is_cancellation ? State::kCancellation : State::kLive) && predicate(row);
    };
    return overlap_index_.find_row(make_overlap_key(event, is_cancellation, id_hash), details.time, is_candidate);
  };
  std::optional<std::uint64_t> row = find_row(details.id_hash, [&](std::uint64_t candidate) {
    const Identifier& earlier = identifiers_[candidate % kCapacity];
    return details.id_hash == 0 ||
           (earlier.id_hash == details.id_hash && !has_separate_numbering(candidate, details)) ||
           (earlier.trade_id.value == details.id_hash && !get_id_column(details).is_execution_id);
  });
  if (!row && policy_ == DuplicatePolicy::kSkip) {
    row = find_row(details.id_hash == 0 ? kAnyIdentifier : 0, [](std::uint64_t /*candidate*/) { return true; });
  }
  if (!row && details.trade_id.value != 0) {
    row = find_row(details.trade_id.value,
                   [&](std::uint64_t candidate) { return !get_id_column(candidate).is_execution_id; });
  }
  for (const std::uint64_t hash :
       hash_rounded_forms(details.id_hash, details.id_source, !details.id_source.may_be_rounded)) {
    row = row ? row : find_row(hash, has_other_source);
  }
  if (!row && policy_ == DuplicatePolicy::kSkip && details.id_hash != 0 &&
      (has_rounded_ids_ || get_id_column(details).follows_other_column)) {
    row = find_row(kAnyIdentifier, has_other_source);
  }
  return row;
}

void RecentEvents::check_is_not_in_overlap(const Event& event, const RowDetails& details) {
  const std::optional<std::uint64_t> row = find_in_earlier_files(event, details);
  if (!row) {
    return;
  }
  const std::string& file_name = files_[find_file(*row)].name;
  const Identifier& earlier = identifiers_[*row % kCapacity];
  if (details.id_hash != 0 && earlier.id_hash != 0 &&
      earlier.source.may_be_rounded != details.id_source.may_be_rounded) {
    throw InputError(fmt::format(
        "line {}: the row has the values of line {} ({}), and one of their identifiers has an exponent and may be "
        "rounded; write the identifiers with all digits",
        details.line, earlier.line, file_name));
  }
  if (details.id_hash != 0 && earlier.id_hash != 0 && details.id_hash != earlier.id_hash) {
    throw InputError(fmt::format(
        "line {}: the row has the values of line {} ({}), whose identifier is in a column with another name; remove it "
        "if it repeats that row, and otherwise give the two columns one name, or both rows an identifier in one column",
        details.line, earlier.line, file_name));
  }
  if (details.id_hash != 0 && earlier.id_hash != 0) {
    throw InputError(fmt::format(
        "line {}: the row has the identifier and the values of line {} ({}), but another form of its time or column; "
        "remove it if it repeats that row, and otherwise give it another identifier",
        details.line, earlier.line, file_name));
  }
  throw InputError(
      fmt::format("line {}: the row equals one of {}, but --duplicates skip skips only rows with an identifier in both "
                  "files; remove it if it repeats that row, and otherwise give the two rows different identifiers",
                  details.line, file_name));
}

// IdentifierLog accepts two letter cases of an identifier if both files have both cases. Equal values and times
// outweigh that.
void RecentEvents::check_identifier_case(const Event& event, const RowDetails& details) {
  const std::uint64_t first_row = row_count_ - get_max_distance();
  if (first_row >= files_.back().first_row || details.time.scale == RowTime::Scale::kNone) {
    return;
  }
  update_overlap_index();
  const std::uint64_t upper_case_hash = details.id_hash ^ details.id_source.case_mask;
  const auto has_other_case = [&](std::uint64_t row) {
    const std::size_t index = row % kCapacity;
    const Identifier& earlier = identifiers_[index];
    return row >= first_row && states_[index] == State::kLive && events_[index] == event &&
           earlier.time.scale != RowTime::Scale::kNone && earlier.id_hash != details.id_hash &&
           (earlier.id_hash ^ earlier.source.case_mask) == upper_case_hash;
  };
  if (const auto row =
          overlap_index_.find_row(make_overlap_key(event, false, upper_case_hash), details.time, has_other_case)) {
    throw InputError(fmt::format(
        "line {0}: the row has the values, the time and the identifier of line {1} ({2}), but in another letter case; "
        "remove the rows that repeat a trade, or pass --ignore-column {3} if they are two trades",
        details.line, identifiers_[*row % kCapacity].line, files_[find_file(*row)].name,
        quote_value(get_id_column(details).name)));
  }
}

// For a cancellation that would remove an equal trade, or one that was booked again, if it repeats an earlier file.
void RecentEvents::check_is_no_repeated_cancellation(const Event& event, const RowDetails& details) {
  if (const std::optional<std::uint64_t> row =
          policy_ != DuplicatePolicy::kKeep ? find_in_earlier_files(event, details) : std::nullopt) {
    throw InputError(fmt::format(
        "line {}: the row may repeat the cancellation in line {} ({}), or cancel the trade that was booked "
        "again; remove all rows that repeat that file or, if it is a second cancellation, remove it and its trade",
        details.line, identifiers_[*row % kCapacity].line, files_[find_file(*row)].name));
  }
}

// For a cancellation that would be skipped, because it has the identifier of `cancelled_row`. `converted_row` is the
// latest equal trade of a converted file, whose identifier is unknown here, or 0.
void RecentEvents::check_no_other_target(const RowDetails& details, std::uint64_t cancelled_row, bool has_equal_trade,
                                         std::uint64_t converted_row) const {
  const Identifier& cancelled = identifiers_[cancelled_row % kCapacity];
  if (policy_ == DuplicatePolicy::kSkip && has_equal_trade && cancelled.is_cancelled_without_link) {
    throw InputError(fmt::format(
        "line {}: the row cancels the trade in line {} ({}), but an earlier cancellation without its identifier may "
        "refer to that trade or to an equal one; give each cancellation the identifier of its trade",
        details.line, cancelled.line, files_[find_file(cancelled_row)].name));
  }
  if (policy_ == DuplicatePolicy::kSkip && converted_row > cancelled_row) {
    throw InputError(fmt::format(
        "line {}: the row may repeat a cancellation, or cancel a trade that {} books again; convert the CSV files in "
        "one command",
        details.line, files_[find_file(converted_row)].name));
  }
}

// False for a row of a converted file.
bool RecentEvents::has_line(std::uint64_t row) const {
  return !identifiers_.empty() && identifiers_[row % kCapacity].line != 0;
}

bool RecentEvents::expect_repeated_cancellation() {
  const std::size_t latest_index = (row_count_ - 1) % kCapacity;
  if (identifiers_.empty() || identifiers_[latest_index].key == 0) {
    return false;
  }
  const Identifier& latest = identifiers_[latest_index];
  for (std::uint64_t row = row_count_ - get_max_distance(); row < row_count_; ++row) {
    const std::size_t index = row % kCapacity;
    if (states_[index] == State::kCancelled && identifiers_[index].key == latest.key &&
        events_[index] == events_[latest_index] && is_same_time(identifiers_[index].time, latest.time)) {
      expected_cancellations_.emplace(row_count_ - 1, latest.line);
      return true;
    }
  }
  return false;
}

IdColumnHashes RecentEvents::hash_id_columns() const {
  IdColumnHashes hashes{};
  for (const IdColumn& column : files_.back().id_columns) {
    if (column.is_used) {
      hashes[get_id_column_slot(column.is_execution_id, column.is_fallback)] +=
          hash_bytes(std::as_bytes(std::span(column.normalized_name)));
    }
  }
  return hashes;
}

void RecentEvents::finish_file() {
  table_.set_id_columns(files_.back().csv_file_index, hash_id_columns());
  table_.set_letter_cases(files_.back().csv_file_index, log_.get_letter_cases());
  if (!expected_cancellations_.empty()) {
    throw InputError(fmt::format(
        "line {}: the row repeats a cancelled trade, but this file does not cancel it; remove the row, or give it its "
        "own time if the trade was booked again",
        expected_cancellations_.begin()->second));
  }
  if (!unconfirmed_copies_.empty()) {
    const UnconfirmedCopy& copy = unconfirmed_copies_.begin()->second;
    throw InputError(fmt::format(
        "line {}: the row may repeat line {} ({}) or book it again, because a cancellation without its identifier "
        "may refer to that trade or to an equal one; give each cancellation the identifier of its trade",
        copy.line, copy.original_line, files_[copy.original_file_index].name));
  }
}

std::size_t RecentEvents::find_file(std::uint64_t row) const {
  const auto next_file = std::ranges::upper_bound(files_, row, {}, &FileStart::first_row);
  RANKSCAN_ASSERT(next_file != files_.begin());
  return next_file - files_.begin() - 1;
}

// A row with the identifiers of an execution and of a trade is stored once for each.
void RecentEvents::store_identifiers(std::uint64_t row, const Event& event, const Identifier& identifier,
                                     IdentifiedRow::State state, const FileStart& file) {
  using enum IdentifierLog::Kind;
  // A cancellation may have a reference in a file without identifier columns.
  const bool is_execution_id = identifier.key != 0 && file.id_columns[identifier.source.column_index].is_execution_id;
  IdentifiedRow stored{
      .id = {identifier.id_hash, identifier.second_id_hash, identifier.source.case_mask},
      .quantity = event.quantity,
      .price = event.price,
      .line = identifier.line,
      .row_index = row,
      .time = identifier.time,
      .book = event.book,
      .csv_file_index = file.csv_file_index,
      .event_kind = event.kind,
      .id_kind = is_execution_id ? kExecutionId : kTradeId,
      .lost_digit_count = identifier.source.lost_digit_count,
      .is_id_unique = identifier.key == 0 || identifier.key == identifier.id_hash,
      .has_fallback_id = identifier.key != 0 && file.id_columns[identifier.source.column_index].is_fallback,
      .state = state};
  table_.add_row(stored);
  if (is_execution_id && identifier.trade_id.value != 0) {
    stored.id = identifier.trade_id;
    stored.id_kind = kTradeIdBesideExecutionId;
    stored.lost_digit_count = 0;
    stored.is_id_unique = true;
    stored.has_fallback_id = false;
    table_.add_row(stored);
  }
}

// An exchange may number its trades anew each day, so the day is part of what must repeat.
void RecentEvents::log_identifiers(EventRange rows) {
  for (std::uint64_t row = rows.begin; !identifiers_.empty() && row < rows.end; ++row) {
    const std::size_t index = row % kCapacity;
    const Identifier& identifier = identifiers_[index];
    if (identifier.key == 0 || (states_[index] != State::kLive && states_[index] != State::kCancelled)) {
      continue;
    }
    const auto file_index = static_cast<std::uint32_t>(find_file(row));
    const FileStart& file = files_[file_index];
    const Event& event = events_[index];
    const bool is_live = states_[index] == State::kLive;
    store_identifiers(row, event, identifier, is_live ? IdentifiedRow::State::kLive : IdentifiedRow::State::kCancelled,
                      file);
    if (!is_live || policy_ == DuplicatePolicy::kKeep) {
      continue;
    }
    const std::int64_t day = split_time(identifier.time).day;
    const auto add_entry = [&](IdentifierLog::Kind kind, const IdHash& id, std::uint64_t tag) {
      const std::array<std::uint64_t, 6> values{id.value ^ id.case_mask,
                                                id.second_value,
                                                event.book,
                                                static_cast<std::uint64_t>(event.kind),
                                                event.quantity < 0 ? 1U : 0U,
                                                static_cast<std::uint64_t>(day)};
      log_.add_entry(IdentifierLog::Entry{hash_object(values), static_cast<std::uint32_t>(hash_object(values, 1)),
                                          file_index, identifier.line % (1ULL << IdentifierLog::kLineBits),
                                          tag % (1U << IdentifierLog::kTagBits), kind});
    };
    using enum IdentifierLog::Kind;
    const bool is_execution_id = file.id_columns[identifier.source.column_index].is_execution_id;
    const std::uint32_t case_mask = identifier.source.case_mask;
    add_entry(is_execution_id ? kExecutionId : kTradeId, {identifier.key, identifier.second_id_hash, case_mask},
              case_mask);
    const IdHash trade_id =
        is_execution_id ? identifier.trade_id : IdHash{identifier.id_hash, identifier.second_id_hash, case_mask};
    if (file.has_both_id_columns && trade_id.value != 0) {
      add_entry(is_execution_id ? kTradeIdBesideExecutionId : kTradeIdWithoutExecutionId, trade_id,
                hash_object(std::array{event.quantity, event.price}));
    }
  }
}

void RecentEvents::throw_logged_repetition(const IdentifierLog::Entry& earlier,
                                           const IdentifierLog::Entry& later) const {
  using enum IdentifierLog::Kind;
  const FileStart& file = files_[later.file_index];
  const auto column = std::ranges::find_if(file.id_columns, [&](const IdColumn& candidate) {
    return candidate.is_execution_id == (later.kind == kExecutionId) &&
           (candidate.is_used || later.kind == kTradeIdBesideExecutionId);
  });
  std::string difference = fmt::format("which is more than {} rows earlier", kMaxDistance);
  if (earlier.kind > kTradeId || later.kind > kTradeId) {
    difference = "and no two execution identifiers distinguish the rows";
  } else if (earlier.tag != later.tag) {
    difference = "but in another letter case";
  }
  throw InputError(
      fmt::format("{0}: line {1}: column {2} repeats the identifier of line {3} ({4}), {5}; "
                  "remove the rows that repeat a trade, or pass --ignore-column {2} if they are two trades",
                  file.name, std::uint64_t{later.line}, quote_value(column->name), std::uint64_t{earlier.line},
                  files_[earlier.file_index].name, difference));
}

void RecentEvents::append_row(const Event& event, const RowDetails& details, State state) {
  if (row_count_ % kBlockRowCount == 0) {
    begin_block();
  }
  const std::size_t index = row_count_ % kCapacity;
  events_[index] = event;
  states_[index] = state;
  if (!identifiers_.empty()) {
    identifiers_[index] = {details.id_hash == 0 ? 0 : make_key(event, details),
                           details.id_hash,
                           details.trade_id,
                           details.line,
                           details.time,
                           details.id_source,
                           details.second_id_hash};
  }
  ++row_count_;
}

void RecentEvents::add_events(std::span<const Event> events) {
  while (!events.empty()) {
    if (row_count_ % kBlockRowCount == 0) {
      begin_block();
    }
    const std::size_t count = std::min<std::size_t>(events.size(), kBlockRowCount - row_count_ % kBlockRowCount);
    std::ranges::copy(events.first(count), &events_[row_count_ % kCapacity]);
    row_count_ += count;
    events = events.subspan(count);
  }
}

// Afterwards the block's rows are live and have no identifier.
void RecentEvents::begin_block() {
  const std::size_t index = row_count_ % kCapacity;
  if (events_.size() < kCapacity) {
    events_.resize(row_count_ < kMaxDistance ? index + kBlockRowCount : kCapacity);
    states_.resize(events_.size());
  }
  if (row_count_ - emitted_row_count_ == kMaxDistance + kBatchRowCount) {
    wait_for_sink();
    const EventRange rows{emitted_row_count_, emitted_row_count_ + kBatchRowCount};
    log_identifiers(rows);
    pending_batch_ = std::async(std::launch::async | std::launch::deferred, &RecentEvents::emit_rows, this, rows);
    emitted_row_count_ = rows.end;
  }
  RANKSCAN_ASSERT(row_count_ + kBlockRowCount - emitted_row_count_ <= kCapacity - kBatchRowCount);
  std::fill_n(&states_[index], kBlockRowCount, State::kLive);
  if (!bucket_heads_.empty()) {
    identifiers_.resize(events_.size());
    std::fill_n(&identifiers_[index], kBlockRowCount, Identifier{});
  }
}

void RecentEvents::wait_for_sink() {
  if (pending_batch_.valid()) {
    pending_batch_.get();
  }
}

void RecentEvents::finish() {
  wait_for_sink();
  log_identifiers({emitted_row_count_, row_count_});
  if (const auto entries = log_.find_repetition(!has_ascending_ids_ && row_count_ > kMaxDistance)) {
    throw_logged_repetition(entries->first, entries->second);
  }
  log_ = {};  // Releases its temporary file.
  table_.finish_rows();
  check_no_shared_trade(table_, kMaxDistance, policy_);
  emit_rows({std::exchange(emitted_row_count_, row_count_), row_count_});
}

void RecentEvents::emit_rows(EventRange rows) const {
  while (rows.begin < rows.end) {
    const std::size_t index = rows.begin % kCapacity;
    const std::span<const State> states =
        std::span(states_).subspan(index, std::min<std::uint64_t>(rows.end - rows.begin, kCapacity - index));
    const std::size_t live_count =
        std::ranges::find_if(states, [](State state) { return state != State::kLive; }) - states.begin();
    if (live_count > 0) {
      sink_(std::span(events_).subspan(index, live_count));
    }
    rows.begin += std::max<std::size_t>(live_count, 1);
  }
}

std::uint64_t RecentEvents::get_max_distance() const noexcept {
  return std::min<std::uint64_t>(row_count_, kMaxDistance);
}

void RecentEvents::update_index() {
  for (std::uint64_t row = std::max(indexed_row_count_, row_count_ - get_max_distance()); row < row_count_; ++row) {
    const std::size_t index = row % kCapacity;
    if (Identifier& identifier = identifiers_[index]; identifier.key != 0 && states_[index] == State::kLive) {
      identifier.previous_row = std::exchange(bucket_heads_[get_bucket(identifier.key, events_[index].book)],
                                              static_cast<std::uint32_t>(row));
    }
  }
  indexed_row_count_ = row_count_;
}

void RecentEvents::prefetch_rows(std::span<const Event> events, std::span<const RowDetails> details) const noexcept {
  constexpr std::size_t kBucketDistance = 32;
  constexpr std::size_t kChainDistance = 16;
  if (events.size() <= kBucketDistance || indexed_row_count_ + kChainDistance < row_count_ || bucket_heads_.empty()) {
    return;
  }
  const auto get_head = [&](std::size_t index) {
    return &bucket_heads_[get_bucket(make_key(events[index], details[index]), events[index].book)];
  };
  __builtin_prefetch(get_head(kBucketDistance));
  const std::uint32_t link = *get_head(kChainDistance);
  const bool is_recent = static_cast<std::uint32_t>(row_count_) - link <= kMaxDistance;
  __builtin_prefetch(&identifiers_[is_recent ? link % kCapacity : 0]);
}

std::optional<std::uint64_t> RecentEvents::find_same_identifier(const Event& event, const RowDetails& details) {
  update_index();
  const std::uint64_t key = make_key(event, details);
  std::uint32_t link = bucket_heads_[get_bucket(key, event.book)];
  // No link is ever removed. The chain ends where it leaves the recent rows, or where a stale link does not lead back.
  for (std::uint32_t previous_distance = 0;;) {
    const std::uint32_t distance = static_cast<std::uint32_t>(row_count_) - link;
    if (distance <= previous_distance || distance > get_max_distance()) {
      return std::nullopt;
    }
    const std::size_t index = link % kCapacity;
    const Event& other = events_[index];
    // The purchase and the sale of one trade share its identifier.
    if (identifiers_[index].key == key && states_[index] == State::kLive && other.book == event.book &&
        other.kind == event.kind && (other.quantity < 0) == (event.quantity < 0) &&
        (details.is_id_unique || is_same_time(identifiers_[index].time, details.time)) &&
        !has_separate_numbering(row_count_ - distance, details)) {
      return row_count_ - distance;
    }
    link = identifiers_[index].previous_row;
    previous_distance = distance;
  }
}

void RecentEvents::skip_duplicate(std::uint64_t earlier_row, const RowDetails& details, bool has_same_values) {
  const bool may_be_rounded =
      identifiers_[earlier_row % kCapacity].source.may_be_rounded || details.id_source.may_be_rounded;
  if (has_same_values && policy_ == DuplicatePolicy::kSkip && !may_be_rounded) {
    ++duplicate_count_;
    return;
  }
  const FileStart& earlier_file = files_[find_file(earlier_row)];
  const std::string column =
      quote_value((details.id_hash != 0 ? get_id_column(details) : get_id_column(earlier_row)).name);
  std::string advice = fmt::format(
      "with other values; remove the earlier row if this one corrects it, or "
      "pass --ignore-column {} if they are two trades",
      column);
  if (may_be_rounded) {
    advice = fmt::format(
        "but it has an exponent and may be rounded; write the identifiers with all digits, or pass "
        "--ignore-column {} if no row repeats a trade",
        column);
  } else if (has_same_values) {
    advice =
        "with the same values; pass --duplicates skip if such rows are one trade, or "
        "--duplicates keep if they are separate executions of one order";
  }
  throw InputError(fmt::format("line {}: column {} repeats the identifier of line {}{}, {}", details.line, column,
                               identifiers_[earlier_row % kCapacity].line,
                               &earlier_file == &files_.back() ? "" : fmt::format(" ({})", earlier_file.name), advice));
}

// Exports that overlap repeat a cancelled trade along with its cancellation. That trade was not found to be a
// duplicate, because a rebooking may reuse its identifier. It is in the file of the repeated cancellation.
void RecentEvents::remove_repeated_trade(std::uint64_t cancellation_row) {
  const Event& cancellation = events_[cancellation_row % kCapacity];
  std::unordered_map<std::uint64_t, RowTime> cancelled_times;            // By key.
  std::unordered_multimap<std::uint64_t, std::uint64_t> cancelled_rows;  // By id_hash.
  std::optional<std::uint64_t> unmatched_copy_row;
  for (std::uint64_t row = row_count_ - get_max_distance(); row < row_count_; ++row) {
    const std::size_t index = row % kCapacity;
    if (!has_same_magnitudes(events_[index], cancellation) || identifiers_[index].key == 0) {
      continue;
    }
    if (row < cancellation_row && states_[index] == State::kCancelled &&
        identifiers_[index].is_cancelled_without_link) {
      cancelled_times[identifiers_[index].key] = identifiers_[index].time;
      cancelled_rows.emplace(identifiers_[index].id_hash, row);
    }
    if (row <= cancellation_row || row < files_.back().first_row || states_[index] != State::kLive) {
      continue;
    }
    if (const auto entry = cancelled_times.find(identifiers_[index].key);
        entry != cancelled_times.end() && may_be_same_time(entry->second, identifiers_[index].time)) {
      states_[index] = State::kDuplicate;
      identifiers_[index].is_cancelled_without_link = true;
      expected_cancellations_.erase(row);
      ++duplicate_count_;
      return;
    }
    const auto [begin, end] = cancelled_rows.equal_range(identifiers_[index].id_hash);
    std::for_each(begin, end, [&](const auto& entry) { check_is_no_copy_with_other_key(entry.second, row); });
    if (identifiers_[index].key == identifiers_[cancellation_row % kCapacity].removed_key) {
      unmatched_copy_row = row;
    }
  }
  // The cancelled trade is no longer recent, or only the earlier instance of the cancellation has a link to it.
  if (unmatched_copy_row) {
    throw InputError(fmt::format(
        "line {}: the row has the identifier of the trade that line {} ({}) has cancelled, and this file repeats that "
        "cancellation; remove the repeated rows from one of the files",
        identifiers_[*unmatched_copy_row % kCapacity].line, identifiers_[cancellation_row % kCapacity].line,
        files_[find_file(cancellation_row)].name));
  }
}

// A trade identifier is unique only in a file without execution identifiers, so two copies of a row may have different
// keys. The rows have the same id_hash.
void RecentEvents::check_is_no_copy_with_other_key(std::uint64_t cancelled_row, std::uint64_t live_row) const {
  const Identifier& cancelled = identifiers_[cancelled_row % kCapacity];
  const Identifier& live = identifiers_[live_row % kCapacity];
  if ((cancelled.key == cancelled.id_hash) != (live.key == live.id_hash) &&
      events_[cancelled_row % kCapacity] == events_[live_row % kCapacity] &&
      may_be_same_time(cancelled.time, live.time)) {
    throw InputError(fmt::format(
        "line {}: the row may repeat the cancelled trade in line {} ({}), but only one of the files has unique "
        "identifiers in that column; remove all rows that repeat that file",
        live.line, cancelled.line, files_[find_file(cancelled_row)].name));
  }
}

// A file either repeats or negates the quantities of its cancelled trades. If it seems to do both, a cancellation that
// no identifier links to its trade belongs to an opposite trade outside the input.
void RecentEvents::check_cancellation_sign(const RowDetails& details, bool is_negated, bool is_linked) {
  FileStart& file = files_.back();
  file.has_cancellation[is_negated ? 1 : 0] = true;
  file.has_unlinked_cancellation = file.has_unlinked_cancellation || !is_linked;
  if (file.has_cancellation[0] && file.has_cancellation[1] && file.has_unlinked_cancellation) {
    throw InputError(fmt::format(
        "line {}: of this row and an earlier cancellation, one repeats and one negates the quantity of a trade, so one "
        "may cancel another trade; remove each cancellation and its trade or, if that is in the opening books, write "
        "the opposite trade",
        details.line));
  }
}

bool RecentEvents::has_recent_trade_id(std::uint32_t book, std::uint64_t id_hash) const {
  for (std::uint64_t row = row_count_, first_row = row_count_ - get_max_distance(); row-- > first_row;) {
    const std::size_t index = row % kCapacity;
    const Identifier& identifier = identifiers_[index];
    if (events_[index].book == book && states_[index] != State::kCancellation &&
        (identifier.trade_id.value == id_hash ||
         (identifier.id_hash == id_hash && !get_id_column(row).is_execution_id))) {
      return true;
    }
  }
  return false;
}

// An unlinked cancellation removes the latest equal trade, which is `cancelled_row`, but may refer to an earlier one.
void RecentEvents::mark_equal_trades(std::uint64_t cancelled_row) {
  for (std::uint64_t row = row_count_ - get_max_distance(); row < cancelled_row; ++row) {
    const std::size_t index = row % kCapacity;
    if (events_[index] == events_[cancelled_row % kCapacity] && states_[index] == State::kLive &&
        identifiers_[index].cancellation_distance == 0) {
      identifiers_[index].cancellation_distance = static_cast<std::uint32_t>(row_count_ - row);
    }
  }
}

// A later cancellation finds a skipped copy before its trade, so the copy records how that was cancelled.
void RecentEvents::detach_skipped_copies(std::uint64_t trade_row) {
  for (std::uint64_t row = trade_row + 1; row < row_count_; ++row) {
    if (states_[row % kCapacity] == State::kDuplicate &&
        identifiers_[row % kCapacity].original_distance == row - trade_row) {
      identifiers_[row % kCapacity].original_distance = 0;
      identifiers_[row % kCapacity].is_cancelled_without_link =
          identifiers_[trade_row % kCapacity].is_cancelled_without_link;
    }
  }
}

// Ignores a `candidate` that is no such copy.
void RecentEvents::update_distant_copy(std::optional<DistantCopy>& best, const DistantCopy& candidate) const {
  if (states_[candidate.row % kCapacity] != State::kDuplicate) {
    return;
  }
  const std::uint64_t original_row = candidate.row - identifiers_[candidate.row % kCapacity].original_distance;
  if (row_count_ - original_row > kMaxDistance &&
      (!best || std::pair(candidate.is_identified, candidate.has_same_side) >
                    std::pair(best->is_identified, best->has_same_side))) {
    best = candidate;
  }
}

// Fails if the cancellation would remove the trade of `copy` if that were recent.
void RecentEvents::check_no_distant_target(const Event& event, const RowDetails& details,
                                           const std::optional<DistantCopy>& copy,
                                           std::optional<std::uint64_t> identified_row, bool has_other_row) const {
  if (!copy) {
    return;
  }
  if (identified_row ? copy->is_identified && copy->has_same_side && events_[*identified_row % kCapacity] != event
                     : copy->is_identified || (!has_other_row && details.reference_hash == 0)) {
    throw_distant_trade(details, copy->row);
  }
}

void RecentEvents::throw_distant_trade(const RowDetails& details, std::uint64_t copy_row) const {
  throw InputError(fmt::format(
      "line {}: the row cancels a trade that is more than {} rows earlier, and only its skipped copy in line {} ({}) "
      "is recent; remove the repeated rows from the earlier file, or remove the cancellation and each copy of its "
      "trade",
      details.line, kMaxDistance, identifiers_[copy_row % kCapacity].line, files_[find_file(copy_row)].name));
}

// The rows are visited from the latest to the earliest.
void RecentEvents::update_latest_day(Candidates& candidates, std::uint64_t row, const Event& cancellation) const {
  std::int64_t& day = candidates.latest_days[events_[row % kCapacity] == cancellation ? 1 : 0];
  if (day == 0 && has_line(row)) {
    day = split_time(identifiers_[row % kCapacity].time).day;
  }
}

// Only the end of the input shows whether the identifier of an unlinked cancellation is that of a distant or converted
// row.
void RecentEvents::remove_cancelled_trade(std::uint64_t trade_row, const RowDetails& details, bool is_linked) {
  const std::size_t index = trade_row % kCapacity;
  const Identifier trade = identifiers_.empty() ? Identifier{} : identifiers_[index];
  if (const std::uint64_t id_hash = details.reference_hash != 0 ? details.reference_hash : details.id_hash;
      id_hash != 0 && !is_linked) {
    const bool has_same_trade_id =
        trade.trade_id.value == details.trade_id.value || trade.id_hash == details.trade_id.value;
    const Identifier cancellation{.key = details.id_hash,
                                  .id_hash = id_hash,
                                  .trade_id = {has_same_trade_id ? 0 : details.trade_id.value},
                                  .line = details.line,
                                  .time = details.time,
                                  .source = {.column_index = details.id_source.column_index}};
    store_identifiers(row_count_, events_[index], cancellation, IdentifiedRow::State::kUnlinkedCancellation,
                      files_.back());
    if (!has_line(trade_row)) {
      table_.cancel_stored_row(events_[index], id_hash, row_count_ - get_max_distance());
    }
  }
  if (trade.key != 0) {
    identifiers_[index].is_cancelled_without_link = !is_linked;
    table_.cancel_csv_row(files_[find_file(trade_row)].csv_file_index, trade_row);
  }
  if (!is_linked && policy_ == DuplicatePolicy::kSkip) {
    mark_equal_trades(trade_row);
  }
  if (trade.has_skipped_copy) {
    detach_skipped_copies(trade_row);
  }
  removed_key_ = trade.key;
  states_[index] = State::kCancelled;
  expected_cancellations_.erase(trade_row);
  paired_row_count_ += trade_row >= files_.back().first_row ? 2 : 0;
  ++cancellation_count_;
}

// `cancelled_row` is the latest row with the identifier of the cancellation, and none is live. `is_linked` is true if
// one is a cancelled trade.
RowEffect RecentEvents::skip_repeated_cancellation(const Event& event, const RowDetails& details,
                                                   std::uint64_t cancelled_row, bool is_linked) {
  if (!is_linked && states_[cancelled_row % kCapacity] == State::kDuplicate) {
    throw_distant_trade(details, cancelled_row);
  }
  skip_duplicate(cancelled_row, details, true);
  removed_key_ = identifiers_[cancelled_row % kCapacity].removed_key;
  if (details.id_hash != 0) {
    unconfirmed_copies_.erase(make_overlap_key(event, true, details.id_hash));
  }
  if (!is_linked) {
    remove_repeated_trade(cancelled_row);
  }
  return {false, event, cancelled_row < files_.back().first_row ? -1 : 0, true};
}

// Whether the reference of a cancellation is an identifier of `row`. `is_repeated` is true if a later row that is not
// live has the cancellation's own identifier.
bool RecentEvents::is_referenced(std::uint64_t row, const RowDetails& details, bool is_repeated) const {
  const std::size_t index = row % kCapacity;
  const std::uint64_t id_hash = identifiers_.empty() ? 0 : identifiers_[index].id_hash;
  // Equal executions may share a trade identifier, so it does not link a repeated cancellation to an earlier one.
  const std::uint64_t shared_id_hash = id_hash == 0 ? 0 : identifiers_[index].trade_id.value;
  return (id_hash == details.reference_hash &&
          (shared_id_hash == 0 || details.reference_kind != ReferenceKind::kTradeId ||
           !has_recent_trade_id(events_[index].book, id_hash))) ||
         (shared_id_hash == details.reference_hash && details.reference_kind != ReferenceKind::kExecutionId &&
          !(is_repeated && states_[index] == State::kLive));
}

// Cancellations are rare, so a linear search costs less than an index of all trades.
RowEffect RecentEvents::cancel_trade(const Event& event, const RowDetails& details) {
  const std::uint64_t trade_id_hash = details.reference_hash != 0 ? details.reference_hash : details.id_hash;
  // Among the rows with the same values:
  Candidates identified;                       // the trades with that identifier,
  Candidates others;                           // the other trades,
  std::optional<std::uint64_t> cancelled_row;  // and the earlier instance of this row.
  std::uint64_t latest_converted_row = 0;      // Of `others`.
  bool has_equal_converted_trade = false;      // Of the same side.
  std::optional<DistantCopy> distant_copy;
  bool is_side_ambiguous = false;
  bool is_repeated = false;
  bool is_linked = false;  // To a cancelled trade. A repetition of that trade would be among `identified`.
  for (std::uint64_t row = row_count_, first_row = row_count_ - get_max_distance(); row-- > first_row;) {
    const std::size_t index = row % kCapacity;
    const Event& other = events_[index];
    if (other.book == event.book && states_[index] == State::kLive && depends_on_earlier_trades(other)) {
      identified.has_later_event = identified.row.has_value();
      others.has_later_event = others.row.has_value();
    }
    if (!has_same_magnitudes(other, event) ||
        (other.quantity != event.quantity && details.role == RowRole::kSameSideCancellation)) {
      continue;
    }
    const std::uint64_t id_hash = identifiers_.empty() ? 0 : identifiers_[index].id_hash;
    const bool has_own_id = id_hash != 0 && id_hash == details.id_hash && !has_separate_numbering(row, details);
    const bool is_identified = details.reference_hash != 0 ? is_referenced(row, details, is_repeated) : has_own_id;
    if (states_[index] != State::kLive) {
      is_repeated = is_repeated || has_own_id;
      const bool has_same_id = has_own_id || is_identified;
      is_linked = is_linked || (has_same_id && states_[index] == State::kCancelled);
      cancelled_row = has_same_id && !cancelled_row ? row : cancelled_row;
      update_distant_copy(distant_copy, {row, is_identified, other == event});
      continue;
    }
    latest_converted_row = std::max(latest_converted_row, has_line(row) ? 0 : row);
    has_equal_converted_trade = has_equal_converted_trade || (!has_line(row) && other == event);
    Candidates& candidates = is_identified ? identified : others;
    candidates.is_order_ambiguous = candidates.has_later_event;
    update_latest_day(candidates, row, event);
    // If both sides of the trade are in the book, the row cancels its own side.
    if (!candidates.row || (is_identified && other.quantity == event.quantity)) {
      candidates.row = row;
    }
    // A file without identifiers may negate the quantity of the trade.
    const bool may_negate = details.role != RowRole::kSidedCancellation && id_hash == 0 && trade_id_hash == 0;
    const Event& reference = may_negate ? events_[*candidates.row % kCapacity] : event;
    is_side_ambiguous = is_side_ambiguous || (!is_identified && other.quantity != reference.quantity);
  }
  check_no_distant_target(event, details, distant_copy, identified.row, others.row || cancelled_row);
  check_sides_have_one_date(details, identified.latest_days);
  const std::optional<std::uint64_t> linked_row = identified.row ? identified.row : cancelled_row;
  if (linked_row && has_equal_converted_trade && events_[*linked_row % kCapacity] != event) {
    table_.add_opposite_cancellation(event, trade_id_hash, details.line);
  }
  if (!identified.row && cancelled_row) {
    check_no_other_target(details, *cancelled_row, others.row.has_value(), latest_converted_row);
    return skip_repeated_cancellation(event, details, *cancelled_row, is_linked);
  }
  if (!identified.row) {
    check_unlinked_cancellation(details, others.row && (details.reference_hash == 0 || !has_identifiers_),
                                is_side_ambiguous, get_max_distance());
  }
  const Candidates& candidates = identified.row ? identified : others;
  if (candidates.is_order_ambiguous) {
    throw_ambiguous_order(details);
  }
  const std::uint64_t trade_row = candidates.row.value_or(0);
  if (identified.row ? trade_row < files_.back().first_row : policy_ == DuplicatePolicy::kSkip) {
    check_is_no_repeated_cancellation(event, details);
  }
  const Event& trade = events_[trade_row % kCapacity];
  if (details.role == RowRole::kCancellation && event.quantity != 0) {
    check_cancellation_sign(details, trade.quantity != event.quantity, identified.row.has_value());
  }
  remove_cancelled_trade(trade_row, details, identified.row.has_value());
  return {false, trade, -1, identified.row.has_value()};
}

}  // namespace rankscan::replay
