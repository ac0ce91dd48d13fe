// Checks that the rows of each book are in time order. Rows of different books may be in any order, since they commute.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "replay/input/csv/csv_options.hpp"
#include "replay/input/csv/row_time.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

// One checker sees all files of an input, so it also finds files in the wrong order. Its methods throw InputError.
class TimeOrderChecker {
 public:
  explicit TimeOrderChecker(RowOrder row_order) : row_order_(row_order) {}

  // `column_names` are for messages.
  void begin_file(std::string file_name, std::string column_names);
  void check_event(const Event& event, const RowTime& time, std::uint64_t line);
  // The part of check_event that compares the rows of one book. `time` is not absent.
  void check_row(std::uint32_t book, const RowTime& time, std::uint64_t line);
  // Under any reading of the dates.
  [[nodiscard]] bool may_precede_latest_row(std::uint32_t book, RowTime time) const;
  // Under all readings, and by more than the precision of the two times.
  [[nodiscard]] bool precedes_first_row(std::uint32_t book, RowTime time) const;
  // For a converted file, whose own rows were checked when it was converted.
  void check_range(std::uint32_t book, const TimeRange& range);
  // Fails if the file is out of order under the likeliest reading of its dates, or in the opposite order under another.
  void finish_file();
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
    EventKind kind = EventKind::kTrade;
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
    bool has_increase = false;  // Between consecutive rows of any books.
    bool has_decrease = false;
    std::optional<Violation> first_violation;
    double inner_day_count = 0;  // The sum of the intervals between the rows of each book,
    double outer_day_count = 0;  // and of those from earlier files.
  };
  // What the earlier files have shown under one DateOrder.
  struct Convention {
    bool is_possible = true;
    std::string error;  // If a later file proves this order.
  };

  [[nodiscard]] bool is_reversed() const noexcept { return row_order_ == RowOrder::kReverse; }
  void check_file_direction(const std::vector<std::size_t>& orders) const;
  void compare_times(const LatestRow& previous, RowTime time, std::uint64_t line);
  [[nodiscard]] std::vector<std::size_t> list_candidate_orders() const;
  [[nodiscard]] std::string describe_subject(std::uint64_t line) const;
  [[nodiscard]] std::string describe_location(const Location& location) const;
  [[nodiscard]] std::string describe_violation(const Violation& violation, std::string_view condition) const;

  RowOrder row_order_;
  std::vector<std::string> file_names_;
  std::string column_names_;
  std::vector<LatestRow> latest_rows_;  // Of each book.
  std::vector<RowTime> first_times_;    // Of each book.
  RowTime previous_time_;               // Of any book in this file.
  std::uint64_t ordered_row_line_ = 0;  // The first row of this file that follows another kind of event of its book.
  std::array<Reading, kDateOrderCount> readings_;
  std::array<Convention, kDateOrderCount> conventions_;
};

}  // namespace rankscan::replay
