// The 4x4 affine map with Q32.32 coefficients, for fractional factors such as interest rates. Composition rounds, so
// it is not associative: the operator is inexact, and the library fixes its parenthesisation.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "rankscan/export.h"
#include "rankscan/operator.hpp"

namespace rankscan {

inline constexpr int kQ32FractionBits = 32;
inline constexpr std::int64_t kQ32One = std::int64_t{1} << kQ32FractionBits;

// The first three rows of the matrix; the last is always (0, 0, 0, 1). The default value is the identity.
struct RoundingAffineMap {
  std::array<std::array<std::int64_t, 4>, 3> rows{{{kQ32One, 0, 0, 0}, {0, kQ32One, 0, 0}, {0, 0, kQ32One, 0}}};
  // 1 if this map, or any map that it was composed from, has a saturated coefficient; otherwise 0.
  std::uint64_t has_overflowed = 0;

  friend bool operator==(const RoundingAffineMap&, const RoundingAffineMap&) = default;
};

// The map that applies `lower`, then `upper`. Each coefficient is computed exactly and rounded once, to nearest with
// ties to even. One outside [-2^31, 2^31) saturates and sets `has_overflowed`.
[[nodiscard]] RANKSCAN_EXPORT RoundingAffineMap compose_maps(const RoundingAffineMap& lower,
                                                             const RoundingAffineMap& upper) noexcept;

// The same for each element. The spans have equal sizes, and `result` overlaps neither operand.
RANKSCAN_EXPORT void compose_rounding_maps(std::span<const RoundingAffineMap> lower,
                                           std::span<const RoundingAffineMap> upper,
                                           std::span<RoundingAffineMap> result) noexcept;

struct RoundingAffineComposition {
  void operator()(std::span<const RoundingAffineMap> lower, std::span<const RoundingAffineMap> upper,
                  std::span<RoundingAffineMap> result) const noexcept {
    compose_rounding_maps(lower, upper, result);
  }
};

using RoundingAffineOperator = Operator<RoundingAffineMap, RoundingAffineComposition>;

[[nodiscard]] inline RoundingAffineOperator make_rounding_affine_operator() {
  return make_operator("rounding_affine", RoundingAffineMap{}, RoundingAffineComposition{},
                       {.is_element_wise = true, .has_exact_identity = true});
}

}  // namespace rankscan
