#include "protocol/engine/failure_tracker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::protocol {
namespace {

// Bounds the catching up after a decision, for calls without a timeout too.
constexpr Nanoseconds kMaxCatchUpNs = 10'000'000'000;
// From an interrupt to the deadline of a call that has no timeout, so that a host without a quorum can be interrupted.
constexpr Nanoseconds kInterruptedCallDeadlineNs = 10'000'000'000;
// The view change timeout counts only time in which the rank runs: it wakes this often, and credits at most two
// intervals.
constexpr Nanoseconds kViewChangeTickCount = 8;
// The same for the time up to the deadline. A busy machine can delay a rank by less than kMinStopNs, which counts.
constexpr Nanoseconds kDeadlineTickCount = 8;
constexpr Nanoseconds kMinDeadlineTickNs = 100'000'000;
constexpr Nanoseconds kMinStopNs = 250'000'000;

// A reserve lets a rank that gives up be scheduled within the timeout. Scheduling delays on a busy machine do not
// shrink with the timeout, so the reserve has a floor.
Nanoseconds compute_deadline_interval(const EpochSettings& settings, Nanoseconds timeout_ns) {
  constexpr Nanoseconds kMinReserveNs = 60'000'000;
  if (timeout_ns == kNever) return kNever;
  const Nanoseconds reserve_ns = std::max(settings.view_change_timeout_ns / 8, std::min(kMinReserveNs, timeout_ns / 8));
  return std::max(timeout_ns - settings.view_change_timeout_ns - reserve_ns, timeout_ns / 8);
}

}  // namespace

FailureTracker::FailureTracker(const SharedRegion& region, const LaneControl& control, int rank, Platform& platform)
    : control_(control),
      rank_(rank),
      deadline_ns_(compute_deadline_interval(region.get_settings(), region.get_settings().timeout_ns)),
      region_(region),
      platform_(platform) {}

void FailureTracker::set_timeout(Nanoseconds timeout_ns) {
  deadline_ns_ = compute_deadline_interval(region_.get_settings(), timeout_ns);
}

void FailureTracker::load_decision() {
  decision_ = region_.read_decision();
  RANKSCAN_ASSERT(decision_.code != StatusCode::kOk);
  phase_ = Phase::kCatchingUp;
}

void FailureTracker::raise_cause(const Cause& cause) {
  if (cause.code != StatusCode::kTimeout && std::exchange(has_written_cause_, true)) return;
  region_.write_cause(rank_, cause);
  if ((control_.state.load() & LaneControl::kFrozen) == 0) platform_.notify_agent();
}

void FailureTracker::raise_current_exception() {
  const Status error = describe_current_exception();
  const char* context = error.code() == StatusCode::kOperatorFailed ? "the operator failed on " : "";
  raise_cause({.code = error.code(),
               .message = fmt::format("{}rank {}: {}", context, rank_, error.message()),
               .ranks = {rank_},
               .failure_cause = error.cause()});
}

void FailureTracker::interrupt_wait(PendingCall& pending, Nanoseconds now) {
  if (is_failed()) return;
  raise_cause({StatusCode::kInterrupted, fmt::format("rank {} was interrupted", rank_), {rank_}});
  if (deadline_ns_ == kNever && (pending.deadline == 0 || pending.deadline == kNever)) {
    pending.deadline = now + kInterruptedCallDeadlineNs;
  }
}

[[gnu::hot]] Nanoseconds FailureTracker::run_timer(PendingCall& pending, Nanoseconds now) {
  if (pending.deadline == 0) pending.deadline = deadline_ns_ == kNever ? kNever : now + deadline_ns_;
  if (is_catching_up()) pending.deadline = std::min(pending.deadline, now + kMaxCatchUpNs);
  return now < pending.deadline ? pending.deadline : run_view_change_timer(now);
}

[[gnu::hot]] Nanoseconds FailureTracker::exclude_stopped_time(PendingCall& pending, WaitClock& clock,
                                                              Nanoseconds now) const {
  if (deadline_ns_ == kNever || has_timed_out_ || phase_ != Phase::kUndecided) return kNever;
  const Nanoseconds delay_ns = now - clock.due_time;
  if (delay_ns > kMinStopNs && pending.deadline != 0 && !std::exchange(clock.has_excluded_time, true)) {
    pending.deadline = add_duration(pending.deadline, delay_ns);
  }
  clock.due_time = now + std::max(deadline_ns_ / kDeadlineTickCount, kMinDeadlineTickNs);
  return clock.due_time;
}

Nanoseconds FailureTracker::run_view_change_timer(Nanoseconds now) {
  if (!std::exchange(has_timed_out_, true)) {
    view_change_tick_time_ = now;
    raise_cause({.code = StatusCode::kTimeout});
  }
  const Nanoseconds timeout_ns = region_.get_settings().view_change_timeout_ns + region_.get_timeout_extension();
  const Nanoseconds interval_ns = region_.get_settings().view_change_timeout_ns / kViewChangeTickCount;
  view_change_elapsed_ns_ += std::min(now - view_change_tick_time_, 2 * interval_ns);
  view_change_tick_time_ = now;
  if (view_change_elapsed_ns_ < timeout_ns) return now + std::min(interval_ns, timeout_ns - view_change_elapsed_ns_);
  if (is_catching_up()) {
    fail_as_evicted();
  } else {
    fail_as_unknown(StatusCode::kNoQuorum, fmt::format("the agent of host {} published no decision within the timeout",
                                                       region_.get_settings().host));
  }
  return now;
}

bool FailureTracker::adopt_remote_decision(ExecutionIndex next_execution) {
  std::optional<Decision> decision = platform_.fetch_decision();
  if (!decision || decision->code == StatusCode::kOk || decision->commit_index >= next_execution) return false;
  decision_ = std::move(*decision);
  phase_ = Phase::kFailed;
  return true;
}

void FailureTracker::fail_as_decided() {
  RANKSCAN_ASSERT(is_catching_up());
  phase_ = Phase::kFailed;
}

void FailureTracker::fail_as_evicted(std::string_view detail) {
  RANKSCAN_ASSERT(is_catching_up());
  fail_as_unknown(StatusCode::kEvicted,
                  fmt::format("rank {} could not finish a call that other hosts completed after: {}{}", rank_,
                              decision_.message, detail));
}

void FailureTracker::fail_as_unknown(StatusCode code, std::string_view reason) {
  RANKSCAN_ASSERT(!is_failed());
  decision_.code = code;
  decision_.message = fmt::format("outcome unknown: {}", reason);
  phase_ = Phase::kFailed;
}

Status FailureTracker::get_failure(std::uint64_t sequence, bool is_repeated) const {
  RANKSCAN_ASSERT(is_failed());
  // The message must be equal on all ranks. Under kSurvivors, a silent host can see its first failure a call later.
  const bool has_hint = is_repeated && region_.get_settings().plan.agreement != Agreement::kSurvivors;
  const char* hint = has_hint ? "; an earlier call failed, and every call fails until all ranks call recover()" : "";
  return {decision_.code, decision_.failure_cause, decision_.message + hint, sequence, decision_.failed_ranks};
}

}  // namespace rankscan::protocol
