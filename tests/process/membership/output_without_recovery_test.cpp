// A host leaves, or loses its output, after the last loop, and no recovery follows. See programs/local_work_rank.cpp.
#include <gtest/gtest-spi.h>

#include <thread>

#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

class OutputWithoutRecovery : public ClusterTest {
 protected:
  void finish_loop(const std::vector<std::string>& markers, const std::string& options = "") {
    for (const std::string& name : markers) create_directory(get_output_directory().parent_path() / name);
    define_program(3, options, "local_work_rank");
    for (const int machine : {0, 1, 2}) start_machine(machine);
    for (const int machine : {0, 1, 2}) ASSERT_TRUE(wait_for_log(machine, "the loop has returned", 2));
    std::this_thread::sleep_for(std::chrono::milliseconds(300));  // A declaration no longer relies on its barrier.
  }

  // Nothing shows when a poll has listed a host as complete. They are sent five times a second.
  void finish_ranks_of_other_hosts(const std::vector<std::string>& markers) {
    ASSERT_NO_FATAL_FAILURE(finish_loop(markers));
    std::this_thread::sleep_for(std::chrono::seconds(3));
  }

  void drain_last_host() {
    signal_launcher(2, SIGTERM);
    expect_exit_status({2}, kSigtermStatus);
  }

  void reboot_last_host(const std::vector<std::filesystem::path>& lost_paths) {
    crash_machine(2);
    for (const std::filesystem::path& path : lost_paths) ASSERT_GT(remove_all(path), 0U);
    start_machine(2);
  }

  // The new ranks of a complete host fail, and the job ignores that.
  void wait_for_repeated_ranks() const {
    ASSERT_TRUE(wait_for_log(2, "cannot assemble all ranks"));
    std::this_thread::sleep_for(std::chrono::seconds(2));  // For the host's next response.
  }

  void expect_lost_output(const std::vector<int>& machines) {
    for (const int machine : machines) {
      const ProcessResult result = wait_for_exit(machine);
      EXPECT_EQ(result.exit_status, 1) << machine;
      EXPECT_THAT(result.standard_error, testing::HasSubstr("the output of a finished step loop is incomplete"));
    }
  }
};

TEST_F(OutputWithoutRecovery, ADrainBeforeTheDeclarationFailsTheJob) {
  ASSERT_NO_FATAL_FAILURE(finish_loop({"declare"}, "--takeover-after 1s"));
  drain_last_host();
  open_gate();
  expect_lost_output({0, 1});
}

TEST_F(OutputWithoutRecovery, ADrainFailsAJobWhoseMovedRanksDoNotConnect) {
  ASSERT_NO_FATAL_FAILURE(finish_loop({"skip"}, "--takeover-after 1s"));
  drain_last_host();
  open_gate();
  expect_lost_output({0, 1});
}

TEST_F(OutputWithoutRecovery, ASharedDirectorySurvivesADrainBeforeTheDeclaration) {
  ASSERT_NO_FATAL_FAILURE(finish_loop({"declare", "shared"}, "--takeover-after 1s"));
  drain_last_host();
  open_gate();
  expect_exit_status({0, 1}, 0);
}

TEST_F(OutputWithoutRecovery, ACrashBeforeTheDeclarationFailsTheJob) {
  ASSERT_NO_FATAL_FAILURE(finish_loop({"declare"}, "--recover-timeout 10s"));
  crash_machine(2);
  open_gate();
  expect_lost_output({0, 1});
}

// The complete host keeps a coordinator running, whose next polls still list the lost host.
TEST_F(OutputWithoutRecovery, ACrashBetweenTwoPollsFailsTheJob) {
  ASSERT_NO_FATAL_FAILURE(finish_loop({"declare", "middle"}, "--recover-timeout 10s"));
  std::this_thread::sleep_for(std::chrono::seconds(1));
  crash_machine(2);
  open_gate();
  // Host 1 may time out first, with another message.
  expect_exit_status({0, 1}, 1);
}

TEST_F(OutputWithoutRecovery, ASharedDirectorySurvivesACrashBeforeTheDeclaration) {
  ASSERT_NO_FATAL_FAILURE(finish_loop({"declare", "shared"}));
  crash_machine(2);
  open_gate();
  expect_exit_status({0, 1}, 0);
}

TEST_F(OutputWithoutRecovery, ADeclarationWaitsForAHostThatReturnsWithItsOutput) {
  ASSERT_NO_FATAL_FAILURE(finish_loop({"declare"}, "--takeover-after never"));
  crash_machine(2);
  open_gate();
  std::this_thread::sleep_for(std::chrono::seconds(1));  // The other ranks declare first.
  start_machine(2);
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(OutputWithoutRecovery, ARebootWithoutTheOutputOverridesTheDeclaration) {
  ASSERT_NO_FATAL_FAILURE(finish_loop({"declare"}));
  ASSERT_NO_FATAL_FAILURE(reboot_last_host({get_output_directory() / "2"}));
  ASSERT_TRUE(wait_until([&] { return read_status(2).at("is_voter") == true; }));
  open_gate();
  expect_lost_output({0, 1});
  expect_exit_status({2}, 1);
}

TEST_F(OutputWithoutRecovery, ARebootWithoutTheStateDirectoryBeforeTheDeclarationFailsTheJob) {
  ASSERT_NO_FATAL_FAILURE(finish_loop({"declare"}, "--recover-timeout 10s"));
  crash_machine(2);
  for (const std::filesystem::path& path : {get_output_directory() / "2", get_state_home(2)}) remove_all(path);
  open_gate();
  std::this_thread::sleep_for(std::chrono::seconds(2));  // The declaration times out before the new ranks' connect().
  start_machine(2);
  expect_lost_output({0, 1});
}

TEST_F(OutputWithoutRecovery, ARebootOfACompleteHostWithoutItsOutputFailsTheJob) {
  ASSERT_NO_FATAL_FAILURE(finish_ranks_of_other_hosts({"early"}));
  ASSERT_NO_FATAL_FAILURE(reboot_last_host({get_output_directory() / "2"}));
  ASSERT_NO_FATAL_FAILURE(wait_for_repeated_ranks());
  open_gate();
  expect_lost_output({0, 1});
  expect_exit_status({2}, 1);
}

TEST_F(OutputWithoutRecovery, OutputThatTheProgramHasMovedSurvivesARebootOfACompleteHost) {
  ASSERT_NO_FATAL_FAILURE(finish_ranks_of_other_hosts({"early", "move"}));
  ASSERT_NO_FATAL_FAILURE(reboot_last_host({}));
  ASSERT_NO_FATAL_FAILURE(wait_for_repeated_ranks());
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(OutputWithoutRecovery, ADeclarationDoesNotWaitForACompleteHostThatHasLeft) {
  ASSERT_NO_FATAL_FAILURE(finish_ranks_of_other_hosts({"early", "declare"}));
  crash_machine(2);
  open_gate();
  expect_exit_status({0, 1}, 0);
}

// The complete hosts keep a coordinator running, so the declaration waits for more than 0.6 s.
TEST_F(OutputWithoutRecovery, ADeclarationOutlivesTheLastRank) {
  ASSERT_NO_FATAL_FAILURE(finish_ranks_of_other_hosts({"early", "declare", "alarm"}));
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(OutputWithoutRecovery, ARebootWithOtherEntriesInTheOutputDirectoryFailsTheJob) {
  ASSERT_NO_FATAL_FAILURE(finish_ranks_of_other_hosts({"early"}));
  crash_machine(2);
  ASSERT_GT(remove_all(get_output_directory() / "2"), 0U);
  for (const char* const name : {"lost+found", "other"}) create_directories(get_output_directory() / "2" / name);
  start_machine(2);
  ASSERT_NO_FATAL_FAILURE(wait_for_repeated_ranks());
  open_gate();
  expect_lost_output({0, 1});
}

using KnownIssueOutputWithoutRecovery = OutputWithoutRecovery;

// The barrier succeeds because host 2 had entered it, and the declaration then waits for no poll.
TEST_F(KnownIssueOutputWithoutRecovery, ACrashInTheFinalBarrierFailsTheJob) {
  for (const char* const name : {"declare", "finish"}) create_directory(get_output_directory().parent_path() / name);
  define_program(3, "--timeout 5s --recover-timeout 20s", "local_work_rank");
  for (const int machine : {0, 1, 2}) start_machine(machine);
  for (const int machine : {0, 1, 2}) ASSERT_TRUE(wait_for_log(machine, "on_finish has begun", 2));
  std::this_thread::sleep_for(std::chrono::seconds(1));  // Nothing shows when a host has entered the barrier.
  crash_machine(2);
  open_gate();
  const int exit_status = wait_for_exit(0).exit_status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exit_status, 1), "Which is: 0\n");
}

// The record of a subgroup's loop does not name its hosts.
TEST_F(KnownIssueOutputWithoutRecovery, ASubgroupsOutputSurvivesTheCrashOfAnotherHost) {
  ASSERT_NO_FATAL_FAILURE(finish_loop({"declare", "middle", "split"}, "--recover-timeout 10s"));
  crash_machine(2);
  open_gate();
  // The message depends on whether the declaration or the wait for host 2 times out first.
  const int exit_status = wait_for_exit(0).exit_status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exit_status, 0), "Which is: 1\n");
}

}  // namespace
}  // namespace rankscan::test
