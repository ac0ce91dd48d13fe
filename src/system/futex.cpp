#include "system/futex.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <climits>

#include "system/system_call.hpp"
#include "system/timespec.hpp"

namespace rankscan {

[[gnu::hot]] void wait_on_futex(std::atomic<std::uint32_t>& word, std::uint32_t expected, Nanoseconds deadline,
                                std::uint32_t mask) {
  // Unlike FUTEX_WAIT, FUTEX_WAIT_BITSET takes an absolute time.
  const timespec time = to_timespec(deadline);
  const auto time_address = std::bit_cast<std::uintptr_t>(deadline == kNever ? nullptr : &time);
  invoke_system_call(SYS_futex,
                     {std::bit_cast<std::uintptr_t>(&word), FUTEX_WAIT_BITSET, expected, time_address, 0, mask});
}

[[gnu::hot]] void wake_futex(std::atomic<std::uint32_t>& word) {
  invoke_system_call(SYS_futex, {std::bit_cast<std::uintptr_t>(&word), FUTEX_WAKE, INT_MAX});
}

void wake_one_waiter(std::atomic<std::uint32_t>& word, std::uint32_t mask) {
  ::syscall(SYS_futex, &word, FUTEX_WAKE_BITSET, 1, nullptr, nullptr, mask);
}

}  // namespace rankscan
