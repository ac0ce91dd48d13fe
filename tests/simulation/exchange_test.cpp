// All-gather, gather, scatter and all-to-all among other calls, under the faults and the checker of all simulated jobs.
#include <gtest/gtest.h>

#include "simulation/simulation.hpp"

namespace rankscan::simulation {
namespace {

TEST(Simulation, ExchangesKeepAllPromises) {
  Coverage coverage;
  for (std::uint64_t seed = kFirstExchangeSeed; seed < kFirstExchangeSeed + 300; ++seed)
    simulate_seed(seed, 0, coverage);
  for (const char* name : {"exchanges", "faults during recovery", "status timeout", "status rank-failed",
                           "status interrupted", "status mismatch", "status invalid-argument", "status no-quorum"}) {
    EXPECT_GT(coverage[name], 0) << name;
  }
}

TEST(Simulation, AFaultAtAnyPointOfAnExchangeKeepsAllPromises) {
  for (const FaultKind kind : {FaultKind::kProcess, FaultKind::kHost, FaultKind::kPartition}) {
    for (const Nanoseconds duration_ns : {kNever, 600 * kMillisecond}) {
      Coverage coverage;
      for (std::uint64_t seed = kFirstExchangeSeed; coverage["epochs"] < 500; ++seed) {
        sweep_boundaries(seed, {.kind = kind, .duration_ns = duration_ns}, 300, coverage);
      }
      EXPECT_GT(coverage["faults"], 250);
    }
  }
}

TEST(Simulation, AnExchangeWithMismatchedCountsFailsAlsoIfAHostIsLost) {
  Coverage coverage;
  for (std::uint64_t seed = kFirstExchangeSeed; coverage["epochs"] < 2000; ++seed) {
    sweep_mismatched_epoch(seed, {.kind = FaultKind::kHost}, 200, coverage);
  }
  EXPECT_GT(coverage["status mismatch"], 0);
}

TEST(Simulation, TheRootOfAnExchangeReceivesFromMoreEndpointsThanAnyOtherPlan) {
  Coverage coverage;
  simulate_seed(kFirstExchangeSeed, plan::kMaxReceiveCount + 44, coverage);
  EXPECT_GT(coverage["plan star"], 0);
}

}  // namespace
}  // namespace rankscan::simulation
