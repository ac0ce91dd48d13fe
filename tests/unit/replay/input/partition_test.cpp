#include "replay/input/partition.hpp"

#include <gmock/gmock.h>

#include <vector>

namespace rankscan::replay {
namespace {

TEST(Partition, CoversEachEventOnceInOrder) {
  for (const bool is_uneven : {false, true}) {
    for (const std::uint64_t event_count : {std::uint64_t{0}, std::uint64_t{5}, std::uint64_t{9973}, kMaxEventCount}) {
      for (const std::uint64_t rank_count : {1, 2, 3, 17, 3000}) {
        const Partition partition{event_count, 19, rank_count, is_uneven};
        std::uint64_t next_index = 0;
        for (std::uint64_t part = 0; part < partition.step_count * rank_count; ++part) {
          const EventRange range = partition.get_range(part / rank_count, part % rank_count);
          ASSERT_EQ(range.begin, next_index);
          ASSERT_GE(range.end, range.begin);
          next_index = range.end;
        }
        EXPECT_EQ(next_index, event_count);
      }
    }
  }
}

TEST(Partition, HasIdleAndBusyRanksIfUneven) {
  const Partition partition{1600, 1, 16, true};
  std::vector<std::uint64_t> lengths;
  lengths.reserve(16);
  for (std::uint64_t rank = 0; rank < 16; ++rank) {
    lengths.push_back(partition.get_range(0, rank).end - partition.get_range(0, rank).begin);
  }
  EXPECT_THAT(lengths, testing::Contains(0).Times(4));
  EXPECT_THAT(lengths, testing::Contains(400).Times(1));
}

}  // namespace
}  // namespace rankscan::replay
