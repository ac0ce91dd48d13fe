// Arithmetic modulo the prime 2^61 - 1, for the hash of a sequence that can grow at either end.
#pragma once

#include <cstdint>

namespace rankscan::replay {

inline constexpr std::uint64_t kHashModulus = (std::uint64_t{1} << 61U) - 1;
inline constexpr std::uint64_t kHashBase = 0x0123'4567'89ab'cdef;

// The arguments and the result are less than kHashModulus.
[[nodiscard]] constexpr std::uint64_t multiply_add(std::uint64_t left, std::uint64_t right,
                                                   std::uint64_t addend) noexcept {
  const __uint128_t value = static_cast<__uint128_t>(left) * right + addend;
  const std::uint64_t sum =
      (static_cast<std::uint64_t>(value) & kHashModulus) + static_cast<std::uint64_t>(value >> 61U);
  return sum >= kHashModulus ? sum - kHashModulus : sum;
}

// kHashBase to the power of `exponent`.
[[nodiscard]] constexpr std::uint64_t raise_hash_base(std::uint64_t exponent) noexcept {
  std::uint64_t power = 1;
  for (std::uint64_t square = kHashBase; exponent != 0; exponent /= 2, square = multiply_add(square, square, 0)) {
    if (exponent % 2 != 0) power = multiply_add(power, square, 0);
  }
  return power;
}

}  // namespace rankscan::replay
