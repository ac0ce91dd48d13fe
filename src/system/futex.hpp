// Futexes in shared memory.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/time.hpp"

namespace rankscan {

// Returns when `word` differs from `expected`, at `deadline` (monotonic, or kNever), or spuriously.
void wait_on_futex(std::atomic<std::uint32_t>& word, std::uint32_t expected, Nanoseconds deadline,
                   std::uint32_t mask = 1);
// Wakes all waiters.
void wake_futex(std::atomic<std::uint32_t>& word);
// Wakes one waiter whose mask intersects `mask`.
void wake_one_waiter(std::atomic<std::uint32_t>& word, std::uint32_t mask);

}  // namespace rankscan
