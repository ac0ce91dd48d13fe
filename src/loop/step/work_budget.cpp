#include "loop/step/work_budget.hpp"

#include <algorithm>

namespace rankscan::loop {
namespace {

// A period ends after this part of the timeout.
constexpr Nanoseconds kPeriodsPerTimeout = 4;
// Ranks that share a core work in turn, so their periods add up. A period therefore also ends this part of the timeout
// after the start of the previous one.
constexpr Nanoseconds kCyclesPerTimeout = 2;
// The time between two checks counts as at most one timeout, so a single pause of the process is no overrun.
constexpr Nanoseconds kOverrunTimeoutCount = 2;

}  // namespace

WorkBudget::WorkBudget(std::chrono::nanoseconds timeout, const detail::Lane& lane, std::uint64_t max_output_bytes)
    : lane_(lane),
      timeout_ns_(timeout.count()),
      effective_timeout_ns_(std::min(timeout, kMaxEffectiveTimeout).count()),
      max_output_bytes_(max_output_bytes) {
  restart_clock();
}

void WorkBudget::restart_clock() {
  start_time_ = get_coarse_time();
  start_period();
}

[[gnu::hot]] void WorkBudget::start_period() {
  start_period_at(effective_timeout_ns_ == kNever ? 0 : get_coarse_time());
}

[[gnu::hot]] void WorkBudget::start_period_at(Nanoseconds start_time) {
  fold_count_ = apply_count_ = operation_count_ = 0;
  if (effective_timeout_ns_ == kNever) {
    return;
  }
  deadline_ = std::min(start_time + effective_timeout_ns_ / kPeriodsPerTimeout,
                       start_time_ + effective_timeout_ns_ / kCyclesPerTimeout);
  follows_long_period_ = start_time - start_time_ >= effective_timeout_ns_ / kPeriodsPerTimeout;
  start_time_ = check_time_ = start_time;
  elapsed_ns_ = 0;
}

void WorkBudget::start_backlog_period() {
  start_period();
  may_apply_ = true;
}

bool WorkBudget::has_overrun() const noexcept { return elapsed_ns_ / kOverrunTimeoutCount > timeout_ns_; }

[[gnu::hot]] void WorkBudget::check_overrun() {
  const Nanoseconds now = get_coarse_time();
  elapsed_ns_ += std::min(now - std::exchange(check_time_, now), timeout_ns_);
  operation_count_ = 0;
  if (has_overrun()) {
    throw OverrunError();
  }
}

}  // namespace rankscan::loop
