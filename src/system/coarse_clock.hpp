// A monotonic clock that is cheap enough to read in every step of a loop.
#pragma once

#include "base/time.hpp"

namespace rankscan {

// Its resolution is the kernel's tick, 1 to 10 ms.
Nanoseconds get_coarse_time();

}  // namespace rankscan
