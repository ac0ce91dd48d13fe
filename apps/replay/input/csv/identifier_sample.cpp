#include "replay/input/csv/identifier_sample.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "replay/hash.hpp"
#include "replay/input/csv/row_time.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// A column may have been renamed, but two columns of one file are numbered independently, and the executions of a
// trade share its identifier.
bool are_comparable(std::uint64_t left_hash, std::uint64_t right_hash) {
  using enum IdentifierSample::Kind;
  const auto [low, high] = std::minmax({left_hash % kKindCount, right_hash % kKindCount});
  return low == kTradeId ? high != kExecutionIdBesideTradeId
                         : low != kTradeIdBesideExecutionId && high != kTradeIdBesideExecutionId;
}

std::pair<std::uint64_t, std::uint32_t> get_key(const IdentifierSample::Entry& entry) {
  return {entry.hash / IdentifierSample::kKindCount, entry.book};
}

std::uint64_t hash_row(const IdentifiedRow& row, bool has_both_id_columns) {
  using enum IdentifierSample::Kind;
  const std::array kinds{has_both_id_columns ? kExecutionIdBesideTradeId : kExecutionId, kTradeId,
                         kTradeIdBesideExecutionId};
  const std::uint64_t key = row.is_id_unique ? row.id.value : make_nonunique_key(row.id, row.get_event(), row.time);
  const std::array<std::int64_t, 5> values{row.id.second_value, split_time(row.time).day,
                                           static_cast<std::int64_t>(row.event_kind), row.quantity, row.price};
  return hash_object(values, hash_object(key)) * kKindCount + kinds.at(static_cast<std::size_t>(row.id_kind));
}

}  // namespace

void IdentifierSample::add_entry(const Entry& entry) {
  if (entry.hash <= max_hash_) {
    entries_.push_back(entry);
  }
  if (entries_.size() == 2 * kMaxEntryCount) {
    check_and_truncate_entries();
  }
}

std::vector<IdentifierSample::Entry> IdentifierSample::take_entries(const IdentifierTable& table) {
  if (entries_.empty()) {
    return {};
  }
  table.visit_rows([&](const IdentifiedRow& row) {
    const IdentifierTable::CsvFile& file = table.get_files()[row.csv_file_index];
    if (row.state == IdentifiedRow::State::kLive || row.state == IdentifiedRow::State::kCancelled ||
        row.state == IdentifiedRow::State::kStoredAsCancelled) {
      add_entry({hash_row(row, file.has_both_id_columns), row.book, file.input_index, row.line});
    }
  });
  check_and_truncate_entries();
  std::erase_if(entries_, [](const Entry& entry) { return entry.line != 0; });
  return std::move(entries_);
}

void IdentifierSample::check_sorted_entries() const {
  const auto describe_entry = [&](const Entry& entry) {
    return fmt::format("{} of {}", entry.line == 0 ? "an event" : fmt::format("line {}", entry.line),
                       file_names_[entry.file_index]);
  };
  // For each kind in CSV files and in converted files, the first entry with the latest key.
  std::array<const Entry*, std::size_t{2} * kKindCount> first_entries{};
  for (const Entry& entry : entries_) {
    for (const Entry* const earlier : first_entries) {
      // check_no_shared_trade compares the rows that have lines.
      if (earlier != nullptr && get_key(*earlier) == get_key(entry) && earlier->file_index != entry.file_index &&
          (earlier->line == 0 || entry.line == 0) && are_comparable(earlier->hash, entry.hash)) {
        throw InputError(fmt::format(
            "{} has the identifier, the values and the date of {}, so the files may overlap; convert their CSV "
            "files in one command with --duplicates skip, or pass --duplicates keep if the event applies twice",
            describe_entry(entry), describe_entry(*earlier)));
      }
    }
    const Entry*& first = first_entries[entry.hash % kKindCount * 2 + (entry.line == 0 ? 1 : 0)];
    if (first == nullptr || get_key(*first) != get_key(entry)) {
      first = &entry;
    }
  }
}

void IdentifierSample::check_and_truncate_entries() {
  std::ranges::sort(entries_, {},
                    [](const Entry& entry) { return std::tuple(get_key(entry), entry.file_index, entry.hash); });
  if (compares_files_) {
    check_sorted_entries();
  }
  if (entries_.size() > kMaxEntryCount) {
    entries_.resize(kMaxEntryCount);
    max_hash_ = entries_.back().hash;
  }
}

}  // namespace rankscan::replay
