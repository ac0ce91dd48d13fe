// Splits the text of a date, a time of day or a zone into its parts.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "replay/input/text.hpp"
#include "replay/schema/calendar.hpp"
#include "replay/schema/short_text.hpp"

namespace rankscan::replay {

struct Zone {
  std::optional<int> minutes;   // East of Greenwich.
  std::uint16_t name_hash = 0;  // Of a name whose offset is unknown.

  [[nodiscard]] bool empty() const noexcept { return !minutes && name_hash == 0; }
  friend bool operator==(const Zone&, const Zone&) = default;
};

struct Clock {
  std::int64_t nanoseconds = 0;  // Since midnight.
  std::int64_t precision_ns = kMinuteNs;
};

struct TimeParts {
  DateNumbers date{};
  std::uint8_t date_layouts = 0;   // Those that the notation allows, or 0 without a date.
  bool has_fixed_layout = false;   // The notation shows the layout, as a month name or a leading year does.
  bool may_be_year_first = false;  // As "27-Mar-10", whose day is first unless the file's order says otherwise.
  std::optional<Clock> clock;
  Zone zone;
  // The text that consume_minutes() has read, or an empty range.
  std::size_t minutes_begin = 0;
  std::size_t minutes_end = 0;
};

// Consumes the decimals of a second, and adds them to `clock`. Those after the ninth are dropped.
inline void consume_fraction(std::string_view& text, Clock& clock) noexcept {
  static constexpr std::array<std::int64_t, 10> kUnits{kSecondNs, 100'000'000, 10'000'000, 1'000'000, 100'000,
                                                       10'000,    1'000,       100,        10,        1};
  std::uint64_t digits = 0;
  std::size_t count = 0;
  if (std::uint64_t value = 0;
      text.size() >= kWordBytes && parse_digit_word(load_word(text.data()), kWordBytes, value)) {
    digits = value;
    count = kWordBytes;
  }
  for (; count < text.size() && is_digit(text[count]); ++count) {
    digits = count + 1 < kUnits.size() ? digits * 10 + (text[count] - '0') : digits;
  }
  clock.precision_ns = kUnits[std::min(count, kUnits.size() - 1)];
  clock.nanoseconds += static_cast<std::int64_t>(digits) * clock.precision_ns;
  text.remove_prefix(count);
}

// Of "MM:SS".
[[nodiscard]] inline int count_seconds(const char* text) noexcept {
  return (text[0] - '0') * 600 + (text[1] - '0') * 60 + (text[3] - '0') * 10 + (text[4] - '0');
}

// Consumes "MM:SS" and any decimals, as a time after the hour. Returns false, without a change, for other text.
[[nodiscard]] inline bool consume_minutes(std::string_view& text, Clock& clock) noexcept {
  const auto is_sexagesimal = [&](std::size_t index) {
    return text[index] >= '0' && text[index] <= '5' && is_digit(text[index + 1]);
  };
  if (text.size() < 5 || text[2] != ':' || !is_sexagesimal(0) || !is_sexagesimal(3)) {
    return false;
  }
  clock = {count_seconds(text.data()) * kSecondNs, kSecondNs};
  text.remove_prefix(5);
  if (text.size() > 1 && (text[0] == '.' || text[0] == ',' || text[0] == ':') && is_digit(text[1])) {
    text.remove_prefix(1);
    consume_fraction(text, clock);
  }
  return true;
}

// All return nullopt unless they can read the whole text.
[[nodiscard]] std::optional<TimeParts> scan_time(std::string_view text);
[[nodiscard]] std::optional<Zone> scan_zone(std::string_view text);
// `format` has literal characters, and the conversions %Y %y %m %b %d %H %I %p %M %S %f %z.
[[nodiscard]] std::optional<TimeParts> scan_formatted_time(std::string_view text, std::string_view format);
[[nodiscard]] bool is_time_pattern(std::string_view format);

}  // namespace rankscan::replay
