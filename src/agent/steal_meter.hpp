// Measures the time for which a hypervisor keeps this machine's cores from running.
#pragma once

#include <array>
#include <cstdint>
#include <istream>
#include <optional>

#include "base/time.hpp"

namespace rankscan::agent {

class StealMeter {
 public:
  // Reads /proc/stat twice a second.
  void on_tick(Nanoseconds now);
  // `stat` has the content of /proc/stat. A text without a stolen time is ignored.
  void add_sample(std::istream& stat);
  // Of the time in which the cores were not idle: the greatest share between two of the latest samples.
  [[nodiscard]] std::uint8_t get_percent() const;

 private:
  struct Ticks {
    std::uint64_t stolen = 0;
    std::uint64_t runnable = 0;
  };

  Nanoseconds sample_time_ = 0;
  std::optional<Ticks> previous_;
  std::array<std::uint8_t, 6> percents_{};  // The latest first.
};

}  // namespace rankscan::agent
