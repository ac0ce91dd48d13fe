#include "replay/input/repeated_files.hpp"

#include <fmt/format.h>

#include <array>
#include <filesystem>
#include <set>
#include <utility>

#include "replay/hash.hpp"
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

void RepeatedFileChecker::hash_events(std::span<const Event> events, const RowTime& time, std::uint64_t id_hash) {
  if (current_file_.event_count == 0) {
    current_file_.first_time = time;
    current_file_.first_id_hash = id_hash;
  }
  for (const Event& event : events) {
    const std::uint64_t seed =
        (current_file_.event_count++ * kMaxBookCount + event.book) * 8 + static_cast<std::uint64_t>(event.kind);
    current_file_.event_hash += hash_object(std::array{event.quantity, event.price}, hash_object(seed));
  }
}

void RepeatedFileChecker::finish_file(const std::string& name) {
  FileSignature file = std::exchange(current_file_, {});
  if (file.event_count == 0) {
    return;
  }
  for (auto [entry, end] = earlier_files_.equal_range(file.event_hash); entry != end; ++entry) {
    const FileSignature& earlier = entry->second;
    const bool has_other_time = file.first_time.scale == earlier.first_time.scale &&
                                hash_object(file.first_time.values) != hash_object(earlier.first_time.values);
    const bool has_other_id =
        file.first_id_hash != 0 && earlier.first_id_hash != 0 && file.first_id_hash != earlier.first_id_hash;
    if (!has_other_time && !has_other_id) {
      throw InputError(
          fmt::format("{} has the same events as {}, so they would be applied twice; give only one of these files",
                      name, earlier.name));
    }
  }
  file.name = name;
  earlier_files_.emplace(file.event_hash, file);
}

}  // namespace rankscan::replay
