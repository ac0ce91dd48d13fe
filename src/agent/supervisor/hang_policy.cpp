#include "agent/supervisor/hang_policy.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace rankscan::agent {
namespace {

constexpr Nanoseconds kSampleIntervalNs = 250'000'000;
constexpr Nanoseconds kLoopStopTimeNs = 2 * kSampleIntervalNs;
// The end of the recover timeout, or its second half if that is shorter, is left for the restart.
constexpr Nanoseconds kRestartTimeNs = 10'000'000'000;
constexpr Nanoseconds kFinalReapTimeoutNs = 3'000'000'000;
// A busy disk can delay an operation for a shorter time.
constexpr Nanoseconds kMinBlockedTimeNs = 5'000'000'000;
constexpr Nanoseconds kMaxBlockedExitTimeNs = 8'000'000'000;
static_assert(kMaxBlockedExitTimeNs < kRestartTimeNs);

}  // namespace

HangPolicy::HangPolicy(const job::LaunchOptions& options, const std::atomic<Relocation>& relocation)
    : relocation_(relocation),
      recover_timeout_ns_(job::get_recover_timeout(options, options.node_count > 0)),
      limits_(compute_limits(options, options.kill_after_ns != 0)),
      relocatable_limits_(compute_limits(job::apply_relocation_defaults(options), options.kill_after_ns != 0)) {}

HangPolicy::Limits HangPolicy::compute_limits(const job::LaunchOptions& options, bool has_kill_after_option) const {
  Limits limits{{options.max_restarts, options.max_restarts > 0 && options.kill_after_ns != kNever},
                recover_timeout_ns_,
                recover_timeout_ns_,
                recover_timeout_ns_};
  if (!limits.restart_policy.should_restart_hung_processes) return limits;
  if (limits.hang_ns != kNever) limits.hang_ns -= std::min(kRestartTimeNs, limits.hang_ns / 2);
  limits.work_ns = limits.hang_ns;
  if (options.kill_after_ns != 0) limits.hang_ns = std::min(limits.hang_ns, options.kill_after_ns);
  if (has_kill_after_option) limits.work_ns = limits.hang_ns;
  limits.loop_stop_ns = std::min(limits.hang_ns, options.has_default_kill_after ? kLoopStopTimeNs : kNever);
  return limits;
}

Nanoseconds HangPolicy::get_store_timeout() const {
  const Nanoseconds hang_ns = get_limits().hang_ns;
  return hang_ns == kNever ? kNever : hang_ns / 2;
}

bool HangPolicy::begin_sample(Nanoseconds now) {
  if (now < next_sample_time_) return false;
  next_sample_time_ = now + kSampleIntervalNs;
  return true;
}

bool HangPolicy::should_kill(int hung_sample_count, HangKind kind) const {
  return (hung_sample_count - 1) * kSampleIntervalNs >= get_limits().get_kill_delay(kind);
}

Nanoseconds HangPolicy::get_reap_timeout(bool is_job_ending) const {
  return is_job_ending ? kFinalReapTimeoutNs : recover_timeout_ns_;
}

bool HangPolicy::should_abandon(int exiting_sample_count, bool is_job_ending) const {
  return (exiting_sample_count - 1) * kSampleIntervalNs >= get_reap_timeout(is_job_ending);
}

bool HangPolicy::is_exit_blocked(int idle_sample_count, bool is_job_stopping) const {
  return idle_sample_count * kSampleIntervalNs >=
         (is_job_stopping ? kFinalReapTimeoutNs
                          : std::clamp(get_limits().hang_ns, kMinBlockedTimeNs, kMaxBlockedExitTimeNs));
}

std::string HangPolicy::describe_kill(HangKind kind) const {
  return fmt::format("was stopped or hung for {} ({}), and was killed",
                     format_duration(get_limits().get_kill_delay(kind)),
                     should_restart() ? "--kill-after" : "--recover-timeout");
}

}  // namespace rankscan::agent
