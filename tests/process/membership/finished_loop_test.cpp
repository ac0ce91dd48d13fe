// All hosts of a finished loop leave before the job's next recovery. See programs/finished_loop_rank.cpp.
#include <algorithm>
#include <thread>

#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

class ClusterFinishedLoop : public ClusterTest {
 protected:
  void create_marker(const std::string& name) const { create_directory(get_output_directory().parent_path() / name); }

  void start_subgroup_on_isolated_host(const std::string& options) {
    create_marker("subgroup");
    define_program(3, options, "finished_loop_rank");
    for (const int machine : {0, 1, 2}) start_machine(machine);
    for (const int machine : {0, 1, 2}) ASSERT_TRUE(wait_for_log(machine, "the subgroup is open", 2));
    block_links({2}, {0, 1});
    create_marker("start");
  }

  // No epoch begins between the two drains, so the next one has only the spares.
  void drain_both_hosts() {
    define_program(2, "", "finished_loop_rank");
    for (const int machine : {0, 1, 2, 3}) start_machine(machine);
    for (const int machine : {0, 1}) ASSERT_TRUE(wait_for_log(machine, "waiting on 2 hosts", 2));
    for (const int spare : {2, 3}) ASSERT_TRUE(wait_for_log(spare, "waits as a spare"));
    for (const int machine : {1, 0}) {
      signal_launcher(machine, SIGTERM);
      expect_exit_status({machine}, kSigtermStatus);
    }
    open_gate();
  }

  void finish_subgroup_loop_on_second_host(const std::string& options) {
    for (const char* const name : {"subgroup", "start"}) create_marker(name);
    define_program(2, options, "finished_loop_rank");
    for (const int machine : {0, 1}) start_machine(machine);
    ASSERT_TRUE(wait_for_log(1, "the loop has returned", 2));
  }

  // No epoch begins until the gate opens, because the restarted ranks do not connect.
  void restart_launcher(int machine) {
    crash_machine(machine);
    start_machine(machine);
    ASSERT_TRUE(wait_until([&] { return read_status(machine).at("is_voter") == true; }));
  }

  void finish_loop_on_two_hosts() {
    define_program(2, "", "finished_loop_rank");
    for (const int machine : {0, 1}) start_machine(machine);
    for (const int machine : {0, 1}) ASSERT_TRUE(wait_for_log(machine, "the loop has returned", 2));
  }

  void restart_both_launchers() {
    for (const int machine : {1, 0}) ASSERT_NO_FATAL_FAILURE(restart_launcher(machine));
    open_gate();
  }

  [[nodiscard]] bool has_holder_entries(int machine) const {
    const std::string descriptors = "/proc/" + std::to_string(get_launcher(machine).get_pid()) + "/fd";
    return std::ranges::any_of(std::filesystem::directory_iterator(descriptors), [](const std::filesystem::path& path) {
      std::error_code error;
      return read_symlink(path, error).string().starts_with("/memfd:rankscan-holders") && file_size(path) > 0;
    });
  }

  void expect_lost_output(int machine) {
    const ProcessResult result = wait_for_exit(machine);
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, testing::HasSubstr("the output of a finished step loop is incomplete"));
  }
};

TEST_F(ClusterFinishedLoop, ASubgroupsLoopReturnsOnlyOnceAMajorityKnowsItsDirectory) {
  ASSERT_NO_FATAL_FAILURE(start_subgroup_on_isolated_host("--timeout 2s --takeover-after 100ms"));
  std::this_thread::sleep_for(std::chrono::milliseconds(2500));  // Longer than the timeout of the loop's calls.
  EXPECT_EQ(count_matches(2, "the loop has returned|failed"), 0U);
  heal_links();
  ASSERT_TRUE(wait_for_log(2, "the loop has returned after 0 recoveries", 2));
  crash_machine(2);
  // With an open gate, the call that host 2 has entered could be the last one.
  ASSERT_TRUE(wait_for_log(0, "from lost host 2"));
  open_gate();
  for (const int machine : {0, 1}) expect_lost_output(machine);
}

TEST_F(ClusterFinishedLoop, ASubgroupsLoopWithoutAMajorityFailsAfterTheRecoverTimeout) {
  ASSERT_NO_FATAL_FAILURE(start_subgroup_on_isolated_host("--recover-timeout 5s"));
  EXPECT_TRUE(wait_for_log(2, "the program failed: .*no majority of the job's hosts has recorded its directory", 2));
}

// Host 0 never hears from the loop's host. No epoch begins between the losses, because the moved ranks do not connect.
TEST_F(ClusterFinishedLoop, ARecordOutlivesTheMajorityThatHasStoredIt) {
  ASSERT_NO_FATAL_FAILURE(start_subgroup_on_isolated_host("--timeout 2s --takeover-after 100ms"));
  heal_links({1, 2});
  ASSERT_TRUE(wait_for_log(2, "the loop has returned", 2));
  for (const int machine : {2, 1}) {
    crash_machine(machine);
    ASSERT_TRUE(wait_for_log(0, "from lost host " + std::to_string(machine)));
  }
  open_gate();
  expect_lost_output(0);
}

TEST_F(ClusterFinishedLoop, ADrainOfAllHostsWithLocalOutputFailsTheJob) {
  ASSERT_NO_FATAL_FAILURE(drain_both_hosts());
  for (const int spare : {2, 3}) expect_lost_output(spare);
}

TEST_F(ClusterFinishedLoop, ASharedDirectorySurvivesADrainOfAllHosts) {
  for (const char* const name : {"subgroup", "start", "shared"}) create_marker(name);
  ASSERT_NO_FATAL_FAILURE(drain_both_hosts());
  expect_exit_status({2, 3}, 0);
}

TEST_F(ClusterFinishedLoop, ARestartedLauncherGetsTheRecordOfASubgroupsLoopAgain) {
  ASSERT_NO_FATAL_FAILURE(finish_subgroup_loop_on_second_host("--takeover-after 100ms"));
  for (const auto& entry : std::filesystem::recursive_directory_iterator(get_state_home(0))) {
    if (entry.path().extension() == ".outputs") resize_file(entry.path(), 0);
  }
  ASSERT_NO_FATAL_FAILURE(restart_launcher(0));
  ASSERT_TRUE(wait_until([&] { return has_holder_entries(0); }));
  crash_machine(1);
  open_gate();
  expect_lost_output(0);
}

TEST_F(ClusterFinishedLoop, LostOutputFailsTheJobAfterAllLaunchersHaveRestarted) {
  ASSERT_NO_FATAL_FAILURE(finish_subgroup_loop_on_second_host(""));
  ASSERT_NO_FATAL_FAILURE(restart_both_launchers());
  expect_lost_output(1);
}

TEST_F(ClusterFinishedLoop, LostOutputOfALoopOfTheWholeJobFailsItAfterAllLaunchersHaveRestarted) {
  ASSERT_NO_FATAL_FAILURE(finish_loop_on_two_hosts());
  ASSERT_NO_FATAL_FAILURE(restart_both_launchers());
  for (const int machine : {0, 1}) expect_lost_output(machine);
}

// Each host has a path of its own, so only its stored list lets it find its files.
TEST_F(ClusterFinishedLoop, IntactOutputSurvivesARestartOfAllLaunchers) {
  create_marker("shared");
  ASSERT_NO_FATAL_FAILURE(finish_loop_on_two_hosts());
  ASSERT_NO_FATAL_FAILURE(restart_both_launchers());
  expect_exit_status({0, 1}, 0);
}

TEST_F(ClusterFinishedLoop, ANewJobDoesNotDependOnTheOutputOfAnEarlierOne) {
  ASSERT_NO_FATAL_FAILURE(finish_loop_on_two_hosts());
  for (const int machine : {0, 1}) crash_machine(machine);
  for (const int machine : {0, 1}) start_machine(machine);
  open_gate();
  expect_exit_status({0, 1}, 0);
}

TEST_F(ClusterFinishedLoop, AHostThatReturnsWithoutRanksDoesNotHideTheLossOfItsOutput) {
  for (const char* const name : {"subgroup", "start", "connect"}) create_marker(name);
  define_program(3, "--timeout 2s --takeover-after 100ms", "finished_loop_rank");
  for (const int machine : {0, 1, 2}) start_machine(machine);
  for (const int machine : {0, 1, 2}) ASSERT_TRUE(wait_for_log(machine, "waiting on 3 hosts", 2));
  crash_machine(2);
  ASSERT_TRUE(wait_for_log(0, "waiting on 2 hosts"));
  start_machine(2);
  ASSERT_TRUE(wait_for_log(2, "is a voter without ranks"));
  open_gate();
  for (const int machine : {0, 1}) expect_lost_output(machine);
}

}  // namespace
}  // namespace rankscan::test
