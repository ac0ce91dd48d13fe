#include <gmock/gmock.h>

#include <set>

#include "base/copy_placement.hpp"
#include "base/rank_placement.hpp"
#include "input/host_layout.hpp"

namespace rankscan::input {
namespace {

HostLayout make_layout(int rank_count, int host_count) {
  HostLayout layout{.leaders = std::vector<HostLeader>(host_count), .rank_count = rank_count};
  for (int host = 0; host < host_count; ++host) {
    layout.rank_runs.push_back({get_block_start(rank_count, host_count, host), static_cast<std::size_t>(host)});
  }
  return layout;
}

std::set<int> find_hosts(std::span<const PartitionSet> plan, std::uint64_t partition) {
  std::set<int> hosts;
  for (int host = 0; host < std::ssize(plan); ++host) {
    if (plan[host].contains({partition, partition + 1})) hosts.insert(host);
  }
  return hosts;
}

std::vector<HostCopies> make_copies(std::span<const PartitionSet> plan) {
  std::vector<HostCopies> copies;
  for (const PartitionSet& partitions : plan) copies.push_back({{}, partitions, partitions});
  return copies;
}

TEST(CopyPlan, APartitionIsOnItsOwnHostAndOnTheOneThatWouldTakeItOver) {
  for (const auto& [rank_count, host_count] : {std::pair(4096, 64), {3000, 64}, {7, 3}, {2, 2}}) {
    const auto plan =
        plan_copies(make_layout(rank_count, host_count), std::vector<HostCopies>(host_count), rank_count, 2, true);
    for (int rank = 0; rank < rank_count; ++rank) {
      ASSERT_EQ(find_hosts(plan, rank), (std::set{find_block(rank_count, host_count, rank),
                                                  get_default_backup_host(rank_count, host_count, rank)}));
    }
  }
}

TEST(CopyPlan, TwoLaunchersOfOneMachineGetOnlyOneCopy) {
  HostLayout layout = make_layout(40, 4);
  for (const int host : {0, 1, 2, 3}) layout.leaders[host].boot_hash = host < 3 ? 7 : 8;
  const auto plan = plan_copies(layout, std::vector<HostCopies>(4), 40, 2, true);
  for (int rank = 0; rank < 40; ++rank) {
    EXPECT_THAT(find_hosts(plan, rank),
                testing::AllOf(testing::SizeIs(2), testing::Contains(3), testing::Contains(rank / 10)));
  }
}

// The tests of that placement show which hosts can be lost together.
TEST(CopyPlan, ThreeCopiesFollowTheDefaultPlacement) {
  constexpr int kRankCount = 4096;
  for (const int host_count : {64, 1000}) {
    const auto plan =
        plan_copies(make_layout(kRankCount, host_count), std::vector<HostCopies>(host_count), kRankCount, 3, true);
    for (int rank = 0; rank < kRankCount; ++rank) {
      ASSERT_THAT(find_hosts(plan, rank),
                  testing::UnorderedElementsAreArray(list_default_copy_hosts(kRankCount, host_count, rank)));
    }
  }
}

TEST(CopyPlan, EveryPartitionGetsItsCopiesForAnyCounts) {
  for (const std::uint64_t partition_count : {1, 5, 100}) {
    for (int host_count = 1; host_count < 20; ++host_count) {
      for (const std::size_t copy_count : {1, 2, 3, 30}) {
        const auto plan = plan_copies(make_layout(23, host_count), std::vector<HostCopies>(host_count), partition_count,
                                      copy_count, true);
        for (std::uint64_t partition = 0; partition < partition_count; ++partition) {
          ASSERT_EQ(find_hosts(plan, partition).size(), std::min<std::size_t>(copy_count, host_count));
        }
      }
    }
  }
}

TEST(CopyPlan, OnlyTheCopiesOfADrainingHostMoveAndTheirLoadIsSpread) {
  HostLayout layout = make_layout(4096, 64);
  const auto first_plan = plan_copies(layout, std::vector<HostCopies>(64), 4096, 2, true);
  layout.leaders[9].is_draining = true;
  const auto plan = plan_copies(layout, make_copies(first_plan), 4096, 2, false);
  std::set<int> new_hosts;
  for (std::uint64_t partition = 0; partition < 4096; ++partition) {
    std::set<int> kept_hosts = find_hosts(first_plan, partition);
    kept_hosts.erase(9);
    const std::set<int> hosts = find_hosts(plan, partition);
    ASSERT_THAT(hosts, testing::AllOf(testing::SizeIs(2), testing::IsSupersetOf(kept_hosts),
                                      testing::Not(testing::Contains(9))));
    std::ranges::set_difference(hosts, kept_hosts, std::inserter(new_hosts, new_hosts.end()));
  }
  EXPECT_GE(new_hosts.size(), 4U);
}

}  // namespace
}  // namespace rankscan::input
