// Removes the decimal zeros that the values of a fixed-point column have in common, without a division.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace rankscan {

inline constexpr unsigned kMaxDecimalExponent = 18;

// Exact division by 10^exponent is a multiplication by the inverse of 5^exponent and a shift (Granlund and Montgomery).
template <typename Unsigned>
struct PowerOfTen {
  Unsigned value = 1;
  Unsigned inverse = 1;
  Unsigned max_quotient = ~Unsigned{0};
};

template <typename Unsigned>
inline constexpr auto kPowersOfTen = [] {
  std::array<PowerOfTen<Unsigned>, kMaxDecimalExponent + 1> powers{};
  for (std::size_t exponent = 1; exponent < powers.size(); ++exponent) {
    const Unsigned value = 10 * powers[exponent - 1].value;
    const Unsigned odd_part = value >> exponent;
    Unsigned inverse = odd_part;
    while (inverse * odd_part != 1) inverse *= 2 - inverse * odd_part;
    powers[exponent] = {value, inverse, ~Unsigned{0} / value};
  }
  return powers;
}();

// Divides the values by the largest power of ten that divides them all, and returns its exponent.
template <typename Unsigned, typename Signed>
unsigned remove_common_zeros(std::span<Signed> values) {
  Unsigned bits = 0;
  for (const Signed value : values) bits |= static_cast<Unsigned>(value);
  if (bits == 0) return 0;
  // This bound ensures the divisibility by the power of two.
  unsigned exponent = std::countr_zero(static_cast<std::uint64_t>(bits) | std::uint64_t{1} << kMaxDecimalExponent);
  const auto get_quotient = [&](Signed value) {
    const auto sign_mask = static_cast<Unsigned>(value >> (8 * sizeof(Signed) - 1));
    return ((static_cast<Unsigned>(value) ^ sign_mask) - sign_mask) * kPowersOfTen<Unsigned>[exponent].inverse >>
           exponent;
  };
  // The first value usually decides, and the loop over all values has no branch.
  while (get_quotient(values.front()) > kPowersOfTen<Unsigned>[exponent].max_quotient) --exponent;
  for (; exponent != 0; --exponent) {
    Unsigned greatest = 0;
    for (const Signed value : values) greatest = std::max(greatest, get_quotient(value));
    if (greatest <= kPowersOfTen<Unsigned>[exponent].max_quotient) break;
  }
  if (exponent == 0) return 0;
  const Unsigned inverse = kPowersOfTen<Unsigned>[exponent].inverse;
  for (Signed& value : values) value = static_cast<Signed>(static_cast<Unsigned>(value) * inverse) >> exponent;
  return exponent;
}

// Requires exponent <= kMaxDecimalExponent.
[[nodiscard]] inline std::int64_t get_power_of_ten(unsigned exponent) noexcept {
  return static_cast<std::int64_t>(kPowersOfTen<std::uint64_t>[exponent].value);
}

}  // namespace rankscan
