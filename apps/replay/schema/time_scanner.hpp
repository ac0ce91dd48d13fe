// Splits the text of a date, a time of day or a zone into its parts.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "replay/schema/calendar.hpp"

namespace rankscan::replay {

struct Zone {
  std::optional<int> minutes;   // East of Greenwich.
  std::uint16_t name_hash = 0;  // Of a name whose offset is unknown.

  [[nodiscard]] bool empty() const noexcept { return !minutes && name_hash == 0; }
};

struct Clock {
  std::int64_t nanoseconds = 0;  // Since midnight.
  std::int64_t precision_ns = kMinuteNs;
};

struct TimeParts {
  DateNumbers date{};
  std::uint8_t date_layouts = 0;  // Those that the notation allows, or 0 without a date.
  bool has_fixed_layout = false;  // The notation shows the layout, as a month name or a leading year does.
  std::optional<Clock> clock;
  Zone zone;
  // The text that consume_minutes() has read, or an empty range.
  std::size_t minutes_begin = 0;
  std::size_t minutes_end = 0;
};

// Consumes "MM:SS" and any decimals from `text`, and returns them as a time after the hour.
[[nodiscard]] std::optional<Clock> consume_minutes(std::string_view& text) noexcept;

// All return nullopt unless they can read the whole text.
[[nodiscard]] std::optional<TimeParts> scan_time(std::string_view text);
[[nodiscard]] std::optional<Zone> scan_zone(std::string_view text);
// `format` has literal characters, and the conversions %Y %y %m %b %d %H %I %p %M %S %f %z.
[[nodiscard]] std::optional<TimeParts> scan_formatted_time(std::string_view text, std::string_view format);
[[nodiscard]] bool is_time_pattern(std::string_view format);

}  // namespace rankscan::replay
