// A wait that on_idle interrupts while its host reaches no majority.
#include <gtest/gtest-spi.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"
#include "rankscan/builtin_operators.hpp"
#include "system/process_info.hpp"

namespace rankscan::test {
namespace {

using Clock = std::chrono::steady_clock;

// Rank 2 stops the agents of the other two hosts, and interrupts a barrier. The agents continue after
// `pause_duration`, or when the barrier returns. The other ranks enter it afterwards.
Records interrupt_barrier(const std::string& timeout, Clock::duration pause_duration) {
  return run_processes("-n 3 --virtual-nodes 3 --timeout " + timeout, [&] {
    std::array<pid_t, 3> agents{};
    const auto signal_other_agents = [&](int signal_number) {
      for (const int host : {0, 1}) ::kill(agents.at(host), signal_number);
    };
    std::optional<Clock::time_point> resume_time;
    Communicator world = Communicator::connect({.on_idle = [&] {
      if (resume_time && Clock::now() >= *resume_time) signal_other_agents(SIGCONT);
      return !resume_time;
    }});
    Communicator control = world.split(0).value();
    agents.at(world.rank()) = ::getppid();
    world.all_reduce(agents, agents, make_sum_operator<pid_t>()).throw_if_failed();
    control.barrier().throw_if_failed();
    if (world.rank() == 2) {
      signal_other_agents(SIGSTOP);
      ASSERT_TRUE(wait_until([&] { return is_process_stopped(agents[0]) && is_process_stopped(agents[1]); }));
      resume_time = Clock::now() + pause_duration;
      print_record(describe_status(world.barrier()));
      resume_time.reset();
      signal_other_agents(SIGCONT);
    }
    control.barrier().throw_if_failed();
    if (world.rank() != 2) print_record(describe_status(world.barrier()));
  });
}

TEST(Interrupt, GivesAllRanksOneStatusIfTheMajorityReturnsBeforeTheDeadline) {
  const Records records = interrupt_barrier("30s", std::chrono::seconds(3));  // The view change timeout is 2 s.
  expect_equal_records(records, 3);
  EXPECT_NE(records.at(2).at(0).find("rank 2 was interrupted"), std::string::npos);
}

TEST(Interrupt, EndsACallWithoutTimeoutOnAHostWithoutMajority) {
  const Records records = interrupt_barrier("none", std::chrono::seconds(40));
  ASSERT_EQ(records.size(), 3U);
  EXPECT_NE(records.at(2).at(0).find("did not reach a majority"), std::string::npos);
}

// See journal/bugs/calls/interrupt-no-quorum.md.
TEST(KnownIssueInterrupt, ACallWithoutTimeoutGivesAllRanksOneStatusAfterALongPartition) {
  const Records records = interrupt_barrier("none", std::chrono::seconds(30));
  ASSERT_EQ(records.size(), 3U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(2), records.at(0)), "did not reach a majority");
}

}  // namespace
}  // namespace rankscan::test
