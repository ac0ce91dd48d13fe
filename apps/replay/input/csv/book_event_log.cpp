#include "replay/input/csv/book_event_log.hpp"

#include <fmt/format.h>

#include <array>
#include <cmath>

#include "replay/hash.hpp"
#include "replay/input/csv/book_properties.hpp"
#include "replay/input/csv/row_time.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

void check_same_account(std::string_view earlier_account, std::string_view account, std::uint64_t line) {
  if (hash_owner(earlier_account) != hash_owner(account)) {
    throw InputError(fmt::format(
        "line {}: both {} and {} have this event, but it applies to their netted position; pass --account-column in "
        "place of --ignore-column, or list each such event once, in time order and without an account",
        line, quote_value(earlier_account), quote_value(account)));
  }
}

}  // namespace

template <typename Source, typename Check>
void BookEventLog::add_entry(std::uint64_t hash, const Entry& entry, Source Entry::*source, const Check& check_entry) {
  // The key without the day finds a time in another zone or notation.
  for (const std::uint64_t key : {hash, hash_object(split_time(entry.time).day, hash)}) {
    const auto [match, is_new] = newer_entries_.try_emplace(key);
    EntryPair& entries = match->second;
    if (is_new && older_entries_.contains(key)) {
      entries = older_entries_.at(key);
    }
    for (const Entry& earlier : entries) {
      if (earlier.line != 0 && earlier.*source != entry.*source) {
        check_entry(earlier);
      }
    }
    if (entries[0].*source != entry.*source) {
      entries[1] = entries[0];
    }
    entries[0] = entry;
  }
}

void BookEventLog::check_row(const Event& event, const RowDetails& details) {
  if (event.kind == EventKind::kTrade && !close_outs_.empty()) {
    close_outs_.erase(event.book);
  }
  if (event.kind == EventKind::kTrade || event.kind == EventKind::kFeeSettlement) {
    return;
  }
  const Entry entry{details.time,         file_names_.size() - 1, details.line,
                    details.id_hash != 0, details.netted_account, event.price};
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
  newer_row_count_ += newer_entries_.size() > key_count ? 1 : 0;
  if (newer_row_count_ == RecentEvents::kMaxDistance) {
    older_entries_ = std::exchange(newer_entries_, {});
    newer_row_count_ = 0;
  }
}

void BookEventLog::check_files(const Event& event, const Entry& entry) {
  const std::uint64_t hash = hash_object(
      std::array<std::int64_t, 4>{event.quantity, event.price, event.book, static_cast<std::int64_t>(event.kind)});
  add_entry(hash, entry, &Entry::file_index, [&](const Entry& earlier) {
    if (!(earlier.has_identifier && entry.has_identifier) && may_be_same_time(earlier.time, entry.time)) {
      throw InputError(fmt::format(
          "line {}: the row has the event and the date of line {} ({}), so the files may overlap; remove the rows that "
          "repeat that file, or pass --duplicates keep if the event applies twice",
          entry.line, earlier.line, file_names_[earlier.file_index]));
    }
  });
}

// Two brokers may book one split or dividend some days apart. Financing is daily.
void BookEventLog::check_accounts(const Event& event, const Entry& entry) {
  const double min_distance = kSecondsPerDay * (event.kind == EventKind::kFinancing ? 0.75 : 14);
  const std::uint64_t hash = hash_object(std::array{event.book, static_cast<std::uint32_t>(event.kind)});
  add_entry(hash, entry, &Entry::account, [&](const Entry& earlier) {
    const double distance = get_least_distance(earlier.time, entry.time);
    if (!has_own_date(entry.time) || std::isinf(distance) || distance < min_distance ||
        may_be_same_time(earlier.time, entry.time)) {
      check_same_account(earlier.account, entry.account, entry.line);
    }
  });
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
