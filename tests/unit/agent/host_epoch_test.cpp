#include "agent/host_epoch.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "protocol/engine/failure_tracker.hpp"
#include "protocol/view_change/timing.hpp"

namespace rankscan::agent {
namespace {

blkcnt_t count_allocated_blocks(int descriptor) {
  struct stat file_status {};
  EXPECT_EQ(::fstat(descriptor, &file_status), 0);
  return file_status.st_blocks;
}

class IdlePlatform final : public protocol::Platform {
 public:
  Nanoseconds get_time() override { return 0; }
  void wake_all(std::atomic<std::uint32_t>& /*word*/) override {}
  void notify_agent() override {}
};

TEST(HostEpoch, RanksWaitLongerForAnAgentWithManyViewChanges) {
  constexpr int kSubgroupCount = 500;
  const protocol::EpochConfig config{.endpoints = {{0, 1, 1, 0}}, .endpoint_addresses = {{}}, .agent_addresses = {{}}};
  const auto overlay = std::make_shared<JobOverlay>(0, config.settings, std::vector<protocol::Peer>(1), -1);
  HostEpoch epoch(config, overlay, -1, {}, {}, [](int) { return false; });
  for (int index = 1; index <= kSubgroupCount; ++index) {
    overlay->get_node().attach_voter(config.settings.epoch_id + index, {}).update_state(0, {});
  }
  overlay->get_node().on_tick(0);
  epoch.start_view_change(0, {StatusCode::kRankFailed, "rank 0 was killed", {0}});
  epoch.on_tick(0);

  // The tracker never reads the decision, so only its own timer ends the wait.
  IdlePlatform platform;
  const protocol::LaneControl control{};
  protocol::FailureTracker tracker(epoch.get_region(), control, 0, platform);
  protocol::PendingCall pending;
  Nanoseconds now = 0;
  while (!tracker.is_failed()) now = tracker.run_timer(pending, now);
  EXPECT_GT(now, config.settings.timeout_ns);
  EXPECT_EQ(now - pending.deadline,
            config.settings.view_change_timeout_ns + protocol::compute_timeout_extension(kSubgroupCount, 0));
}

// One overlay as each of its voters has it. The voters after settings.host_count are idle.
using OverlayReplicas = std::vector<std::shared_ptr<JobOverlay>>;

OverlayReplicas make_overlay_replicas(protocol::EpochSettings settings, int voter_count) {
  std::vector<protocol::Peer> voters(voter_count);
  for (int index = 0; index < voter_count; ++index) {
    voters[index].host_id = index;
    voters[index].incarnation = index + 1;
  }
  OverlayReplicas replicas;
  for (settings.host = 0; settings.host < voter_count; ++settings.host) {
    replicas.push_back(std::make_shared<JobOverlay>(0, settings, voters, -1));
  }
  return replicas;
}

void deliver_datagrams(Nanoseconds now, const OverlayReplicas& replicas) {
  for (const auto& sender : replicas) {
    for (const protocol::OutgoingDatagram& datagram : sender->get_node().on_tick(now)) {
      replicas.at(datagram.host)->on_datagram(now, datagram.bytes);
    }
  }
}

TEST(HostEpoch, AVoterThatWasRemovedAndHasReturnedCountsForTheQuorum) {
  const protocol::EpochConfig config{.settings = {.host_count = 2},
                                     .endpoints = {{0, 1, 1, 0}, {1, 1, 1, 1}},
                                     .endpoint_addresses = {{}, {}},
                                     .agent_addresses = {{}, {}},
                                     .host_ids = {0, 1}};
  const std::vector<OverlayReplicas> overlays{make_overlay_replicas(config.settings, 3),
                                              make_overlay_replicas(config.settings, 2),
                                              make_overlay_replicas(config.settings, 3)};
  HostEpoch epoch(config, overlays[0][0], -1, {}, {}, [](int) { return false; });
  const auto record_lost_voter = [&](int host_id) {
    epoch.record_lost_voters([host_id](const protocol::Peer& peer) { return peer.host_id == host_id; });
  };
  Nanoseconds now = 0;
  const auto run_timers = [&](bool is_connected) {
    constexpr Nanoseconds kTickIntervalNs = 1'000'000;
    for (const Nanoseconds end_time = now + 2 * config.settings.view_change_timeout_ns; now < end_time;
         now += kTickIntervalNs) {
      epoch.on_tick(now);
      for (const OverlayReplicas& replicas : overlays) {
        if (is_connected) deliver_datagrams(now, replicas);
      }
    }
  };
  record_lost_voter(2);
  for (const int index : {0, 1}) overlays[index][0]->set_successor(overlays[index + 1][0]);
  run_timers(true);
  ASSERT_EQ(overlays[2][0].use_count(), 2) << "the epoch has not moved to the last overlay";

  record_lost_voter(1);
  epoch.start_view_change(now, {StatusCode::kRankFailed, "rank 0 was killed", {0}});
  run_timers(false);
  EXPECT_FALSE(epoch.get_decision().has_value());
  record_lost_voter(2);
  run_timers(false);
  EXPECT_EQ(epoch.get_decision().value_or(protocol::Decision{}).code, StatusCode::kNoQuorum);
}

// Otherwise the shortage that killed a rank would kill the agent too.
TEST(HostEpoch, ViewChangeAllocatesNoSharedPage) {
  constexpr int kRankCount = 4096;
  const protocol::EpochConfig config{
      .endpoints = {{0, kRankCount, 8, 0}}, .endpoint_addresses = {{}}, .agent_addresses = {{}}};
  const auto overlay = std::make_shared<JobOverlay>(0, config.settings, std::vector<protocol::Peer>(1), -1);
  HostEpoch epoch(config, overlay, -1, {}, {}, [](int) { return false; });
  const int memory = epoch.get_descriptors(0).front();
  const blkcnt_t block_count = count_allocated_blocks(memory);
  epoch.start_view_change(0, {StatusCode::kRankFailed, "rank 7 was killed", {7}});
  EXPECT_EQ(epoch.on_tick(0).value_or(protocol::Decision{}).code, StatusCode::kRankFailed);
  EXPECT_EQ(count_allocated_blocks(memory), block_count);
}

}  // namespace
}  // namespace rankscan::agent
