// A second instance of XXH3, because the shared libxxhash has no run-time dispatch. Its functions are all static.
#if defined(__x86_64__)
#include <immintrin.h>

#include "storage/format/checksum.hpp"

#if defined(__clang__)
#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#else
#pragma GCC target("avx2")
#endif

#define XXH_INLINE_ALL
#define XXH_VECTOR 2  // XXH_AVX2
#include <xxhash.h>

std::uint64_t rankscan::storage::compute_checksum_avx2(const std::byte* bytes, std::size_t byte_count,
                                                       std::uint64_t seed) noexcept {
  return XXH3_64bits_withSeed(bytes, byte_count, seed);
}

#if defined(__clang__)
#pragma clang attribute pop
#endif
#endif
