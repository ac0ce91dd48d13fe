#include "rankscan/builtin_operators.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <random>
#include <vector>

#include "operators/builtin_kernels.hpp"

namespace rankscan::operators {
namespace {

template <typename T>
T combine_reference(BuiltinOperator kind, T lower, T upper) {
  using Wide = std::conditional_t<std::integral<T>, std::uint64_t, T>;
  const auto left = static_cast<Wide>(lower);   // NOLINT(bugprone-signed-char-misuse)
  const auto right = static_cast<Wide>(upper);  // NOLINT(bugprone-signed-char-misuse)
  // In the order of BuiltinOperator.
  std::vector<Wide> results{left + right, left * right, static_cast<Wide>(std::min(lower, upper)),
                            static_cast<Wide>(std::max(lower, upper))};
  if constexpr (std::integral<T>) {
    results.insert(results.end(),
                   {left & right, left | right, left ^ right, left && right, left || right, !left != !right});
  }
  return static_cast<T>(results.at(static_cast<std::size_t>(kind)));
}

template <typename T>
void check_kernel(BuiltinOperator kind, const OperatorView& view) {
  constexpr std::size_t kCount = 203;
  std::mt19937_64 random(3);
  const auto draw_element = [&] { return static_cast<T>(random() % 4 == 0 ? 0 : static_cast<std::int64_t>(random())); };
  // Starting at index 1 leaves the operands with element alignment only.
  std::vector<T> lower(kCount + 1);
  std::vector<T> upper(kCount + 1);
  std::vector<T> result(kCount + 2, T{7});
  std::ranges::generate(lower, draw_element);
  std::ranges::generate(upper, draw_element);
  view.apply(view.context, &lower[1], &upper[1], &result[1], kCount);
  const T identity = *static_cast<const T*>(view.identity);
  for (std::size_t index = 1; index <= kCount; ++index) {
    ASSERT_EQ(result[index], combine_reference(kind, lower[index], upper[index])) << view.name << " at " << index;
    ASSERT_EQ(combine_reference(kind, identity, result[index]), result[index]) << view.name;
  }
  EXPECT_EQ(result.front(), T{7});
  EXPECT_EQ(result.back(), T{7});
}

template <typename T>
class BuiltinOperatorTest : public testing::Test {};
using ElementTypes = testing::Types<std::int8_t, std::int16_t, std::int32_t, std::int64_t, std::uint8_t, std::uint16_t,
                                    std::uint32_t, std::uint64_t, float, double>;
TYPED_TEST_SUITE(BuiltinOperatorTest, ElementTypes);

TYPED_TEST(BuiltinOperatorTest, EveryKernelMatchesTheDefinition) {
  for (int level = 0; level <= static_cast<int>(detect_instruction_set()); ++level) {
    for (int index = 0; index <= static_cast<int>(BuiltinOperator::kLogicalXor); ++index) {
      const auto kind = static_cast<BuiltinOperator>(index);
      const auto view = find_builtin_kernel(kind, get_data_type<TypeParam>(), static_cast<InstructionSet>(level));
      ASSERT_EQ(view.has_value(), std::integral<TypeParam> || kind <= BuiltinOperator::kMax);
      if (view) {
        EXPECT_EQ(view->is_exact, std::integral<TypeParam> || kind >= BuiltinOperator::kMin) << view->name;
        check_kernel<TypeParam>(kind, *view);
      }
    }
  }
}

template <typename T, typename Bits>
void check_nan_results(BuiltinOperator kind, InstructionSet instruction_set) {
  constexpr std::size_t kCount = 203;
  const auto first_nan = std::bit_cast<Bits>(std::numeric_limits<T>::quiet_NaN()) + 1;
  const auto second_nan = first_nan + 1;
  const auto one = std::bit_cast<Bits>(T{1});
  const OperatorView view = find_builtin_kernel(kind, get_data_type<T>(), instruction_set).value();
  for (const auto& [lower_bits, upper_bits] : {std::pair(first_nan, second_nan), std::pair(second_nan, first_nan),
                                               std::pair(first_nan, one), std::pair(one, second_nan)}) {
    const std::vector<T> lower(kCount, std::bit_cast<T>(lower_bits));
    const std::vector<T> upper(kCount, std::bit_cast<T>(upper_bits));
    std::vector<T> results(kCount);
    view.apply(view.context, lower.data(), upper.data(), results.data(), kCount);
    for (const T result : results) {
      ASSERT_EQ(std::bit_cast<Bits>(result), lower_bits == one ? upper_bits : lower_bits) << view.name;
    }
  }
}

TEST(BuiltinOperatorTest, EveryKernelOfASumOrProductReturnsTheFirstNanOperand) {
  for (int level = 0; level <= static_cast<int>(detect_instruction_set()); ++level) {
    for (const BuiltinOperator kind : {BuiltinOperator::kSum, BuiltinOperator::kProduct}) {
      check_nan_results<float, std::uint32_t>(kind, static_cast<InstructionSet>(level));
      check_nan_results<double, std::uint64_t>(kind, static_cast<InstructionSet>(level));
    }
  }
}

TEST(BuiltinOperatorTest, MinimumPropagatesNanAndPrefersTheLowerOperand) {
  const double nan = std::numeric_limits<double>::quiet_NaN();
  const std::array lower{nan, 1.0, 0.0, -0.0};
  const std::array upper{1.0, nan, -0.0, 0.0};
  std::array<double, 4> result{};
  const auto minimum = make_min_operator<double>();
  const OperatorView view = minimum.get_view();
  view.apply(view.context, lower.data(), upper.data(), result.data(), result.size());
  EXPECT_TRUE(std::isnan(result[0]) && std::isnan(result[1]));
  EXPECT_FALSE(std::signbit(result[2]));
  EXPECT_TRUE(std::signbit(result[3]));
}

TEST(BuiltinOperatorTest, TypedAndRunTimeOperatorsHaveOneName) {
  EXPECT_EQ(make_bitwise_xor_operator<std::uint16_t>().get_view().name, "bitwise_xor_uint16");
  EXPECT_EQ(find_builtin_operator(BuiltinOperator::kBitwiseXor, DataType::kUint16)->name, "bitwise_xor_uint16");
}

TEST(BuiltinOperatorTest, RejectsValuesThatAreNotEnumerators) {
  EXPECT_FALSE(find_builtin_operator(static_cast<BuiltinOperator>(10), DataType::kInt8));
  EXPECT_FALSE(find_builtin_operator(BuiltinOperator::kSum, static_cast<DataType>(10)));
}

}  // namespace
}  // namespace rankscan::operators
