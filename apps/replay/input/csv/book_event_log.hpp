// Finds a split, dividend or financing event that two overlapping exports or two netted accounts both list.
// Such rows seldom have identifiers.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "replay/input/csv/recent_events.hpp"

namespace rankscan::replay {

class BookEventLog {
 public:
  explicit BookEventLog(bool compares_files) : compares_files_(compares_files) {}

  void begin_file(std::string file_name, std::span<const std::string> id_column_names);
  // Throws InputError if one of the latest RecentEvents::kMaxDistance such events is equal, is in an earlier file, and
  // may have the same date and time, or if it may be the same event in another netted account.
  void check_row(const Event& event, const RowDetails& details);

 private:
  struct Entry {
    RowTime time;
    std::size_t file_index = 0;
    std::uint64_t line = 0;
    std::string id_column;  // Normalized; empty if the row has no identifier.
    std::string account;
    std::int64_t price = 0;
  };
  // The latest row with a key, and the latest one from another file or account. An unused entry has the line 0.
  using EntryPair = std::array<Entry, 2>;

  void check_files(const Event& event, const Entry& entry);
  void check_accounts(const Event& event, const Entry& entry);
  void check_close_out(std::uint32_t book, const Entry& entry);
  // Passes to `check_entry` the latest entries with `hash`, and those within `day_radius` days of `entry`.
  template <typename Source, typename Check>
  void check_entries(std::uint64_t hash, const Entry& entry, Source Entry::*source, int day_radius,
                     const Check& check_entry) const;
  template <typename Source>
  void add_entry(std::uint64_t hash, const Entry& entry, Source Entry::*source);

  bool compares_files_;
  std::vector<std::string> file_names_;
  std::vector<std::string> id_columns_;  // The normalized names in the current file.
  std::unordered_map<std::uint64_t, EntryPair> newer_entries_;
  std::unordered_map<std::uint64_t, EntryPair> older_entries_;
  std::size_t newer_row_count_ = 0;                      // The rows that have added a key to newer_entries_.
  std::unordered_map<std::uint32_t, Entry> close_outs_;  // By book, until its next trade.
};

}  // namespace rankscan::replay
