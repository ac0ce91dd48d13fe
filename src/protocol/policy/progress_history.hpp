// The rates at which one loop or stage has completed its steps. It has no I/O and no clock.
#pragma once

#include <deque>
#include <optional>

#include "base/time.hpp"
#include "protocol/status/job_progress.hpp"

namespace rankscan::protocol {

class ProgressHistory {
 public:
  static constexpr Nanoseconds kMaxRemainingNs = 1'000'000'000'000'000;

  ProgressHistory(Nanoseconds now, const JobProgress& progress);

  // False if `progress` belongs to another loop or stage, or if steps are being repeated.
  [[nodiscard]] bool is_continued_by(const JobProgress& progress) const;
  void add_sample(Nanoseconds now, const JobProgress& progress);

  [[nodiscard]] Nanoseconds get_duration() const { return latest_.time - first_.time; }
  // At the rate of about the last second.
  [[nodiscard]] Nanoseconds estimate_remaining_time() const;
  // The present time of a step, relative to the mean before `onset_time`. Returns nullopt if too little precedes that,
  // or if it was more than about 15 s ago.
  [[nodiscard]] std::optional<double> measure_slowdown(Nanoseconds onset_time) const;

 private:
  struct Sample {
    Nanoseconds time = 0;
    std::uint64_t step_count = 0;
  };

  // The latest retained sample at or before `time`, or else the oldest.
  [[nodiscard]] const Sample& find_sample(Nanoseconds time) const;
  static double compute_step_time(const Sample& begin, const Sample& end);

  std::uint64_t step_count_;
  Sample first_;
  Sample latest_;
  std::deque<Sample> samples_;
};

}  // namespace rankscan::protocol
