// Decides when the loop may chain its batches. It is a pure function of values that are equal on all leaders.
//
// A chained step saves about a third of its cost. A step that must be scanned again discards up to a window of chained
// steps, which unchained batches would keep. So the loop chains only after several windows without such a step.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

namespace rankscan::loop {

class ChainPolicy {
 public:
  // `step` is the first that has not been accepted.
  [[nodiscard]] bool may_chain(std::uint64_t step, std::uint64_t window) const noexcept {
    return step != stalled_step_ &&
           (!interruption_step_ || step - *interruption_step_ >= backoff_window_count_ * window);
  }

  void record_chained_steps(std::uint64_t accepted_count) noexcept {
    chained_step_count_ = chained_step_count_.value_or(0) + accepted_count;
  }

  // A chained batch that began with `step` has accepted none. An unchained one needs only its first step to do so.
  void record_stall(std::uint64_t step) noexcept { stalled_step_ = step; }

  // A batch has met a misprediction or an exception. A skipped fold is neither: it shows that a rank is short of time,
  // and unchained batches take more.
  void record_interruption(std::uint64_t step, std::uint64_t window) noexcept {
    const std::optional<std::uint64_t> chained_count = std::exchange(chained_step_count_, std::nullopt);
    interruption_step_ = step;
    if (!chained_count) return;
    const bool was_profitable = *chained_count >= kMinBackoffWindowCount * window;
    backoff_window_count_ =
        was_profitable ? kMinBackoffWindowCount : std::min(2 * backoff_window_count_, kMaxBackoffWindowCount);
  }

 private:
  static constexpr std::uint64_t kMinBackoffWindowCount = 2;
  static constexpr std::uint64_t kMaxBackoffWindowCount = 64;

  std::optional<std::uint64_t> stalled_step_;
  std::optional<std::uint64_t> interruption_step_;
  std::optional<std::uint64_t> chained_step_count_;  // Since the interruption; nullopt if no batch was chained.
  std::uint64_t backoff_window_count_ = kMinBackoffWindowCount;
};

}  // namespace rankscan::loop
