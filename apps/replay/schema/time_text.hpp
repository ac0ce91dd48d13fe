// Conversion between times and their text.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "replay/input/event_time.hpp"
#include "replay/schema/calendar.hpp"

namespace rankscan::replay {

// Reads a date, a time of day, both, or a number, in any documented spelling. Returns nullopt for other text.
[[nodiscard]] std::optional<EventTime> parse_time(std::string_view text);

// ISO 8601 with the time's own precision and offset; an ambiguous date has its numbers in their written order. It is
// empty for a time without a value. parse_time() reads the text again, except for the name of an unknown zone.
[[nodiscard]] std::string format_time(const EventTime& time);

// Whether `format` is a pattern such as "%Y%m%d", or a unit from "seconds" to "nanoseconds".
[[nodiscard]] bool is_time_format(std::string_view format);

struct TimeSyntax {
  // Each is empty, or passes is_time_format(). A unit counts from 1970, or from midnight if it is under two days.
  std::string date_format;
  std::string time_format;
  std::uint8_t date_layouts = kAllDateLayouts;
  // The date column is typed, and has a time column beside it. Its zone is lost, so it must have no instant after
  // midnight: a local midnight east of Greenwich is on the previous day in UTC.
  bool has_typed_dates = false;
};

// `text` is that of a typed date.
[[nodiscard]] bool is_instant_after_midnight(std::string_view text);

enum class CountReading : std::uint8_t {
  kOther,
  kUnix,
  kBoth,  // A Unix timestamp, or a date from 1989 on and a time without separators.
};
[[nodiscard]] CountReading classify_count(std::string_view text);

// The fields of one row. Any may be empty, and each of the first two may hold both a date and a time of day.
struct TimeFields {
  std::string_view date;
  std::string_view time;
  std::string_view zone;  // Of a time that states none.
};

// The digits of a time's text that only add to its value.
struct VariableDigits {
  std::optional<std::size_t> minutes_offset;  // Of "MM:SS".
  std::size_t ticks_offset = 0;               // Of a count in the unit EventTime::precision_ns.
  std::size_t tick_digit_count = 0;           // At most 9.
};

// Reads the times of consecutive rows. A time in the same hour and notation as the previous one costs a comparison.
class TimeParser {
 public:
  explicit TimeParser(TimeSyntax syntax) : syntax_(std::move(syntax)) {}

  [[nodiscard]] std::optional<EventTime> parse_fields(const TimeFields& fields);
  // The fast path of parse_fields() alone. Returns false if it does not apply.
  [[nodiscard]] bool parse_like_previous(const TimeFields& fields, EventTime& time) const noexcept;
  // `text` is the time that parse_fields() has just accepted, or the date if there was no time. It is not empty.
  [[nodiscard]] VariableDigits find_variable_digits(std::string_view text) const noexcept;

 private:
  // The previous fields. The one with the time of day is split around its minutes, if it has them.
  struct Cache {
    bool is_valid = false;
    bool has_minutes = false;
    bool is_unix_integer = false;  // Without a date beside it.
    std::string other_text;
    std::string zone;
    std::string prefix;
    std::string suffix;
    EventTime time;  // Without those minutes.
  };

  TimeSyntax syntax_;
  Cache cache_;
  bool is_time_empty_ = false;  // In the cached fields.
};

}  // namespace rankscan::replay
