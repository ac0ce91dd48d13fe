// What the attempts of one outermost loop or stage have achieved, as one process has seen it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace rankscan::loop {

// Progress is net: a count must exceed all its earlier values, so work that replaces lost work is none.
class ProgressRecord {
 public:
  // Of the steps whose output is stored.
  void record_steps(std::uint64_t step_count) noexcept { record_count(step_count, max_step_count_); }
  void record_tasks(std::string_view stage, std::uint64_t task_count) {
    record_count(task_count, max_task_counts_[std::string(stage)]);
  }

  // Returns the number of attempts since the latest progress. Calls in one epoch belong to one attempt.
  [[nodiscard]] std::uint64_t begin_attempt(std::uint64_t recovery_count) {
    if (recovery_count_ && *recovery_count_ != recovery_count) ++stalled_attempt_count_;
    recovery_count_ = recovery_count;
    return stalled_attempt_count_;
  }
  // With the greatest result of begin_attempt() on any rank. A new process takes any count for progress, so the oldest
  // one decides, and its count outlives it.
  void set_stalled_attempt_count(std::uint64_t count) noexcept { stalled_attempt_count_ = count; }

 private:
  void record_count(std::uint64_t count, std::uint64_t& max_count) noexcept {
    if (count > max_count) stalled_attempt_count_ = 0;
    max_count = std::max(max_count, count);
  }

  std::uint64_t max_step_count_ = 0;
  std::map<std::string, std::uint64_t> max_task_counts_;  // By stage.
  std::optional<std::uint64_t> recovery_count_;
  std::uint64_t stalled_attempt_count_ = 0;
};

}  // namespace rankscan::loop
