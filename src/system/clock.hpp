// The monotonic clock.
#pragma once

#include "base/time.hpp"

namespace rankscan {

Nanoseconds get_monotonic_time();
// Unlike get_monotonic_time, it keeps its rate while a time daemon slews the clock, which chrony does by up to 8.3%.
Nanoseconds get_raw_monotonic_time();

}  // namespace rankscan
