// The memory that a rank prefetches after a context switch.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/prefetch.hpp"

namespace rankscan::protocol {

// The memory that a rank will touch between its next wake-up and its next sleep. A rank that shares its core wakes with
// an empty TLB and cold caches. Its accesses depend on each other, so their misses would be served one at a time;
// prefetching a list that was built before the sleep overlaps them.
class WorkingSet {
 public:
  // Ignores ranges beyond the capacity.
  void add(const void* address, std::uint64_t byte_count) {
    if (size_ < ranges_.size()) ranges_[size_++] = {address, byte_count};
  }
  // Members of one object, from `first` through `last`.
  template <typename First, typename Last>
  void add_members(const First& first, const Last& last) {
    add(&first, std::bit_cast<std::uintptr_t>(&last + 1) - std::bit_cast<std::uintptr_t>(&first));
  }
  void add_vector(const void* address, std::uint64_t byte_count) {
    add(address, std::min(byte_count, kMaxPrefetchBytes));
  }

  void prefetch_all() const {
    // The page walks take longest, so all of them start first.
    for (std::size_t index = 0; index < size_; ++index) prefetch<false>(ranges_[index].address, 1);
    for (std::size_t index = 0; index < size_; ++index)
      prefetch<false>(ranges_[index].address, ranges_[index].byte_count);
  }

 private:
  struct Range {
    const void* address;
    std::uint64_t byte_count;
  };

  std::size_t size_ = 0;
  std::array<Range, 32> ranges_;
};

}  // namespace rankscan::protocol
