// The leader's allocator of one kind of slot in lane memory.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/assert.hpp"
#include "loop/lane/lane_memory.hpp"

namespace rankscan::loop {

// Slots are reference-counted. The latest released one is reused first, so only as many slots are resident as were ever
// in use at once. share_slot and release_slot ignore kNoSlot.
class SlotPool {
 public:
  explicit SlotPool(Slot capacity) noexcept : capacity_(capacity) {}

  [[nodiscard]] std::size_t get_free_count() const noexcept { return capacity_ - used_count_; }

  // No slot from this one on has ever been allocated.
  [[nodiscard]] Slot get_end_slot() const noexcept { return static_cast<Slot>(entries_.size()); }

  [[nodiscard]] Slot allocate_slot() {
    ++used_count_;
    if (first_free_slot_ == kNoSlot) [[unlikely]] {
      return add_slot();
    }
    return std::exchange(first_free_slot_, std::exchange(entries_[first_free_slot_], 1));
  }

  [[nodiscard]] Slot share_slot(Slot slot) noexcept {
    if (slot != kNoSlot) ++entries_[slot];
    return slot;
  }

  // Sets `slot` to kNoSlot.
  void release_slot(Slot& slot) noexcept {
    if (slot == kNoSlot) return;
    if (--entries_[slot] == 0) {
      entries_[slot] = std::exchange(first_free_slot_, slot);
      --used_count_;
    }
    slot = kNoSlot;
  }

 private:
  [[gnu::noinline]] Slot add_slot() {
    RANKSCAN_ASSERT(entries_.size() < capacity_);
    entries_.push_back(1);
    return static_cast<Slot>(entries_.size() - 1);
  }

  Slot capacity_;
  Slot used_count_ = 0;
  Slot first_free_slot_ = kNoSlot;
  std::vector<std::uint32_t> entries_;  // A used slot's reference count, or the free slot that follows a free one.
};

}  // namespace rankscan::loop
