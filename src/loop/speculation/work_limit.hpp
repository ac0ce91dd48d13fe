// Limits a window by the work that it takes on one lane, because a recovery repeats that work.
//
// The time of a round trip cannot serve for that: stalled hosts lengthen it, and then call for a larger window.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>

#include "loop/step/work_budget.hpp"
#include "storage/uncopied_output.hpp"

namespace rankscan::loop {

class WorkLimit {
 public:
  // `busy_time` has passed between the previous wait for a result and this one, and covers the folds and the
  // applications of `step_count` steps. The scan applies the operator during the waits, about twice for each step.
  void add_batch(std::chrono::nanoseconds busy_time, std::uint64_t step_count,
                 std::chrono::nanoseconds application_time) noexcept {
    step_times_[batch_count_++ % step_times_.size()] = busy_time / step_count + 2 * application_time;
  }

  // It is below `window` only if that is far too large, because shrinking stalls the pipeline for a batch.
  [[nodiscard]] std::uint32_t get_window_limit(std::uint64_t window, std::uint64_t min_window) const noexcept {
    // The first batches of an epoch also build plans and map pages.
    if (batch_count_ < step_times_.size()) return kNoWindowLimit;
    // A stall of this lane lengthens single batches.
    const std::chrono::nanoseconds step_time = std::max(std::ranges::min(step_times_), std::chrono::nanoseconds(1));
    const std::uint64_t limit = std::max<std::uint64_t>(storage::kMaxWindowWork / step_time, min_window);
    return static_cast<std::uint32_t>(
        std::min<std::uint64_t>(3 * limit >= 2 * window ? std::max(limit, window) : limit, kNoWindowLimit));
  }

 private:
  static constexpr std::chrono::nanoseconds kUnknown = std::chrono::nanoseconds::max();

  std::array<std::chrono::nanoseconds, 4> step_times_{kUnknown, kUnknown, kUnknown, kUnknown};
  std::uint64_t batch_count_ = 0;
};

}  // namespace rankscan::loop
