#include "agent/monitoring/straggler_log.hpp"

#include <gtest/gtest.h>

namespace rankscan::agent {
namespace {

constexpr Nanoseconds kIntervalNs = 10'000'000;

TEST(StragglerLogTest, NamesRanksInOrderOfCost) {
  StragglerLog log(16);
  for (protocol::ExecutionIndex execution = 1; execution <= 20; ++execution)
    log.record_sample({execution, {2}}, kIntervalNs);
  for (int sample = 0; sample < 50; ++sample) log.record_sample({21, {9}}, kIntervalNs);
  log.record_sample({22, {4}}, kIntervalNs);
  EXPECT_EQ(log.format_summary(),
            "ranks that arrived last: rank 9 (last in 1 sampled calls, cost 0.50 s), "
            "rank 2 (last in 20 sampled calls, cost 0.20 s)");
}

TEST(StragglerLogTest, IgnoresExecutionsInProgress) {
  StragglerLog log(16);
  for (protocol::ExecutionIndex execution = 1; execution <= 500; ++execution)
    log.record_sample({execution, {1, 2, 3, 4, 5}}, kIntervalNs);
  EXPECT_EQ(log.format_summary(), "");
}

}  // namespace
}  // namespace rankscan::agent
