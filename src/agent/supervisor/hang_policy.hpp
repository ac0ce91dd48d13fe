// When a rank or an agent counts as hung, and what then happens to it.
#pragma once

#include <atomic>
#include <string>

#include "job/job_options.hpp"
#include "protocol/termination/restart_rule.hpp"

namespace rankscan::agent {

// Follows the name of an abandoned process.
inline constexpr const char* kBlockedExitText = "has ended, but is still blocked in the kernel, probably on a disk";

enum class HangKind : std::uint8_t {
  kStopped,  // Or an agent that does not run.
  // A rank that is not stopped. The default of --kill-after does not apply to it, because its program may compute
  // between two stages, and would do so again after each restart.
  kMayBeWorking,
  kStoppedInLoop,  // A rank in a step loop or a stage, whose stop has already failed the epoch or blocks its recovery.
};

// Hung time is counted in consecutive samples and not by the clock, so a pause of the whole machine counts as one.
class HangPolicy {
 public:
  // The limits follow `relocation`, which outlives this object.
  HangPolicy(const job::LaunchOptions& options, const std::atomic<Relocation>& relocation);

  // Returns true once in each sample interval.
  bool begin_sample(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_next_sample_time() const { return next_sample_time_; }

  [[nodiscard]] bool should_kill(int hung_sample_count, HangKind kind = HangKind::kStopped) const;
  // If false, killing a hung process ends the job.
  [[nodiscard]] bool should_restart() const { return get_restart_policy().should_restart_hung_processes; }
  [[nodiscard]] const protocol::RestartPolicy& get_restart_policy() const { return get_limits().restart_policy; }
  // For a process that has exited or been killed, and cannot be reaped. A write of it may still be in progress, so a
  // successor must not start early; `is_job_ending` means that there is none.
  [[nodiscard]] Nanoseconds get_reap_timeout(bool is_job_ending) const;
  [[nodiscard]] bool should_abandon(int exiting_sample_count, bool is_job_ending) const;
  // For such a process, by the samples in which it has neither used nor waited for a core. A stop waits less,
  // because the eviction of its host must fit into --grace-period.
  [[nodiscard]] bool is_exit_blocked(int idle_sample_count, bool is_job_stopping) const;
  // For a write of the state file. It expires before an agent that waits for the write counts as hung.
  [[nodiscard]] Nanoseconds get_store_timeout() const;
  // Follows the name of the process.
  [[nodiscard]] std::string describe_kill(HangKind kind = HangKind::kStopped) const;

 private:
  struct Limits {
    protocol::RestartPolicy restart_policy;
    Nanoseconds hang_ns = 0;
    Nanoseconds work_ns = 0;
    Nanoseconds loop_stop_ns = 0;

    [[nodiscard]] Nanoseconds get_kill_delay(HangKind kind) const {
      if (kind == HangKind::kStopped) return hang_ns;
      return kind == HangKind::kMayBeWorking ? work_ns : loop_stop_ns;
    }
  };

  [[nodiscard]] Limits compute_limits(const job::LaunchOptions& options, bool has_kill_after_option) const;
  [[nodiscard]] const Limits& get_limits() const {
    return relocation_ == Relocation::kAllowed ? relocatable_limits_ : limits_;
  }

  const std::atomic<Relocation>& relocation_;
  Nanoseconds recover_timeout_ns_;
  Limits limits_;
  Limits relocatable_limits_;
  Nanoseconds next_sample_time_ = 0;
};

}  // namespace rankscan::agent
