// What the agent's samples say about ranks that work in turns.
#include <gtest/gtest.h>

#include "protocol/engine/host_control.hpp"
#include "protocol/engine/lane_turns.hpp"
#include "system/shared_memory.hpp"

namespace rankscan::protocol {
namespace {

class NullEnvironment final : public Platform, public Network {
 public:
  Nanoseconds get_time() override { return 0; }
  void wake_all(std::atomic<std::uint32_t>& /*word*/) override {}
  void notify_agent() override {}
  void send(const Address& /*destination*/, std::span<const Bytes> /*parts*/) override {}
  void flush() override {}
  std::optional<Datagram> receive() override { return std::nullopt; }
};

TEST(TurnProgress, TheRankWithTheTurnIsLateOnlyIfAnotherLaneIsAhead) {
  const EpochConfig config{.endpoints = {{0, 6, 2, 0}}};
  const SharedMapping mapping(create_shared_memory(get_shared_region_bytes(config)));
  NullEnvironment environment;
  const HostControl control(mapping.get_address(), config, environment, environment);
  const SharedRegion region(mapping.get_address());
  const LaneView lane = region.get_lane(0, 0);
  for (const int rank : {0, 1}) {
    LaneTurns turns(region, lane, rank, environment, environment);
    turns.pass_turn(detail::TurnOrder::kSequential);
    turns.set_wait(rank == 0 ? TurnWait::kFollowers : TurnWait::kPreviousRank);
  }
  lane.entered_executions[1] = 1;
  EXPECT_EQ(control.sample_progress().turn_owners, std::vector{2});
  EXPECT_TRUE(control.sample_progress().late_ranks.empty());

  for (int index = 0; index < 3; ++index) region.get_lane(0, 1).entered_executions[index] = 1;
  EXPECT_EQ(control.sample_progress().late_ranks, std::vector{2});
}

}  // namespace
}  // namespace rankscan::protocol
