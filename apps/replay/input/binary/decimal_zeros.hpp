// The stored formats omit the trailing decimal zeros of an integer.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace rankscan::replay {

inline constexpr auto kStoredPowersOfTen = [] {
  std::array<std::uint64_t, 16> powers{1};
  for (std::size_t exponent = 1; exponent < powers.size(); ++exponent) powers[exponent] = 10 * powers[exponent - 1];
  return powers;
}();

// Divides by 10^kZeroCount if that is exact, and returns the zeros removed. Granlund and Montgomery's test needs one
// multiplication and no branch, which would be unpredictable.
template <unsigned kZeroCount, typename Unsigned>
unsigned remove_zeros(Unsigned& magnitude) {
  constexpr Unsigned kInverse = [] {  // Of 5^kZeroCount, by Newton's iteration.
    const Unsigned value = kStoredPowersOfTen[kZeroCount] >> kZeroCount;
    Unsigned inverse = value;
    while (inverse * value != 1) inverse *= 2 - inverse * value;
    return inverse;
  }();
  const Unsigned product = magnitude * kInverse;
  const Unsigned quotient = product >> kZeroCount | product << (8 * sizeof(Unsigned) - kZeroCount);
  const Unsigned mask = 0 - static_cast<Unsigned>(quotient <= ~Unsigned{0} / kStoredPowersOfTen[kZeroCount]);
  magnitude ^= (magnitude ^ quotient) & mask;
  return kZeroCount & static_cast<unsigned>(mask);
}

template <typename Unsigned>
unsigned remove_up_to_7_zeros(Unsigned& magnitude) {
  unsigned exponent = remove_zeros<4>(magnitude);
  exponent += remove_zeros<2>(magnitude);
  return exponent + remove_zeros<1>(magnitude);
}

}  // namespace rankscan::replay
