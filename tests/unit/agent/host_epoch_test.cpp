#include "agent/host_epoch.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace rankscan::agent {
namespace {

blkcnt_t count_allocated_blocks(int descriptor) {
  struct stat file_status {};
  EXPECT_EQ(::fstat(descriptor, &file_status), 0);
  return file_status.st_blocks;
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
