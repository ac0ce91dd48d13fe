#include "transport/vector_state.hpp"

#include <array>
#include <cstddef>

#include "base/instruction_set.hpp"

namespace rankscan::transport {

#if defined(__x86_64__)
bool has_avx512_state() { return has_instruction_set(InstructionSet::kAvx512); }

// A caller that is compiled for AVX-512 must not know that this function appears to leave its registers intact.
#if defined(__clang__)
[[gnu::noinline]]
#else
[[gnu::noipa]]
#endif
[[gnu::hot]] void
discard_avx512_state() {
  constexpr unsigned kAvx512Components = 0b1110'0000;  // The mask registers, and the two extensions of the vectors.
  // An XSAVE area whose header marks every component as being in its initial state.
  alignas(64) static constexpr std::array<std::byte, 2688> kInitialState{};
  asm volatile("xrstor %0" : : "m"(kInitialState), "a"(kAvx512Components), "d"(0) : "memory");
}
#else
bool has_avx512_state() { return false; }

void discard_avx512_state() {}
#endif

}  // namespace rankscan::transport
