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
