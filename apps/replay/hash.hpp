// XXH3, inlined so that hashing an object of a fixed size compiles to a few multiplications.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "base/hash_avx2.hpp"
#include "base/instruction_set.hpp"

namespace rankscan::replay {

[[nodiscard]] inline std::uint64_t hash_bytes(std::span<const std::byte> bytes, std::uint64_t seed = 0) noexcept {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

using Hash128 = std::pair<std::uint64_t, std::uint64_t>;

// For a hash that replaces its bytes in a comparison.
[[nodiscard]] inline Hash128 hash_bytes_128(std::span<const std::byte> bytes) noexcept {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

// Equal to hash_bytes, and faster for kilobytes.
[[nodiscard]] inline std::uint64_t hash_long_bytes(std::span<const std::byte> bytes) noexcept {
#if defined(__x86_64__)
  if (has_instruction_set(InstructionSet::kAvx2)) return compute_hash64_avx2(bytes.data(), bytes.size(), 0);
#endif
  return hash_bytes(bytes);
}

// T must have no padding.
template <typename T>
[[nodiscard, gnu::flatten]] inline std::uint64_t hash_object(const T& object, std::uint64_t seed = 0) noexcept {
  return XXH3_64bits_withSeed(&object, sizeof(T), seed);
}

}  // namespace rankscan::replay
