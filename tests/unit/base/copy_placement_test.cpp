#include "base/copy_placement.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace rankscan {
namespace {

constexpr int kRankCount = 4096;

TEST(CopyPlacement, UsesDistinctHostsAndKeepsTheHostsOfFewerCopies) {
  for (int host_count = 1; host_count <= 70; ++host_count) {
    const int rank_count = 5 * host_count + 3;
    for (int rank = 0; rank < rank_count; ++rank) {
      const std::vector<int> hosts = list_default_copy_hosts(rank_count, host_count, rank, 12);
      const std::set<int> distinct_hosts(hosts.begin(), hosts.end());
      ASSERT_EQ(std::ssize(distinct_hosts), std::min(host_count, 12));
      ASSERT_LT(*distinct_hosts.rbegin(), host_count);
      ASSERT_EQ(hosts[0], find_block(rank_count, host_count, rank));
      ASSERT_EQ(hosts[1 % host_count], get_default_backup_host(rank_count, host_count, rank));
      ASSERT_THAT(list_default_copy_hosts(rank_count, host_count, rank),
                  testing::ElementsAreArray(hosts.data(), std::min(host_count, 3)));
    }
  }
}

TEST(CopyPlacement, SixtyFourHostsStoreEqualSharesAndEightOthersHaveTheRanksOfEach) {
  std::vector<int> shard_counts(64);
  std::vector<std::set<int>> hosts_by_home(64);
  for (int rank = 0; rank < kRankCount; ++rank) {
    for (const int host : list_default_copy_hosts(kRankCount, 64, rank)) {
      ++shard_counts[host];
      hosts_by_home[rank / 64].insert(host);
    }
  }
  EXPECT_THAT(shard_counts, testing::Each(3 * 64));
  EXPECT_THAT(hosts_by_home, testing::Each(testing::SizeIs(1 + 8)));
}

TEST(CopyPlacement, AnyEightConsecutiveHostsOfSixtyFourHaveOneCopyAtMost) {
  for (int first_host = 0; first_host < 64; ++first_host) {
    const auto is_lost = [&](int host) { return (host - first_host + 64) % 64 < 8; };
    for (int rank = 0; rank < kRankCount; ++rank) {
      ASSERT_LE(std::ranges::count_if(list_default_copy_hosts(kRankCount, 64, rank), is_lost), 1) << rank;
    }
  }
}

// By the union bound over the distinct sets of hosts that store a shard.
TEST(CopyPlacement, TenRandomHostsOfAThousandRarelyHaveAllCopiesOfAShard) {
  std::set<std::set<int>> copy_sets;
  for (int rank = 0; rank < kRankCount; ++rank) {
    const std::vector<int> hosts = list_default_copy_hosts(kRankCount, 1000, rank);
    copy_sets.emplace(hosts.begin(), hosts.end());
  }
  EXPECT_LT(static_cast<double>(copy_sets.size()) * (10.0 * 9 * 8) / (1000.0 * 999 * 998), 0.003);
}

}  // namespace
}  // namespace rankscan
