#include "loop/verification/hash128.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>

#include "base/hash_avx2.hpp"
#include "base/instruction_set.hpp"

namespace rankscan::loop {

[[gnu::hot]] Hash128 hash_bytes(std::span<const std::byte> bytes) noexcept {
#if defined(__x86_64__)
  if (bytes.size() > XXH3_MIDSIZE_MAX && has_instruction_set(InstructionSet::kAvx2)) {
    const __uint128_t hash = compute_hash128_avx2(bytes.data(), bytes.size());
    return {static_cast<std::uint64_t>(hash), static_cast<std::uint64_t>(hash >> 64U)};
  }
#endif
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64};
}

// The position is no seed, because XXH3 adds a seed to a short input, and different pairs would then collide.
[[gnu::hot, gnu::flatten]] Hash128 hash_with_position(Hash128 value, std::uint64_t step,
                                                      std::uint64_t position) noexcept {
  const std::array words{value.low, value.high, step, position};
  const XXH128_hash_t hash = XXH3_128bits(words.data(), sizeof(words));
  return {hash.low64, hash.high64};
}

}  // namespace rankscan::loop
