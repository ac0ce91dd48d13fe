// Finds a file that has the events of an earlier file of the input, in any format.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "replay/input/book_table.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

// Throws InputError if two of `paths` lead to one file or directory.
void check_distinct_paths(const std::vector<std::string>& paths);

// Two files with equal events are distinct only if their first events have different times or identifiers.
class RepeatedFileChecker {
 public:
  // A disabled checker accepts every file, and costs no time.
  explicit RepeatedFileChecker(bool is_enabled) : is_enabled_(is_enabled) {}

  // In the first call for a file, `time` and `id_hash` are those of events[0], or unset.
  void add_events(std::span<const Event> events, const RowTime& time = {}, std::uint64_t id_hash = 0) {
    if (is_enabled_) {
      hash_events(events, time, id_hash);
    }
  }
  // Throws InputError if the events since the previous call repeat a file.
  void finish_file(const std::string& name);

 private:
  struct FileSignature {
    std::string name;
    std::uint64_t event_count = 0;
    std::uint64_t event_hash = 0;  // A sum over the events, so that parts of a file can be hashed separately.
    RowTime first_time;
    std::uint64_t first_id_hash = 0;
  };

  void hash_events(std::span<const Event> events, const RowTime& time, std::uint64_t id_hash);

  bool is_enabled_;
  FileSignature current_file_;
  std::unordered_multimap<std::uint64_t, FileSignature> earlier_files_;  // By event_hash.
};

}  // namespace rankscan::replay
