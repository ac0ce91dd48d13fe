#include "system/coarse_clock.hpp"

#include "system/timespec.hpp"

namespace rankscan {

[[gnu::hot]] Nanoseconds get_coarse_time() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return to_nanoseconds(time);
}

}  // namespace rankscan
