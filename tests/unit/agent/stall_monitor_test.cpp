#include "agent/stall_monitor.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace rankscan::agent {
namespace {

class StallMonitorTest : public testing::Test {
 protected:
  static std::vector<int> list_ranks() {
    std::vector<int> ranks(200);
    std::iota(ranks.begin(), ranks.end(), 1000);
    return ranks;
  }
  void record_samples(int count, protocol::ExecutionIndex execution) {
    for (; count > 0; --count) monitor_.record_sample(monitor_.get_next_deadline(), execution);
  }

  int stopped_rank_ = -1;
  int query_count_ = 0;
  StallMonitor monitor_{0, list_ranks(), [this](int rank) {
                          ++query_count_;
                          return rank == stopped_rank_;
                        }};
};

TEST_F(StallMonitorTest, ReadsNoProcessStateWhileRanksEnterCalls) {
  for (protocol::ExecutionIndex execution = 1; execution < 20; ++execution) record_samples(2, execution);
  EXPECT_EQ(query_count_, 0);
  EXPECT_FALSE(monitor_.is_stalled());
}

TEST_F(StallMonitorTest, CountsTheTimeOfAStopOnlyUntilTheRankContinues) {
  stopped_rank_ = 1199;
  record_samples(16, 1);
  EXPECT_TRUE(monitor_.is_stalled());
  EXPECT_EQ(monitor_.get_stopped_rank().value_or(protocol::StoppedRank()).rank, 1199);
  EXPECT_EQ(monitor_.get_stopped_rank().value_or(protocol::StoppedRank()).duration_ns, 1'000'000'000);
  stopped_rank_ = -1;
  record_samples(1, 1);
  EXPECT_FALSE(monitor_.get_stopped_rank());
}

}  // namespace
}  // namespace rankscan::agent
