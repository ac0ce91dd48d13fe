#include "protocol/membership/rank_assignment.hpp"

#include <gmock/gmock.h>

#include "base/copy_placement.hpp"
#include "base/index_ranges.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kHostCount = 64;
constexpr int kRankCount = 1024;

Membership make_initial_placement() {
  Membership membership;
  std::vector<int> rank_hosts;
  for (int host_id = 0; host_id < kHostCount; ++host_id) {
    membership.hosts.push_back({host_id, 1});
    membership.initial_rank_counts.push_back(kRankCount / kHostCount);
    rank_hosts.insert(rank_hosts.end(), kRankCount / kHostCount, host_id);
  }
  set_placement(membership, rank_hosts);
  return membership;
}

Membership lose_hosts(const Membership& membership, const std::set<int>& host_ids) {
  return reassign_ranks(membership, {.for_survivors = host_ids}, {}).value();
}

double find_max_load(const Membership& membership) {
  const std::map<int, double> loads = compute_rank_loads(membership);
  return std::ranges::max_element(loads, {}, [](const auto& entry) { return entry.second; })->second;
}

int count_remote_readers(const Membership& membership) {
  int count = 0;
  const std::vector<int> rank_hosts = membership.list_rank_hosts();
  for (int rank = 0; rank < kRankCount; ++rank) {
    if (rank_hosts[rank] == find_block(kRankCount, kHostCount, rank)) continue;
    if (std::ranges::count(list_default_copy_hosts(kRankCount, kHostCount, rank), rank_hosts[rank]) == 0) ++count;
  }
  return count;
}

TEST(RankAssignment, AnyTwoLostHostsAddAQuarterToTheLoadAndNoRemoteRead) {
  const Membership initial = make_initial_placement();
  for (int first = 0; first < kHostCount; ++first) {
    for (int second = first; second < kHostCount; ++second) {
      const Membership next = lose_hosts(initial, {first, second});
      ASSERT_EQ(find_max_load(next), 1.25) << first << " and " << second;
      ASSERT_EQ(count_remote_readers(next), 0) << first << " and " << second;
    }
  }
}

TEST(RankAssignment, EightConsecutiveLostHostsAddAQuarterToTheLoadAndNoRemoteRead) {
  for (int first = 0; first < kHostCount; ++first) {
    std::set<int> host_ids;
    for (int offset = 0; offset < 8; ++offset) host_ids.insert((first + offset) % kHostCount);
    const Membership next = lose_hosts(make_initial_placement(), host_ids);
    ASSERT_EQ(find_max_load(next), 1.25) << first;
    ASSERT_EQ(count_remote_readers(next), 0) << first;
  }
}

TEST(RankAssignment, AddedHostsTakeEqualSharesInFourRangesAndKeepThem) {
  Membership membership = make_initial_placement();
  for (int host_id = kFirstAddedHostId; host_id < kFirstAddedHostId + 8; ++host_id) {
    const HostResponse added{.peer = {host_id, 1}};
    membership = restore_ranks(membership, {&added}).value();
    EXPECT_GE(membership.list_ranks(host_id).size(), kRankCount / (kHostCount + 8));
    EXPECT_LE(find_ranges(membership.list_ranks(host_id)).size(), 8);
    EXPECT_FALSE(restore_ranks(membership, {}));
  }
  EXPECT_EQ(find_ranges(membership.list_ranks(kFirstAddedHostId)).size(), 4);
  EXPECT_LT(find_max_load(membership), 1);
}

TEST(RankAssignment, AnAddedHostPrefersTheBlockOfALostHost) {
  const HostResponse added{.peer = {kFirstAddedHostId, 1}};
  const Membership initial = make_initial_placement();
  EXPECT_EQ(restore_ranks(lose_hosts(initial, {5}), {&added}).value().list_ranks(kFirstAddedHostId),
            initial.list_ranks(5));
}

TEST(RankAssignment, RestoresTheBlockOfAHostThatHasReplacedAnother) {
  const HostResponse first{.peer = {1, 2}};
  const HostResponse second{.peer = {2, 2}};
  const Membership initial = make_initial_placement();
  const Membership shifted = reassign_ranks(lose_hosts(initial, {1}), {.for_spares = {2}}, {&first}).value();
  ASSERT_EQ(shifted.list_ranks(1), initial.list_ranks(2));
  const Membership restored = restore_ranks(shifted, {&second}).value();
  EXPECT_EQ(restored.list_rank_hosts(), initial.list_rank_hosts());
  EXPECT_THAT(restored.former_hosts, testing::IsEmpty());
}

TEST(RankAssignment, NoMoveGivesAHostMoreRanksThanItsLimit) {
  const HostResponse added{.peer = {kFirstAddedHostId, 1}};
  RankLimits limits{{kFirstAddedHostId, 3}};
  for (int host_id = 0; host_id < kHostCount; ++host_id) limits[host_id] = 16 + host_id % 3;
  const auto expect_within_limits = [&](const Membership& membership) {
    for (const auto& [host_id, limit] : limits) EXPECT_LE(std::ssize(membership.list_ranks(host_id)), limit) << host_id;
  };
  Membership membership = make_initial_placement();
  for (const int host_id : {0, 3, 6}) {
    membership = reassign_ranks(membership, {{host_id}, {host_id}, {host_id}}, {}, limits).value();
    EXPECT_THAT(membership.list_ranks(host_id), testing::IsEmpty());
    expect_within_limits(membership);
  }
  // The others have room for 15 of its ranks.
  EXPECT_FALSE(reassign_ranks(membership, {{9}, {9}, {9}}, {}, limits));
  expect_within_limits(reassign_ranks(membership, {{9}, {9}, {9}}, {&added}, limits).value());
  expect_within_limits(restore_ranks(membership, {&added}, limits).value());
  expect_within_limits(spread_ranks(membership, {&added}, limits).value());
}

TEST(RankAssignment, ASpareThatIsTooSmallIsSkippedUnlessSurvivorsMayTakeTheRest) {
  const HostResponse small{.peer = {kFirstSpareHostId, 1}};
  const HostResponse large{.peer = {kFirstSpareHostId + 1, 1}};
  const RankLimits limits{{kFirstSpareHostId, 15}};
  const Membership initial = make_initial_placement();
  EXPECT_FALSE(reassign_ranks(initial, {.for_spares = {2}}, {&small}, limits));
  EXPECT_EQ(
      reassign_ranks(initial, {.for_spares = {2}}, {&small, &large}, limits).value().list_ranks(large.peer.host_id),
      initial.list_ranks(2));
  EXPECT_EQ(reassign_ranks(initial, {{2}, {2}}, {&small}, limits).value().list_ranks(small.peer.host_id).size(), 15U);
}

}  // namespace
}  // namespace rankscan::protocol
