// The exact 4x4 fixed-point affine map on (position, cash, fees, 1). Each state component has its own decimal scale,
// chosen by the caller, and coefficients are integers in those scales. Nothing is rounded, so composition is
// associative, and a result that does not fit its type throws std::overflow_error.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "rankscan/export.h"
#include "rankscan/operator.hpp"

namespace rankscan {

using Int128 = __int128_t;

// Indices of the state components, and of the rows and columns of a map.
inline constexpr std::size_t kPosition = 0;
inline constexpr std::size_t kCash = 1;
inline constexpr std::size_t kFees = 2;
inline constexpr std::size_t kStateSize = 3;

using AffineState = std::array<Int128, kStateSize>;

// state' = linear * state + translation. The last row of the 4x4 matrix is always (0, 0, 0, 1) and is not stored.
// The default value is the identity.
struct alignas(64) AffineMap {
  std::array<std::array<std::int64_t, kStateSize>, kStateSize> linear{{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}};  // [row][col]
  // Added, with an overflow check, when maps are composed: a count that is scanned together with the map.
  std::int64_t counter = 0;
  AffineState translation{};

  friend bool operator==(const AffineMap&, const AffineMap&) = default;
};
static_assert(sizeof(AffineMap) == 128, "two cache lines without padding");

// result[i] applies lower[i], then upper[i]. `result` overlaps neither operand. Throws std::overflow_error if and only
// if an exact coefficient of a result does not fit its type, and std::invalid_argument if the sizes differ.
RANKSCAN_EXPORT void compose_maps(std::span<const AffineMap> lower, std::span<const AffineMap> upper,
                                  std::span<AffineMap> result);

// The map that applies `lower`, then `upper`. Throws as above.
[[nodiscard]] inline AffineMap compose_maps(const AffineMap& lower, const AffineMap& upper) {
  AffineMap result;
  compose_maps({&lower, 1}, {&upper, 1}, {&result, 1});
  return result;
}

// Throws std::overflow_error if and only if an exact component of the new state does not fit 128 bits.
[[nodiscard]] RANKSCAN_EXPORT AffineState apply_map(const AffineMap& map, const AffineState& state);

struct AffineComposition {
  void operator()(std::span<const AffineMap> lower, std::span<const AffineMap> upper,
                  std::span<AffineMap> result) const {
    compose_maps(lower, upper, result);
  }
};

using AffineOperator = Operator<AffineMap, AffineComposition>;

[[nodiscard]] inline AffineOperator make_affine_operator() {
  return make_operator("affine", AffineMap{}, AffineComposition{},
                       {.is_exact = true, .is_element_wise = true, .has_exact_identity = true});
}

}  // namespace rankscan
