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

struct EventTime {
  std::int64_t nanoseconds = 0;
  // The time is somewhere in [nanoseconds, nanoseconds + precision_ns): a day for a date, 10^9 for whole seconds.
  std::int64_t precision_ns = 1;
  TimeBase base = TimeBase::kNone;

  [[nodiscard]] constexpr bool has_value() const noexcept { return base != TimeBase::kNone; }

  static auto get_fields(auto& self) { return std::tie(self.nanoseconds, self.precision_ns, self.base); }
  friend bool operator==(const EventTime&, const EventTime&) = default;
};

}  // namespace rankscan::replay
