#include "loop/repair/lane_broadcast.hpp"

#include <algorithm>
#include <random>

#include "base/lane.hpp"
#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

using LaneBroadcast = LayoutTest;

// The odd ranks other than the root need no bytes.
void check_broadcast(Communicator& communicator, int root, std::size_t byte_count) {
  std::vector<std::byte> expected(byte_count);
  std::ranges::generate(expected,
                        [random = std::minstd_rand(root + 1)]() mutable { return static_cast<std::byte>(random()); });
  std::array lane_index{detail::Lane(communicator).get_geometry().lane_index};
  communicator.broadcast(lane_index, root).throw_if_failed();
  std::vector<std::byte> buffer(communicator.rank() % 2 == 0 ? byte_count : 0);
  if (communicator.rank() == root) buffer = expected;
  loop::LaneBroadcaster(communicator).broadcast_bytes({root, lane_index[0], byte_count}, buffer);
  EXPECT_TRUE(buffer.empty() || buffer == expected) << "root " << root << ", " << byte_count << " bytes";
}

TEST_P(LaneBroadcast, DeliversAnyLengthFromLeadersAndFollowers) {
  run_on_ranks("-n 7 --timeout 60s " + GetParam(), [](Communicator& communicator) {
    for (int root = 0; root < communicator.size(); ++root) {
      for (const std::size_t byte_count : {1, 8191, 8192, 40'000}) check_broadcast(communicator, root, byte_count);
    }
    check_broadcast(communicator, 3, 5'000'000);
  });
}

INSTANTIATE_TEST_SUITE_P(Layouts, LaneBroadcast, testing::ValuesIn(list_layouts()), make_layout_name);

}  // namespace
}  // namespace rankscan::test
