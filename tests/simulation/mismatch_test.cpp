// Epochs whose only fault is one rank's mismatched call. The checker requires kMismatch on all ranks.
#include <gtest/gtest.h>

#include "simulation/simulation.hpp"

namespace rankscan::simulation {
namespace {

TEST(Simulation, AMismatchAmongBatchesIsNoTimeout) {
  Coverage coverage;
  for (std::uint64_t seed = kFirstBatchSeed; coverage["epochs"] < 1000; ++seed) {
    sweep_mismatched_epoch(seed, {}, 0, coverage);
  }
  EXPECT_GT(coverage["status mismatch"], 0);
}

}  // namespace
}  // namespace rankscan::simulation
