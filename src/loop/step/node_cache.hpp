// Keeps the tree nodes that a rank has computed in the fold of a step, so that its `apply` need not compute them again.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/aligned_buffer.hpp"

namespace rankscan::loop {

class NodeCache {
 public:
  // For each partition of the rank, the widest node that ends with it and lies in the range of the folded block.
  struct Entry {
    AlignedBuffer nodes;
    std::uint32_t range_begin = 0;
  };

  NodeCache() = default;
  NodeCache(std::size_t entry_bytes, std::size_t alignment, std::size_t max_entry_count) noexcept
      : entry_bytes_(entry_bytes), alignment_(alignment), max_entry_count_(max_entry_count) {}

  // Forgets the step's earlier fold. Returns the memory for a new one, or null if the cache is full.
  [[nodiscard]] std::byte* begin_fold(std::uint64_t step) {
    if (auto previous = entries_.extract(step)) free_buffers_.push_back(std::move(previous.mapped().nodes));
    if (entries_.size() >= max_entry_count_) return nullptr;
    if (free_buffers_.empty()) free_buffers_.push_back(allocate_aligned(entry_bytes_, alignment_));
    return free_buffers_.back().get();
  }
  // The memory from begin_fold is complete.
  void end_fold(std::uint64_t step, std::uint32_t range_begin) {
    entries_[step] = {std::move(free_buffers_.back()), range_begin};
    free_buffers_.pop_back();
  }
  // That of the step's latest fold, or null.
  [[nodiscard]] const Entry* find_entry(std::uint64_t step) const {
    const auto position = entries_.find(step);
    return position == entries_.end() ? nullptr : &position->second;
  }
  void release_steps_before(std::uint64_t step) {
    for (; !entries_.empty() && entries_.begin()->first < step; entries_.erase(entries_.begin())) {
      free_buffers_.push_back(std::move(entries_.begin()->second.nodes));
    }
  }

 private:
  std::size_t entry_bytes_ = 0;
  std::size_t alignment_ = 1;
  std::size_t max_entry_count_ = 0;
  std::map<std::uint64_t, Entry> entries_;  // By step.
  std::vector<AlignedBuffer> free_buffers_;
};

}  // namespace rankscan::loop
