// Prefetching, for memory that another core wrote or that a context switch evicted.
#pragma once

#include <bit>
#include <cstdint>

namespace rankscan {

// The hardware prefetcher takes over after the first lines of a long vector.
inline constexpr std::uint64_t kMaxPrefetchBytes = 1024;

// Never faults, so `address` need not be valid.
template <bool IsForWriting>
void prefetch(const void* address, std::uint64_t byte_count) {
  constexpr std::uintptr_t kLineBytes = 64;
  const auto first = std::bit_cast<std::uintptr_t>(address);
  for (std::uintptr_t line = first & -kLineBytes; line < first + byte_count; line += kLineBytes) {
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

}  // namespace rankscan
