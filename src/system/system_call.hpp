// System calls that switch to another rank in every execution.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdint>

namespace rankscan {

// Ignores the result. On x86-64 the instruction is inline, so that the rank does not resume on a page of the C library.
[[gnu::always_inline]] inline void invoke_system_call(std::uint64_t number,
                                                      const std::array<std::uint64_t, 6>& arguments = {}) {
#if defined(__x86_64__)
  register std::uint64_t fourth asm("r10") = arguments[3];
  register std::uint64_t fifth asm("r8") = arguments[4];
  register std::uint64_t sixth asm("r9") = arguments[5];
  asm volatile("syscall"
               : "+a"(number)
               : "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(fourth), "r"(fifth), "r"(sixth)
               : "rcx", "r11", "memory");
#else
  ::syscall(static_cast<std::int64_t>(number), arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
            arguments[5]);
#endif
}

}  // namespace rankscan
