// The monotonic clock.
#pragma once

#include "base/time.hpp"

namespace rankscan {

Nanoseconds get_monotonic_time();

}  // namespace rankscan
