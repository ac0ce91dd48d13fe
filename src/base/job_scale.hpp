// What changes with a job's host count.
//
// In a small job one host can serve all others at once. In a large job that host's backlog would grow with the host
// count, so periodic messages are rarer, timeouts are longer, and requests pass through relays.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.hpp"

namespace rankscan {

inline constexpr std::size_t kMaxSmallJobHostCount = 64;

constexpr bool is_large_job(std::size_t host_count) { return host_count > kMaxSmallJobHostCount; }

// Returns `small_job_duration` in a small job. Beyond that, it is proportional to `host_count`, up to `max_duration`.
template <typename Duration>
constexpr Duration scale_duration(Duration small_job_duration, Duration max_duration, std::size_t host_count) {
  return std::clamp<Duration>(small_job_duration * static_cast<int>(host_count) / int{kMaxSmallJobHostCount},
                              small_job_duration, max_duration);
}

// For how much longer than in a small job a healthy host can be late or slow. All others may send to it at once, and
// among hundreds of hosts, some host loses much of its time to other tenants at any moment.
constexpr Nanoseconds compute_extra_delay(std::size_t host_count) {
  constexpr Nanoseconds kDelayPerHostNs = 20'000'000;
  return is_large_job(host_count) ? static_cast<Nanoseconds>(host_count - kMaxSmallJobHostCount) * kDelayPerHostNs : 0;
}

}  // namespace rankscan
