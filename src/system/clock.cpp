#include "system/clock.hpp"

#include "system/timespec.hpp"

namespace rankscan {

[[gnu::hot]] Nanoseconds get_monotonic_time() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC, &time);
  return to_nanoseconds(time);
}

[[gnu::hot]] Nanoseconds get_raw_monotonic_time() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return to_nanoseconds(time);
}

}  // namespace rankscan
