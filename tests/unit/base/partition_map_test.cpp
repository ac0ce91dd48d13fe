#include "base/partition_map.hpp"

#include <gtest/gtest.h>

#include <random>

namespace rankscan {
namespace {

std::uint32_t draw_below(std::uint32_t limit, std::mt19937& random) {
  return static_cast<std::uint32_t>(random() % limit);
}

RankWeights make_random_weights(std::mt19937& random) {
  RankWeights weights{.rank_count = 1 + draw_below(100, random)};
  for (std::uint32_t rank = draw_below(20, random); rank < weights.rank_count; rank += draw_below(20, random)) {
    const std::uint32_t end_rank = std::min(rank + 1 + draw_below(20, random), weights.rank_count);
    weights.ranges.push_back({rank, end_rank, 1 + draw_below(RankWeights::kMaxWeight, random)});
    rank = end_rank;
  }
  return weights;
}

TEST(PartitionMap, EachPartitionHasExactlyOneRankForAnyWeights) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    const PartitionMap map{1 + draw_below(200, random), 1 + draw_below(100, random), make_random_weights(random)};
    ASSERT_TRUE(map.weights.is_valid());
    std::uint32_t partition = 0;
    for (std::uint32_t rank = 0; rank < map.rank_count; ++rank) {
      ASSERT_EQ(map.get_first_partition(rank), partition);
      ASSERT_LE(map.count_partitions(rank), map.partition_count);
      for (std::uint32_t index = 0; index < map.count_partitions(rank); ++index) {
        ASSERT_EQ(map.find_rank(partition++), rank);
      }
    }
    ASSERT_EQ(partition, map.partition_count);
  }
}

TEST(PartitionMap, AHostKeepsItsPartitionsWithAnotherRankCount) {
  const RankWeights weights{4096, {{1024, 2048, 1}}};
  for (const std::uint32_t rank_count : {4U, 3000U, 4096U, 1U << 20U}) {
    const PartitionMap map{13'000, rank_count, weights};
    EXPECT_EQ(map.get_first_partition(rank_count / 4), 4000U);
    EXPECT_EQ(map.get_first_partition(rank_count / 2), 5000U);
  }
}

TEST(PartitionMap, OverlappingEmptyOrWeightlessRangesAreInvalid) {
  EXPECT_FALSE((RankWeights{8, {{0, 4, 1}, {3, 5, 1}}}.is_valid()));
  EXPECT_FALSE((RankWeights{8, {{4, 4, 1}}}.is_valid()));
  EXPECT_FALSE((RankWeights{8, {{0, 8, 0}}}.is_valid()));
  EXPECT_FALSE((RankWeights{8, {{0, 9, 1}}}.is_valid()));
  EXPECT_FALSE(RankWeights{0}.is_valid());
}

}  // namespace
}  // namespace rankscan
