#include "rankscan/affine.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cfenv>
#include <limits>
#include <optional>
#include <stdexcept>
#include <vector>

#include "operators/affine_kernels.hpp"
#include "unit/operators/big_integer.hpp"

namespace rankscan::operators {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using BigMatrix = std::array<std::array<BigInteger, 4>, 4>;

constexpr std::int64_t kMaxInt64 = std::numeric_limits<std::int64_t>::max();
constexpr std::int64_t kMinInt64 = std::numeric_limits<std::int64_t>::min();

BigMatrix to_matrix(const AffineMap& map) {
  BigMatrix matrix;
  for (std::size_t row = 0; row < kStateSize; ++row) {
    std::ranges::copy(map.linear[row], matrix[row].begin());
    matrix[row][3] = to_big_integer(map.translation[row]);
  }
  matrix[3][3] = 1;
  return matrix;
}

// The 4x4 product, or nullopt if AffineMap cannot represent it.
std::optional<BigMatrix> compose_reference(const AffineMap& lower, const AffineMap& upper) {
  const BigMatrix left = to_matrix(upper);
  const BigMatrix right = to_matrix(lower);
  BigMatrix product;
  bool fits = fits_signed_bits(BigInteger(lower.counter) + upper.counter, 64);
  for (std::size_t row = 0; row < 4; ++row) {
    for (std::size_t column = 0; column < 4; ++column) {
      for (std::size_t term = 0; term < 4; ++term) {
        product[row][column] += left[row][term] * right[term][column];
      }
      fits = fits && fits_signed_bits(product[row][column], column == 3 ? 128 : 64);
    }
  }
  return fits ? std::optional(product) : std::nullopt;
}

AffineMap draw_map(std::mt19937_64& random, int linear_bit_count, int translation_bit_count) {
  AffineMap map{.counter = static_cast<std::int64_t>(draw_integer(random, random() % 8 == 0 ? 64 : 40))};
  for (std::size_t row = 0; row < kStateSize; ++row) {
    for (std::int64_t& coefficient : map.linear[row]) {
      coefficient = static_cast<std::int64_t>(draw_integer(random, linear_bit_count));
    }
    map.translation[row] = draw_integer(random, translation_bit_count);
  }
  if (random() % 2 == 0) {  // The shape that the scalar kernel specialises.
    map.linear[kPosition][kCash] = map.linear[kPosition][kFees] = map.linear[kFees][kCash] = 0;
    map.linear[kCash][kCash] = 1;
  }
  return map;
}

// Prices of 2^50 in the first column, and cash beyond 64 bits.
AffineMap make_replay_map(std::int64_t salt) {
  return {.linear = {{{2, 0, 0}, {(std::int64_t{1} << 50) + salt, 1, -1}, {12'345 + salt, 0, salt % 2}}},
          .counter = 40 + salt,
          .translation = {-(Int128{salt + 1} << 48), -(Int128{salt + 3} << 95) + 7, (Int128{1} << 80) + salt}};
}

class AffineKernelTest : public testing::TestWithParam<InstructionSet> {
 protected:
  void SetUp() override {
    if (GetParam() > detect_instruction_set()) {
      GTEST_SKIP() << "not applicable: the processor lacks this instruction set";
    }
  }
  void TearDown() override { std::fesetround(FE_TONEAREST); }

  static AffineKernel get_kernel() { return select_affine_kernel(GetParam()); }

  static std::optional<AffineMap> try_compose(const AffineMap& lower, const AffineMap& upper) {
    AffineMap result;
    try {
      compose_with_kernel(get_kernel(), {&lower, 1}, {&upper, 1}, {&result, 1});
    } catch (const std::overflow_error&) {
      return std::nullopt;
    }
    return result;
  }
};

TEST_P(AffineKernelTest, TranslationsAndConstantsMatchBigIntegersUpToOverflow) {
  std::mt19937_64 random(2);
  int overflow_count = 0;
  for (int index = 0; index < 20'000; ++index) {
    AffineMap lower = draw_map(random, 30, index % 2 == 0 ? 128 - index % 3 : 97);
    AffineMap upper = draw_map(random, 30, 128 - index % 5);
    AffineMap& special = index % 2 == 0 ? upper : lower;
    special.linear = index % 2 == 0 ? AffineMap{}.linear : decltype(special.linear){};
    if (index % 7 == 0) ++special.linear[random() % kStateSize][random() % kStateSize];
    const std::optional<BigMatrix> expected = compose_reference(lower, upper);
    const std::optional<AffineMap> actual = try_compose(lower, upper);
    ASSERT_EQ(actual ? std::optional(to_matrix(*actual)) : std::nullopt, expected) << "case " << index;
    ASSERT_TRUE(!actual || actual->counter == lower.counter + upper.counter);
    overflow_count += expected ? 0 : 1;
  }
  EXPECT_GT(overflow_count, 100);
}

TEST_P(AffineKernelTest, MatchesBigIntegersAtEveryMagnitudeAndRoundingMode) {
  constexpr std::array kRoundingModes{FE_TONEAREST, FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO};
  constexpr int kCaseCount = 60'000;
  std::mt19937_64 random(1);
  int overflow_count = 0;
  for (int index = 0; index < kCaseCount; ++index) {
    std::fesetround(kRoundingModes[random() % kRoundingModes.size()]);
    // The bit counts of a product are near those at which the kernels decline and the result overflows.
    const int upper_bit_count = 1 + index % 64;
    const int total_bit_count = 59 + static_cast<int>(random() % 8);
    const AffineMap lower = draw_map(random, std::clamp(total_bit_count - upper_bit_count, 1, 64),
                                     std::min(128, 64 + total_bit_count - upper_bit_count));
    const AffineMap upper = draw_map(random, upper_bit_count, 120 + static_cast<int>(random() % 9));
    const std::optional<BigMatrix> expected = compose_reference(lower, upper);
    const std::optional<AffineMap> actual = try_compose(lower, upper);
    ASSERT_EQ(actual.has_value(), expected.has_value()) << "case " << index;
    if (actual) {
      ASSERT_EQ(to_matrix(*actual), *expected) << "case " << index;
      ASSERT_EQ(actual->counter, lower.counter + upper.counter) << "case " << index;
    } else {
      ++overflow_count;
    }
  }
  EXPECT_GT(overflow_count, kCaseCount / 50);
  EXPECT_LT(overflow_count, kCaseCount / 2);
}

TEST_P(AffineKernelTest, ComposesReplayValuesWithoutTheFallback) {
  const std::array lower{make_replay_map(1), make_replay_map(2)};
  const std::array upper{make_replay_map(3), make_replay_map(4)};
  std::array<AffineMap, 2> result;
  ASSERT_EQ(get_kernel()(lower.data(), upper.data(), result.data(), result.size()), result.size());
  EXPECT_EQ(to_matrix(result[1]), compose_reference(lower[1], upper[1]));
}

TEST_P(AffineKernelTest, AcceptsTermsThatOverflowButCancel) {
  const AffineMap lower{.linear = {{{kMaxInt64, 0, 0}, {kMaxInt64 - 1, 0, 0}, {0, 0, 1}}},
                        .translation = {Int128{1} << 126, (Int128{1} << 126) - 1, 0}};
  const AffineMap upper{.linear = {{{kMaxInt64, -kMaxInt64, 0}, {0, 1, 0}, {0, 0, 1}}}};
  const AffineMap result = try_compose(lower, upper).value();
  EXPECT_EQ(result.linear[0][0], kMaxInt64);
  EXPECT_EQ(result.translation[0], kMaxInt64);
}

TEST_P(AffineKernelTest, RejectsSumsThatWrapTheAccumulator) {
  const Int128 least = Int128{kMinInt64} << 64;
  const AffineMap upper{.linear = {{{kMinInt64, kMinInt64, kMinInt64}, {}, {}}}};
  EXPECT_FALSE(try_compose({.linear = {}, .translation = {least, least, least}}, upper));
  EXPECT_FALSE(try_compose({.linear = {{{kMinInt64}, {kMinInt64}, {kMinInt64}}}}, upper));
}

TEST_P(AffineKernelTest, ResumesAfterTheFallbackAndNamesTheMapThatOverflows) {
  std::vector<AffineMap> lower(5, make_replay_map(1));
  const std::vector<AffineMap> upper(5, make_replay_map(2));
  std::vector<AffineMap> result(5);
  lower[1].translation[kCash] = ~(Int128{kMinInt64} << 64);
  const auto compose = [&] { compose_with_kernel(get_kernel(), lower, upper, result); };
  compose();
  for (std::size_t index = 0; index < result.size(); ++index) {
    EXPECT_EQ(to_matrix(result[index]), compose_reference(lower[index], upper[index]));
  }
  lower[3].linear[kPosition][kPosition] = 1 << 20;
  EXPECT_THAT(compose, ThrowsMessage<std::overflow_error>(HasSubstr("map 3: the coefficient of position in cash")));
}

INSTANTIATE_TEST_SUITE_P(InstructionSets, AffineKernelTest,
                         testing::Values(InstructionSet::kBaseline, InstructionSet::kAvx512));

TEST(AffineTest, AppliesTheLowerMapFirst) {
  const AffineMap purchase{.translation = {5, -50, 1}};
  const AffineMap split{.linear = {{{3, 0, 0}, {0, 1, 0}, {0, 0, 1}}}};
  EXPECT_EQ(apply_map(compose_maps(purchase, split), {1, 0, 0}), (AffineState{18, -50, 1}));
  EXPECT_EQ(apply_map(compose_maps(split, purchase), {1, 0, 0}), (AffineState{8, -50, 1}));
}

TEST(AffineTest, ApplicationThrowsOnOverflow) {
  const AffineMap doubling{.linear = {{{1, 0, 0}, {0, 2, 0}, {0, 0, 1}}}};
  EXPECT_EQ(apply_map(doubling, {0, -(Int128{1} << 126), 0})[kCash], Int128{kMinInt64} << 64);
  EXPECT_THAT(
      [&] {
        return apply_map(doubling, {0, Int128{1} << 126, 0});
      },
      ThrowsMessage<std::overflow_error>(HasSubstr("cash")));
}

TEST(AffineTest, RejectsUnequalSizes) {
  const std::vector<AffineMap> operand(2);
  std::vector<AffineMap> result(3);
  EXPECT_THROW(compose_maps(operand, operand, result), std::invalid_argument);
}

TEST(AffineTest, OperatorIsExactElementWiseAndFallible) {
  const AffineOperator affine = make_affine_operator();
  const OperatorView view = affine.get_view();
  EXPECT_TRUE(view.is_exact && view.is_element_wise && view.can_fail);
  const AffineMap map = make_replay_map(1);
  AffineMap result;
  view.apply(view.context, view.identity, &map, &result, 1);
  EXPECT_EQ(result, map);
}

}  // namespace
}  // namespace rankscan::operators
