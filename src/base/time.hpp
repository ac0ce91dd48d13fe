// Monotonic times and durations.
#pragma once

#include <cstdint>

namespace rankscan {

using Nanoseconds = std::int64_t;

inline constexpr Nanoseconds kNever = INT64_MAX;

// Saturates at kNever.
constexpr Nanoseconds add_duration(Nanoseconds time, Nanoseconds duration_ns) {
  return duration_ns > kNever - time ? kNever : time + duration_ns;
}

}  // namespace rankscan
