// XXH3-128 with AVX2, because the shared libxxhash has no run-time dispatch. The library's functions are all static.
#if defined(__x86_64__)
#include <immintrin.h>

#include "loop/verification/hash128.hpp"

#if defined(__clang__)
#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#else
#pragma GCC target("avx2")
#endif

#define XXH_INLINE_ALL
#define XXH_VECTOR 2  // XXH_AVX2
#include <xxhash.h>

rankscan::loop::Hash128 rankscan::loop::hash_bytes_avx2(const std::byte* bytes, std::size_t byte_count) noexcept {
  const XXH128_hash_t hash = XXH3_128bits(bytes, byte_count);
  return {hash.low64, hash.high64};
}

#if defined(__clang__)
#pragma clang attribute pop
#endif
#endif
