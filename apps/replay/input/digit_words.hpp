// Decimal digits, eight at a time in one word.
#pragma once

#include <cstdint>

namespace rankscan::replay {

inline constexpr std::uint64_t kZeroDigits = 0x3030303030303030;

// The eight ASCII digits of value < 10^8, with the first in the lowest byte.
[[nodiscard]] constexpr std::uint64_t format_digits(std::uint64_t value) noexcept {
  const std::uint64_t fours = value / 10'000 | value % 10'000 << 32U;
  const std::uint64_t high_twos = fours * 10'486 >> 20U & 0x0000007f0000007f;
  const std::uint64_t twos = high_twos | (fours - 100 * high_twos) << 16U;
  const std::uint64_t tens = twos * 103 >> 10U & 0x000f000f000f000f;
  return (tens | (twos - 10 * tens) << 8U) + kZeroDigits;
}

}  // namespace rankscan::replay
