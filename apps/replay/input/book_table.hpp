// What an input says about its books apart from their events.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace rankscan::replay {

// 01/02/2024 has two readings, and only the whole file can tell which one is meant.
enum DateOrder : std::size_t { kDayFirst, kMonthFirst, kDateOrderCount };

// The time of a CSV row. It is only compared with others, and never enters a result.
struct RowTime {
  // Only times of one scale are comparable. The values are stored.
  enum class Scale : std::uint8_t { kNone, kNumber, kTimeOfDay, kCalendar };

  std::array<double, kDateOrderCount> values{};  // Seconds, except for kNumber. NaN for a reading that is no date.
  Scale scale = Scale::kNone;
  bool is_whole_day = false;  // A date without a time of day.
};

// Of those events of a book that have a time.
struct TimeRange {
  RowTime first;
  RowTime last;
};

struct BookTable {
  std::vector<std::string> names;      // In order of first appearance.
  std::vector<TimeRange> time_ranges;  // By book. Books beyond its end have no times.
};

}  // namespace rankscan::replay
