// Chooses the StepLayout of each batch in one lane.
//
// In-place ranks work one after another, so the times for which their functions block add up. A lane whose turn has
// exceeded the budget therefore folds separately and concurrently for a while, as it does without the promise.
#pragma once

#include <cstddef>
#include <cstdint>

#include "loop/lane/lane_memory.hpp"

namespace rankscan::loop {

class LayoutPolicy {
 public:
  LayoutPolicy(const LaneShape& shape, bool is_in_place) noexcept
      : preferred_layout_(is_in_place ? StepLayout::kInPlace : StepLayout::kSeparate) {
    if (!shape.has_blocks) preferred_layout_ = StepLayout::kDirect;
  }

  // Once for each batch. `has_frames` is true if each of its steps can have a frame.
  [[nodiscard]] StepLayout select_layout(bool has_frames) noexcept {
    if (separate_batch_count_ == 0) return preferred_layout_;
    --separate_batch_count_;
    return has_frames ? StepLayout::kSeparate : preferred_layout_;
  }

  void record_slow_turn() noexcept {
    if (preferred_layout_ != StepLayout::kInPlace || separate_batch_count_ > 0) return;
    separate_batch_count_ = backoff_batch_count_;
    backoff_batch_count_ *= 2;
  }

 private:
  StepLayout preferred_layout_;
  std::uint64_t separate_batch_count_ = 0;
  std::uint64_t backoff_batch_count_ = 8;
};

}  // namespace rankscan::loop
