// The time of an event. It orders and annotates events, and never enters a result.
#pragma once

#include <cstdint>
#include <tuple>

namespace rankscan::replay {

// Only times with the same base are comparable. The values are stored.
enum class TimeBase : std::uint8_t {
  kNone,       // The event has no time.
  kUtc,        // Since 1970-01-01T00:00Z.
  kLocal,      // Since 1970-01-01T00:00 in an unstated zone.
  kTimeOfDay,  // Since midnight of an unstated day.
  kNumber,     // A number of an unstated unit and origin.
};
inline constexpr TimeBase kLastTimeBase = TimeBase::kNumber;

inline constexpr std::int64_t kDayNs = 86'400'000'000'000;

enum class DateLayout : std::uint8_t { kDayFirst, kMonthFirst, kYearFirst };

struct EventTime {
  std::int64_t nanoseconds = 0;
  // The time is somewhere in [nanoseconds, nanoseconds + precision_ns): a day for a date, 10^9 for whole seconds.
  std::int64_t precision_ns = 1;
  TimeBase base = TimeBase::kNone;
  // For a date such as 03/04/2031, a bit for each DateLayout that it may have. `nanoseconds` follows the lowest one.
  std::uint8_t date_layouts = 0;
  std::int16_t zone_minutes = 0;  // The written offset, east of Greenwich. It has been subtracted.
  std::uint16_t zone_hash = 0;    // Of the name of a zone whose offset is unknown, or 0.

  [[nodiscard]] constexpr bool has_value() const noexcept { return base != TimeBase::kNone; }
  [[nodiscard]] constexpr bool is_date() const noexcept { return precision_ns == kDayNs; }
  // Such a time can be compared with others, but `nanoseconds` must not be presented as a fact.
  [[nodiscard]] constexpr bool is_ambiguous() const noexcept { return (date_layouts & (date_layouts - 1)) != 0; }

  static auto get_fields(auto& self) {
    return std::tie(self.nanoseconds, self.precision_ns, self.base, self.date_layouts, self.zone_minutes,
                    self.zone_hash);
  }
  friend bool operator==(const EventTime&, const EventTime&) = default;
};

}  // namespace rankscan::replay
