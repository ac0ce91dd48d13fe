// Dates whose three numbers can be read in several orders.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "replay/input/event_time.hpp"

namespace rankscan::replay {

inline constexpr std::int64_t kSecondNs = 1'000'000'000;
inline constexpr std::int64_t kMinuteNs = 60 * kSecondNs;
inline constexpr std::int64_t kHourNs = 60 * kMinuteNs;

inline constexpr std::array kDateLayouts{DateLayout::kDayFirst, DateLayout::kMonthFirst, DateLayout::kYearFirst};
inline constexpr std::uint8_t kAllDateLayouts = 0b111;

[[nodiscard]] constexpr std::uint8_t get_layout_bit(DateLayout layout) noexcept {
  return static_cast<std::uint8_t>(1U << static_cast<unsigned>(layout));
}

using DateNumbers = std::array<int, 3>;  // In their written order.

// The days since 1970, or nullopt if the numbers are no date from 1800 to 2199. A year below 100 is one from 1969 on.
[[nodiscard]] std::optional<std::int64_t> count_days(const DateNumbers& numbers, DateLayout layout) noexcept;
[[nodiscard]] DateNumbers get_date_numbers(std::int64_t day, DateLayout layout) noexcept;

// The time that a clock in the zone of `time` has shown.
[[nodiscard]] constexpr std::int64_t get_local_ns(const EventTime& time) noexcept {
  return time.nanoseconds + time.zone_minutes * kMinuteNs;
}
[[nodiscard]] constexpr std::int64_t get_local_day(const EventTime& time) noexcept {
  return get_local_ns(time) / kDayNs - (get_local_ns(time) % kDayNs < 0 ? 1 : 0);
}

// The numbers of the date of `time`, which is ambiguous, as they were written.
[[nodiscard]] DateNumbers get_written_numbers(const EventTime& time) noexcept;

}  // namespace rankscan::replay
