// A subgroup that a member has closed stays ended.
#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"
#include "system/process_info.hpp"

namespace rankscan::test {
namespace {

TEST(EndedSubgroup, EveryRecoveryFailsWithoutWaitingForTheRecoverTimeout) {
  run_on_ranks("-n 2 --timeout none --recover-timeout 30s", [](Communicator& world) {
    std::optional<Communicator> subgroup = world.split(0);
    if (world.rank() == 0) subgroup.reset();
    // The agent disposes of the subgroup after the first recovery, and the job's recovery changes its placement.
    for (int attempt = 0; attempt < 3; ++attempt) {
      if (world.rank() == 1) {
        const Status status = subgroup.value().recover();
        EXPECT_EQ(status.code(), StatusCode::kUnavailable);
        EXPECT_THAT(status.message(), testing::HasSubstr("closed")) << attempt;
      }
      world.barrier().throw_if_failed();
      world.recover().throw_if_failed();
      restore_mark(world);
    }
  });
}

TEST(SubgroupMembers, DisjointSubgroupsMayHaveOneTag) {
  run_on_ranks("-n 4 --virtual-nodes 2 --timeout 30s --recover-timeout 30s", [](Communicator& world) {
    const int color = world.rank() % 2;
    Communicator subgroup = world.create_subgroup(std::array{color, color + 2}, 7);
    std::array total{1 << world.rank()};
    subgroup.all_reduce(total, total, make_sum_operator<int>()).throw_if_failed();
    EXPECT_EQ(total[0], 0b101 << color);
    world.barrier().throw_if_failed();
  });
}

TEST(SubgroupMembers, DifferentOrdersAreRefused) {
  for (const std::string layout : {"", " --virtual-nodes 2"}) {
    run_on_ranks("-n 2 --timeout 30s --recover-timeout 30s" + layout, [](Communicator& world) {
      const std::array ranks{world.rank(), 1 - world.rank()};
      const Status status = catch_error([&] { static_cast<void>(world.create_subgroup(ranks, 7)); });
      EXPECT_THAT(status.message(), testing::HasSubstr("different orders"));
      world.barrier().throw_if_failed();
    });
  }
}

TEST(EndedSubgroup, ASubgroupSplitsAfterTheOtherRanksHaveClosedTheJob) {
  run_processes("-n 4 --virtual-nodes 2 --timeout 20s", [] {
    std::optional<Communicator> world = Communicator::connect();
    std::optional<Communicator> subgroup = world->split(world->rank() == 3 ? -1 : 0);
    if (!subgroup) return;
    ASSERT_THAT(world->barrier().message(), testing::HasSubstr("rank 3 closed"));
    EXPECT_TRUE(subgroup->split(0).value().barrier().ok());
  });
}

// Returns a subgroup of all ranks, once the closure of the job's communicator has failed that one's epoch.
Communicator split_and_close_job() {
  Communicator subgroup = Communicator::connect().split(0).value();
  std::this_thread::sleep_for(std::chrono::milliseconds(1500));
  return subgroup;
}

TEST(EndedSubgroup, ASubgroupSplitsAfterItsOwnRanksHaveClosedTheJob) {
  run_processes("-n 3 --virtual-nodes 3 --timeout 20s",
                [] { EXPECT_TRUE(split_and_close_job().split(0).value().barrier().ok()); });
}

TEST(EndedSubgroup, AMemberThatClosesTheParentFailsTheFormationOfItsChild) {
  run_processes("-n 3 --virtual-nodes 3 --timeout 20s --recover-timeout 30s", [] {
    const Communicator parent = split_and_close_job();
    if (parent.rank() == 2) return;
    const Status status = catch_error([&] { static_cast<void>(parent.create_subgroup(std::array{0, 1, 2}, 1)); });
    EXPECT_EQ(status.code(), StatusCode::kRankFailed);
    EXPECT_THAT(status.message(), testing::HasSubstr("rank 2 of the job closed"));
  });
}

TEST(EndedSubgroup, AMemberThatExitsAfterAnUnrelatedRankFailsTheFormation) {
  // With two hosts, rank 2 shares its host with rank 3. With one, it shares it with the waiting ranks.
  for (const char* options : {"--virtual-nodes 4 --timeout 20s", "--virtual-nodes 2 --timeout none", "--timeout 20s"}) {
    run_on_ranks(std::string("-n 4 --recover-timeout 30s ") + options, [](Communicator& world) {
      if (world.rank() == 3) return;
      ASSERT_THAT(world.barrier().message(), testing::HasSubstr("rank 3 closed"));
      if (world.rank() == 2) return;
      const Status status = catch_error([&] { static_cast<void>(world.create_subgroup(std::array{0, 1, 2}, 1)); });
      EXPECT_EQ(status.code(), StatusCode::kRankFailed);
      EXPECT_THAT(status.message(), testing::HasSubstr("rank 2 of the job closed"));
    });
  }
}

// Rank 0 makes its call after rank 1 has returned from its own and exited.
TEST(EndedSubgroup, ALateMemberLearnsWhichRankOmittedTheFormation) {
  for (const char* options : {"--virtual-nodes 4", "--virtual-nodes 2", ""}) {
    run_on_ranks(std::string("-n 4 --timeout none --recover-timeout 30s ") + options, [](Communicator& world) {
      std::array<pid_t, 4> processes{};
      processes.at(world.rank()) = ::getpid();
      world.all_reduce(processes, processes, make_sum_operator<pid_t>()).throw_if_failed();
      if (world.rank() == 3) return;
      ASSERT_THAT(world.barrier().message(), testing::HasSubstr("rank 3 closed"));
      if (world.rank() == 2) return;
      ASSERT_TRUE(world.rank() == 1 || wait_until([&] { return has_process_exited(processes[1]); }));
      const Status status = catch_error([&] { static_cast<void>(world.create_subgroup(std::array{0, 1, 2}, 1)); });
      EXPECT_EQ(status.code(), StatusCode::kRankFailed);
      EXPECT_THAT(status.message(), testing::HasSubstr("rank 2 of the job closed"));
    });
  }
}

// SIGKILL restarts the agent of rank 2, and SIGTERM drains its host.
TEST(EndedSubgroup, ARecoveryDoesNotWaitForTheNewProcessOfAMember) {
  for (const int signal : {SIGKILL, SIGTERM}) {
    const std::string launch = "-n 3 --virtual-nodes 3 --max-restarts 1 --timeout 20s --recover-timeout 30s";
    run_on_ranks(launch + (signal == SIGTERM ? " --takeover-after 20s" : ""), [signal](Communicator& world) {
      if (world.get_recovery_count() > 0) return restore_mark(world);
      Communicator subgroup = world.split(0).value();
      if (world.rank() == 2) {
        ASSERT_FALSE(subgroup.barrier().ok());  // The others are in recover().
        ::kill(::getppid(), signal);
        while (true) ::pause();
      }
      EXPECT_THAT(subgroup.recover().message(), testing::HasSubstr("the subgroup has lost a process"));
      world.recover().throw_if_failed();
      restore_mark(world);
    });
  }
}

// Hosts 3 and 6 are not neighbors on the overlay, and neither is the job's coordinator.
TEST(EndedSubgroup, ARecoveryLearnsOfARestartedAgentThatIsNoNeighbor) {
  const std::string launch = "-n 16 --virtual-nodes 16 --max-restarts 1 --timeout 60s --recover-timeout 40s";
  const Records records = run_on_ranks(launch, [](Communicator& world) {
    if (world.get_recovery_count() > 0) return restore_mark(world);
    std::optional<Communicator> subgroup = world.split(world.rank() == 3 || world.rank() == 6 ? 0 : -1);
    if (world.rank() == 6) {
      ASSERT_FALSE(subgroup.value().barrier().ok());  // Rank 3 is in recover().
      ::kill(::getppid(), SIGKILL);
      while (true) ::pause();
    }
    print_record((subgroup ? subgroup->recover() : world.barrier()).message());
    world.recover().throw_if_failed();
    restore_mark(world);
  });
  if (is_rank_process()) return;
  // Rank 3 has no record if it was killed as hung.
  ASSERT_TRUE(records.contains(3));
  EXPECT_THAT(records.at(3), testing::ElementsAre(testing::HasSubstr("the subgroup has lost a process")));
}

}  // namespace
}  // namespace rankscan::test
