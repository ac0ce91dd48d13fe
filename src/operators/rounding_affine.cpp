#include "rankscan/rounding_affine.hpp"

#include <cstddef>
#include <limits>

#include "operators/affine_kernels.hpp"

namespace rankscan {
namespace {

constexpr std::size_t kTranslationColumn = 3;

// The coefficient in units of 2^-32, rounded to nearest with ties to even.
Int128 compute_coefficient(const RoundingAffineMap& lower, const std::array<std::int64_t, 4>& upper_row,
                           std::size_t column) {
  // Three whole products can exceed 128 bits, so the parts that are kept and rounded away are summed separately.
  Int128 kept = column == kTranslationColumn ? upper_row[kTranslationColumn] : 0;
  std::int64_t remainder = 0;
  for (std::size_t term = 0; term < lower.rows.size(); ++term) {
    const Int128 product = Int128{upper_row[term]} * lower.rows[term][column];
    kept += product >> kQ32FractionBits;
    remainder += static_cast<std::uint32_t>(product);
  }
  kept += remainder >> kQ32FractionBits;
  const std::int64_t bias = kQ32One / 2 - 1 + static_cast<std::int64_t>(kept & 1);
  return kept + ((static_cast<std::uint32_t>(remainder) + bias) >> kQ32FractionBits);
}

}  // namespace

RoundingAffineMap compose_maps(const RoundingAffineMap& lower, const RoundingAffineMap& upper) noexcept {
  using Limits = std::numeric_limits<std::int64_t>;
  RoundingAffineMap result{.has_overflowed = lower.has_overflowed | upper.has_overflowed};
  for (std::size_t row = 0; row < result.rows.size(); ++row) {
    for (std::size_t column = 0; column <= kTranslationColumn; ++column) {
      const Int128 coefficient = compute_coefficient(lower, upper.rows[row], column);
      result.rows[row][column] = static_cast<std::int64_t>(coefficient);
      if (result.rows[row][column] != coefficient) {
        result.rows[row][column] = coefficient < 0 ? Limits::min() : Limits::max();
        result.has_overflowed = 1;
      }
    }
  }
  return result;
}

void compose_rounding_maps(std::span<const RoundingAffineMap> lower, std::span<const RoundingAffineMap> upper,
                           std::span<RoundingAffineMap> result) noexcept {
#if defined(__x86_64__)
  if (has_instruction_set(InstructionSet::kAvx512)) {
    operators::compose_rounding_avx512(lower.data(), upper.data(), result.data(), result.size());
    return;
  }
#endif
  for (std::size_t index = 0; index < result.size(); ++index) result[index] = compose_maps(lower[index], upper[index]);
}

}  // namespace rankscan
