// When a rank or an agent counts as hung, and what then happens to it. journal/hung-processes.md has the reasons.
#pragma once

#include <string>

#include "job/job_options.hpp"

namespace rankscan::launcher {

// Hung time is counted in consecutive samples and not by the clock, so a pause of the whole machine counts as one.
class HangPolicy {
 public:
  explicit HangPolicy(const job::LaunchOptions& options);

  // Returns true once in each sample interval.
  bool begin_sample(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_next_sample_time() const { return next_sample_time_; }

  [[nodiscard]] bool should_kill(int hung_sample_count) const;
  // If false, killing a hung process ends the job.
  [[nodiscard]] bool should_restart() const { return should_restart_; }
  // Follows the name of the process.
  [[nodiscard]] std::string describe_kill() const;

 private:
  bool should_restart_;
  Nanoseconds limit_ns_;
  Nanoseconds next_sample_time_ = 0;
};

}  // namespace rankscan::launcher
