// Prefetching, for memory that another core wrote or that a context switch evicted. See journal/working-set.md.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "protocol/shared_region/shared_state.hpp"

namespace rankscan::protocol {

// The hardware prefetcher takes over after the first lines of a long vector.
inline constexpr std::uint64_t kMaxPrefetchBytes = 1024;

// Never faults, so `address` need not be valid.
template <bool IsForWriting>
void prefetch(const void* address, std::uint64_t byte_count) {
  const auto first = std::bit_cast<std::uintptr_t>(address);
  for (std::uintptr_t line = first & -kCacheLineBytes; line < first + byte_count; line += kCacheLineBytes) {
#if defined(__x86_64__)
    // The builtin emits this instruction only for newer targets; older processors treat it as a no-op.
    if constexpr (IsForWriting) {
      asm volatile("prefetchw (%0)" : : "r"(line));
      continue;
    }
#endif
    __builtin_prefetch(std::bit_cast<const void*>(line), IsForWriting ? 1 : 0);
    asm volatile("");  // GCC removes the calls of a function that only prefetches.
  }
}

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
  std::array<Range, 16> ranges_;
};

}  // namespace rankscan::protocol
