// Reads the dates and times of a CSV file well enough to compare them. They never enter a result.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace rankscan::replay {

inline constexpr double kSecondsPerDay = 86'400;

// 01/02/2024 has two readings, and only the whole file can tell which one is meant.
enum DateOrder : std::size_t { kDayFirst, kMonthFirst, kDateOrderCount };

struct RowTime {
  // Only times of one scale are comparable.
  enum class Scale : std::uint8_t { kNone, kNumber, kTimeOfDay, kCalendar };

  std::array<double, kDateOrderCount> values{};  // Seconds, except for kNumber. NaN for a reading that is no date.
  Scale scale = Scale::kNone;
  bool is_whole_day = false;  // A date without a time of day.
};

// Either field may be empty, or hold both a date and a time. Fields without a digit give Scale::kNone. Returns nullopt
// if a field has digits in an unknown format.
[[nodiscard]] std::optional<RowTime> parse_row_time(std::string_view date_text, std::string_view time_text);

}  // namespace rankscan::replay
