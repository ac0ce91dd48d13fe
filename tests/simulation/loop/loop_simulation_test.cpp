// The quick seeded set. A violation is an exception, which fails the test with the seed and its program.
#include "simulation/loop/loop_simulation.hpp"

#include <gtest/gtest.h>

#include "generated_loop/program.hpp"
#include "simulation/loop/position_simulation.hpp"

namespace rankscan::simulation {
namespace {

constexpr std::uint64_t kSeedsPerTest = 100;

using LoopSimulation = testing::TestWithParam<std::uint64_t>;

TEST_P(LoopSimulation, EqualsTheSequentialProgramOrFailsAlikeOnAllRanks) {
  Coverage coverage;
  for (std::uint64_t index = 0; index < kSeedsPerTest; ++index) simulate_loop_seed(GetParam() + index, coverage);
  for (const char* name : {"completed loops", "failures of the sequential program", "ranks killed in the first loop",
                           "ranks killed in a later loop", "completed in-place loops"}) {
    EXPECT_GT(coverage[name], 0) << name;
  }
}

TEST_P(LoopSimulation, AChainedLoopEqualsTheSequentialProgramOrFailsAlikeOnAllRanks) {
  Coverage coverage;
  for (std::uint64_t index = 0; index < kSeedsPerTest; index += 4)
    simulate_chained_loop_seed(GetParam() + index, coverage);
  EXPECT_GT(coverage["chained steps"], 0);
}

TEST_P(LoopSimulation, AnyPartitionCountEqualsTheSequentialProgramOrFailsAlikeOnAllRanks) {
  Coverage coverage;
  for (std::uint64_t index = 0; index < kSeedsPerTest; index += 3)
    simulate_partitioned_seed(GetParam() + index, coverage);
  EXPECT_GT(coverage["completed loops"], 0);
}

constexpr std::uint64_t kPositionSeedsPerTest = 2 * kSeedsPerTest;

using PositionSimulation = testing::TestWithParam<std::uint64_t>;

TEST_P(PositionSimulation, NoValueCombinesTwoStepsAndMarksSurviveAllFaults) {
  Coverage coverage;
  for (std::uint64_t index = 0; index < kPositionSeedsPerTest; ++index)
    simulate_position_seed(GetParam() + index, coverage);
  for (const char* name :
       {"restarts with marks", "refusals after a restart", "refusals of survivors", "retries without marks"}) {
    EXPECT_GT(coverage[name], 0) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PositionSimulation,
                         testing::Range<std::uint64_t>(0, 10 * kSeedsPerTest, kPositionSeedsPerTest));

// With sanitizers these seeds take minutes, so two tests share them.
constexpr std::uint64_t kSharedLaneSeedsPerTest = kSeedsPerTest / 2;

Coverage simulate_shared_lane_seeds(std::uint64_t first_seed) {
  Coverage coverage;
  for (std::uint64_t index = 0; index < kSharedLaneSeedsPerTest; ++index)
    simulate_loop_seed(first_seed + index, coverage);
  return coverage;
}

TEST(LoopSimulationSeeds, LanesOfSeveralRanksEqualTheSequentialProgramOrFailAlike) {
  EXPECT_GT(simulate_shared_lane_seeds(kFirstSharedLaneSeed)["completed in-place loops"], 0);
}

TEST(LoopSimulationSeeds, LanesOfSeveralRanksAlsoDetectBrokenPromises) {
  EXPECT_GT(simulate_shared_lane_seeds(kFirstSharedLaneSeed + kSharedLaneSeedsPerTest)["broken promises"], 0);
}

TEST(LoopSimulationSeeds, AFalsePromiseGivesTheSequentialResultOrOneFailure) {
  Coverage coverage;
  for (std::uint64_t seed = 0; seed < kSeedsPerTest; ++seed) simulate_false_promise_seed(seed, coverage);
  for (int kind = 0; kind <= static_cast<int>(generated::PromiseKind::kCarryParameters); ++kind) {
    EXPECT_GT(coverage["false promise " + std::to_string(kind) + " fails"], 0) << kind;
  }
}

TEST(LoopSimulationSeeds, AFaultInTheLastCallsLeavesNoLiveRankWithoutTheOutcome) {
  Coverage coverage;
  for (std::uint64_t seed = 0; seed < kSeedsPerTest; ++seed) simulate_loop_ending(seed, coverage);
  EXPECT_GT(coverage["ranks that end with an unknown outcome"], 0);
}

TEST(LoopSimulationSeeds, ACostlyApplyInTheLastBatchesCausesNoTimeout) {
  Coverage coverage;
  for (const std::uint64_t seed : {1001928, 1012188, 1022034}) EXPECT_NO_THROW(simulate_loop_seed(seed, coverage));
}

TEST(LoopSimulationSeeds, ACostlyFoldInAChainedLoopCausesNoTimeout) {
  Coverage coverage;
  for (const std::uint64_t seed : {1072, 1835, 1924}) EXPECT_NO_THROW(simulate_chained_loop_seed(seed, coverage));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LoopSimulation, testing::Range<std::uint64_t>(0, 6 * kSeedsPerTest, kSeedsPerTest));

}  // namespace
}  // namespace rankscan::simulation
