#include "replay/input/csv/shared_trades.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <iterator>
#include <set>
#include <unordered_map>

#include "replay/hash.hpp"
#include "replay/input/csv/hash_partitions.hpp"
#include "replay/input/csv/row_time.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

using CsvFile = IdentifierTable::CsvFile;
using State = IdentifiedRow::State;

// What the rows with one key share, besides the book. All but the last include the side.
enum class KeyKind : std::uint8_t { kId, kIdAndValues, kRoundedIdAndValues, kValues, kExactIdAndMagnitudes };

struct Entry {
  std::uint64_t hash = 0;
  std::uint32_t second_hash = 0;
  KeyKind key_kind = KeyKind::kId;
  IdentifiedRow row;

  [[nodiscard]] std::pair<std::uint64_t, std::uint32_t> get_key() const noexcept { return {hash, second_hash}; }
};

// A row under one reading of its date.
struct Reading {
  const IdentifiedRow* row = nullptr;
  const CsvFile* file = nullptr;
  RowTime time;
  SplitTime local_time{};
  unsigned date_orders = 0;       // That give this reading.
  bool has_case_variant = false;  // Another row of its file has its identifier in another letter case.
};

// A time of the form YYYYMMDDHHMMSSmmm is stored as a number, but has a day.
SplitTime split_local_time(const RowTime& time) {
  const double number = time.values[0];
  if (time.scale == RowTime::Scale::kNumber && number >= 1.9e16 && number < 2.2e16) {
    const auto digits = static_cast<int>(number / 1e9);
    const std::chrono::year_month_day date = std::chrono::year(digits / 10'000) / (digits / 100 % 100) / (digits % 100);
    if (date.ok()) {
      return {std::chrono::sys_days(date).time_since_epoch().count(), number};
    }
  }
  return split_time(convert_to_local_time(time));
}

Entry make_entry(const IdentifiedRow& row, KeyKind key_kind, std::uint64_t id_hash) {
  const bool has_values = key_kind != KeyKind::kId;
  const std::array<std::int64_t, 7> key{static_cast<std::int64_t>(id_hash),
                                        row.id.second_value,
                                        row.book,
                                        static_cast<std::int64_t>(row.event_kind),
                                        static_cast<std::int64_t>(key_kind),
                                        has_values ? row.quantity : static_cast<std::int64_t>(row.quantity < 0),
                                        has_values ? row.price : 0};
  return {hash_object(key), static_cast<std::uint32_t>(hash_object(key, 1)), key_kind, row};
}

void append_readings(const IdentifiedRow& row, const CsvFile& file, std::vector<Reading>& readings) {
  const std::size_t first_index = readings.size();
  for (std::size_t order = 0; order < kDateOrderCount; ++order) {
    const double value = row.time.values[order];
    if (std::isnan(value) || (file.date_orders != 0 && (file.date_orders & 1U << order) == 0)) {
      continue;
    }
    if (readings.size() == first_index || readings.back().time.values[0] != value) {
      RowTime time = row.time;
      time.values.fill(value);
      readings.push_back({&row, &file, time, split_local_time(time)});
    }
    readings.back().date_orders |= 1U << order;
  }
}

// A column may have been renamed, but two columns of one file are numbered independently, and the executions of a
// trade share its identifier.
bool have_same_numbering(const Reading& left, const Reading& right) {
  using enum IdentifierLog::Kind;
  const auto [low_kind, high_kind] = std::minmax(left.row->id_kind, right.row->id_kind);
  if (high_kind == kTradeIdBesideExecutionId) {
    return low_kind == kTradeId;
  }
  return low_kind == high_kind || !(left.file->has_both_id_columns || right.file->has_both_id_columns);
}

bool have_same_values(const IdentifiedRow& left, const IdentifiedRow& right) {
  return left.get_event() == right.get_event();
}

// A cancelled trade may be booked again.
bool may_be_same_trade(const Reading& earlier, const Reading& later, KeyKind key_kind) {
  // One cancellation marks all converted copies of a trade, but removes only one.
  const bool share_cancellation = earlier.row->state == State::kCancelledAfterConversion &&
                                  later.row->state == earlier.row->state && have_same_values(*earlier.row, *later.row);
  const bool refuses_only_copy = earlier.row->state == State::kStoredAsCancelled;
  if ((earlier.row->state != State::kLive && !share_cancellation && !refuses_only_copy) ||
      (key_kind == KeyKind::kRoundedIdAndValues && earlier.row->lost_digit_count == later.row->lost_digit_count)) {
    return false;
  }
  // One file has one precision, and its identifiers may be case-sensitive.
  const bool is_same_file = earlier.file == later.file;
  if (is_same_file && (earlier.row->id.value != later.row->id.value || earlier.row->id_kind != later.row->id_kind)) {
    return false;
  }
  const bool is_copy = have_same_values(*earlier.row, *later.row) &&
                       (is_same_file ? is_same_time : may_be_same_time)(earlier.time, later.time);
  // A system whose identifiers are case-sensitive has both letter cases in each file. Without times, equal values
  // outweigh that unless a file shows that the case distinguishes trades.
  if (earlier.row->id.case_mask != later.row->id.case_mask && earlier.file->letter_cases == later.file->letter_cases) {
    const bool have_times = earlier.time.scale != RowTime::Scale::kNone && later.time.scale != RowTime::Scale::kNone;
    return is_copy && (have_times || !(earlier.has_case_variant || later.has_case_variant));
  }
  if (is_copy || refuses_only_copy || key_kind != KeyKind::kId) {
    return is_copy;
  }
  // An exchange may number its trades anew each day. Two files write their dates alike, unless they cannot.
  const unsigned shared_orders = earlier.file->date_orders & later.file->date_orders;
  return earlier.local_time.day == 0 || later.local_time.day == 0 ||
         (earlier.local_time.day == later.local_time.day &&
          (shared_orders == 0 || (earlier.date_orders & later.date_orders) != 0));
}

std::string describe_row(const Reading& reading) {
  const CsvFile& file = *reading.file;
  return fmt::format("line {} of {}{}", reading.row->line, file.name,
                     file.converted_name.empty() ? "" : fmt::format(" (converted to {})", file.converted_name));
}

std::pair<std::uint32_t, std::uint64_t> get_position(const Reading& reading) {
  return {reading.row->csv_file_index, reading.row->line};
}

bool is_converted(const Reading& reading) { return !reading.file->converted_name.empty(); }

bool were_converted_together(const Reading& left, const Reading& right) {
  return is_converted(left) && left.file->input_index == right.file->input_index;
}

// Whether the unlinked `cancellation` has found the `earlier` trade with its key, unless may_miss_row is true for them.
bool has_found_trade(const Reading& cancellation, const Reading& earlier) {
  using enum IdentifierLog::Kind;
  const State state = earlier.row->state;
  if (cancellation.row->id_kind == kTradeIdBesideExecutionId) {
    return earlier.row->id_kind != kExecutionId && state == State::kLive;
  }
  return !is_converted(cancellation) && state == State::kCancelledAfterConversion &&
         have_same_numbering(earlier, cancellation);
}

// Whether the unlinked `cancellation` may belong to the `earlier` row with its key, and have removed another trade.
// `has_later_trade` is true if has_found_trade is for a row between the two.
bool may_miss_row(const Reading& cancellation, const Reading& earlier, bool has_later_trade,
                  std::uint64_t max_distance) {
  using enum IdentifierLog::Kind;
  const State state = earlier.row->state;
  const bool is_recent =
      !is_converted(cancellation) && cancellation.row->row_index - earlier.row->row_index <= max_distance;
  if (were_converted_together(earlier, cancellation) || (is_recent && !is_converted(earlier))) {
    return false;
  }
  // Such an identifier links no trade, so it suffices that the search for equal trades has included `earlier`.
  if (cancellation.row->id_kind == kTradeIdBesideExecutionId) {
    return !is_recent && !has_later_trade && earlier.row->id_kind != kExecutionId &&
           state != State::kUnlinkedCancellation;
  }
  // The cancellation of a row that is kStoredAsCancelled is stored too, and shows whether this one repeats it.
  const bool is_superseded =
      has_later_trade && (state == State::kStoredAsCancelled || (state == State::kUnlinkedCancellation &&
                                                                 !may_be_same_time(earlier.time, cancellation.time)));
  return have_same_numbering(earlier, cancellation) && state != State::kCancelledAfterConversion && !is_superseded;
}

// The readings are those of the rows with one key of KeyKind::kExactIdAndMagnitudes.
void check_cancellations(std::vector<Reading>& readings, std::uint64_t max_distance) {
  std::ranges::sort(readings, std::greater(), get_position);
  for (auto cancellation = readings.begin(); cancellation != readings.end(); ++cancellation) {
    if (cancellation->row->state != State::kUnlinkedCancellation) {
      continue;
    }
    bool has_later_trade = false;
    for (const Reading& earlier : std::span(cancellation + 1, readings.end())) {
      if (may_miss_row(*cancellation, earlier, has_later_trade, max_distance)) {
        throw InputError(fmt::format(
            "{} is a cancellation with the identifier and the values of {}, but would remove another trade, because "
            "that row is converted or more than {} rows earlier; {}remove the cancellation, and its trade unless an "
            "earlier row cancels that",
            describe_row(*cancellation), describe_row(earlier), max_distance,
            is_converted(*cancellation) || is_converted(earlier) ? "convert the CSV files in one command, or " : ""));
      }
      has_later_trade = has_later_trade || has_found_trade(*cancellation, earlier);
    }
  }
}

// A cancellation prefers the CSV row with its identifier, because RecentEvents has none of a converted file. The
// readings are those of the rows with one key.
void check_cancelled_csv_rows(const IdentifierTable& table, std::span<const Reading> readings, KeyKind key_kind) {
  for (const Reading& earlier : readings) {
    const std::uint32_t last_file_index = table.get_converted_file_before_cancellation(*earlier.row);
    const auto may_be_cancelled = [&](const Reading& later) {
      return is_converted(later) && (later.row->state == State::kLive || may_be_same_time(earlier.time, later.time)) &&
             later.row->csv_file_index > earlier.row->csv_file_index && later.row->csv_file_index <= last_file_index &&
             have_same_numbering(earlier, later) && have_same_values(*earlier.row, *later.row) &&
             (key_kind != KeyKind::kRoundedIdAndValues || earlier.row->lost_digit_count != later.row->lost_digit_count);
    };
    const auto later = last_file_index == 0 ? readings.end() : std::ranges::find_if(readings, may_be_cancelled);
    if (later != readings.end()) {
      throw InputError(fmt::format(
          "{} has the identifier and the values of {}, so the files may overlap, and a later cancellation may refer to "
          "either row; convert the CSV files in one command",
          describe_row(*later), describe_row(earlier)));
    }
  }
}

// For the same reason, a cancellation prefers a CSV row of the opposite side to a converted row of its own side.
void check_opposite_cancellations(const IdentifierTable& table) {
  if (!table.has_opposite_cancellations()) {
    return;
  }
  table.visit_rows([&](const IdentifiedRow& row) {
    const Reading trade{&row, &table.get_files()[row.csv_file_index], row.time};
    const bool may_be_live = row.state == State::kLive || row.state == State::kCancelledAfterConversion;
    if (const auto* const cancellation = table.find_opposite_cancellation(row);
        cancellation != nullptr && is_converted(trade) && may_be_live) {
      throw InputError(fmt::format(
          "line {} of {} may cancel {}, but a CSV row of the opposite side has that identifier too; convert the CSV "
          "files in one command",
          cancellation->line, table.get_files()[cancellation->csv_file_index].name, describe_row(trade)));
    }
  });
}

// 0 if it is unknown.
std::uint64_t get_id_column_hash(const IdentifiedRow& row, const CsvFile& file) {
  return file
      .id_column_hashes[get_id_column_slot(row.id_kind == IdentifierLog::Kind::kExecutionId, row.has_fallback_id)];
}

// For two rows with equal values. RecentEvents does the same for CSV files.
void check_id_columns(const Reading& earlier, const Reading& later) {
  const std::uint64_t earlier_hash = get_id_column_hash(*earlier.row, *earlier.file);
  const std::uint64_t later_hash = get_id_column_hash(*later.row, *later.file);
  const bool have_other_columns = earlier.row->id_kind != later.row->id_kind ||
                                  (earlier_hash != 0 && later_hash != 0 && earlier_hash != later_hash);
  if (have_other_columns && (is_converted(earlier) || is_converted(later)) &&
      !were_converted_together(earlier, later) && may_be_same_time(earlier.time, later.time)) {
    throw InputError(fmt::format(
        "{} has the values of {}, whose identifier is in a column with another name; remove it if it repeats that row, "
        "and otherwise omit --duplicates skip, or give the two columns one name",
        describe_row(later), describe_row(earlier)));
  }
}

void check_pair(const Reading& left, const Reading& right, KeyKind key_kind, std::uint64_t max_distance) {
  const auto& [earlier, later] = std::ranges::minmax(left, right, {}, get_position);
  if (key_kind == KeyKind::kValues) {
    check_id_columns(earlier, later);
    return;
  }
  const bool has_converted_row = is_converted(earlier) || is_converted(later);
  const bool is_recent = !has_converted_row && later.row->row_index - earlier.row->row_index <= max_distance;
  if (were_converted_together(earlier, later) || !have_same_numbering(earlier, later) ||
      (is_recent && earlier.file == later.file) || !may_be_same_trade(earlier, later, key_kind)) {
    return;
  }
  if (!has_converted_row) {
    throw InputError(fmt::format(
        "{} has the identifier of {}{}; remove the rows that repeat a trade, or pass --duplicates keep if they are two "
        "trades",
        describe_row(later), describe_row(earlier), earlier.file == later.file ? "" : ", so the files may overlap"));
  }
  if (have_same_values(*earlier.row, *later.row)) {
    const bool has_dates = earlier.local_time.day != 0 && later.local_time.day != 0;
    throw InputError(fmt::format(
        "{} has the identifier{} of {}, so the files may overlap; convert their CSV files in one command "
        "with --duplicates skip, remove the row, or pass --duplicates keep if the event applies twice",
        describe_row(later), has_dates ? ", the values and the date" : " and the values", describe_row(earlier)));
  }
  throw InputError(
      fmt::format("{} has the identifier of {} with other values, so the files may overlap; remove the earlier row if "
                  "the later one corrects it, or pass --duplicates keep if they are two trades",
                  describe_row(later), describe_row(earlier)));
}

// The readings are those of the rows with one key.
void mark_case_variants(std::vector<Reading>& readings) {
  const auto get_case_mask = [](const Reading& reading) { return reading.row->id.case_mask; };
  if (std::ranges::adjacent_find(readings, std::not_equal_to(), get_case_mask) == readings.end()) {
    return;
  }
  std::unordered_map<const CsvFile*, std::set<std::uint32_t>> case_masks;
  for (const Reading& reading : readings) {
    case_masks[reading.file].insert(get_case_mask(reading));
  }
  for (Reading& reading : readings) {
    reading.has_case_variant = case_masks[reading.file].size() > 1;
  }
}

// The readings are those of the rows with one key. In time order, each is compared with the latest one of every class
// of rows that may_be_same_trade distinguishes, so the work is linear for a given number of files.
void check_readings(std::vector<Reading>& readings, KeyKind key_kind, std::uint64_t max_distance) {
  constexpr int kMaxZoneDayCount = 2;  // Between the local days of one time.
  const auto get_class = [](const Reading* reading) {
    const IdentifiedRow& row = *reading->row;
    return std::tuple(row.csv_file_index, row.id_kind, row.has_fallback_id, row.id.case_mask, row.lost_digit_count,
                      row.state, reading->date_orders, reading->time.scale, reading->time.is_whole_day);
  };
  std::ranges::sort(readings, {}, [](const Reading& reading) {
    return std::tuple(reading.local_time.day != 0, reading.local_time.day, reading.local_time.rest,
                      reading.row->csv_file_index, reading.row->line);
  });
  mark_case_variants(readings);
  std::vector<const Reading*> latest_readings;
  for (const Reading& reading : readings) {
    for (const Reading* const other : latest_readings) {
      check_pair(*other, reading, key_kind, max_distance);
    }
    std::erase_if(latest_readings, [&](const Reading* other) {
      return get_class(other) == get_class(&reading) ||
             (other->local_time.day != 0 && other->local_time.day + kMaxZoneDayCount < reading.local_time.day);
    });
    latest_readings.push_back(&reading);
  }
}

// Files that are declared to overlap may have one trade with unrelated identifiers.
bool needs_comparison_by_values(const IdentifierTable& table, DuplicatePolicy policy) {
  return policy == DuplicatePolicy::kSkip && table.has_mixed_id_columns();
}

// With DuplicatePolicy::kKeep, only check_cancelled_csv_rows needs the rows with one identifier.
bool needs_comparison_by_ids(const IdentifierTable& table, DuplicatePolicy policy) {
  return policy != DuplicatePolicy::kKeep || table.has_converted_file_before_cancellation();
}

void visit_entries(const IdentifierTable& table, DuplicatePolicy policy,
                   const std::function<void(const Entry&)>& visit_entry) {
  const bool compares_values = needs_comparison_by_values(table, policy);
  table.visit_rows([&](const IdentifiedRow& row) {
    if (compares_values && row.state != State::kUnlinkedCancellation &&
        row.id_kind != IdentifierLog::Kind::kTradeIdBesideExecutionId) {
      IdentifiedRow reduced = row;
      reduced.id = {};
      visit_entry(make_entry(reduced, KeyKind::kValues, 0));
    }
    const bool may_be_irregular = table.has_id_of_irregular_row(row);
    if (may_be_irregular && table.has_unlinked_cancellations()) {
      IdentifiedRow reduced = row;  // As a cancellation, which may have any side, refers to it.
      reduced.id = {row.id.value};
      reduced.quantity = std::abs(row.quantity);
      visit_entry(make_entry(reduced, KeyKind::kExactIdAndMagnitudes, row.id.value));
    }
    if (!needs_comparison_by_ids(table, policy) || row.state == State::kUnlinkedCancellation ||
        !(may_be_irregular || table.may_share_identifiers())) {
      return;
    }
    const std::uint64_t id_hash = row.id.value ^ row.id.case_mask;
    if (row.is_id_unique) {
      visit_entry(make_entry(row, KeyKind::kId, id_hash));
    }
    if (table.has_nonunique_ids()) {
      visit_entry(make_entry(row, KeyKind::kIdAndValues, id_hash));
    }
    for (const std::uint8_t digit_count : table.get_lost_digit_counts()) {
      if (row.lost_digit_count == 0 || row.lost_digit_count == digit_count) {
        visit_entry(make_entry(row, KeyKind::kRoundedIdAndValues, hash_rounded_id(id_hash, digit_count)));
      }
    }
  });
}

// Two entries with one key and one class need no comparison: neither is the cancellation that the key is for, or the
// key has no identifier and they have one column, or an earlier conversion has compared them, or IdentifierLog has.
std::uint64_t hash_comparison_class(const Entry& entry, std::uint64_t entry_index, const CsvFile& file) {
  const auto hash_values = [](auto... values) { return hash_object(std::array{static_cast<std::int64_t>(values)...}); };
  const IdentifiedRow& row = entry.row;
  if (entry.key_kind == KeyKind::kExactIdAndMagnitudes && row.state != State::kUnlinkedCancellation) {
    return 0;
  }
  if (entry.key_kind == KeyKind::kValues) {
    return hash_values(4, row.id_kind, get_id_column_hash(row, file));
  }
  if (!file.converted_name.empty()) {
    return hash_values(1, file.input_index);
  }
  if (row.state != State::kLive) {
    return hash_values(2, entry_index);
  }
  const auto [scale, has_one_reading, zone_minutes] = get_time_form(row.time);
  return hash_values(3, row.csv_file_index, scale, has_one_reading, zone_minutes, has_own_date(row.time),
                     row.time.is_whole_day, row.is_id_unique, row.lost_digit_count);
}

// Returns for each entry whether its key occurs in several classes, or an empty vector if no key does.
std::vector<bool> select_entries(const IdentifierTable& table, DuplicatePolicy policy) {
  struct Summary {
    std::uint64_t hash = 0;
    std::uint64_t class_hash = 0;
    std::uint64_t entry_index = 0;
  };
  struct KeyClasses {
    std::uint64_t first_hash = 0;
    bool are_mixed = false;
  };
  HashPartitions<Summary> summaries;
  std::uint64_t entry_count = 0;
  visit_entries(table, policy, [&](const Entry& entry) {
    const CsvFile& file = table.get_files()[entry.row.csv_file_index];
    summaries.add_entry({entry.hash, hash_comparison_class(entry, entry_count, file), entry_count});
    ++entry_count;
  });
  std::vector<bool> is_selected;
  for (std::size_t index = 0; index < summaries.get_partition_count(); ++index) {
    std::unordered_map<std::uint64_t, KeyClasses> classes_by_key;
    summaries.visit_partition(index, [&](const Summary& summary) {
      KeyClasses& classes = classes_by_key.try_emplace(summary.hash, KeyClasses{summary.class_hash}).first->second;
      classes.are_mixed = classes.are_mixed || classes.first_hash != summary.class_hash;
    });
    summaries.visit_partition(index, [&](const Summary& summary) {
      if (classes_by_key.at(summary.hash).are_mixed) {
        is_selected.resize(entry_count);
        is_selected[summary.entry_index] = true;
      }
    });
  }
  return is_selected;
}

HashPartitions<Entry> partition_rows(const IdentifierTable& table, DuplicatePolicy policy) {
  HashPartitions<Entry> partitions;
  if (const std::vector<bool> is_selected = select_entries(table, policy); !is_selected.empty()) {
    std::uint64_t entry_index = 0;
    visit_entries(table, policy, [&](const Entry& entry) {
      if (is_selected[entry_index++]) {
        partitions.add_entry(entry);
      }
    });
  }
  return partitions;
}

}  // namespace

void check_no_shared_trade(const IdentifierTable& table, std::uint64_t max_distance, DuplicatePolicy policy) {
  check_opposite_cancellations(table);
  const std::vector<CsvFile>& files = table.get_files();
  if ((!needs_comparison_by_ids(table, policy) || !table.may_share_identifiers()) &&
      !table.may_repeat_irregular_row() && !needs_comparison_by_values(table, policy)) {
    return;
  }
  const HashPartitions<Entry> partitions = partition_rows(table, policy);
  std::vector<Entry> entries;
  std::vector<Reading> readings;
  for (std::size_t index = 0; index < partitions.get_partition_count(); ++index) {
    partitions.read_partition(index, entries);
    std::ranges::sort(entries, {}, &Entry::get_key);
    for (auto begin = entries.begin(), end = begin; begin != entries.end(); begin = end) {
      end = std::find_if(begin, entries.end(), [&](const Entry& entry) { return entry.get_key() != begin->get_key(); });
      readings.clear();
      if (begin->key_kind == KeyKind::kExactIdAndMagnitudes) {
        std::transform(begin, end, std::back_inserter(readings), [&](const Entry& entry) {
          return Reading{&entry.row, &files[entry.row.csv_file_index], entry.row.time};
        });
        check_cancellations(readings, max_distance);
        continue;
      }
      for (auto entry = begin; entry != end && end - begin > 1; ++entry) {
        append_readings(entry->row, files[entry->row.csv_file_index], readings);
      }
      if (begin->key_kind != KeyKind::kValues) {
        check_cancelled_csv_rows(table, readings, begin->key_kind);
      }
      if (policy != DuplicatePolicy::kKeep) {
        check_readings(readings, begin->key_kind, max_distance);
      }
    }
  }
}

}  // namespace rankscan::replay
