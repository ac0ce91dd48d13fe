// A second instance of XXH3, whose functions are all static.
#if defined(__x86_64__)
#include <immintrin.h>

#include "base/hash_avx2.hpp"

#if defined(__clang__)
#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#else
#pragma GCC target("avx2")
#endif

#define XXH_INLINE_ALL
#define XXH_VECTOR 2  // XXH_AVX2
#include <xxhash.h>

std::uint64_t rankscan::compute_hash64_avx2(const std::byte* bytes, std::size_t byte_count,
                                            std::uint64_t seed) noexcept {
  return XXH3_64bits_withSeed(bytes, byte_count, seed);
}

__uint128_t rankscan::compute_hash128_avx2(const std::byte* bytes, std::size_t byte_count) noexcept {
  const XXH128_hash_t hash = XXH3_128bits(bytes, byte_count);
  return __uint128_t{hash.high64} << 64U | hash.low64;
}

#if defined(__clang__)
#pragma clang attribute pop
#endif
#endif
