// Times in the form that system calls take.
#pragma once

#include <algorithm>
#include <ctime>

#include "protocol/decision.hpp"

namespace rankscan::transport {

inline constexpr protocol::Nanoseconds kNanosecondsPerSecond = 1'000'000'000;

// A negative time becomes 0, because the kernel rejects it.
constexpr timespec to_timespec(protocol::Nanoseconds time) {
  time = std::max<protocol::Nanoseconds>(time, 0);
  return {time / kNanosecondsPerSecond, time % kNanosecondsPerSecond};
}

constexpr protocol::Nanoseconds to_nanoseconds(const timespec& time) {
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

}  // namespace rankscan::transport
