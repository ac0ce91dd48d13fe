#include "replay/input/csv/identifier_log.hpp"

#include <algorithm>
#include <tuple>

namespace rankscan::replay {

void IdentifierLog::add_entry(const Entry& entry) {
  has_kind_[static_cast<std::size_t>(entry.kind)] = true;
  partitions_.add_entry(entry);
}

bool IdentifierLog::may_have_other_spellings() const {
  const auto has_kind = [&](Kind kind) { return has_kind_[static_cast<std::size_t>(kind)]; };
  const auto first_file = std::ranges::find_if(files_, [](const FileTraits& file) { return file.letter_cases != 0; });
  return (has_kind(Kind::kTradeId) &&
          (has_kind(Kind::kTradeIdBesideExecutionId) || has_kind(Kind::kTradeIdWithoutExecutionId))) ||
         std::any_of(first_file, files_.end(), [&](const FileTraits& file) {
           return file.letter_cases != 0 && file.letter_cases != first_file->letter_cases;
         });
}

// The entries have equal hashes.
bool IdentifierLog::is_repetition(const Entry& left, const Entry& right, bool may_have_equal_ids) const {
  const auto& [first, second] = std::ranges::minmax(left, right, {}, [](const Entry& entry) { return entry.kind; });
  const FileTraits& first_file = files_[first.file_index];
  const FileTraits& second_file = files_[second.file_index];
  if (first.kind > Kind::kTradeId) {  // The executions of one trade share its identifier.
    return first.kind != second.kind && first.tag == second.tag;
  }
  if (second.kind > Kind::kTradeId) {
    return first.kind == Kind::kTradeId && !first_file.has_both_id_columns;
  }
  if (first.kind != second.kind && (first_file.has_both_id_columns || second_file.has_both_id_columns)) {
    return false;
  }
  // A system whose identifiers are case-sensitive has both letter cases in each file.
  return first.tag == second.tag ? may_have_equal_ids : first_file.letter_cases != second_file.letter_cases;
}

std::optional<std::pair<IdentifierLog::Entry, IdentifierLog::Entry>> IdentifierLog::find_repetition(
    bool may_have_equal_ids) const {
  if (!may_have_equal_ids && !may_have_other_spellings()) {
    return std::nullopt;
  }
  const auto get_location = [](const Entry& entry) { return std::pair(entry.file_index, std::uint64_t{entry.line}); };
  std::vector<Entry> entries;
  for (std::size_t index = 0; index < partitions_.get_partition_count(); ++index) {
    partitions_.read_partition(index, entries);
    std::ranges::sort(entries, {}, [&](const Entry& entry) {
      return std::tuple(entry.hash, entry.second_hash, std::uint64_t{entry.tag}, get_location(entry));
    });
    std::array<const Entry*, kKindCount> latest_entries{};
    for (const Entry& entry : entries) {
      for (const Entry* const other : latest_entries) {
        if (other != nullptr && other->hash == entry.hash && other->second_hash == entry.second_hash &&
            is_repetition(*other, entry, may_have_equal_ids)) {
          return get_location(*other) < get_location(entry) ? std::pair(*other, entry) : std::pair(entry, *other);
        }
      }
      latest_entries[static_cast<std::size_t>(entry.kind)] = &entry;
    }
  }
  return std::nullopt;
}

}  // namespace rankscan::replay
