// Times in the form that system calls take.
#pragma once

#include <algorithm>
#include <ctime>

#include "base/time.hpp"

namespace rankscan {

inline constexpr Nanoseconds kNanosecondsPerSecond = 1'000'000'000;

// A negative time becomes 0, because the kernel rejects it.
constexpr timespec to_timespec(Nanoseconds time) {
  time = std::max<Nanoseconds>(time, 0);
  return {time / kNanosecondsPerSecond, time % kNanosecondsPerSecond};
}

constexpr Nanoseconds to_nanoseconds(const timespec& time) {
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

}  // namespace rankscan
