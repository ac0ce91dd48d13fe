#include "rankscan/rounding_affine.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <limits>

#include "unit/operators/big_integer.hpp"

namespace rankscan {
namespace {

using Limits = std::numeric_limits<std::int64_t>;

RoundingAffineMap make_scaling(std::int64_t factor) {
  RoundingAffineMap map;
  map.rows[0][0] = factor;
  return map;
}

// Uses the vector kernel, and expects the result of the scalar code.
RoundingAffineMap compose_vectors(const RoundingAffineMap& lower, const RoundingAffineMap& upper) {
  std::array<RoundingAffineMap, 2> results;
  compose_rounding_maps(std::array{lower, upper}, std::array{upper, lower}, results);
  EXPECT_EQ(results, (std::array{compose_maps(lower, upper), compose_maps(upper, lower)}));
  return results[0];
}

BigInteger round_to_even(const BigInteger& value) {
  const BigInteger quotient = abs(value) / kQ32One;
  const BigInteger remainder = abs(value) % kQ32One;
  const bool rounds_up = remainder > kQ32One / 2 || (remainder == kQ32One / 2 && quotient % 2 == 1);
  return value.sign() * (quotient + (rounds_up ? 1 : 0));
}

RoundingAffineMap compose_reference(const RoundingAffineMap& lower, const RoundingAffineMap& upper) {
  RoundingAffineMap result;
  for (std::size_t row = 0; row < 3; ++row) {
    for (std::size_t column = 0; column < 4; ++column) {
      BigInteger sum = BigInteger(upper.rows[row][3]) * (column == 3 ? kQ32One : 0);
      for (std::size_t term = 0; term < 3; ++term) {
        sum += BigInteger(upper.rows[row][term]) * lower.rows[term][column];
      }
      const BigInteger rounded = round_to_even(sum);
      result.rows[row][column] =
          static_cast<std::int64_t>(std::clamp<BigInteger>(rounded, Limits::min(), Limits::max()));
      result.has_overflowed |= fits_signed_bits(rounded, 64) ? 0 : 1;
    }
  }
  return result;
}

TEST(RoundingAffineTest, MatchesBigIntegers) {
  std::mt19937_64 random(2);
  for (int index = 0; index < 10'000; ++index) {
    std::array<RoundingAffineMap, 2> maps;
    for (RoundingAffineMap& map : maps) {
      for (auto& row : map.rows) {
        std::ranges::generate(row, [&] { return static_cast<std::int64_t>(draw_integer(random, 25 + index % 40)); });
      }
    }
    ASSERT_EQ(compose_maps(maps[0], maps[1]), compose_reference(maps[0], maps[1])) << "case " << index;
    ASSERT_EQ(compose_vectors(maps[0], maps[1]), compose_reference(maps[0], maps[1])) << "case " << index;
  }
}

TEST(RoundingAffineTest, RoundsTiesToEven) {
  const RoundingAffineMap half = make_scaling(kQ32One / 2);
  EXPECT_EQ(compose_vectors(make_scaling(3), half), make_scaling(2));
  EXPECT_EQ(compose_vectors(make_scaling(5), half), make_scaling(2));
  EXPECT_EQ(compose_vectors(make_scaling(-3), half), make_scaling(-2));
}

TEST(RoundingAffineTest, KeepsTheOverflowFlagInLaterCompositions) {
  const RoundingAffineMap saturated = compose_vectors(make_scaling(Limits::min()), make_scaling(2 * kQ32One));
  EXPECT_EQ(saturated.rows[0][0], Limits::min());
  EXPECT_EQ(compose_vectors(saturated, make_scaling(0)).has_overflowed, 1U);
  EXPECT_EQ(compose_vectors(make_scaling(0), saturated).has_overflowed, 1U);
}

TEST(RoundingAffineTest, OperatorIsInexactAndCannotFail) {
  const RoundingAffineOperator rounding = make_rounding_affine_operator();
  EXPECT_FALSE(rounding.get_view().is_exact);
  EXPECT_FALSE(rounding.get_view().can_fail);
}

}  // namespace
}  // namespace rankscan
