#include "protocol/quorum.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <vector>

namespace rankscan::protocol {
namespace {

TEST(Quorum, ExactlyOneSideOfEachPartitionIsAMajority) {
  for (unsigned voter_count = 1; voter_count <= 8; ++voter_count) {
    const unsigned all_voters = (1U << voter_count) - 1;
    const auto is_quorum = [&](unsigned voters) {
      return is_majority(std::popcount(voters), voter_count, (voters & 1U) != 0);
    };
    for (unsigned voters = 0; voters <= all_voters; ++voters) {
      EXPECT_NE(is_quorum(voters), is_quorum(all_voters & ~voters)) << voters << " of " << voter_count;
    }
    EXPECT_TRUE(is_quorum(all_voters));
  }
}

TEST(Ballot, OrdersByRoundThenByDescendingHostThenByIncarnation) {
  const std::vector<Ballot> ascending = {
      {}, {0, Ballot::kAnyCoordinator}, {0, 7}, {0, 0}, {1}, {1, 3, 5}, {1, 3, 6}, {1, 2, 1}};
  for (std::size_t first = 0; first < ascending.size(); ++first) {
    for (std::size_t second = 0; second < ascending.size(); ++second) {
      EXPECT_EQ(ascending[first] < ascending[second], first < second) << first << " and " << second;
    }
  }
}

}  // namespace
}  // namespace rankscan::protocol
