// The portable kernel. It checks the processor's overflow flag after each operation.
#include "operators/affine_kernels.hpp"

namespace rankscan::operators {
namespace {

// high * 2^64 + low. With a signed low half, a product needs no correction for the sign of its other factor.
struct SplitInteger {
  std::int64_t low = 0;
  std::int64_t high = 0;
};

// In the maps of a book, the position depends on no other component, and no other component depends on the cash.
// Composition preserves this shape, which leaves 7 of the 27 linear products and 5 of the 9 wide ones.
bool has_book_shape(const AffineMap& map) {
  return (map.linear[kPosition][kCash] | map.linear[kPosition][kFees] | (map.linear[kCash][kCash] ^ 1) |
          map.linear[kFees][kCash]) == 0;
}

// Once the loops are unrolled, the coefficients that the shape fixes are constants, and their products are folded.
template <bool kHasBookShape>
std::int64_t get_coefficient(const AffineMap& map, std::size_t row, std::size_t column) {
  if (kHasBookShape && (column == kCash || (row == kPosition && column == kFees))) {
    return row == column ? 1 : 0;
  }
  return map.linear[row][column];
}

bool try_split(Int128 value, SplitInteger& split) {
  split.low = static_cast<std::int64_t>(value);
  return !__builtin_sub_overflow(static_cast<std::int64_t>(value >> 64), split.low >> 63, &split.high);
}

bool try_add_product(std::int64_t left, std::int64_t right, std::int64_t& sum) {
  std::int64_t product = 0;
  return !__builtin_mul_overflow(left, right, &product) && !__builtin_add_overflow(sum, product, &sum);
}

template <bool kHasBookShape>
bool try_compose_linear(const AffineMap& lower, const AffineMap& upper, AffineMap& result) {
#pragma GCC unroll 9
  for (std::size_t entry = 0; entry < kStateSize * kStateSize; ++entry) {
    const std::size_t row = entry / kStateSize;
    const std::size_t column = entry % kStateSize;
    std::int64_t sum = 0;
#pragma GCC unroll 3
    for (std::size_t term = 0; term < kStateSize; ++term) {
      if (!try_add_product(get_coefficient<kHasBookShape>(upper, row, term),
                           get_coefficient<kHasBookShape>(lower, term, column), sum)) {
        return false;
      }
    }
    result.linear[row][column] = sum;
  }
  return true;
}

template <bool kHasBookShape>
bool try_compose_translation(const AffineMap& lower, const AffineMap& upper, AffineMap& result) {
  std::array<SplitInteger, kStateSize> column;
  if (!try_split(lower.translation[0], column[0]) || !try_split(lower.translation[1], column[1]) ||
      !try_split(lower.translation[2], column[2])) {
    return false;
  }
#pragma GCC unroll 3
  for (std::size_t row = 0; row < kStateSize; ++row) {
    Int128 sum = upper.translation[row];
    std::int64_t high_sum = 0;
#pragma GCC unroll 3
    for (std::size_t term = 0; term < kStateSize; ++term) {
      const std::int64_t factor = get_coefficient<kHasBookShape>(upper, row, term);
      if (__builtin_add_overflow(sum, Int128{factor} * column[term].low, &sum) ||
          !try_add_product(factor, column[term].high, high_sum)) {
        return false;
      }
    }
    if (__builtin_add_overflow(sum, Int128{high_sum} << 64, &result.translation[row])) {
      return false;
    }
  }
  return true;
}

// With 1 the map is a translation, like that of trades alone. With 0 it is constant, like the carry of a step loop.
template <std::int64_t kFactor>
bool is_multiple_of_identity(const AffineMap& map) {
  std::int64_t difference = 0;
#pragma GCC unroll 9
  for (std::size_t entry = 0; entry < kStateSize * kStateSize; ++entry) {
    difference |= map.linear[entry / kStateSize][entry % kStateSize] ^ (entry % (kStateSize + 1) == 0 ? kFactor : 0);
  }
  return difference == 0;
}

bool try_add_translations(const AffineMap& lower, const AffineMap& upper, AffineMap& result) {
#pragma GCC unroll 3
  for (std::size_t row = 0; row < kStateSize; ++row) {
    if (__builtin_add_overflow(lower.translation[row], upper.translation[row], &result.translation[row])) {
      return false;
    }
  }
  return true;
}

// Leaves the counter unset.
bool try_compose(const AffineMap& lower, const AffineMap& upper, AffineMap& result) {
  if (is_multiple_of_identity<1>(upper)) {
    result.linear = lower.linear;
    return try_add_translations(lower, upper, result);
  }
  if (has_book_shape(upper) && has_book_shape(lower)) {
    return try_compose_linear<true>(lower, upper, result) && try_compose_translation<true>(lower, upper, result);
  }
  if (has_book_shape(upper) && is_multiple_of_identity<0>(lower)) {
    result.linear = lower.linear;
    return try_compose_translation<true>(lower, upper, result);
  }
  return try_compose_linear<false>(lower, upper, result) && try_compose_translation<false>(lower, upper, result);
}

}  // namespace

std::size_t compose_scalar(const AffineMap* lower, const AffineMap* upper, AffineMap* result,
                           std::size_t count) noexcept {
  for (std::size_t index = 0; index < count; ++index) {
    if (!try_compose(lower[index], upper[index], result[index]) ||
        __builtin_add_overflow(lower[index].counter, upper[index].counter, &result[index].counter)) {
      return index;
    }
  }
  return count;
}

}  // namespace rankscan::operators
