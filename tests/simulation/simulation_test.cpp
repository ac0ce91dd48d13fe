// The quick seeded set. A violation is an exception, which fails the test with the seed and its history.
#include "simulation/simulation.hpp"

#include <gtest/gtest.h>

#include <tuple>

namespace rankscan::simulation {
namespace {

Coverage simulate_seeds(std::uint64_t first_seed, std::uint64_t seed_count, int endpoint_count) {
  Coverage coverage;
  for (std::uint64_t index = 0; index < seed_count; ++index)
    simulate_seed(first_seed + index, endpoint_count, coverage);
  return coverage;
}

TEST(Simulation, SmallJobsKeepAllPromises) {
  Coverage coverage = simulate_seeds(0, 1000, 0);
  for (const char* name : {"faults during recovery", "plan with several segments", "status timeout",
                           "status rank-failed", "status interrupted", "status operator-failed", "status mismatch",
                           "status invalid-argument", "status no-quorum", "status evicted"}) {
    EXPECT_GT(coverage[name], 0) << name;
  }
}

TEST(Simulation, BatchesKeepAllPromises) {
  Coverage coverage = simulate_seeds(kFirstBatchSeed, 500, 0);
  for (const char* name : {"faults during recovery", "status timeout", "status rank-failed", "status interrupted",
                           "status operator-failed", "status mismatch", "status invalid-argument"}) {
    EXPECT_GT(coverage[name], 0) << name;
  }
}

TEST(Simulation, PipelinesThatWriteTheirStagingMemoryKeepAllPromises) {
  Coverage coverage = simulate_seeds(kFirstPipelineSeed, 400, 0);
  for (const char* name : {"plan with several segments", "status rank-failed", "status timeout"}) {
    EXPECT_GT(coverage[name], 0) << name;
  }
}

TEST(Simulation, AFaultAtAnyPointOfABatchKeepsAllPromises) {
  for (const FaultKind kind : {FaultKind::kProcess, FaultKind::kHost, FaultKind::kPartition}) {
    for (const Nanoseconds duration_ns : {kNever, 600 * kMillisecond}) {
      Coverage coverage;
      for (std::uint64_t seed = kFirstBatchSeed; coverage["epochs"] < 1000; ++seed) {
        sweep_boundaries(seed, {.kind = kind, .duration_ns = duration_ns}, 500, coverage);
      }
      EXPECT_GT(coverage["faults"], 500);
    }
  }
}

TEST(Simulation, CallsThatPrepareFirstKeepAllPromises) {
  Coverage coverage = simulate_seeds(kFirstOneHostSeed, 400, 0);
  for (const char* name : {"plan that prepares first", "status timeout", "status rank-failed", "status interrupted",
                           "status operator-failed", "status mismatch", "status invalid-argument"}) {
    EXPECT_GT(coverage[name], 0) << name;
  }
}

TEST(Simulation, AFaultAtAnyPointOfACallThatPreparesFirstKeepsAllPromises) {
  for (const Nanoseconds duration_ns : {kNever, 600 * kMillisecond}) {
    Coverage coverage;
    for (std::uint64_t seed = kFirstOneHostSeed; coverage["epochs"] < 1500; ++seed) {
      sweep_boundaries(seed, {.kind = FaultKind::kProcess, .duration_ns = duration_ns}, 150, coverage);
      sweep_mismatched_epoch(seed, {.kind = FaultKind::kInterrupt}, 50, coverage);
    }
    EXPECT_GT(coverage["plan that prepares first"], 0);
    EXPECT_EQ(coverage["status evicted"], 0);
  }
}

TEST(Simulation, APauseOf200MillisecondsFailsNoCall) {
  constexpr std::int64_t kSeedCount = 400;
  for (const std::uint64_t first_seed : {std::uint64_t{0}, kFirstBatchSeed}) {
    Coverage coverage;
    for (std::uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
      simulate_pauses(seed, 200 * kMillisecond, coverage);
    }
    EXPECT_GT(coverage["faults"], 2 * kSeedCount);
    EXPECT_EQ(coverage["status timeout"], 0);
  }
}

TEST(Simulation, FalseSuspicionsKeepAllPromises) {
  for (const std::uint64_t first_seed : {std::uint64_t{0}, kFirstBatchSeed}) {
    Coverage coverage;
    for (std::uint64_t seed = first_seed; seed < first_seed + 300; ++seed) simulate_false_suspicions(seed, coverage);
    EXPECT_GT(coverage["status timeout"], 0);
  }
}

TEST(Simulation, ThousandEndpointsKeepAllPromises) { EXPECT_GT(simulate_seeds(0, 2, 1000)["faults"], 0); }

TEST(Simulation, CallsThatConfirmByAStarKeepAllPromises) {
  Coverage coverage = simulate_seeds(kFirstSlowNetworkSeed, 20, 64);
  for (const char* name : {"plan that confirms by a star", "status timeout"}) EXPECT_GT(coverage[name], 0) << name;
}

// These seeds are too rare for the quick set. Each exposed a defect (journal/decisions/simulator.md, second-faults.md).
TEST(Simulation, RareInterleavingsKeepAllPromises) {
  for (const std::uint64_t seed : {51'539, 103'651, 568'535, 641'536, 709'560, 2'051'534})
    EXPECT_GT(simulate_seeds(seed, 1, 0)["faults"], 0);
}

TEST(Simulation, SurvivorsFinishTheCommitIndexWithoutAKilledOrStoppedRank) {
  for (const Nanoseconds duration_ns : {kNever, 600 * kMillisecond}) {
    Coverage coverage;
    for (std::uint64_t seed = 0; coverage["epochs with a repair host"] < 1000; ++seed) {
      if (!uses_survivors(seed)) continue;
      sweep_boundaries(seed, {.kind = FaultKind::kProcess, .duration_ns = duration_ns}, 500, coverage);
    }
    EXPECT_EQ(coverage["status evicted"], 0);
  }
}

TEST(Simulation, SecondFaultDoesNotHideAMismatch) {
  for (const FaultKind kind : {FaultKind::kInterrupt, FaultKind::kHost}) {
    Coverage coverage;
    for (std::uint64_t seed = 0; coverage["epochs"] < 5000; ++seed) {
      sweep_mismatched_epoch(seed, {.kind = kind, .duration_ns = 600 * kMillisecond}, 200, coverage);
    }
    EXPECT_GT(coverage["status mismatch"], 0);
  }
}

TEST(Simulation, SeedDeterminesTheRun) { EXPECT_EQ(simulate_seeds(7, 20, 0), simulate_seeds(7, 20, 0)); }

class EveryBoundary : public testing::TestWithParam<std::tuple<FaultKind, Nanoseconds, bool>> {};

TEST_P(EveryBoundary, FaultKeepsAllPromises) {
  const auto [kind, duration_ns, is_during_recovery] = GetParam();
  Coverage coverage;
  for (std::uint64_t seed = 0; coverage["epochs"] < 1000; ++seed) {
    sweep_boundaries(seed, {.kind = kind, .duration_ns = duration_ns, .is_during_recovery = is_during_recovery}, 500,
                     coverage);
  }
  EXPECT_GT(coverage[is_during_recovery ? "faults during recovery" : "faults"], 500);
}

INSTANTIATE_TEST_SUITE_P(Simulation, EveryBoundary,
                         testing::Combine(testing::Values(FaultKind::kProcess, FaultKind::kHost, FaultKind::kPartition),
                                          testing::Values(kNever, 600 * kMillisecond), testing::Bool()));

}  // namespace
}  // namespace rankscan::simulation
