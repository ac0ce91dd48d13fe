#include "replay/input/repeated_files.hpp"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <filesystem>
#include <set>
#include <utility>

#include "replay/hash.hpp"
#include "replay/input/csv/row_time.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {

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
  for (const Event& event : events) {
    const std::uint64_t seed = std::uint64_t{event.book} * 8 + static_cast<std::uint64_t>(event.kind);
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
  if (id_hash != 0 && (current_file_.least_id_hash == 0 || id_hash < current_file_.least_id_hash)) {
    current_file_.least_id_hash = id_hash;
  }
}

void RepeatedFileChecker::finish_file(const std::string& name, std::uint64_t total_skipped_count) {
  FileSignature file = std::exchange(current_file_, {});
  const std::uint64_t skipped_count = total_skipped_count - std::exchange(total_skipped_count_, total_skipped_count);
  if (file.event_hash == 0) {
    return;
  }
  for (auto [entry, end] = earlier_files_.equal_range(file.event_hash); entry != end; ++entry) {
    const FileSignature& earlier = entry->second;
    const bool has_other_id =
        file.least_id_hash != 0 && earlier.least_id_hash != 0 && file.least_id_hash != earlier.least_id_hash;
    // One equal event is too little evidence that a copy has replaced the seconds by zeros.
    const bool has_other_second = file.row_count == 1 && file.earliest_time.has_seconds &&
                                  earlier.earliest_time.has_seconds &&
                                  file.earliest_time.scale == earlier.earliest_time.scale &&
                                  get_least_distance(file.earliest_time, earlier.earliest_time) >= 1;
    if (skipped_count < file.row_count && !has_other_id && !has_other_second &&
        may_be_same_time(file.earliest_time, earlier.earliest_time)) {
      throw InputError(
          fmt::format("{} has the same events as {}, so they would be applied twice; give only one of these files",
                      name, earlier.name));
    }
  }
  file.name = name;
  earlier_files_.emplace(file.event_hash, file);
}

}  // namespace rankscan::replay
