// Finds a split, dividend or financing event that two overlapping exports or two netted accounts both list.
// Such rows seldom have identifiers.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "replay/input/csv/recent_events.hpp"
#include "replay/input/csv/symbol_table.hpp"

namespace rankscan::replay {

class BookEventLog {
 public:
  struct Row {
    std::uint64_t event_index = 0;  // Among the events other than trades.
    std::uint64_t line = 0;
    std::uint32_t csv_file_index = 0;
    RowTime time;
    std::string id_column;      // Normalized; empty if the row has no identifier.
    std::uint64_t id_hash = 0;  // Of the identifier in upper case.
    std::string account;

    static auto get_fields(auto& self) {
      return std::tie(self.event_index, self.line, self.csv_file_index, self.time, self.id_column, self.id_hash,
                      self.account);
    }
  };
  // The first and the last RecentEvents::kMaxDistance rows with a date or a netted account, in order. The other rows
  // are too distant from any other file to be compared with it.
  struct Table {
    std::vector<std::string> csv_file_names;
    std::deque<Row> rows;

    static auto get_fields(auto& self) { return std::tie(self.csv_file_names, self.rows); }
    [[nodiscard]] bool has_valid_indices() const;
  };

  // `symbols` outlives the log.
  BookEventLog(bool compares_files, const SymbolTable& symbols) : compares_files_(compares_files), symbols_(symbols) {}

  void begin_file(std::string file_name, std::span<const std::string> id_column_names);
  void begin_converted_file(Table table);
  // For events without RowDetails. Those with a row in the converted file's table are checked as by check_row().
  void add_events(std::span<const Event> events);
  // Throws InputError if one of the latest RecentEvents::kMaxDistance such events is equal, is in an earlier file, and
  // may have the same date and time, or if it may be the same event in another netted account.
  void check_row(const Event& event, const RowDetails& details);

  // If `is_reversed`, the events were added from the last to the first.
  [[nodiscard]] Table take_table(bool is_reversed);

 private:
  struct Entry : Row {
    std::size_t file_index = 0;  // All rows of a converted file have the same one.
    std::int64_t price = 0;
    bool is_converted = false;
    bool is_used = false;
  };
  // The latest row with a key, and the latest one from another file or account.
  using EntryPair = std::array<Entry, 2>;

  void add_row(const Event& event, const Row& row);
  // `row` is empty for an event without a date or a netted account.
  void check_event(const Event& event, const Row& row);
  void check_unnetted_files(const Event& event, const Entry& entry);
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
  const SymbolTable& symbols_;
  bool is_converted_file_ = false;   // Of the current file.
  bool lacks_distant_rows_ = false;  // Of the current file's table.
  bool has_netted_rows_ = false;
  std::size_t file_count_ = 0;
  std::uint64_t event_count_ = 0;  // Without trades.
  Table table_;                    // Without last_rows_.
  std::deque<Row> last_rows_;
  std::deque<Row> pending_rows_;         // Of the current converted file.
  std::vector<std::string> id_columns_;  // The normalized names in the current file.
  std::unordered_map<std::uint64_t, EntryPair> newer_entries_;
  std::unordered_map<std::uint64_t, EntryPair> older_entries_;
  std::size_t newer_row_count_ = 0;                      // The rows that have added a key to newer_entries_.
  std::unordered_map<std::uint32_t, Entry> close_outs_;  // By book, until its next trade.
};

}  // namespace rankscan::replay
