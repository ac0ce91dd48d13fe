// The registers that a context switch saves and restores.
#pragma once

namespace rankscan::transport {

bool has_avx512_state();

// Marks the AVX-512 registers as unused, so that the kernel skips their 17 cache lines until the next use. The C
// library's string functions use them in every process. The calling convention preserves none of them across this call.
// Requires has_avx512_state().
void discard_avx512_state();

}  // namespace rankscan::transport
