// The leader's allocator of one kind of slot in lane memory.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/assert.hpp"
#include "loop/lane_memory.hpp"

namespace rankscan::loop {

// Slots are reference-counted. The latest released one is reused first, so only as many slots are resident as were ever
// in use at once. share_slot and release_slot ignore kNoSlot.
class SlotPool {
 public:
  explicit SlotPool(Slot capacity) noexcept : capacity_(capacity) {}

  [[nodiscard]] std::size_t get_free_count() const noexcept {
    return capacity_ - reference_counts_.size() + free_slots_.size();
  }

  [[nodiscard]] Slot allocate_slot() {
    if (free_slots_.empty()) {
      RANKSCAN_ASSERT(reference_counts_.size() < capacity_);
      reference_counts_.push_back(1);
      return static_cast<Slot>(reference_counts_.size() - 1);
    }
    const Slot slot = free_slots_.back();
    free_slots_.pop_back();
    reference_counts_[slot] = 1;
    return slot;
  }

  [[nodiscard]] Slot share_slot(Slot slot) noexcept {
    if (slot != kNoSlot) ++reference_counts_[slot];
    return slot;
  }

  // Sets `slot` to kNoSlot.
  void release_slot(Slot& slot) {
    if (slot == kNoSlot) return;
    if (--reference_counts_[slot] == 0) free_slots_.push_back(slot);
    slot = kNoSlot;
  }

 private:
  Slot capacity_;
  std::vector<std::uint32_t> reference_counts_;
  std::vector<Slot> free_slots_;
};

}  // namespace rankscan::loop
