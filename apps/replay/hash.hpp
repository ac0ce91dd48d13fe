// XXH3, inlined so that hashing an object of a fixed size compiles to a few multiplications.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace rankscan::replay {

[[nodiscard]] inline std::uint64_t hash_bytes(std::span<const std::byte> bytes, std::uint64_t seed = 0) noexcept {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// T must have no padding.
template <typename T>
[[nodiscard, gnu::flatten]] inline std::uint64_t hash_object(const T& object, std::uint64_t seed = 0) noexcept {
  return XXH3_64bits_withSeed(&object, sizeof(T), seed);
}

}  // namespace rankscan::replay
