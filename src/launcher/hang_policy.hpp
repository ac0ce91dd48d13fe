// When a rank or an agent counts as hung, and what then happens to it. journal/hung-processes.md has the reasons.
#pragma once

#include <string>

#include "job/job_options.hpp"

namespace rankscan::launcher {

// Follows the name of an abandoned process.
inline constexpr const char* kBlockedExitText = "has ended, but is still blocked in the kernel, probably on a disk";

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
  // For a process that has exited or been killed, and cannot be reaped. A write of it may still be in progress, so a
  // successor must not start early; `is_job_ending` means that there is none.
  [[nodiscard]] Nanoseconds get_reap_timeout(bool is_job_ending) const;
  [[nodiscard]] bool should_abandon(int exiting_sample_count, bool is_job_ending) const;
  // For such a process, by the samples in which it has neither used nor waited for a core. A stop waits less,
  // because the eviction of its host must fit into --grace-period.
  [[nodiscard]] bool is_exit_blocked(int idle_sample_count, bool is_job_stopping) const;
  // For a write of the state file. It expires before an agent that waits for the write counts as hung.
  [[nodiscard]] Nanoseconds get_store_timeout() const { return limit_ns_ == kNever ? kNever : limit_ns_ / 2; }
  // Follows the name of the process.
  [[nodiscard]] std::string describe_kill() const;

 private:
  bool should_restart_;
  Nanoseconds recover_timeout_ns_;
  Nanoseconds limit_ns_ = recover_timeout_ns_;
  Nanoseconds next_sample_time_ = 0;
};

}  // namespace rankscan::launcher
