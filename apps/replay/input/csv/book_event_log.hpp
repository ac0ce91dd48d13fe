// Finds a split, dividend or financing event that two overlapping exports or two netted accounts both list.
// Such rows seldom have identifiers.
#pragma once

#include <array>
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
  explicit BookEventLog(bool compares_files) : compares_files_(compares_files) {}

  void begin_file(std::string file_name) { file_names_.push_back(std::move(file_name)); }
  // Throws InputError if one of the latest RecentEvents::kMaxDistance such events is equal, is in an earlier file, and
  // may have the same date and time, or if it may be the same event in another netted account.
  void check_row(const Event& event, const RowDetails& details);

 private:
  struct Entry {
    RowTime time;
    std::size_t file_index = 0;
    std::uint64_t line = 0;
    bool has_identifier = false;
    std::string account;
    std::int64_t price = 0;
  };
  // The latest row with a key, and the latest one from another file or account. An unused entry has the line 0.
  using EntryPair = std::array<Entry, 2>;

  void check_files(const Event& event, const Entry& entry);
  void check_accounts(const Event& event, const Entry& entry);
  void check_close_out(std::uint32_t book, const Entry& entry);
  // Passes the entries with `hash` to `check_entry`, and then adds `entry`.
  template <typename Source, typename Check>
  void add_entry(std::uint64_t hash, const Entry& entry, Source Entry::*source, const Check& check_entry);

  bool compares_files_;
  std::vector<std::string> file_names_;
  std::unordered_map<std::uint64_t, EntryPair> newer_entries_;
  std::unordered_map<std::uint64_t, EntryPair> older_entries_;
  std::size_t newer_row_count_ = 0;                      // The rows that have added a key to newer_entries_.
  std::unordered_map<std::uint32_t, Entry> close_outs_;  // By book, until its next trade.
};

}  // namespace rankscan::replay
