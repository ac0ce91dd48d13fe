#include "replay/input/repeated_files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <filesystem>
#include <set>
#include <utility>

#include "replay/hash.hpp"
#include "replay/input/csv/row_time.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// 0 means no identifier.
std::uint64_t select_least_hash(std::uint64_t left, std::uint64_t right) {
  return left == 0 || (right != 0 && right < left) ? right : left;
}

std::string describe_file(const RepeatedFileChecker::FileSignature& file) {
  return file.converted_name.empty() ? file.name : fmt::format("{} (converted to {})", file.name, file.converted_name);
}

}  // namespace

void check_distinct_paths(const std::vector<std::string>& paths) {
  std::set<std::filesystem::path> canonical_paths;
  for (const std::string& path : paths) {
    std::error_code error;  // A pipe has no canonical path, and the reader reports a missing file.
    std::filesystem::path canonical_path = std::filesystem::canonical(path, error);
    if (!error && !canonical_paths.insert(std::move(canonical_path)).second) {
      throw InputError(
          fmt::format("{} is given twice, so its events would be applied twice; give each file once", path));
    }
  }
}

void RepeatedFileChecker::hash_events(std::span<const Event> events, int count) {
  current_file_.row_count += events.size();
  while (book_hashes_.size() < book_names_.size()) {
    book_hashes_.push_back(hash_bytes(std::as_bytes(std::span(book_names_[book_hashes_.size()]))));
  }
  for (const Event& event : events) {
    const std::uint64_t seed = book_hashes_[event.book] + static_cast<std::uint64_t>(event.kind);
    current_file_.event_hash +=
        static_cast<std::uint64_t>(count) * hash_object(std::array{event.quantity, event.price}, hash_object(seed));
  }
}

void RepeatedFileChecker::add_details(const RowTime& time, std::uint64_t id_hash) {
  RowTime& earliest_time = current_file_.earliest_time;
  if (earliest_time.scale == RowTime::Scale::kNone) {
    earliest_time = time;
  }
  for (std::size_t order = 0; is_enabled_ && order < kDateOrderCount && time.scale == earliest_time.scale; ++order) {
    earliest_time.values[order] = std::fmin(earliest_time.values[order], time.values[order]);
  }
  current_file_.least_id_hash = select_least_hash(current_file_.least_id_hash, id_hash);
}

void RepeatedFileChecker::finish_file(const std::string& name, std::uint64_t total_skipped_count) {
  FileSignature file = std::exchange(current_file_, {});
  const std::uint64_t skipped_count = total_skipped_count - std::exchange(total_skipped_count_, total_skipped_count);
  std::vector<FileSignature> signatures = std::exchange(parts_, {});
  for (FileSignature& part : signatures) {
    part.converted_name = name;
  }
  if (file.event_hash != 0) {
    file.name = name;
    signatures.insert(signatures.begin(), file);
  }
  if (is_enabled_ && !keeps_duplicates_ && skipped_count < file.row_count) {
    std::ranges::for_each(signatures, [&](const FileSignature& signature) { check_signature(signature); });
  }
  for (const FileSignature& signature : signatures) {
    earlier_files_.emplace(signature.event_hash, signature);
  }
}

std::vector<RepeatedFileChecker::FileSignature> RepeatedFileChecker::list_signatures() const {
  std::vector<FileSignature> signatures(earlier_files_.size());
  std::ranges::transform(earlier_files_, signatures.begin(), [](const auto& entry) { return entry.second; });
  return signatures;
}

void RepeatedFileChecker::check_signature(const FileSignature& file) const {
  for (auto [entry, end] = earlier_files_.equal_range(file.event_hash); entry != end; ++entry) {
    const FileSignature& earlier = entry->second;
    // A part of version 6 has no column, and is compared as that version did.
    const bool have_same_column =
        file.id_column_hash == earlier.id_column_hash || file.id_column_hash == 0 || earlier.id_column_hash == 0;
    const bool has_other_id = file.least_id_hash != 0 && earlier.least_id_hash != 0 &&
                              file.least_id_hash != earlier.least_id_hash && have_same_column;
    // One equal event is too little evidence that a copy has replaced the seconds by zeros.
    const bool has_other_second = file.row_count == 1 && file.earliest_time.has_seconds &&
                                  earlier.earliest_time.has_seconds &&
                                  file.earliest_time.scale == earlier.earliest_time.scale &&
                                  get_least_distance(file.earliest_time, earlier.earliest_time) >= 1;
    if (!has_other_id && !has_other_second && may_be_same_time(file.earliest_time, earlier.earliest_time)) {
      throw InputError(
          fmt::format("{} has the same events as {}, so they would be applied twice; give only one of these files, or "
                      "pass --duplicates keep if both apply",
                      describe_file(file), describe_file(earlier)));
    }
  }
}

}  // namespace rankscan::replay
