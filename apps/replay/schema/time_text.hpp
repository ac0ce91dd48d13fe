// Conversion between times and their text.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "replay/input/event_time.hpp"

namespace rankscan::replay {

// Reads a date, a time of day, both, or a number, in any documented spelling. Returns nullopt for other text.
[[nodiscard]] std::optional<EventTime> parse_time(std::string_view text);

// ISO 8601 with the time's own precision and offset; an ambiguous date has its numbers in their written order. It is
// empty for a time without a value. parse_time() reads the text again, except for the name of an unknown zone.
[[nodiscard]] std::string format_time(const EventTime& time);

}  // namespace rankscan::replay
