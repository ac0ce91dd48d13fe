// The number of batches that mispredictions cost, with a fixed window.
#include <gtest/gtest.h>

#include <random>

#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

constexpr std::uint64_t kStepCount = 2000;
constexpr std::uint64_t kWindow = 64;

// The parameter is the carry, to which rank 0 adds get_increment(step, parameter).
SpeculationStatistics run_counter_loop(Communicator& communicator, const auto& get_increment) {
  StepLoop loop(communicator, make_sum_operator<std::uint64_t>(),
                {.step_count = kStepCount, .window = kWindow, .commit = Commit::kBlocking});
  const auto result = loop.run(
      std::vector<std::uint64_t>(1),
      [](std::uint64_t /*step*/, std::span<const std::uint64_t> carry) { return carry[0]; },
      [&](std::uint64_t step, std::uint64_t parameter, std::span<std::uint64_t> input) {
        if (communicator.rank() == 0) input[0] += get_increment(step, parameter);
      },
      [](std::uint64_t /*step*/, std::uint64_t /*parameter*/, std::span<std::uint64_t> /*state*/,
         StepOutput& /*output*/) {});
  std::uint64_t expected = 0;
  for (std::uint64_t step = 0; step < kStepCount; ++step) expected += get_increment(step, expected);
  EXPECT_EQ(result.carry[0], expected);
  return result.statistics;
}

TEST(Prediction, NeedsAboutOneBatchForEachChangeUnderTrueFeedback) {
  run_on_ranks("-n 3 --cores 1 --timeout 30s", [](Communicator& communicator) {
    const SpeculationStatistics statistics =
        run_counter_loop(communicator, [](std::uint64_t step, std::uint64_t parameter) {
          return std::mt19937_64(parameter * kStepCount + step)() % 10 == 0 ? 1U : 0U;
        });
    EXPECT_GT(statistics.parameter_change_count, 150U);
    EXPECT_LT(statistics.batch_count, statistics.parameter_change_count * 11 / 10);
  });
}

TEST(Prediction, ScansEachStepTwiceIfTheParametersDoNotAffectThemselves) {
  run_on_ranks("-n 3 --cores 1 --timeout 30s", [](Communicator& communicator) {
    const SpeculationStatistics statistics =
        run_counter_loop(communicator, [](std::uint64_t step, std::uint64_t /*parameter*/) { return step + 1; });
    EXPECT_EQ(statistics.parameter_change_count, kStepCount - 1);
    EXPECT_LT(statistics.scanned_step_count, 2 * kStepCount);
  });
}

}  // namespace
}  // namespace rankscan::test
