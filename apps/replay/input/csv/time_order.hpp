// Checks that the rows of each book are in time order. Rows of different books may be in any order, since they commute.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "replay/input/csv/csv_options.hpp"
#include "replay/input/csv/row_time.hpp"

namespace rankscan::replay {

// One checker sees all files of an input, so it also finds files in the wrong order. Its methods throw InputError.
class TimeOrderChecker {
 public:
  explicit TimeOrderChecker(RowOrder row_order) : is_reversed_(row_order == RowOrder::kReverse) {}

  // `column_names` are for messages.
  void begin_file(std::string file_name, std::string column_names);
  void check_row(std::uint32_t book, const RowTime& time, std::uint64_t line);
  // For a converted file, whose own rows were checked when it was converted.
  void check_range(std::uint32_t book, const TimeRange& range);
  // Fails if the file is in order under one reading of its dates, and in the opposite order under the other.
  void finish_file() const;
  // By book, in the order in which the events are applied.
  [[nodiscard]] std::vector<TimeRange> get_time_ranges() const;

 private:
  struct Location {
    std::size_t file_index = 0;
    std::uint64_t line = 0;  // 0 in a converted file.
  };
  struct LatestRow {
    RowTime time;
    Location location;
  };
  struct Violation {
    std::uint64_t line = 0;
    Location previous;
    bool lacks_date = false;
  };
  // What the current file has shown under one DateOrder.
  struct Reading {
    bool is_possible = true;
    bool has_advanced = false;
    std::optional<Violation> first_violation;
  };

  [[noreturn]] void throw_violation(const Violation& violation, std::string_view condition) const;

  bool is_reversed_;
  std::vector<std::string> file_names_;
  std::string column_names_;
  std::vector<LatestRow> latest_rows_;  // Of each book.
  std::vector<RowTime> first_times_;    // Of each book.
  std::array<Reading, kDateOrderCount> readings_;
};

}  // namespace rankscan::replay
