// Hosts leave, or lose their disks, after a loop has returned. See programs/finished_loop_rank.cpp. The simulator's
// CommittedOutput tests have the cases that depend on timing.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <numeric>
#include <rankscan/rankscan.hpp>
#include <thread>

#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kTakeoverOptions = "--timeout 2s --takeover-after 100ms";

class ClusterFinishedLoop : public ClusterTest {
 protected:
  void start_program(int host_count, const std::vector<std::string>& names, const std::string& options = "") {
    for (const std::string& name : names) create_directory(get_output_directory().parent_path() / name);
    define_program(host_count, options, "finished_loop_rank");
    for (int machine = 0; machine < host_count; ++machine) start_machine(machine);
  }

  void finish_loop(int host_count, const std::vector<std::string>& names, const std::string& options = "") {
    start_program(host_count, names, options);
    for (int machine = 0; machine < host_count; ++machine)
      ASSERT_TRUE(wait_for_log(machine, "the loop has returned", 2));
  }

  [[nodiscard]] std::filesystem::path get_disk(int machine) const { return get_state_home(machine).string() + "-disk"; }

  void destroy_machines(const std::vector<int>& machines) {
    for (const int machine : machines) {
      crash_machine(machine);
      remove_all(get_disk(machine));
    }
  }

  // Mounts an empty file system in place of any earlier one.
  void replace_disks(const std::vector<int>& machines) const {
    for (const int machine : machines)
      run_script(R"(mkdir -p "$0"; umount --lazy "$0"; mount -t tmpfs tmpfs "$0")", get_disk(machine));
  }

  // Each rank's record is its prefix, so the records count from 0.
  void expect_all_records(const std::vector<int>& machines, const std::string& name, int rank_count) const {
    std::vector<std::filesystem::path> directories;
    for (const int machine : machines) {
      if (exists(get_disk(machine) / name)) directories.push_back(get_disk(machine) / name);
    }
    std::vector<int> expected(std::size_t{10} * rank_count);
    std::iota(expected.begin(), expected.end(), 0);
    std::vector<int> records(expected.size() + 1);
    records.resize(OutputReader(directories).read(std::as_writable_bytes(std::span(records))) / sizeof(int));
    EXPECT_EQ(records, expected);
  }

  void expect_lost_output(const std::vector<int>& machines, const std::string& hosts) {
    for (const int machine : machines) {
      const ProcessResult result = wait_for_exit(machine);
      EXPECT_EQ(result.exit_status, 1) << machine;
      EXPECT_THAT(result.standard_error, HasSubstr("the output of a finished step loop is incomplete: all copies of a "
                                                   "part of 'first' were on " +
                                                   hosts));
    }
  }
};

TEST_F(ClusterFinishedLoop, ItsOutputSurvivesAHostThatIsTakenOver) {
  ASSERT_NO_FATAL_FAILURE(finish_loop(3, {"calls"}, kTakeoverOptions));
  destroy_machines({2});
  ASSERT_TRUE(wait_for_log(0, "waiting on 2 hosts"));
  open_gate();
  expect_exit_status({0, 1}, 0);
  for (const char* const name : {"first", "second"}) expect_all_records({0, 1}, name, 6);
}

TEST_F(ClusterFinishedLoop, ItsOutputSurvivesADiskThatIsReplacedUnderARunningHost) {
  ASSERT_NO_FATAL_FAILURE(finish_loop(3, {}));
  ASSERT_GT(remove_all(get_disk(1)), 0U);
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
  expect_all_records({0, 1, 2}, "first", 6);
}

TEST_F(ClusterFinishedLoop, ReplacingAllDisksOfACopySetUnderRunningHostsFailsTheJob) {
  replace_disks({0, 1, 2});
  ASSERT_NO_FATAL_FAILURE(finish_loop(3, {"subgroup", "early", "declare"}));
  replace_disks({1, 2});
  open_gate();
  expect_lost_output({0, 1, 2}, "hosts 1-2");
}

TEST_F(ClusterFinishedLoop, OneDiskOfACopySetMayBeReplacedAndTheOthersFilesDeleted) {
  replace_disks({0, 1});
  ASSERT_NO_FATAL_FAILURE(finish_loop(2, {}));
  replace_disks({0});
  run_script(R"(rm -r "$0"/first)", get_disk(1));
  open_gate();
  expect_exit_status({0, 1}, 0);
}

class ClusterLaterStages : public ClusterFinishedLoop {
 protected:
  void start_later_stage(int host_count) {
    start_program(host_count, {"later"}, std::string(kTakeoverOptions) + " --max-restarts 5");
    ASSERT_TRUE(wait_for_stage(host_count));
  }

  [[nodiscard]] bool wait_for_stage(int host_count) const {
    return wait_for_log(0, fmt::format("waiting on {} hosts", host_count));
  }

  void expect_success_with_two_copies(const std::vector<int>& machines, int rank_count) {
    open_gate();
    expect_exit_status(machines, 0);
    for (const int missing_machine : machines) {
      std::vector<int> others = machines;
      std::erase(others, missing_machine);
      expect_all_records(others, "first", rank_count);
    }
  }
};

TEST_F(ClusterLaterStages, CopiesAreReplacedAfterEachLoss) {
  ASSERT_NO_FATAL_FAILURE(start_later_stage(4));
  for (const int machine : {3, 2}) {
    destroy_machines({machine});
    ASSERT_TRUE(wait_for_stage(machine));
  }
  expect_success_with_two_copies({0, 1}, 8);
  EXPECT_EQ(count_matches_in_exited_logs("will fail|recomputing"), 0U);
}

TEST_F(ClusterLaterStages, OutputWithoutACopyIsRecomputed) {
  ASSERT_NO_FATAL_FAILURE(start_later_stage(5));
  destroy_machines({3, 4});
  ASSERT_TRUE(wait_for_stage(3));
  expect_success_with_two_copies({0, 1, 2}, 10);
  EXPECT_GT(count_matches_in_exited_logs("recomputing"), 0U);
}

TEST_F(ClusterLaterStages, ADrainOfAWholeCopySetCopiesItsOutputFirst) {
  ASSERT_NO_FATAL_FAILURE(start_later_stage(5));
  for (const int machine : {3, 4}) signal_launcher(machine, SIGTERM);
  expect_exit_status({3, 4}, kSigtermStatus);
  ASSERT_TRUE(wait_for_stage(3));
  expect_success_with_two_copies({0, 1, 2}, 10);
  EXPECT_EQ(count_matches_in_exited_logs("recomputing"), 0U);
}

TEST_F(ClusterLaterStages, AllHostsMayRebootInTurn) {
  ASSERT_NO_FATAL_FAILURE(start_later_stage(3));
  for (const int machine : {2, 1, 0}) {
    crash_machine(machine);
    start_machine(machine);
    ASSERT_TRUE(wait_for_log(machine, "waiting on 3 hosts"));
  }
  expect_success_with_two_copies({0, 1, 2}, 6);
}

TEST_F(ClusterLaterStages, TheLastCommitReplacesDeletedFiles) {
  ASSERT_NO_FATAL_FAILURE(start_later_stage(3));
  for (const int machine : {0, 1}) {
    for (const auto& entry : std::filesystem::directory_iterator(get_disk(machine) / "first")) {
      const std::string name = entry.path().filename();
      if (name.starts_with("part-") || name.starts_with("replica-")) remove(entry.path());
    }
  }
  expect_success_with_two_copies({0, 1, 2}, 6);
}

struct Launch {
  const char* name;
  const char* options;
  const char* rank_wrapper;
};

void PrintTo(const Launch& launch, std::ostream* stream) { *stream << launch.name; }

class FinishedLoopOnOneMachine : public testing::TestWithParam<Launch> {
 protected:
  // Runs the command `fault` once the loop has returned. The mount point, $disk, has a space.
  static ProcessResult run_job(const std::string& fault) {
    constexpr const char* kScript = R"sh(
      cd "$0" && export XDG_STATE_HOME="$0/a b" && disk="$XDG_STATE_HOME-disk" && mkdir "$disk" &&
      mount -t tmpfs tmpfs "$disk" && : >log || exit 2
      "$1" run -n 4 {} -- {} "$2" "$0/gate" >log &
      while [ "$(grep -c 'has returned' log)" != 4 ] && kill -0 $!; do sleep 0.01; done
      {} || exit 2
      mkdir gate; wait $!)sh";
    const TemporaryDirectory directory;
    return Subprocess({"unshare", "--map-root-user", "--mount", "sh", "-c",
                       fmt::format(kScript, GetParam().options, GetParam().rank_wrapper, fault), directory.get_path(),
                       make_rankscan_command("run").front(), get_program_path("finished_loop_rank")})
        .wait();
  }
};

TEST_P(FinishedLoopOnOneMachine, FailsIfItsDiskIsGone) {
  for (const char* const fault : {R"(umount --lazy "$disk" && mount -t tmpfs tmpfs "$disk")",
                                  R"(umount --lazy "$disk")", R"(mount -t tmpfs tmpfs "$disk")"}) {
    const ProcessResult result = run_job(fault);
    EXPECT_EQ(result.exit_status, 1) << fault << result;
    EXPECT_THAT(result.standard_error, HasSubstr("all copies of a part of 'first' were on host")) << fault;
  }
}

TEST_P(FinishedLoopOnOneMachine, SucceedsIfItsDirectoryIsDeletedOrItsDiskIsMountedAgain) {
  for (const char* const fault :
       {R"(rm -r "$disk/first")", R"(mkdir other && mount --bind "$disk" other && umount --lazy "$disk")"}) {
    const ProcessResult result = run_job(fault);
    EXPECT_EQ(result.exit_status, 0) << fault << result;
  }
}

INSTANTIATE_TEST_SUITE_P(Launches, FinishedLoopOnOneMachine,
                         testing::Values(Launch{"OneHost", "", ""}, Launch{"VirtualNodes", "--virtual-nodes 2", ""},
                                         Launch{"OwnMountNamespaces", "", "unshare --mount"}));

// Three hosts with one rank each, as under torchrun. Host 2 has a file system of its own.
class FinishedLoopUnderAnotherLauncher : public testing::Test {
 protected:
  // Runs the command `fault` once the loop has returned. Prints the hosts' exit statuses.
  static ProcessResult run_job(const std::string& fault) {
    constexpr const char* kScript = R"sh(
      cd "$0" && disk="$0/2-disk" && mkdir "$disk" && mount -t tmpfs tmpfs "$disk" && "$1" keygen key >log || exit 2
      export RANKSCAN_RENDEZVOUS=127.0.0.1:9000 RANKSCAN_KEY_FILE="$0/key" RANKSCAN_TIMEOUT=30s
      export WORLD_SIZE=3 LOCAL_RANK=0 LOCAL_WORLD_SIZE=1 MASTER_ADDR=127.0.0.1
      for host in 0 1 2; do
        (XDG_STATE_HOME="$0/$host" RANK=$host GROUP_RANK=$host "$2" "$0/gate" >>log; printf '%s ' $? >status$host) &
      done
      while [ "$(grep -c 'has returned' log)" != 3 ] && [ ! -e status2 ]; do sleep 0.01; done
      {} || exit 2
      mkdir gate; wait; cat status0 status1 status2)sh";
    const TemporaryDirectory directory;
    return Subprocess(make_isolated_command(
                          "true", {"sh", "-c", fmt::format(kScript, fault), directory.get_path(),
                                   make_rankscan_command("run").front(), get_program_path("finished_loop_rank")}))
        .wait();
  }

  static constexpr const char* kReplaceDisk = R"(umount --lazy "$disk" && mount -t tmpfs tmpfs "$disk")";
};

TEST_F(FinishedLoopUnderAnotherLauncher, AReplacedDiskFailsTheRankOfItsHost) {
  const ProcessResult result = run_job(kReplaceDisk);
  EXPECT_THAT(result.standard_output, testing::EndsWith(" 1 ")) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("file system with 'first' was unmounted or replaced"));
}

TEST_F(FinishedLoopUnderAnotherLauncher, TheProgramMayDeleteItsOutput) {
  const ProcessResult result = run_job(R"(rm -r "$disk/first")");
  EXPECT_EQ(result.standard_output, "0 0 0 ") << result;
}

using KnownIssueReplacedDisk = FinishedLoopUnderAnotherLauncher;

// Each rank exits by itself, so only the launcher's status covers all hosts.
TEST_F(KnownIssueReplacedDisk, FailsAllHostsUnderAnotherLauncher) {
  const std::string statuses = run_job(kReplaceDisk).standard_output;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(statuses, "1 1 1 "), "0 0 1 ");
}

TEST_F(ClusterFinishedLoop, ItsOutputSurvivesAHostThatDiesInTheFinalBarrierBeforeADeclaration) {
  start_program(3, {"declare", "finish"}, "--timeout 2s");
  for (const int machine : {0, 1, 2}) ASSERT_TRUE(wait_for_log(machine, "on_finish has begun", 2));
  std::this_thread::sleep_for(std::chrono::milliseconds(300));  // Nothing shows when a host has entered the barrier.
  destroy_machines({2});
  open_gate();
  expect_exit_status({0, 1}, 0);
  expect_all_records({0, 1}, "first", 6);
}

TEST_F(ClusterFinishedLoop, TheProgramMayMoveItsOutput) {
  ASSERT_NO_FATAL_FAILURE(finish_loop(2, {"move"}));
  open_gate();
  expect_exit_status({0, 1}, 0);
  expect_all_records({0, 1}, "moved", 4);
}

TEST_F(ClusterFinishedLoop, TheLossOfASubgroupsHostsFailsTheJobAfterALaterLoop) {
  ASSERT_NO_FATAL_FAILURE(finish_loop(5, {"subgroup", "calls"}, kTakeoverOptions));
  destroy_machines({3, 4});
  ASSERT_TRUE(wait_for_log(0, "waiting on 3 hosts"));
  open_gate();
  expect_lost_output({0, 1, 2}, "hosts 3-4");
}

TEST_F(ClusterFinishedLoop, ASubgroupThatRunsItsLoopAgainReplacesTheLostOutput) {
  ASSERT_NO_FATAL_FAILURE(finish_loop(5, {"subgroup", "calls", "repeat"}, kTakeoverOptions));
  destroy_machines({3, 4});
  ASSERT_TRUE(wait_for_log(0, "waiting on 3 hosts"));
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
  expect_all_records({0, 1, 2}, "first", 4);
}

TEST_F(ClusterFinishedLoop, ASharedDirectorySurvivesAllHostsOfItsSubgroup) {
  ASSERT_NO_FATAL_FAILURE(finish_loop(5, {"subgroup", "calls", "shared"}, kTakeoverOptions));
  destroy_machines({3, 4});
  ASSERT_TRUE(wait_for_log(0, "waiting on 3 hosts"));
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(ClusterFinishedLoop, ASubgroupsOutputSurvivesTheCrashOfAnotherHostBeforeADeclaration) {
  ASSERT_NO_FATAL_FAILURE(finish_loop(3, {"subgroup", "declare"}));
  destroy_machines({0});
  open_gate();
  expect_exit_status({1, 2}, 0);
  expect_all_records({1, 2}, "first", 4);
}

// No recovery follows, and both hosts keep their state directories. Their new ranks cannot connect. If those of
// host 1 exited, the job could end before host 2 has rebooted.
TEST_F(ClusterFinishedLoop, ARebootOfBothHostsOfACopySetFailsTheJob) {
  ASSERT_NO_FATAL_FAILURE(finish_loop(3, {"subgroup", "early", "declare", "linger"}));
  for (const int machine : {1, 2}) {
    destroy_machines({machine});
    start_machine(machine);
    ASSERT_TRUE(wait_until([&] { return read_status(machine).at("is_voter") == true; }));
  }
  open_gate();
  expect_lost_output({0}, "hosts 1-2");
  expect_exit_status({1, 2}, 1);
}

// The ranks exit with status 0, and without a declaration.
class DrainInOnFinish : public ClusterFinishedLoop {
 protected:
  void drain_host(const std::vector<std::string>& names) {
    start_program(3, names, "--takeover-after auto");
    ASSERT_TRUE(wait_for_log(0, "on_finish has begun on 3 hosts", 2));
    signal_launcher(2, SIGTERM);
    ASSERT_TRUE(wait_until([&] { return !read_status(0).at("draining_hosts").empty(); }));
  }
};

TEST_F(DrainInOnFinish, DoesNotStopTheJob) {
  ASSERT_NO_FATAL_FAILURE(drain_host({"gated"}));
  open_gate();
  expect_exit_status({0, 1}, 0);
}

TEST_F(DrainInOnFinish, StopsTheJobIfARankHasSeenItAndExitsInsteadOfRecovering) {
  ASSERT_NO_FATAL_FAILURE(drain_host({"gated", "request"}));
  ASSERT_TRUE(wait_for_log(0, "the loop has returned", 2));
  open_gate();
  expect_exit_status({0, 1, 2}, kSigtermStatus);
}

// A scheduler signals all processes, and so the agent too.
TEST_F(DrainInOnFinish, StopsTheJobIfTheRanksMayHaveGotTheSignalToo) {
  ASSERT_NO_FATAL_FAILURE(drain_host({"gated"}));
  ::kill(find_descendants(get_launcher(2).get_pid()).at(0), SIGTERM);
  open_gate();
  expect_exit_status({0, 1, 2}, kSigtermStatus);
}

TEST_F(ClusterFinishedLoop, ADrainOfTheLastCopyStopsTheJob) {
  ASSERT_NO_FATAL_FAILURE(finish_loop(5, {"subgroup", "calls"}, kTakeoverOptions));
  signal_launcher(4, SIGTERM);
  expect_exit_status({4}, kSigtermStatus);
  ASSERT_TRUE(wait_for_log(0, "waiting on 4 hosts"));
  signal_launcher(3, SIGTERM);
  expect_exit_status({0, 1, 2}, kSigtermStatus);
  expect_exit_status({3}, 1);
  expect_all_records({3}, "first", 4);
}

TEST_F(ClusterFinishedLoop, ASubgroupsLoopWithoutAMajorityFailsAfterTheRecoverTimeout) {
  start_program(5, {"subgroup", "hold"}, "--timeout 10s --recover-timeout 3s");
  for (const int machine : {3, 4}) ASSERT_TRUE(wait_for_log(machine, "the loop has started", 2));
  block_links({3, 4}, {0, 1, 2});
  remove(get_output_directory().parent_path() / "hold");
  EXPECT_TRUE(wait_for_log(3, "the program failed: .*the job has not recorded its copies", 2));
}

}  // namespace
}  // namespace rankscan::test
