// Integers wide enough for any intermediate value: the reference for the fixed-width arithmetic.
#pragma once

#include <boost/multiprecision/cpp_int.hpp>

#include <cstdint>
#include <random>

#include "rankscan/affine.hpp"

namespace rankscan {

using BigInteger = boost::multiprecision::checked_int256_t;

inline BigInteger to_big_integer(Int128 value) {
  return BigInteger(static_cast<std::int64_t>(value >> 64)) * (BigInteger(1) << 64) + static_cast<std::uint64_t>(value);
}

inline bool fits_signed_bits(const BigInteger& value, int bit_count) {
  const BigInteger limit = BigInteger(1) << (bit_count - 1);
  return value >= -limit && value < limit;
}

// A signed value of at most `max_bit_count` bits: often zero, and often next to a power of two.
inline Int128 draw_integer(std::mt19937_64& random, int max_bit_count) {
  const auto bit_count = static_cast<int>(random() % 3 == 0 ? max_bit_count : 1 + random() % max_bit_count);
  __uint128_t bits = __uint128_t{random()} << 64;
  bits |= random();
  switch (random() % 4) {
    case 0:
      return 0;
    case 1:
      bits = (__uint128_t{1} << (bit_count - 1)) + random() % 3 - 1;
      break;
    default:
      break;
  }
  return static_cast<Int128>(bits << (128 - bit_count)) >> (128 - bit_count);
}

}  // namespace rankscan
