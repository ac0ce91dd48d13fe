#include "loop/speculation/chain_policy.hpp"

#include <gtest/gtest.h>

namespace rankscan::loop {
namespace {

constexpr std::uint64_t kWindow = 100;

// Returns the number of windows after `step` from which the policy chains again.
std::uint64_t interrupt_chain(ChainPolicy& policy, std::uint64_t step, std::uint64_t chained_step_count) {
  policy.record_chained_steps(chained_step_count);
  policy.record_interruption(step, kWindow);
  std::uint64_t window_count = 0;
  while (!policy.may_chain(step + window_count * kWindow, kWindow)) ++window_count;
  return window_count;
}

TEST(ChainPolicy, ChainsFromTheStartAndTwoWindowsAfterEachUnchainedInterruption) {
  ChainPolicy policy;
  EXPECT_TRUE(policy.may_chain(0, kWindow));
  for (std::uint64_t step = 0; step < 1000; step += 50) {
    policy.record_interruption(step, kWindow);
    EXPECT_FALSE(policy.may_chain(step + 2 * kWindow - 1, kWindow));
    EXPECT_TRUE(policy.may_chain(step + 2 * kWindow, kWindow));
  }
}

TEST(ChainPolicy, ShortChainsDoubleTheBackoffUpToALimitAndALongChainResetsIt) {
  ChainPolicy policy;
  std::uint64_t step = 0;
  for (const std::uint64_t expected : {4, 8, 16, 32, 64, 64}) {
    EXPECT_EQ(interrupt_chain(policy, step += 10'000, kWindow), expected);
  }
  EXPECT_EQ(interrupt_chain(policy, step + 10'000, 2 * kWindow), 2U);
}

TEST(ChainPolicy, AStallSuspendsChainingUntilAStepIsAccepted) {
  ChainPolicy policy;
  policy.record_stall(7);
  EXPECT_FALSE(policy.may_chain(7, kWindow));
  EXPECT_TRUE(policy.may_chain(8, kWindow));
}

}  // namespace
}  // namespace rankscan::loop
