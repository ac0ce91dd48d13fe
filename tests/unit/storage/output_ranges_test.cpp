#include "storage/output_ranges.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace rankscan::storage {
namespace {

using ExtentKey = std::tuple<std::uint64_t, std::uint32_t, std::uint32_t>;  // Step, partition count and partition.

// A complete layout, and parts of one with another partition count.
CommitRecord draw_record(std::mt19937_64& random) {
  CommitRecord record{.step_count = 1 + random() % 100};
  for (const auto partition_count : {static_cast<std::uint32_t>(3 + random() % 150), 2U}) {
    for (std::uint32_t index = 0; index < 2 * partition_count; ++index) {
      const std::uint64_t step = random() % 4 == 0 ? random() % record.step_count : 0;
      if (index < partition_count && partition_count != 2) {
        record.ranges.push_back({random() % 3, partition_count, index, 0, step});
      }
      record.ranges.push_back({random() % 3, partition_count, index % partition_count, step, record.step_count});
    }
  }
  return record;
}

TEST(OutputRanges, CoverEachStepOnceWithRangesOfEqualCopies) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 100; ++trial) {
    const CommitRecord record = draw_record(random);
    std::map<ExtentKey, std::set<std::uint64_t>> directories;
    for (const CommittedRange& range : record.ranges) {
      for (std::uint64_t step = range.first_step; step < range.end_step; ++step) {
        directories[{step, range.partition_count, range.partition}].insert(range.directory_index);
      }
    }
    std::map<std::uint64_t, std::multiset<ExtentKey>> extents;  // By step.
    for (const auto& [range, copy_count] : divide_committed_output(record, 0, 1 + random() % 500)) {
      ASSERT_TRUE(!range.partitions.empty() && std::ranges::is_sorted(range.partitions) && copy_count > 0);
      const auto& expected = directories[{range.first_step, range.partition_count, range.partitions.front()}];
      ASSERT_EQ(expected.size(), copy_count);
      for (std::uint64_t step = range.first_step; step < range.end_step; ++step) {
        for (const std::uint32_t partition : range.partitions) {
          ASSERT_EQ(directories[*extents[step].emplace(step, range.partition_count, partition)], expected);
        }
      }
    }
    ASSERT_EQ(extents.size(), record.step_count);
    for (const auto& [step, keys] : extents) {
      const std::uint32_t partition_count = std::get<1>(*keys.begin());
      std::multiset<ExtentKey> expected;
      for (std::uint32_t partition = 0; partition < partition_count; ++partition) {
        expected.emplace(step, partition_count, partition);
      }
      ASSERT_EQ(keys, expected) << trial;
    }
  }
}

TEST(OutputRanges, ConsistOfWholeGroupsAndCountOnlyDirectoriesThatHaveThem) {
  CommitRecord record{.step_count = 4};
  for (std::uint32_t partition = 0; partition < 6; ++partition) {
    record.ranges.push_back({partition / 3, 6, partition, 0, 4});
    record.ranges.push_back({2, 6, partition, 0, partition == 1 ? 3U : 4U});
  }
  std::set<std::tuple<std::uint64_t, std::vector<std::uint32_t>, std::size_t>> ranges;
  for (const auto& [range, copy_count] : divide_committed_output(record, 2, 1)) {
    EXPECT_EQ(range.end_step, range.first_step + 1);
    ranges.emplace(range.first_step, range.partitions, copy_count);
  }
  EXPECT_EQ(ranges.size(), 8);
  for (std::uint64_t step = 0; step < 4; ++step)
    EXPECT_TRUE(ranges.contains({step, {0, 1, 2}, step < 3 ? 2U : 1U}) && ranges.contains({step, {3, 4, 5}, 2}))
        << step;
}

TEST(OutputRanges, RefuseARecordThatLacksAnExtent) {
  const CommitRecord record{.step_count = 4, .ranges = {{0, 2, 0, 0, 4}, {0, 2, 1, 0, 3}}};
  EXPECT_THROW(static_cast<void>(divide_committed_output(record, 0, 10)), std::runtime_error);
}

}  // namespace
}  // namespace rankscan::storage
