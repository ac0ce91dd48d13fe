// Bounds the time and the output of one rank between two waits for the other ranks, which is a period.
//
// The window is chosen from earlier steps, so it can hold far too many of the present ones. The first `fold` and the
// first `apply` of a period are always granted: they are what lockstep would do, and they guarantee progress.
// Ranks that work in rank order share their leader's deadline instead, and only the first to work has those grants.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.hpp"
#include "context/lane.hpp"
#include "context/overrun_error.hpp"
#include "system/coarse_clock.hpp"

namespace rankscan::loop {

// If a disk stalls, the output of the steps in flight stays in memory.
inline constexpr std::uint64_t kMaxWindowOutputBytes = std::uint64_t{1536} << 10U;
// A window between hosts is longer, because it hides their stalls.
constexpr std::uint64_t get_max_window_output_bytes(int host_count) {
  return host_count > 1 ? 2 * kMaxWindowOutputBytes : kMaxWindowOutputBytes;
}
// A longer timeout would only delay progress reports, checkpoints and stop requests.
inline constexpr std::chrono::nanoseconds kMaxEffectiveTimeout = std::chrono::seconds(8);
inline constexpr std::uint32_t kNoWindowLimit = UINT32_MAX;

class WorkBudget {
 public:
  // Without a limit on time. It reads no clock in a period of one step.
  WorkBudget() = default;
  // The time also ends when the epoch of `lane` fails, so that the rank soon reaches a call, and recovers.
  WorkBudget(std::chrono::nanoseconds timeout, const detail::Lane& lane, std::uint64_t max_output_bytes);

  void start_period();
  // The same without reading the clock, for a rank that shares the period of its leader.
  void start_period_at(Nanoseconds start_time);
  [[nodiscard]] Nanoseconds get_start_time() const noexcept { return start_time_; }
  // Starts a period after a wait that says nothing about the cost of steps.
  void restart_clock();
  // Starts a period after the disks have caught up, and grants `apply` again.
  void start_backlog_period();
  [[nodiscard]] Nanoseconds get_deadline() const noexcept { return deadline_; }
  // For one turn, this rank shares `deadline` with the other ranks of its lane. kNever ends that.
  void share_deadline(Nanoseconds deadline, bool has_grants) noexcept {
    is_shared_ = deadline != kNever;
    has_grants_ = has_grants || !is_shared_;
    if (is_shared_) deadline_ = deadline;
  }

  [[nodiscard]] bool try_reserve_fold() { return try_reserve(fold_count_, true); }
  // `output_bytes` is all of this rank's output so far. A refusal lasts until start_backlog_period().
  [[nodiscard]] bool try_reserve_apply(std::uint64_t output_bytes) {
    if (apply_count_ == 0) end_output_bytes_ = output_bytes + max_output_bytes_;
    may_apply_ = may_apply_ && try_reserve(apply_count_, output_bytes <= end_output_bytes_);
    return may_apply_;
  }
  // Counts calls of the operator or of get_parameters. The other ranks rely on their results, so they cannot be
  // refused. Throws OverrunError instead once the period is far longer than the timeout.
  void count_operations(std::uint32_t operation_count = 1) {
    operation_count_ += operation_count;
    if (operation_count_ >= kOperationsPerCheck) check_overrun();
  }
  // Whether the period has a limited time, and some of it is left.
  [[nodiscard]] bool can_wait() const { return deadline_ != kNever && has_time(); }
  [[nodiscard]] bool has_overrun() const noexcept;

  // The fewest steps that a period had room for, of the periods with a refusal since the previous call.
  [[nodiscard]] std::uint32_t take_window_limit() noexcept { return std::exchange(window_limit_, kNoWindowLimit); }

  static constexpr std::uint32_t kOperationsPerCheck = 8;

 private:
  // Reading the clock for each step would add a third to the loop's own cost of a step.
  static constexpr std::uint32_t kStepsPerCheck = 4;

  bool try_reserve(std::uint32_t& count, bool has_space) {
    const bool needs_check = follows_long_period_ || count < kStepsPerCheck || count % kStepsPerCheck == 0;
    if ((count == 0 && has_grants_) || (has_space && (!needs_check || has_time()))) [[likely]] {
      ++count;
      return true;
    }
    // One rank's count says nothing about the steps for which its whole lane has time.
    window_limit_ = std::min(window_limit_, is_shared_ && has_space ? 1 : count);
    return false;
  }
  [[nodiscard]] bool has_time() const { return get_coarse_time() < deadline_ && !(lane_ && lane_->is_frozen()); }
  void check_overrun();

  std::optional<detail::Lane> lane_;
  Nanoseconds timeout_ns_ = kNever;
  Nanoseconds effective_timeout_ns_ = kNever;
  Nanoseconds start_time_ = 0;
  Nanoseconds deadline_ = kNever;
  Nanoseconds check_time_ = 0;
  Nanoseconds elapsed_ns_ = 0;  // Of this period, up to check_time_.
  std::uint64_t max_output_bytes_ = kMaxWindowOutputBytes;
  std::uint64_t end_output_bytes_ = 0;
  std::uint32_t fold_count_ = 0;
  std::uint32_t apply_count_ = 0;
  std::uint32_t operation_count_ = 0;  // Since check_time_.
  std::uint32_t window_limit_ = kNoWindowLimit;
  bool may_apply_ = true;
  // The clock is then read for each step, because the unchecked steps of two periods could exceed the timeout.
  bool follows_long_period_ = false;
  bool is_shared_ = false;
  bool has_grants_ = true;
};

}  // namespace rankscan::loop
