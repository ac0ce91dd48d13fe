#include "replay/input/csv/identifier_sample.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {

void IdentifierSample::add_entry(const Entry& entry) {
  if (entry.hash <= max_hash_) {
    entries_.push_back(entry);
  }
  if (entries_.size() == 2 * kMaxEntryCount) {
    check_and_truncate_entries();
  }
}

std::vector<IdentifierSample::Entry> IdentifierSample::take_entries() {
  check_and_truncate_entries();
  return std::move(entries_);
}

void IdentifierSample::check_and_truncate_entries() {
  std::ranges::sort(entries_, {},
                    [](const Entry& entry) { return std::tie(entry.hash, entry.book, entry.file_index); });
  // IdentifierLog compares two CSV files.
  const auto earlier = std::ranges::adjacent_find(entries_, [](const Entry& left, const Entry& right) {
    return left.hash == right.hash && left.book == right.book && left.file_index != right.file_index &&
           (left.line == 0 || right.line == 0);
  });
  if (earlier != entries_.end()) {
    const auto describe_entry = [&](const Entry& entry) {
      return fmt::format("{} of {}", entry.line == 0 ? "an event" : fmt::format("line {}", entry.line),
                         file_names_[entry.file_index]);
    };
    throw InputError(
        fmt::format("{} has the identifier, the values and the date of {}, so the files may overlap; convert their CSV "
                    "files in one command with --duplicates skip, or pass --duplicates keep if the event applies twice",
                    describe_entry(earlier[1]), describe_entry(earlier[0])));
  }
  if (entries_.size() > kMaxEntryCount) {
    entries_.resize(kMaxEntryCount);
    max_hash_ = entries_.back().hash;
  }
}

}  // namespace rankscan::replay
