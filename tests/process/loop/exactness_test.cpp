// Loops with a floating-point operator that is declared exact.
#include <algorithm>
#include <array>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using Step = std::uint64_t;

constexpr int kRankCount = 5;
constexpr Step kStepCount = 60;
constexpr Step kRoundingStep = 37;

// Only one step rounds. In rank order its first input absorbs the carry, which carry·total keeps.
double get_input(Step step, int rank) {
  constexpr std::array<double, kRankCount> kRoundingInputs{1e30, 0, -1e30, 0, 2};
  return step == kRoundingStep ? kRoundingInputs.at(rank) : 2 * rank;
}

// Returns an ok status only if the states and the carry are those of adding the inputs one by one.
Status run_sums(Communicator& communicator, StepLoopOptions options, std::size_t element_count) {
  std::vector<double> expected_states{0};
  for (Step index = 0; index < options.step_count * kRankCount; ++index) {
    expected_states.push_back(expected_states.back() +
                              get_input(index / kRankCount, static_cast<int>(index % kRankCount)));
  }
  const auto add = make_operator<double>("add", 0, [](double lower, double upper) noexcept { return lower + upper; },
                                         {.is_exact = true});
  const auto fold = [&](Step step, int /*parameters*/, std::span<double> input) {
    input.back() += get_input(step, communicator.rank());
  };
  bool has_wrong_state = false;
  const auto apply = [&](Step step, int parameters, std::span<double> state, StepOutput& /*output*/) {
    has_wrong_state = has_wrong_state || state.back() != expected_states.at(step * kRankCount + communicator.rank());
    fold(step, parameters, state);
  };
  return catch_error([&] {
    const auto result =
        StepLoop(communicator, add, options)
            .run(
                std::vector<double>(element_count), [](auto&&... /*arguments*/) { return 0; }, fold, apply);
    EXPECT_EQ(result.carry.back(), expected_states.back());
    EXPECT_FALSE(has_wrong_state);
  });
}

using LoopExactness = LayoutTest;

TEST_P(LoopExactness, ASumThatRoundsInOneStepEqualsTheSequentialSumOrFailsAllRanks) {
  const Records records = run_on_ranks("-n 5 --timeout 30s " + GetParam(), [](Communicator& communicator) {
    EXPECT_EQ(run_sums(communicator, {.step_count = kRoundingStep}, 40).message(), "");
    for (const Step window : {1, 16}) {
      for (const bool is_in_place : {false, true}) {
        const Status status =
            run_sums(communicator, {.step_count = kStepCount, .window = window, .is_in_place = is_in_place}, 40);
        print_record(status.message());
        if (status.ok()) continue;
        EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
        EXPECT_THAT(status.message(), testing::StartsWith("step 37: "));
      }
    }
  });
  expect_equal_records(records, kRankCount);
}

// Its differences round, but the maximum of the same differences does not depend on their order.
struct TimeRange {
  double first = 0;
  double last = 0;
  double max_gap = -1;  // Negative for an empty range.

  friend bool operator==(const TimeRange&, const TimeRange&) = default;
};

TimeRange join_ranges(const TimeRange& lower, const TimeRange& upper) noexcept {
  if (lower.max_gap < 0) return upper;
  if (upper.max_gap < 0) return lower;
  return {lower.first, upper.last, std::max({lower.max_gap, upper.max_gap, (upper.first - lower.last) / 3})};
}

TEST_P(LoopExactness, AnAssociativeOperatorThatRoundsSucceeds) {
  run_on_ranks("-n 5 --timeout 30s " + GetParam(), [](Communicator& communicator) {
    const auto fold = [&](Step step, int /*parameters*/, std::span<TimeRange> input) {
      const auto index = static_cast<double>(step * kRankCount + communicator.rank());
      input[0] = {index * index, index * index, 0};
    };
    const auto result =
        StepLoop(communicator, make_operator("gap", TimeRange{}, &join_ranges, {.is_exact = true}), {.step_count = 20})
            .run(
                {TimeRange{}}, [](auto&&... /*arguments*/) { return 0; }, fold, [](auto&&... /*arguments*/) {});
    EXPECT_TRUE(result.carry[0] == (TimeRange{0, 99 * 99, (99 * 99 - 98 * 98) / 3.0}));
  });
}

// Each leader decides by its own timings whether it applies the operator to an identity, so that must not count.
TEST_P(LoopExactness, RoundingBesideAnExactIdentityIsIgnored) {
  run_on_ranks("-n 5 --timeout 30s " + GetParam(), [](Communicator& communicator) {
    const auto add_with_check = [](double lower, double upper) {
      const volatile double quotient = (lower + upper) / 3;
      if (quotient > 1e300) throw std::overflow_error("the sum overflows");
      return lower + upper;
    };
    // Only the division of the last element rounds, and no rank changes that.
    const auto fold = [](Step /*step*/, int /*parameters*/, std::span<double> input) { input[0] = 3; };
    const auto operation =
        make_operator<double>("add", 0, add_with_check, {.is_exact = true, .has_exact_identity = true});
    const auto result =
        StepLoop(communicator, operation, {.step_count = kStepCount})
            .run(
                {0, 0, 1}, [](auto&&... /*arguments*/) { return 0; }, fold, [](auto&&... /*arguments*/) {});
    EXPECT_THAT(result.carry, testing::ElementsAre(3 * kRankCount * kStepCount, 0, 1));
    EXPECT_EQ(result.statistics.sequential_step_count, 0);
  });
}

INSTANTIATE_TEST_SUITE_P(Layouts, LoopExactness, testing::ValuesIn(list_layouts()), make_layout_name);

// Its vector is too long for a batch, and the rounding element lies beyond the sample of plain calls.
TEST(LongLoopExactness, ASumThatRoundsEqualsTheSequentialSumOrFailsAllRanks) {
  run_on_ranks("-n 5 --virtual-nodes 2 --timeout 30s", [](Communicator& communicator) {
    const Status status = run_sums(communicator, {.step_count = kRoundingStep + 2}, 150'000);
    if (!status.ok()) {
      EXPECT_THAT(status.message(), HasSubstr("is_exact = true"));
    }
  });
}

}  // namespace
}  // namespace rankscan::test
