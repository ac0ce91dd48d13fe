// Reads the dates and times of a CSV file well enough to compare them. They never enter a result.
#pragma once

#include <optional>
#include <string_view>

#include "replay/input/book_table.hpp"

namespace rankscan::replay {

inline constexpr double kSecondsPerDay = 86'400;

// Either field may be empty, or hold both a date and a time. Fields without a digit give Scale::kNone. Returns nullopt
// if a field has digits in an unknown format.
[[nodiscard]] std::optional<RowTime> parse_row_time(std::string_view date_text, std::string_view time_text);

}  // namespace rankscan::replay
