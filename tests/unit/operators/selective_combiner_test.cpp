#include "operators/selective_combiner.hpp"

#include <gmock/gmock.h>

#include <bit>
#include <cmath>
#include <random>
#include <stdexcept>

#include "rankscan/builtin_operators.hpp"
#include "rankscan/rounding_affine.hpp"

namespace rankscan::operators {
namespace {

constexpr std::size_t kCount = 40;
constexpr int kWarmUpCount = 10;

// Seven bytes of padding, and a size that does not divide the alignment of a vector.
struct Line {
  std::uint8_t slope = 1;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;

  bool operator==(const Line&) const = default;
};

Line compose_lines(const Line& lower, const Line& upper) {
  return {static_cast<std::uint8_t>(lower.slope * upper.slope), (upper.slope * lower.offset + upper.offset) % 256,
          lower.length + upper.length};
}

template <typename T>
struct alignas(kOperandAlignment) Vector : std::array<T, kCount> {
  std::byte* get_bytes() { return reinterpret_cast<std::byte*>(this->data()); }
  [[nodiscard]] const std::byte* get_bytes() const { return reinterpret_cast<const std::byte*>(this->data()); }
};

// Only every `period`th element differs from the identity. The padding is random.
Vector<Line> draw_lines(std::mt19937_64& random, std::size_t period) {
  Vector<Line> lines;
  for (std::size_t index = 0; index < kCount; ++index) {
    if (index % period == 0) lines[index] = {static_cast<std::uint8_t>(random() | 1U), random() % 256, 1};
    lines.get_bytes()[index * sizeof(Line) + 3] = static_cast<std::byte>(random());
  }
  return lines;
}

// A combiner whose clock advances only by the modelled costs of its operator.
template <typename T>
struct TimedCombiner {
  TimedCombiner(const T& identity, std::function<T(const T&, const T&)> element_function, OperatorOptions options)
      : function(std::move(element_function)),
        operation("timed", identity, std::bind_front(&TimedCombiner::apply_function, this), options) {}

  void apply_function(std::span<const T> lower, std::span<const T> upper, std::span<T> result) {
    for (const T* const address : {lower.data(), upper.data(), static_cast<const T*>(result.data())}) {
      EXPECT_EQ(std::bit_cast<std::uintptr_t>(address) % kOperandAlignment, 0U);
    }
    ++invocation_count;
    application_count += result.size();
    time_ns += invocation_ns + application_ns * std::ssize(result);
    for (std::size_t index = 0; index < result.size(); ++index) {
      try {
        result[index] = function(lower[index], upper[index]);
      } catch (const std::overflow_error&) {
        throw std::overflow_error("element " + std::to_string(index));
      }
    }
  }

  const Vector<T>& combine_vectors(const Vector<T>& lower, const Vector<T>& upper, Vector<T>* previous_upper = nullptr,
                                   Vector<T>* previous_result = nullptr) {
    application_count = invocation_count = 0;
    Vector<T>& result = latest_result;
    combiner.combine_vectors(operation.get_view(),
                             {lower.get_bytes(), upper.get_bytes(), result.get_bytes(), kCount,
                              previous_upper == nullptr ? nullptr : previous_upper->get_bytes(),
                              previous_result == nullptr ? nullptr : previous_result->get_bytes()});
    for (std::size_t index = 0; index < kCount; ++index) {
      const T expected = function(lower[index], upper[index]);
      EXPECT_TRUE(result[index] == expected) << index;
    }
    return result;
  }

  // Returns the applications of one combination after the combiner has timed the operator.
  std::size_t count_applications(const Vector<T>& lower, const Vector<T>& upper) {
    for (int count = 0; count < kWarmUpCount; ++count) combine_vectors(lower, upper);
    return application_count;
  }

  Vector<T> latest_result{};
  std::function<T(const T&, const T&)> function;
  Operator<T, std::function<void(std::span<const T>, std::span<const T>, std::span<T>)>> operation;
  std::int64_t application_ns = 2000;
  std::int64_t invocation_ns = 0;
  std::int64_t time_ns = 0;
  std::size_t application_count = 0;
  std::size_t invocation_count = 0;
  SelectiveCombiner combiner{[this] { return time_ns; }};
};

constexpr OperatorOptions kExact{.is_exact = true, .is_element_wise = true};
constexpr OperatorOptions kExactIdentity{.is_exact = true, .is_element_wise = true, .has_exact_identity = true};
constexpr OperatorOptions kRounding{.is_element_wise = true};

class SelectiveCombinerTest : public testing::Test {
 protected:
  std::mt19937_64 random{1};
  // Of 40 pairs, 4 have no identity, and 16 have two.
  Vector<Line> lower = draw_lines(random, 2);
  Vector<Line> upper = draw_lines(random, 5);
};

TEST_F(SelectiveCombinerTest, CostlyExactOperatorSkipsIdentitiesWithAnyPaddingInOneInvocation) {
  TimedCombiner<Line> timed({}, compose_lines, kExactIdentity);
  EXPECT_EQ(timed.count_applications(lower, upper), 4U);
  EXPECT_EQ(timed.invocation_count, 1U);
}

TEST_F(SelectiveCombinerTest, RoundingOperatorSkipsASingleIdentityOnlyIfItIsDeclaredExact) {
  EXPECT_EQ(TimedCombiner<Line>({}, compose_lines, kRounding).count_applications(lower, upper), kCount - 16);
  EXPECT_EQ(TimedCombiner<Line>({}, compose_lines, {.is_element_wise = true, .has_exact_identity = true})
                .count_applications(lower, upper),
            4U);
}

TEST_F(SelectiveCombinerTest, OperatorThatIsNotElementWiseGetsWholeVectors) {
  EXPECT_EQ(TimedCombiner<Line>({}, compose_lines, {.is_exact = true}).count_applications(lower, upper), kCount);
}

TEST_F(SelectiveCombinerTest, CheapOperatorGetsWholeVectorsUntilItBecomesCostly) {
  TimedCombiner<Line> timed({}, compose_lines, kExactIdentity);
  timed.application_ns = 5;
  for (int count = 0; count < 1000; ++count) {
    timed.combine_vectors(lower, upper);
    ASSERT_EQ(timed.application_count, kCount);
  }
  timed.application_ns = 2000;
  for (int count = 0; count < 1000; ++count) timed.combine_vectors(lower, upper);
  EXPECT_EQ(timed.application_count, 4U);
}

TEST_F(SelectiveCombinerTest, CostOfAnInvocationRarelyCausesASelection) {
  TimedCombiner<Line> timed({}, compose_lines, kExactIdentity);
  timed.application_ns = 0;
  timed.invocation_ns = 2000;
  int selection_count = 0;
  for (int count = 0; count < 1000; ++count) {
    timed.combine_vectors(lower, upper);
    ASSERT_EQ(timed.invocation_count, 1U);
    selection_count += timed.application_count < kCount ? 1 : 0;
  }
  EXPECT_LT(selection_count, 50);
}

TEST_F(SelectiveCombinerTest, DeclaredIdentityThatIsNotNeutralIsCombined) {
  const auto select_upper = [](const Line& /*first*/, const Line& second) { return second; };
  EXPECT_EQ(TimedCombiner<Line>({}, select_upper, kExactIdentity).count_applications(lower, upper), kCount);
}

TEST_F(SelectiveCombinerTest, ResultIsReusedWhereTheOperandsAreUnchanged) {
  TimedCombiner<Line> timed({}, compose_lines, kRounding);
  const Vector<Line> carry = draw_lines(random, 1);
  timed.count_applications(carry, upper);
  Vector<Line> previous_result = timed.combine_vectors(carry, upper);
  Vector<Line> next_upper = upper;
  next_upper[7].length = next_upper[10].length = 9;
  timed.combine_vectors(carry, next_upper, &upper, &previous_result);
  EXPECT_EQ(timed.application_count, 2U);
}

TEST_F(SelectiveCombinerTest, ExceptionNamesTheIndexInTheWholeVector) {
  const auto compose_short_lines = [](const Line& first, const Line& second) {
    if (first.length + second.length > 2) throw std::overflow_error("too long");
    return compose_lines(first, second);
  };
  TimedCombiner<Line> timed({}, compose_short_lines, kExactIdentity);
  ASSERT_EQ(timed.count_applications(lower, upper), 4U);
  Vector<Line> long_upper = upper;
  long_upper[30].length = 2;
  EXPECT_THAT([&] { timed.combine_vectors(lower, long_upper); },
              testing::ThrowsMessage<std::overflow_error>("element 30"));
  EXPECT_EQ(timed.count_applications(lower, upper), 4U);
}

// Zero is neutral only for reduced operands, and the operator refuses negative ones.
int add_residues(int lower, int upper) {
  if (lower < 0 || upper < 0) throw std::invalid_argument("negative residue");
  return (lower + upper) % 97;
}

TEST(SelectiveCombiner, ExactOperatorNormalizesAndValidatesTheOperandOfAnIdentity) {
  TimedCombiner<int> timed(0, add_residues, kExact);
  Vector<int> values{};
  std::fill_n(values.begin(), 20, 3);
  timed.count_applications(values, {});
  timed.count_applications({}, values);
  values[5] = 100;
  EXPECT_EQ(timed.combine_vectors(values, {})[5], 3);
  EXPECT_EQ(timed.combine_vectors({}, values)[5], 3);
  EXPECT_EQ(timed.application_count, 20U);
  values[5] = -1;
  const Vector<int> zeros{};
  EXPECT_THROW(timed.combiner.combine_vectors(timed.operation.get_view(), {values.get_bytes(), zeros.get_bytes(),
                                                                           timed.latest_result.get_bytes(), kCount}),
               std::invalid_argument);
}

TEST(SelectiveCombiner, IdentitiesAreProvenNeutralOnlyIfTheyChangeNoOperand) {
  for (const int rare_value : {96, 97, -1}) {
    TimedCombiner<int> timed(0, add_residues, kExact);
    const Vector<int> zeros{};
    Vector<int> values{};
    values[2] = 3;
    timed.count_applications(values, zeros);
    values[5] = rare_value;
    timed.application_count = 0;
    EXPECT_EQ(timed.combiner.prove_neutral_identities(timed.operation.get_view(), values.get_bytes(), zeros.get_bytes(),
                                                      kCount),
              rare_value == 96);
    EXPECT_EQ(timed.application_count, 2U);
  }
}

TEST(SelectiveCombiner, ExactFloatingPointSumKeepsTheSignOfZero) {
  TimedCombiner<double> timed(0.0, std::plus<>(), kExact);
  Vector<double> values{};
  values.fill(3.0);
  timed.count_applications(values, {});
  values[5] = -0.0;
  EXPECT_FALSE(std::signbit(timed.combine_vectors(values, {})[5]));
}

// The logical operators turn any nonzero operand into 1, so their identities are not neutral.
TEST(SelectiveCombiner, BuiltinOperatorAndOperatorWithoutIdentityAreAlwaysApplied) {
  const auto logical_or = make_logical_or_operator<std::uint64_t>();
  OperatorView without_identity = logical_or.get_view();
  without_identity.is_builtin = false;
  without_identity.identity = nullptr;
  for (const OperatorView& view : {logical_or.get_view(), without_identity}) {
    // The first timings are slow, and all later ones fast.
    SelectiveCombiner combiner([time_ns = 0]() mutable { return time_ns = std::min(time_ns + 1'000'000, 6'000'000); });
    Vector<std::uint64_t> values{};
    Vector<std::uint64_t> zeros{};
    Vector<std::uint64_t> result{};
    for (int count = 0; count < 2 * kWarmUpCount; ++count) {
      values.fill(count < kWarmUpCount ? 1 : 5);
      combiner.combine_vectors(view, {values.get_bytes(), zeros.get_bytes(), result.get_bytes(), kCount});
      EXPECT_THAT(result, testing::Each(1U));
    }
  }
}

TEST(RoundingAffineMap, HasAnExactIdentity) {
  ASSERT_TRUE(make_rounding_affine_operator().get_view().has_exact_identity);
  std::mt19937_64 random(2);
  for (int count = 0; count < 1000; ++count) {
    std::array<RoundingAffineMap, 3> maps{};
    maps[1].has_overflowed = random() % 2;
    for (auto& row : maps[1].rows) {
      for (std::int64_t& coefficient : row) coefficient = static_cast<std::int64_t>(random()) >> count % 64;
    }
    std::array<RoundingAffineMap, 2> results;
    compose_rounding_maps(std::span(maps).first(2), std::span(maps).last(2), results);
    EXPECT_THAT(results, testing::Each(maps[1]));
  }
}

}  // namespace
}  // namespace rankscan::operators
