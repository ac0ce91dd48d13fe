// Limits the window where it may have caused a timeout, so that the loop finishes whatever lockstep finishes.
#pragma once

#include <algorithm>
#include <cstdint>

#include "loop/step/work_budget.hpp"

namespace rankscan::loop {

// It outlives recoveries. A restarted rank has lost it, so the ranks use the least of their limits.
class TimeoutHistory {
 public:
  // The steps from first_step up to end_step were in flight. A first timeout there is taken for a fault, unless this
  // rank knows that its own work has caused it.
  void add_timeout(std::uint64_t first_step, std::uint64_t end_step, bool is_caused_by_work) noexcept {
    const bool is_repeated = first_step < end_step_;
    window_limit_ = is_repeated ? std::max<std::uint64_t>((end_step - first_step) / kShrinkFactor, 1) : kNoWindowLimit;
    if (is_caused_by_work) window_limit_ = 1;
    first_step_ = first_step;
    end_step_ = end_step;
  }

  [[nodiscard]] std::uint32_t get_window_limit(std::uint64_t next_step) const noexcept {
    if (next_step >= end_step_) return kNoWindowLimit;
    const std::uint64_t distance = first_step_ - std::min(next_step, first_step_);
    return static_cast<std::uint32_t>(
        std::clamp<std::uint64_t>(distance / kLeadWindowCount, window_limit_, kNoWindowLimit));
  }

  // The end of the steps that timeouts have limited to lockstep, or 0.
  [[nodiscard]] std::uint64_t get_lockstep_end() const noexcept { return window_limit_ == 1 ? end_step_ : 0; }

 private:
  static constexpr std::uint64_t kShrinkFactor = 16;
  // A limit takes effect some batches later, so the window shrinks this many windows before first_step_.
  static constexpr std::uint64_t kLeadWindowCount = 4;

  std::uint64_t first_step_ = 0;
  std::uint64_t end_step_ = 0;
  std::uint64_t window_limit_ = kNoWindowLimit;
};

}  // namespace rankscan::loop
