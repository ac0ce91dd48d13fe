#include "replay/input/csv/book_event_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <iterator>
#include <utility>

#include "replay/hash.hpp"
#include "replay/input/csv/book_properties.hpp"
#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/row_time.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

// Two brokers may book one split or dividend some days apart.
constexpr int kMinDayCount = 14;

std::uint64_t hash_values(const Event& event, std::int64_t quantity) {
  return hash_object(
      std::array<std::int64_t, 4>{quantity, event.price, event.book, static_cast<std::int64_t>(event.kind)});
}

std::string quote_account(std::string_view account) {
  std::string text(account);
  std::ranges::replace(text, '\n', ' ');
  return text == "-" ? "a row without an account" : quote_value(text);
}

void check_same_account(std::string_view earlier_account, std::string_view later_account, std::uint64_t line) {
  if (hash_owner(earlier_account) != hash_owner(later_account)) {
    throw InputError(fmt::format(
        "line {}: both {} and {} have this event, but it applies to their netted position; pass --account-column in "
        "place of --ignore-column, or list each such event once, in time order and without an account",
        line, quote_account(earlier_account), quote_account(later_account)));
  }
}

// Returns a key for each day within `day_radius` of each reading of the date. The key without a day finds a time in
// another zone or notation.
std::vector<std::uint64_t> make_keys(std::uint64_t hash, const RowTime& time, int day_radius) {
  std::vector<std::int64_t> days{split_time(time).day};
  for (const double value : time.values) {
    RowTime reading = time;
    reading.values.fill(value);
    if (std::isfinite(value) && std::ranges::count(days, split_time(reading).day) == 0) {
      days.push_back(split_time(reading).day);
    }
  }
  std::vector<std::uint64_t> keys{hash};
  for (const std::int64_t day : days) {
    for (int offset = -day_radius; offset <= day_radius; ++offset) {
      keys.push_back(hash_object(day + offset, hash));
    }
  }
  return keys;
}

}  // namespace

bool BookEventLog::Table::has_valid_indices() const {
  return std::ranges::all_of(rows, [&](const Row& row) { return row.csv_file_index < csv_file_names.size(); });
}

BookEventLog::Table BookEventLog::take_table(bool is_reversed) {
  std::ranges::move(last_rows_, std::back_inserter(table_.rows));
  if (is_reversed) {
    std::ranges::reverse(table_.rows);
    for (Row& row : table_.rows) {
      row.event_index = event_count_ - 1 - row.event_index;
    }
  }
  return std::move(table_);
}

void BookEventLog::begin_converted_file(Table table) {
  ++file_count_;
  is_converted_file_ = true;
  lacks_distant_rows_ = table.rows.size() == 2 * RecentEvents::kMaxDistance;
  pending_rows_ = std::move(table.rows);
  for (Row& row : pending_rows_) {
    row.event_index += event_count_;
    row.csv_file_index += static_cast<std::uint32_t>(table_.csv_file_names.size());
  }
  std::ranges::move(table.csv_file_names, std::back_inserter(table_.csv_file_names));
}

void BookEventLog::begin_file(std::string file_name, std::span<const std::string> id_column_names) {
  ++file_count_;
  is_converted_file_ = false;
  lacks_distant_rows_ = false;
  table_.csv_file_names.push_back(std::move(file_name));
  id_columns_.resize(id_column_names.size());
  std::ranges::transform(id_column_names, id_columns_.begin(), normalize_name);
}

template <typename Source, typename Check>
void BookEventLog::check_entries(std::uint64_t hash, const Entry& entry, Source Entry::*source, int day_radius,
                                 const Check& check_entry) const {
  for (const std::uint64_t key : make_keys(hash, entry.time, day_radius)) {
    const auto& entries = newer_entries_.contains(key) ? newer_entries_ : older_entries_;
    if (const auto match = entries.find(key); match != entries.end()) {
      for (const Entry& earlier : match->second) {
        if (earlier.is_used && earlier.*source != entry.*source) {
          check_entry(earlier);
        }
      }
    }
  }
}

template <typename Source>
void BookEventLog::add_entry(std::uint64_t hash, const Entry& entry, Source Entry::*source) {
  for (const std::uint64_t key : make_keys(hash, entry.time, 0)) {
    const auto [match, is_new] = newer_entries_.try_emplace(key);
    EntryPair& entries = match->second;
    if (is_new && older_entries_.contains(key)) {
      entries = older_entries_.at(key);
    }
    if (entries[0].*source != entry.*source) {
      entries[1] = entries[0];
    }
    entries[0] = entry;
  }
}

void BookEventLog::add_events(std::span<const Event> events) {
  for (const Event& event : events) {
    if (event.kind == EventKind::kTrade) {
      if (!close_outs_.empty()) {
        close_outs_.erase(event.book);
      }
      continue;
    }
    if (!pending_rows_.empty() && pending_rows_.front().event_index == event_count_) {
      const Row& row = pending_rows_.front();
      try {
        add_row(event, row);
      } catch (const InputError& error) {
        throw InputError(fmt::format("converted from {}: {}", table_.csv_file_names[row.csv_file_index], error.what()));
      }
      pending_rows_.pop_front();
    } else if (compares_files_ && !lacks_distant_rows_) {
      check_event(event, {});
    }
    ++event_count_;
  }
}

void BookEventLog::check_row(const Event& event, const RowDetails& details) {
  if (event.kind == EventKind::kTrade || event.kind == EventKind::kFeeSettlement ||
      (details.netted_account.empty() && (event.kind == EventKind::kCloseOut || !has_own_date(details.time)))) {
    add_events({&event, 1});
    return;
  }
  add_row(event, {event_count_++, details.line, static_cast<std::uint32_t>(table_.csv_file_names.size() - 1),
                  details.time, details.id_hash == 0 ? "" : id_columns_.at(details.id_source.column_index),
                  details.id_hash ^ details.id_source.case_mask, details.netted_account});
}

void BookEventLog::add_row(const Event& event, const Row& row) {
  (table_.rows.size() < RecentEvents::kMaxDistance ? table_.rows : last_rows_).push_back(row);
  if (last_rows_.size() > RecentEvents::kMaxDistance) {
    last_rows_.pop_front();
  }
  check_event(event, row);
}

void BookEventLog::check_event(const Event& event, const Row& row) {
  const Entry entry{row, file_count_ - 1, event.price, is_converted_file_, true};
  if (event.kind == EventKind::kCloseOut) {
    check_close_out(event.book, entry);
    return;
  }
  const std::size_t key_count = newer_entries_.size();
  if (!entry.account.empty() && (event.kind == EventKind::kSplit || pays_for_position(event))) {
    check_accounts(event, entry);
  }
  if (compares_files_ && has_own_date(entry.time)) {
    check_files(event, entry);
  }
  if (compares_files_ &&
      (event.kind == EventKind::kSplit || (event.kind == EventKind::kDividend && event.quantity == 0))) {
    check_unnetted_files(event, entry);
  }
  newer_row_count_ += newer_entries_.size() > key_count ? 1 : 0;
  if (newer_row_count_ == RecentEvents::kMaxDistance) {
    older_entries_ = std::exchange(newer_entries_, {});
    newer_row_count_ = 0;
  }
}

void BookEventLog::check_files(const Event& event, const Entry& entry) {
  const auto hash_event = [&](std::int64_t quantity) { return hash_values(event, quantity); };
  const auto check_entry = [&](const Entry& earlier) {
    // Only identifiers of one column show that two events differ.
    if ((entry.id_column.empty() || earlier.id_column != entry.id_column || earlier.id_hash == entry.id_hash) &&
        may_be_same_time(earlier.time, entry.time)) {
      throw InputError(fmt::format(
          "line {}: the row has the event and the date of line {} ({}), so the files may overlap; remove the rows that "
          "repeat that file, or pass --duplicates keep if the event applies twice",
          entry.line, earlier.line, table_.csv_file_names[earlier.csv_file_index]));
    }
  };
  check_entries(hash_event(event.quantity), entry, &Entry::file_index, 0, check_entry);
  add_entry(hash_event(event.quantity), entry, &Entry::file_index);
  if (event.kind != EventKind::kDividend) {
    return;
  }
  // A dividend for the whole position may equal one with any quantity.
  const std::uint64_t any_quantity_hash = hash_object(hash_event(0));
  check_entries(event.quantity == 0 ? any_quantity_hash : hash_event(0), entry, &Entry::file_index, 0, check_entry);
  if (event.quantity != 0) {
    add_entry(any_quantity_hash, entry, &Entry::file_index);
  }
}

// If only one of two files was read with --ignore-column, the rows of the other have no netted account. An equal event
// in them is that of the book's owner, if they name one.
void BookEventLog::check_unnetted_files(const Event& event, const Entry& entry) {
  const auto check_entry = [&](const Entry& earlier) {
    const Entry& netted = entry.account.empty() ? earlier : entry;
    const Entry& other = entry.account.empty() ? entry : earlier;
    if (netted.account.empty() || netted.account == "-" || !other.account.empty() ||
        !(netted.is_converted || other.is_converted) ||
        hash_owner(netted.account) == symbols_.get_properties()[event.book].owner_hash ||
        (has_own_date(netted.time) && has_own_date(other.time) &&
         get_least_distance(netted.time, other.time) >= kMinDayCount * kSecondsPerDay)) {
      return;
    }
    throw InputError(
        fmt::format("{} of {} has the {} of {} in line {} ({}), but it applies to their netted position; list each "
                    "such event once, "
                    "convert all files with --account-column, or pass --duplicates keep if the event applies twice",
                    other.line == 0 ? "a row without a date" : fmt::format("line {}", other.line),
                    other.line == 0 ? "another file" : table_.csv_file_names[other.csv_file_index],
                    event.kind == EventKind::kSplit ? "split" : "dividend", quote_account(netted.account), netted.line,
                    table_.csv_file_names[netted.csv_file_index]));
  };
  const std::uint64_t dated_hash = hash_values(event, event.quantity);  // check_files() adds those entries.
  const std::uint64_t undated_hash = hash_object(std::array{dated_hash, dated_hash});
  has_netted_rows_ = has_netted_rows_ || !entry.account.empty();
  if (has_netted_rows_) {
    check_entries(dated_hash, entry, &Entry::file_index, kMinDayCount, check_entry);
    check_entries(undated_hash, entry, &Entry::file_index, 0, check_entry);
  }
  if (!has_own_date(entry.time)) {
    add_entry(undated_hash, entry, &Entry::file_index);
  }
}

void BookEventLog::check_accounts(const Event& event, const Entry& entry) {
  const bool is_daily = event.kind == EventKind::kFinancing;
  const double min_distance = kSecondsPerDay * (is_daily ? 0.75 : kMinDayCount);
  const std::uint64_t hash = hash_object(std::array{event.book, static_cast<std::uint32_t>(event.kind)});
  check_entries<std::string>(hash, entry, &Entry::account, is_daily ? 1 : kMinDayCount, [&](const Entry& earlier) {
    const double distance = get_least_distance(earlier.time, entry.time);
    if (!has_own_date(entry.time) || std::isinf(distance) || distance < min_distance ||
        split_time(earlier.time).day == split_time(entry.time).day || may_be_same_time(earlier.time, entry.time)) {
      check_same_account(earlier.account, entry.account, entry.line);
    }
  });
  add_entry<std::string>(hash, entry, &Entry::account);
}

// The first close-out closes the positions of all netted accounts at its price.
void BookEventLog::check_close_out(std::uint32_t book, const Entry& entry) {
  if (entry.account.empty()) {
    return;
  }
  if (const Entry& first = close_outs_.try_emplace(book, entry).first->second; first.price != entry.price) {
    check_same_account(first.account, entry.account, entry.line);
  }
}

}  // namespace rankscan::replay
