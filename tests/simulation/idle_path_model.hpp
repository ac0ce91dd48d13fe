// The cost of a datagram on a path that has been idle, as on networks that set up tunnels or flow rules on demand.
// journal/decisions/overlay-agreement.md has the measurements behind the constants.
#pragma once

#include <algorithm>
#include <cstdint>
#include <unordered_map>
#include <vector>

#include "base/time.hpp"

namespace rankscan::simulation {

class IdlePathModel {
 public:
  static constexpr Nanoseconds kIdleTimeoutNs = 30'000'000'000;
  static constexpr Nanoseconds kSetupCpuNs = 2'100'000;  // On both hosts. A host sets up one path at a time.
  static constexpr Nanoseconds kSetupLatencyNs = 25'000'000;

  // All paths begin idle.
  explicit IdlePathModel(int host_count) : setup_end_times_(host_count) {}

  // Returns the time at which the path carries a datagram that is sent at `now`, in either direction.
  Nanoseconds use_path(Nanoseconds now, int source, int destination) {
    Path& path = find_path(source, destination);
    if (now >= path.expiry_time) {
      for (const int host : {source, destination}) {
        setup_end_times_[host] = std::max(setup_end_times_[host], now) + kSetupCpuNs;
        path.ready_time = std::max(path.ready_time, setup_end_times_[host] + kSetupLatencyNs);
      }
    }
    path.expiry_time = std::max(now, path.ready_time) + kIdleTimeoutNs;
    return std::max(now, path.ready_time);
  }

  void mark_warm(Nanoseconds now, int source, int destination) {
    find_path(source, destination) = {.ready_time = now, .expiry_time = now + kIdleTimeoutNs};
  }

  // The set-up then competes with the host's processes for its core.
  [[nodiscard]] bool is_setting_up(Nanoseconds now, int host) const { return now < setup_end_times_[host]; }

 private:
  struct Path {
    Nanoseconds ready_time = 0;
    Nanoseconds expiry_time = INT64_MIN;
  };

  Path& find_path(int source, int destination) {
    return paths_[std::min(source, destination) * std::ssize(setup_end_times_) + std::max(source, destination)];
  }

  std::vector<Nanoseconds> setup_end_times_;  // By host.
  std::unordered_map<std::int64_t, Path> paths_;
};

}  // namespace rankscan::simulation
