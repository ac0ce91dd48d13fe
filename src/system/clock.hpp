// The monotonic clock.
#pragma once

#include <chrono>
#include <stop_token>

#include "base/time.hpp"

namespace rankscan {

Nanoseconds get_monotonic_time();
// Unlike get_monotonic_time, it keeps its rate while a time daemon slews the clock, which chrony does by up to 8.3%.
Nanoseconds get_raw_monotonic_time();

// Returns false if a stop is requested.
bool sleep_until(std::chrono::steady_clock::time_point time, const std::stop_token& stop_token);

}  // namespace rankscan
