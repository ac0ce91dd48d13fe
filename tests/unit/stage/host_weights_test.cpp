#include "stage/host_weights.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace rankscan::stage {
namespace {

constexpr int kHostRankCount = 64;

std::vector<std::uint32_t> count_host_partitions(const std::vector<double>& speeds) {
  input::HostLayout layout{.rank_count = kHostRankCount * static_cast<int>(speeds.size())};
  for (std::size_t host = 0; host < speeds.size(); ++host) {
    layout.rank_runs.push_back({kHostRankCount * static_cast<int>(host), host});
  }
  const auto rank_count = static_cast<std::uint32_t>(layout.rank_count);
  const PartitionMap map{rank_count, rank_count, choose_rank_weights(layout, speeds)};
  EXPECT_TRUE(map.weights.is_valid());
  std::vector<std::uint32_t> counts;
  for (std::uint32_t rank = 0; rank < rank_count; rank += kHostRankCount) {
    counts.push_back(map.get_first_partition(rank + kHostRankCount) - map.get_first_partition(rank));
  }
  return counts;
}

TEST(HostWeights, SimilarHostsKeepEqualShares) {
  EXPECT_THAT(count_host_partitions({0.85, 1, 1.1, 1}), testing::Each(64));
}

TEST(HostWeights, WholeQuartersMoveFromTheSlowestHostsToTheFastest) {
  EXPECT_THAT(count_host_partitions({1, 0.3, 1.2, 0.95, 1.1, 0.95}), testing::ElementsAre(80, 16, 80, 64, 80, 64));
}

TEST(HostWeights, EachShareStaysWithinItsLimits) {
  EXPECT_THAT(count_host_partitions({1, 0.001}), testing::ElementsAre(80, 48));
  EXPECT_THAT(count_host_partitions({1, 0.001, 1, 1}), testing::ElementsAre(80, 16, 80, 80));
}

TEST(HostWeights, OnlyALongStageWithSeveralTasksAThreadMeasuresSpeeds) {
  const HostTimes fast{
      .busy_ns = 8'000'000'000, .finish_ns = 4'000'000'000, .task_count = 20, .thread_count = 2, .finished_cost = 2000};
  std::vector<HostTimes> hosts{fast, fast, fast, fast, {.thread_count = 2}};
  hosts[0].finished_cost = 500;
  EXPECT_EQ(estimate_host_speed(hosts, 0), 0.25);
  EXPECT_EQ(estimate_host_speed(hosts, 1), 1);
  EXPECT_EQ(estimate_host_speed(hosts, 4), std::nullopt);
  for (HostTimes& host : hosts) host.task_count = 3;
  EXPECT_EQ(estimate_host_speed(hosts, 0), std::nullopt);
  hosts.assign(3, fast);
  for (HostTimes& host : hosts) host.finish_ns = 1'000'000;
  EXPECT_EQ(estimate_host_speed(hosts, 0), std::nullopt);
}

}  // namespace
}  // namespace rankscan::stage
