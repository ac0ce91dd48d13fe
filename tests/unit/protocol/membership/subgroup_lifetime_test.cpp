// When a subgroup's wait fails the job's epoch, and when an agent disposes of a closed subgroup.
#include <gtest/gtest.h>

#include "recording_host.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kNoHost = -1;

// `isolated_host` runs, but all its messages are lost.
void run_hosts(std::span<RecordingHost> hosts, Nanoseconds& now, int second_count, int isolated_host = kNoHost) {
  for (const Nanoseconds end_time = now + 1000 * kTickNs * second_count; now < end_time; now += kTickNs) {
    for (int sender = 0; sender < std::ssize(hosts); ++sender) {
      hosts[sender].core.on_tick(now);
      for (const auto& [destination, message] : std::exchange(hosts[sender].outbox, {})) {
        const int receiver = destination.port - 1;
        if (sender == isolated_host || receiver == isolated_host) continue;
        hosts[receiver].core.on_message(now, get_address(sender), message);
      }
    }
  }
}

class SubgroupLifetime : public testing::Test {
 protected:
  void SetUp() override { run_for_seconds(1); }

  void run_for_seconds(int second_count, int isolated_host = kNoHost) {
    run_hosts(hosts, now, second_count, isolated_host);
  }

  // On hosts 0 and 1.
  void form_subgroup() {
    for (const int rank : {0, 1}) hosts[rank].core.on_attach(now, rank, 2, kSubgroupId, {0, 1});
    run_for_seconds(1);
    ASSERT_EQ(hosts[0].epoch_ids.size(), 2U);
  }

  [[nodiscard]] bool has_subgroup_epoch(int host) const {
    return hosts[host].core.find_epoch(hosts[host].epoch_ids.at(1)) != nullptr;
  }

  std::array<RecordingHost, 3> hosts = {RecordingHost(0, 3), RecordingHost(1, 3), RecordingHost(2, 3)};
  Nanoseconds now = 0;
};

TEST_F(SubgroupLifetime, OnlyASilentMemberFailsTheJobDuringASplit) {
  hosts[0].core.on_attach(now, 0, 2, kSubgroupId, {0, 1});
  run_for_seconds(10, 2);
  EXPECT_EQ(hosts[0].view_change_count, 0);
  run_for_seconds(3, 1);
  EXPECT_GT(hosts[0].view_change_count, 0);
}

TEST_F(SubgroupLifetime, ARecoveryThatWaitsForASilentMemberDoesNotFailTheJob) {
  form_subgroup();
  hosts[0].core.on_attach(now, 0, 3, kSubgroupId, {});
  const int subgroup_view_change_count = hosts[0].view_change_count;
  run_for_seconds(10, 1);
  EXPECT_EQ(hosts[0].view_change_count, subgroup_view_change_count);
}

TEST_F(SubgroupLifetime, AClosedSubgroupRemainsUntilAllItsHostsHaveFinished) {
  form_subgroup();
  hosts[0].core.on_close(now, 0, kSubgroupId);
  run_for_seconds(70, 1);
  run_for_seconds(70);
  EXPECT_TRUE(has_subgroup_epoch(0));
  hosts[1].core.on_close(now, 1, kSubgroupId);
  run_for_seconds(1);
  EXPECT_FALSE(has_subgroup_epoch(0));
  EXPECT_FALSE(has_subgroup_epoch(1));
}

TEST_F(SubgroupLifetime, AHostThatMissedTheReleaseDisposesOfTheSubgroupToo) {
  form_subgroup();
  for (const int rank : {0, 1}) hosts[rank].core.on_close(now, rank, kSubgroupId);
  for (int tick = 0; tick < 1000 && has_subgroup_epoch(0); ++tick, now += kTickNs) {
    for (const int sender : {1, 0}) {
      hosts[sender].core.on_tick(now);
      for (const auto& [destination, message] : std::exchange(hosts[sender].outbox, {})) {
        if (has_subgroup_epoch(0)) hosts[destination.port - 1].core.on_message(now, get_address(sender), message);
      }
    }
  }
  ASSERT_FALSE(has_subgroup_epoch(0));
  ASSERT_TRUE(has_subgroup_epoch(1));
  run_for_seconds(10);
  EXPECT_FALSE(has_subgroup_epoch(1));
}

// Host 0 has rank 0 and lacks sockets. Host 1 has ranks 1 and 2.
class FailedSubgroup : public testing::Test {
 protected:
  static constexpr int kRankCount = 3;

  static RecordingHost make_host(int host_id) {
    AgentCoreOptions options = make_options(host_id, 2);
    options.formation.rank_count = kRankCount;
    options.local_rank_count = 1 + host_id;
    return RecordingHost(std::move(options));
  }

  void SetUp() override {
    for (int rank = 0; rank < kRankCount; ++rank) {
      AgentCore& core = hosts[std::min(rank, 1)].core;
      core.add_rank(rank);
      core.on_rank_connected(rank, {.rank_count = kRankCount, .host_count = 2, .timeout_ns = 2'000'000'000});
    }
    for (int rank = 0; rank < kRankCount; ++rank) attach_rank(rank, 0);
    ASSERT_EQ(hosts[1].epoch_ids.size(), 1U);
    hosts[0].can_make_offer = false;
  }

  void attach_rank(int rank, std::uint64_t communicator_id) {
    hosts[std::min(rank, 1)].core.on_attach(now, rank, ++request_count, communicator_id, {0, 1, 2});
    run_hosts(hosts, now, 1);
  }

  std::array<RecordingHost, 2> hosts = {make_host(0), make_host(1)};
  Nanoseconds now = 0;
  std::uint64_t request_count = 0;
};

TEST_F(FailedSubgroup, RemainsUntilALateMemberIsRefused) {
  for (const int rank : {1, 0}) attach_rank(rank, kSubgroupId);
  ASSERT_EQ(hosts[1].refusals.size(), 1U);
  run_hosts(hosts, now, 10);
  attach_rank(2, kSubgroupId);
  ASSERT_EQ(hosts[1].refusals.size(), 2U);

  run_hosts(hosts, now, 10);
  hosts[0].can_make_offer = true;
  for (int rank = 0; rank < kRankCount; ++rank) attach_rank(rank, kSubgroupId);
  EXPECT_EQ(hosts[1].epoch_ids.size(), 2U);
}

TEST_F(FailedSubgroup, RefusesAHostWithinTheLingerTime) {
  for (int rank = 0; rank < kRankCount; ++rank) attach_rank(rank, kSubgroupId);
  EXPECT_EQ(hosts[1].refusals.size(), 2U);
}

TEST_F(FailedSubgroup, RefusesAHostAfterTheLingerTime) {
  attach_rank(0, kSubgroupId);
  ASSERT_EQ(hosts[0].refusals.size(), 1U);
  run_hosts(hosts, now, 10);
  for (const int rank : {1, 2}) attach_rank(rank, kSubgroupId);
  EXPECT_EQ(hosts[1].refusals.size(), 2U);

  run_hosts(hosts, now, 10);
  hosts[0].can_make_offer = true;
  for (int rank = 0; rank < kRankCount; ++rank) attach_rank(rank, kSubgroupId);
  EXPECT_EQ(hosts[1].epoch_ids.size(), 2U);
}

}  // namespace
}  // namespace rankscan::protocol
