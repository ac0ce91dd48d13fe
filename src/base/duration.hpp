// Durations as text.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace rankscan {

// Parses a number and a unit (ns, us, ms, s, min, h), "0", or "none" or "never" for kNever.
std::optional<Nanoseconds> parse_duration(std::string_view text);
std::string format_duration(Nanoseconds duration_ns);

}  // namespace rankscan
