// The gathers with which a loop opens and commits its output, on real ranks.
#include "storage/rank_group.hpp"

#include <gmock/gmock.h>

#include <array>

#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

using RankGroupGather = LayoutTest;

// Every third rank has no bytes, and no count is a multiple of a word.
std::vector<std::byte> make_bytes(int first_rank, int end_rank, std::size_t scale) {
  std::vector<std::byte> bytes;
  for (int rank = first_rank; rank < end_rank; ++rank) {
    const std::size_t count = rank % 3 == 1 ? 0 : scale * (rank + 1) + 3;
    for (std::size_t index = 0; index < count; ++index) bytes.push_back(static_cast<std::byte>(index % 251 + rank));
  }
  return bytes;
}

TEST_P(RankGroupGather, TakesOneCallForShortListsAndTwoForLongOnes) {
  run_on_ranks("-n 7 --timeout 60s " + GetParam(), [](Communicator& communicator) {
    const int rank = communicator.rank();
    for (const auto& [scale, call_count] : {std::pair(8U, 1U), {8'000U, 2U}}) {
      std::array<std::uint64_t, 2> maxima{static_cast<std::uint64_t>(rank), rank == 2 ? UINT64_MAX : 0};
      communicator.reset_statistics();
      EXPECT_TRUE(storage::make_rank_group(communicator)
                      ->all_gather_bytes(make_bytes(rank, rank + 1, scale), {.maxima = maxima}) ==
                  make_bytes(0, 7, scale));
      EXPECT_THAT(maxima, testing::ElementsAre(6, UINT64_MAX));
      EXPECT_EQ(communicator.get_statistics().calls, call_count);
    }
  });
}

// A subgroup has the shortest batches, so the last list takes several.
TEST_P(RankGroupGather, DeliversOnlyToTheReceivers) {
  run_on_ranks("-n 7 --timeout 60s " + GetParam(), [](Communicator& job) {
    Communicator communicator = job.split(0).value();
    const int rank = communicator.rank();
    const bool is_receiver = rank == 1 || rank == 6;
    for (const std::size_t scale : {8, 600'000, 0}) {
      EXPECT_TRUE(
          storage::make_rank_group(communicator)->gather_bytes(make_bytes(rank, rank + 1, scale), is_receiver) ==
          make_bytes(0, is_receiver ? 7 : 0, scale));
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Layouts, RankGroupGather,
                         testing::Values("--cores 1", "--cores 7", "--virtual-nodes 3 --cores 2"), make_layout_name);

}  // namespace
}  // namespace rankscan::test
