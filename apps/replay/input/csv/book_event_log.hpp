// Finds a split, dividend or financing event that two overlapping exports both list. Such rows seldom have identifiers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "replay/input/csv/recent_events.hpp"

namespace rankscan::replay {

class BookEventLog {
 public:
  explicit BookEventLog(bool is_enabled) : is_enabled_(is_enabled) {}

  void begin_file(std::string file_name) { file_names_.push_back(std::move(file_name)); }
  // Throws InputError if one of the latest RecentEvents::kMaxDistance such events is equal, is in an earlier file, and
  // may have the same date and time.
  void check_row(const Event& event, const RowDetails& details);

 private:
  struct Entry {
    RowTime time;
    std::size_t file_index = 0;
    std::uint64_t line = 0;
    bool has_identifier = false;
  };

  bool is_enabled_;
  std::vector<std::string> file_names_;
  // The latest row of each event, by its hash.
  std::unordered_map<std::uint64_t, Entry> newer_entries_;
  std::unordered_map<std::uint64_t, Entry> older_entries_;
};

}  // namespace rankscan::replay
