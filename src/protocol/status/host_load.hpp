// How a host has spent the last moments, from periodic samples. It has no I/O and no clock.
#pragma once

#include <cmath>
#include <cstdint>
#include <tuple>

#include "base/time.hpp"

namespace rankscan::protocol {

// Shares of about the last half second.
struct HostLoad {
  std::uint8_t busy_percent = 0;       // The host was not waiting for other hosts.
  std::uint8_t disk_percent = 0;       // An operation on an output file was in progress.
  std::uint8_t disk_wait_percent = 0;  // A rank was blocked by such an operation.
  std::uint8_t pause_percent = 0;      // Not even the agent ran, as under a processor quota. It counts as busy too.

  static auto get_fields(auto& self) {
    return std::tie(self.busy_percent, self.disk_percent, self.disk_wait_percent, self.pause_percent);
  }
};

// The exponentially weighted share of the time in which a condition held.
class DecayingShare {
 public:
  explicit DecayingShare(Nanoseconds time_constant_ns) : time_constant_ns_(static_cast<double>(time_constant_ns)) {}

  void add_sample(Nanoseconds duration_ns, bool holds) {
    const double weight = -std::expm1(-static_cast<double>(duration_ns) / time_constant_ns_);
    true_weight_ = std::lerp(true_weight_, holds ? 1.0 : 0.0, weight);
    total_weight_ = std::lerp(total_weight_, 1.0, weight);
  }
  [[nodiscard]] std::uint8_t get_percent() const {
    return total_weight_ > 0 ? static_cast<std::uint8_t>(std::lround(100 * true_weight_ / total_weight_)) : 0;
  }

 private:
  double time_constant_ns_;
  double true_weight_ = 0;
  double total_weight_ = 0;
};

struct LoadSample {
  bool is_busy = false;
  bool is_disk_active = false;
  bool is_waiting_for_disk = false;
  bool is_paused = false;
};

class LoadMeter {
 public:
  static constexpr Nanoseconds kSampleIntervalNs = 25'000'000;

  void add_sample(Nanoseconds duration_ns, const LoadSample& sample) {
    average_busy_.add_sample(duration_ns, sample.is_busy);
    busy_.add_sample(duration_ns, sample.is_busy);
    disk_.add_sample(duration_ns, sample.is_disk_active);
    disk_wait_.add_sample(duration_ns, sample.is_waiting_for_disk);
    pause_.add_sample(duration_ns, sample.is_paused);
  }
  [[nodiscard]] HostLoad get_load() const {
    return {busy_.get_percent(), disk_.get_percent(), disk_wait_.get_percent(), pause_.get_percent()};
  }
  // Over the last seconds.
  [[nodiscard]] std::uint8_t get_average_busy_percent() const { return average_busy_.get_percent(); }

 private:
  static constexpr Nanoseconds kTimeConstantNs = 250'000'000;
  static constexpr Nanoseconds kAverageTimeConstantNs = 2'000'000'000;

  DecayingShare average_busy_{kAverageTimeConstantNs};
  DecayingShare busy_{kTimeConstantNs};
  DecayingShare disk_{kTimeConstantNs};
  DecayingShare disk_wait_{kTimeConstantNs};
  DecayingShare pause_{kTimeConstantNs};
};

}  // namespace rankscan::protocol
