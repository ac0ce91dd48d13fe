// For every window, the loop has the bits and the errors of its sequential definition.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <random>

#include "collectives/rank_job.hpp"
#include "loop/model_program.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr std::array<std::uint64_t, 6> kWindows{1, 2, 5, 16, 100, kAutoWindow};

void expect_sequential_result(Communicator& communicator, const ModelProgram& program, Commit commit) {
  const ModelResult expected = run_sequentially(program, communicator.size()).result;
  EXPECT_EQ(expected.error.empty(), program.failures.empty());
  for (const std::uint64_t window : kWindows) {
    EXPECT_EQ(run_on_loop(communicator, program, {.window = window, .commit = commit}).result, expected)
        << "seed " << program.seed << ", window " << window;
  }
}

using LoopProperty = LayoutTest;

TEST_P(LoopProperty, MispredictionsAndSpeculativeExceptionsChangeNoResult) {
  run_on_ranks("-n 5 --timeout 30s " + GetParam(), [](Communicator& communicator) {
    std::mt19937_64 random(GetParam().size());
    for (int index = 0; index < 12; ++index) {
      expect_sequential_result(communicator, generate_program(random),
                               index % 4 == 3 ? Commit::kBlocking : Commit::kDeferred);
    }
    EXPECT_EQ(communicator.get_recovery_count(), 0U);
  });
}

TEST_P(LoopProperty, TheFirstExceptionInSequentialOrderIsRaised) {
  run_on_ranks("-n 4 --timeout 30s " + GetParam(), [](Communicator& communicator) {
    std::mt19937_64 random(GetParam().size());
    for (int index = 0; index < 16; ++index) {
      ModelProgram program = generate_program(random);
      add_random_failures(random, communicator.size(), program);
      expect_sequential_result(communicator, program, Commit::kDeferred);
    }
  });
}

struct FloatMap {
  double scale = 1;
  double offset = 0;

  friend bool operator==(const FloatMap&, const FloatMap&) = default;
};

FloatMap combine_float_maps(const FloatMap& lower, const FloatMap& upper) noexcept {
  return {upper.scale * lower.scale, std::fma(upper.scale, lower.offset, upper.offset)};
}

TEST_P(LoopProperty, ARoundingOperatorHasTheBitsOfPlainScans) {
  run_on_ranks("-n 7 --timeout 30s " + GetParam(), [](Communicator& communicator) {
    constexpr std::uint64_t kStepCount = 200;
    const auto operation = make_operator("float-map", FloatMap{}, &combine_float_maps);
    const std::vector<FloatMap> initial(70, {1, 0.1});
    // The last bits of the carry decide, so that any other rounding changes all later steps.
    const auto get_rate = [](std::uint64_t /*step*/, std::span<const FloatMap> carry) {
      return std::bit_cast<std::uint64_t>(carry[0].offset) % 23 == 0 ? 0.03 : 0.01;
    };
    const auto fold = [&](std::uint64_t step, double rate, std::span<FloatMap> input) {
      for (std::size_t index = 0; index < input.size(); ++index) {
        const double noise = std::sin(static_cast<double>(step * 1000 + index * 10) + communicator.rank());
        input[index] = {1 + rate * noise, noise / 3};
      }
    };
    std::vector<FloatMap> expected_states;
    std::vector<FloatMap> carry = initial;
    for (std::uint64_t step = 0; step < kStepCount; ++step) {
      std::vector<FloatMap> prefix(carry.size());
      std::vector<FloatMap> total(carry.size());
      fold(step, get_rate(step, carry), prefix);
      communicator.exclusive_scan_with_total(prefix, prefix, total, operation).throw_if_failed();
      std::ranges::transform(carry, prefix, std::back_inserter(expected_states), combine_float_maps);
      std::ranges::transform(carry, total, carry.begin(), combine_float_maps);
    }
    for (const std::uint64_t window : kWindows) {
      std::vector<FloatMap> states;
      const auto apply = [&](std::uint64_t /*step*/, double /*rate*/, std::span<FloatMap> state,
                             StepOutput& /*output*/) { states.insert(states.end(), state.begin(), state.end()); };
      StepLoop loop(communicator, operation, {.step_count = kStepCount, .window = window});
      EXPECT_TRUE(loop.run(initial, get_rate, fold, apply).carry == carry) << "window " << window;
      EXPECT_TRUE(states == expected_states) << "window " << window;
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Layouts, LoopProperty, testing::ValuesIn(list_layouts()), make_layout_name);

TEST(LoopResult, OneRankAndVectorsTooLongForABatchHaveTheSequentialResult) {
  for (const char* launch : {"-n 1", "-n 3 --virtual-nodes 2 --timeout 30s"}) {
    run_on_ranks(launch, [](Communicator& communicator) {
      expect_sequential_result(communicator, {.step_count = 0}, Commit::kDeferred);
      expect_sequential_result(communicator, {.step_count = 300}, Commit::kDeferred);
      for (const std::size_t element_count : {9'000, 43'000, 50'000}) {
        ModelProgram program{.step_count = 4, .element_count = element_count, .change_percent = 50};
        EXPECT_EQ(run_on_loop(communicator, program, {}).result, run_sequentially(program, communicator.size()).result);
        program.failures = {{2, Callback::kFold, 0}};
        EXPECT_EQ(run_on_loop(communicator, program, {}).result.error, "step 2: fold failed on rank 0: injected");
      }
    });
  }
}

TEST(LoopResult, OnlyMispredictedStepsAreScannedAgain) {
  run_on_ranks("-n 3 --timeout 30s", [](Communicator& communicator) {
    const auto get_statistics = [&](std::uint64_t change_percent, std::uint64_t window) {
      const ModelProgram program{.step_count = 640, .change_percent = change_percent, .has_feedback = false};
      return run_on_loop(communicator, program, {.window = window}).summary.statistics;
    };
    const SpeculationStatistics lockstep = get_statistics(100, 1);
    EXPECT_EQ(lockstep.batch_count, 640U);
    EXPECT_EQ(lockstep.get_mean_window(), 1);
    EXPECT_EQ(lockstep.rollback_count, 0U);
    EXPECT_EQ(lockstep.parameter_change_count, 639U);
    EXPECT_EQ(get_statistics(0, 32).discarded_step_count, 0U);
    EXPECT_THAT(get_statistics(5, 32).discarded_step_count, testing::AllOf(testing::Gt(10U), testing::Lt(160U)));
    // Without feedback, the stale totals predict all parameters, so no step needs a third scan.
    const SpeculationStatistics changing = get_statistics(100, 32);
    EXPECT_LE(changing.discarded_step_count, 640U);
    EXPECT_EQ(changing.scanned_step_count, 640 + changing.discarded_step_count);
    EXPECT_LT(changing.batch_count, 100U);
    EXPECT_EQ(changing.parameter_change_count, 639U);
  });
}

TEST(LoopResult, OnFinishMayBeSetOnOneRankOnly) {
  run_on_ranks("-n 3 --timeout 30s", [](Communicator& communicator) {
    const ModelResult expected = run_sequentially({}, communicator.size()).result;
    std::vector<std::uint64_t> digests;
    StepLoopOptions options;
    if (communicator.rank() == 0) {
      options.on_finish = [&](const StepLoopSummary& summary, auto /*carry*/) { digests.push_back(summary.digest); };
    }
    EXPECT_EQ(run_on_loop(communicator, {}, options).result, expected);
    EXPECT_EQ(digests, std::vector<std::uint64_t>(communicator.rank() == 0 ? 1 : 0, expected.digest));
  });
}

TEST(LoopResult, DifferentOptionsOnOneRankAreNamed) {
  run_on_ranks("-n 3 --timeout 30s", [](Communicator& communicator) {
    const ModelProgram program{.step_count = communicator.rank() == 2 ? 11U : 10U};
    EXPECT_THAT(run_on_loop(communicator, program, {}).result.error,
                HasSubstr("step count is 10 on rank 0, but 11 on rank 2"));
  });
}

TEST(LoopResult, ParametersThatDifferBetweenRanksFailTheLoop) {
  run_on_ranks("-n 2 --timeout 30s", [](Communicator& communicator) {
    StepLoop loop(communicator, make_sum_operator<std::int64_t>(), {.step_count = 16, .window = 16});
    const auto get_parameters = [&](auto /*step*/, auto carry) { return carry[0] == 4 + 2 * communicator.rank(); };
    const auto fold = [](auto /*step*/, bool /*parameters*/, auto input) { input[0] = 1; };
    const Status status = catch_error([&] { loop.run({0}, get_parameters, fold, [](auto&&... /*arguments*/) {}); });
    EXPECT_EQ(status.code(), StatusCode::kMismatch);
    EXPECT_THAT(status.message(), HasSubstr("get_parameters returned different values"));
  });
}

}  // namespace
}  // namespace rankscan::test
