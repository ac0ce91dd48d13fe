// The element of the tests' operator. A swapped, repeated or missing operand changes the result.
#pragma once

#include <cstdint>

namespace rankscan::test {

// x -> scale * x + offset, modulo 2^64. Composition is exact and not commutative, and the identity is not zero.
struct LinearMap {
  std::uint64_t scale = 1;
  std::uint64_t offset = 0;

  friend bool operator==(const LinearMap&, const LinearMap&) = default;
};

inline LinearMap compose_linear_maps(const LinearMap& lower, const LinearMap& upper) noexcept {
  return {upper.scale * lower.scale, upper.scale * lower.offset + upper.offset};
}

}  // namespace rankscan::test
