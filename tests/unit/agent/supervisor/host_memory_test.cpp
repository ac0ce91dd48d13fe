#include "agent/supervisor/host_memory.hpp"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>

#include "harness/subprocess.hpp"

namespace rankscan::agent {
namespace {

TEST(HostMemory, AnAgentThatIsKilledWhileItStoresLeavesACompleteState) {
  constexpr std::size_t kIncarnationCount = 2000;
  const std::vector<HostMemory> hosts = HostMemory::create({.rank_count = 4, .virtual_node_count = 2}, 2);
  std::array<std::vector<std::byte>, 3> states;
  for (std::uint64_t index = 0; index < states.size(); ++index) {
    protocol::DurableState state;
    state.incarnations.assign(kIncarnationCount, {index, index});
    states.at(index) = encode_fields(state);
  }
  for (int trial = 0; trial < 20; ++trial) {
    hosts[1].store_state({});
    const pid_t agent = ::fork();
    ASSERT_GE(agent, 0);
    if (agent == 0) {
      for (std::size_t index = 0;; ++index) hosts[1].store_state(states.at(index % states.size()));
    }
    EXPECT_TRUE(test::wait_until([&] { return !hosts[1].load_state().incarnations.empty(); }));
    ::kill(agent, SIGKILL);
    ::waitpid(agent, nullptr, 0);
    EXPECT_EQ(std::ranges::count(states, encode_fields(hosts[1].load_state())), 1);
  }
  EXPECT_TRUE(hosts[0].load_state().incarnations.empty());
}

TEST(HostMemory, AHostHasCompletedOnlyIfEachOfItsCurrentRanksHasSucceeded) {
  const HostMemory memory = HostMemory::create({.rank_count = 8}, 1).front();
  EXPECT_FALSE(memory.have_all_ranks_succeeded());
  memory.assign_ranks({}, {2, 3});
  memory.record_rank_start(2, 102);
  memory.record_rank_start(3, 103);
  memory.record_rank_success(2);
  EXPECT_THAT(memory.list_started_ranks(), testing::ElementsAre(std::pair(103, 3)));
  EXPECT_FALSE(memory.have_all_ranks_succeeded());
  memory.assign_ranks({2, 3}, {2});
  EXPECT_THAT(memory.collect_completed_ranks(), testing::ElementsAre(2));
  memory.assign_ranks({2}, {2, 7});
  EXPECT_THAT(memory.collect_completed_ranks(), testing::IsEmpty());
}

}  // namespace
}  // namespace rankscan::agent
