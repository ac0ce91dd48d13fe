// Reads the dates and times of a CSV file well enough to compare them. They never enter a result.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "replay/input/book_table.hpp"

namespace rankscan::replay {

inline constexpr double kSecondsPerDay = 86'400;

// Either field may be empty, or hold both a date and a time. Fields without a digit give Scale::kNone. Returns nullopt
// if a field has digits in an unknown format.
[[nodiscard]] std::optional<RowTime> parse_row_time(std::string_view date_text, std::string_view time_text);

// Whether `time` is a date or a Unix timestamp, and so needs no column of dates.
[[nodiscard]] bool has_own_date(const RowTime& time);
// The time as it was written, without the offset of its zone.
[[nodiscard]] RowTime convert_to_local_time(RowTime time);
// Converts Unix timestamps of any unit and a spreadsheet's day numbers to seconds, and a time with a zone to local
// time, where the two times need that to be compared. Returns false if they cannot be compared.
[[nodiscard]] bool convert_to_same_scale(RowTime& left, RowTime& right);
// For two times with equal values: the nanoseconds by which `right` is later than `left`, or 0 if unknown.
[[nodiscard]] std::int32_t get_rounded_interval(const RowTime& left, const RowTime& right);
// Under the reading of their dates and of an absent zone that brings them closest. Infinite if they cannot be compared.
[[nodiscard]] double get_least_distance(RowTime left, RowTime right);
// Whether both are absent, or one time in any two notations.
[[nodiscard]] bool is_same_time(const RowTime& left, const RowTime& right);
// Whether one may be a copy of the other that has lost decimals, its seconds, its time of day or everything.
[[nodiscard]] bool may_be_same_time(const RowTime& left, const RowTime& right);

// `day` is the local day, or 0 for a time without a date. `rest` is equal for two notations of a time.
struct SplitTime {
  std::int64_t day = 0;
  double rest = 0;
};
[[nodiscard]] SplitTime split_time(const RowTime& time);

}  // namespace rankscan::replay
