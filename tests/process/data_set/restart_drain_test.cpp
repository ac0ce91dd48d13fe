// A drain after a restart of the processes that knew of a data set, and a drain during a subgroup's stage.
#include <gtest/gtest-spi.h>

#include <set>

#include "data_set/data_set_job.hpp"

namespace rankscan::test {
namespace {

constexpr int kHostCount = 3;
constexpr int kDrainedStatus = 128 + SIGTERM;

class DrainAfterRestart : public DataSetJob {
 protected:
  void SetUp() override {
    program_ = "marked_set_rank";
    timeout_options_ = "--takeover-after auto --evict-slow-hosts never --recover-timeout 20s";
  }

  void start_iterations(int copy_count, const std::string& work) {
    settings_["COPIES"] = std::to_string(copy_count);
    settings_["WORK"] = work;
    start_job(kHostCount);
    for (int host = 0; host < kHostCount; ++host) wait_for_new_ranks(host);
  }

  // Those that have finished an iteration, and that the test has not ended.
  [[nodiscard]] std::set<pid_t> list_rank_processes(int host) const {
    std::set<pid_t> processes;
    for (const TaskRun& run : list_runs("iteration")) {
      if (run.host == host && !ended_processes_.contains(run.process)) processes.insert(run.process);
    }
    return processes;
  }

  void wait_for_new_ranks(int host) const {
    ASSERT_TRUE(wait_until([&] { return list_rank_processes(host).size() >= 2; }));
  }

  void restart_ranks(int host) {
    for (const pid_t process : list_rank_processes(host)) {
      ::kill(process, SIGKILL);
      ended_processes_.insert(process);
    }
    wait_for_new_ranks(host);
  }

  void restart_agent(int host) {
    const std::vector<TaskRun> runs = list_runs("agent");
    const auto run = std::ranges::find(runs, host, &TaskRun::host);
    ASSERT_NE(run, runs.end());
    ended_processes_.merge(list_rank_processes(host));
    ::kill(run->task_index, SIGKILL);
    wait_for_new_ranks(host);
  }

  void restart_launcher(int host) {
    ended_processes_.merge(list_rank_processes(host));
    kill_host(host);
    start_host(host);
    wait_for_new_ranks(host);
  }

  ProcessResult drain_host(int host) {
    ::kill(hosts_.at(host)->get_pid(), SIGTERM);
    return wait_for_host(host);
  }

  void finish_without_host(int host) {
    const ProcessResult result = drain_host(host);
    ASSERT_EQ(result.exit_status, kDrainedStatus);
    EXPECT_THAT(result.standard_error, testing::HasSubstr("has drained"));
    std::filesystem::remove_all(get_directory(host).parent_path());
    open_gate();
    create_file("end");
    wait_for_job(0);
  }

  void make_directory_unreadable(int host) const {
    std::filesystem::rename(get_directory(host), get_directory(host) += "-moved");
    std::filesystem::create_directory_symlink(get_directory(host), get_directory(host));  // Opening it gives ELOOP.
  }

  void expect_unreleased_drain(int host) {
    const ProcessResult result = drain_host(host);
    EXPECT_EQ(result.exit_status, 1) << "the host may have the only copy of the job's input";
    EXPECT_THAT(result.standard_error, testing::ContainsRegex("keep (its|this host's) directories"));
  }

  std::set<pid_t> ended_processes_;
};

TEST_F(DrainAfterRestart, ARestartedLeaderReportsAndAcceptsCopies) {
  ASSERT_NO_FATAL_FAILURE(start_iterations(2, "stage"));
  ASSERT_NO_FATAL_FAILURE(restart_ranks(0));
  finish_without_host(2);
}

TEST_F(DrainAfterRestart, TheOnlyCopyIsHandedOverAfterEachLeaderHasRestarted) {
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "stage"));
  for (int host = 0; host < kHostCount; ++host) ASSERT_NO_FATAL_FAILURE(restart_ranks(host));
  finish_without_host(2);
}

// The leaders share their sets only in a stage or a loop.
TEST_F(DrainAfterRestart, ASetThatAllRanksHaveForgottenIsHandedOver) {
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "plain calls"));
  for (int host = 0; host < kHostCount; ++host) ASSERT_NO_FATAL_FAILURE(restart_ranks(host));
  create_file("stages");
  wait_for_runs("stage", 1);
  finish_without_host(2);
}

TEST_F(DrainAfterRestart, AForgottenSetWhoseRecordIsUnreadablePreventsARelease) {
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "plain calls"));
  for (int host = 0; host < kHostCount; ++host) ASSERT_NO_FATAL_FAILURE(restart_ranks(host));
  for (int host = 0; host < kHostCount; ++host) make_directory_unreadable(host);
  create_file("stages");
  wait_for_runs("stage", 1);
  expect_unreleased_drain(2);
}

using DrainWithReadError = DrainAfterRestart;

TEST_F(DrainWithReadError, AHostThatCannotReadItsOnlyCopyIsNotReleased) {
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "stage"));
  make_directory_unreadable(2);
  expect_unreleased_drain(2);
}

TEST_F(DrainWithReadError, AHostIsReleasedIfTheOthersHaveAllPartitions) {
  ASSERT_NO_FATAL_FAILURE(start_iterations(2, "stage"));
  make_directory_unreadable(2);
  finish_without_host(2);
}

TEST_F(DrainAfterRestart, ALaterSetDoesNotHideOneThatAllRanksHaveForgotten) {
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "plain calls"));
  for (int host = 0; host < kHostCount; ++host) ASSERT_NO_FATAL_FAILURE(restart_ranks(host));
  create_file("later set");
  create_file("stages");
  wait_for_runs("stage", 1);
  finish_without_host(2);
}

TEST_F(DrainAfterRestart, ASetIsHandedOverAfterEachLauncherHasRestarted) {
  timeout_options_ = "--takeover-after 20s --evict-slow-hosts never --recover-timeout 40s";
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "plain calls"));
  for (int host = 0; host < kHostCount; ++host) ASSERT_NO_FATAL_FAILURE(restart_launcher(host));
  create_file("stages");
  wait_for_runs("stage", 1);
  finish_without_host(2);
}

TEST_F(DrainAfterRestart, AnUnusedSpareDrains) {
  ASSERT_NO_FATAL_FAILURE(start_iterations(2, "plain calls"));
  start_host(kHostCount);
  wait_for_message(kHostCount, "spare");
  ASSERT_NO_FATAL_FAILURE(restart_ranks(1));
  finish_without_host(kHostCount);
}

// Ranks that make only plain calls cannot hand the set over, so the drain ends at its time limit.
TEST_F(DrainAfterRestart, ARestartedLauncherKnowsOfASubgroupsSet) {
  settings_["SUBGROUP"] = "1";
  timeout_options_ = "--takeover-after 20s --recover-timeout 40s --grace-period 5s";
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "plain calls"));
  ASSERT_NO_FATAL_FAILURE(restart_launcher(2));
  expect_unreleased_drain(2);
}

TEST_F(DrainAfterRestart, ARestartedAgentKnowsOfASubgroupsSet) {
  options_ = "--grace-period 5s";
  settings_["SUBGROUP"] = "1";
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "plain calls"));
  ASSERT_NO_FATAL_FAILURE(restart_agent(2));
  expect_unreleased_drain(2);
}

TEST_F(DrainAfterRestart, AHostThatHasLostItsRanksKnowsOfASubgroupsSet) {
  settings_["SUBGROUP"] = "1";
  timeout_options_ = "--timeout 1s --takeover-after 1s --grace-period 5s";
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "plain calls"));
  signal_host(2, SIGSTOP);
  wait_for_message(0, "takeover");
  signal_host(2, SIGCONT);
  wait_for_message(2, "spare");
  expect_unreleased_drain(2);
}

// The job has dropped its handle of the set.
class ClosedSet : public DrainAfterRestart {
 protected:
  void expect_replaced_copies() {
    ASSERT_NO_FATAL_FAILURE(start_iterations(2, "stage"));
    ASSERT_EQ(count_min_copies({0, 1}), 1);
    destroy_host(2);
    EXPECT_TRUE(wait_until([&] { return count_min_copies({0, 1}) == 2; }));
    open_gate();
    wait_for_job(0);
  }
};

TEST_F(ClosedSet, ALostHostsCopiesAreReplaced) { expect_replaced_copies(); }

TEST_F(ClosedSet, ALostHostsCopiesOfASubgroupsSetAreReplaced) {
  settings_["SUBGROUP"] = "1";
  expect_replaced_copies();
}

TEST_F(ClosedSet, ADrainHandsOverTheSetWithWhichASubgroupHasReplacedIt) {
  settings_["REWRITES"] = "1";
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "stage"));
  finish_without_host(2);
}

TEST_F(ClosedSet, AHostWhoseDirectoryIsUnmountedIsNotReleased) {
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "stage"));
  std::filesystem::rename(get_directory(2), get_path("unmounted"));
  expect_unreleased_drain(2);
}

TEST_F(ClosedSet, ADrainRepairsTheOnlyOtherCopy) {
  settings_ = {{"SUBGROUP", "1"}, {"FIRST_WRITER", "2"}};
  ASSERT_NO_FATAL_FAILURE(start_iterations(2, "stage"));
  for (const std::filesystem::path& path : list_files(1, ".cells")) {
    const std::string damage(std::filesystem::file_size(path), '\xFF');
    std::fstream(path, std::ios::in | std::ios::out) << damage;
  }
  finish_without_host(2);
}

TEST_F(ClosedSet, AReplacementGetsNoCopyUnderThePathOfItsPredecessor) {
  timeout_options_ = "--takeover-after 20s --evict-slow-hosts never --recover-timeout 40s";
  ASSERT_NO_FATAL_FAILURE(start_iterations(2, "stage"));
  ended_processes_.merge(list_rank_processes(1));
  destroy_host(1);
  wrappers_[1] = {"env", "SET_DIRECTORY=" + get_path("other-machine/set").native()};
  start_host(1);
  ASSERT_NO_FATAL_FAILURE(wait_for_new_ranks(1));
  finish_without_host(2);
  EXPECT_FALSE(std::filesystem::exists(get_directory(1)));
}

// The repeated call has another set id on a host that has got the lost ranks.
TEST_F(ClosedSet, ASubgroupsRepeatedCallPreventsNoLaterDrain) {
  settings_ = {{"COPIES", "2"}, {"WORK", "stage"}, {"SUBGROUP", "1"}, {"FIRST_WRITER", "6"}, {"REPEATS", "1"}};
  start_job(5);
  ASSERT_NO_FATAL_FAILURE(wait_for_runs("written", 10));
  destroy_host(4);
  ASSERT_NO_FATAL_FAILURE(wait_for_runs("written", 20));
  create_file("marks");
  ASSERT_NO_FATAL_FAILURE(wait_for_new_ranks(3));
  finish_without_host(3);
}

// The program makes only plain calls, so the copies that the subgroup's repeated call has counted must decide.
TEST_F(ClosedSet, ASubgroupsRepeatedCallCountsTheCopiesAgain) {
  settings_ = {{"COPIES", "2"}, {"WORK", "plain calls"}, {"SUBGROUP", "1"}, {"REPEATS", "1"}};
  start_job(5);
  ASSERT_NO_FATAL_FAILURE(wait_for_runs("written", 10));
  destroy_host(4);
  ASSERT_NO_FATAL_FAILURE(wait_for_runs("written", 20));
  create_file("marks");
  ASSERT_NO_FATAL_FAILURE(wait_for_new_ranks(2));
  finish_without_host(2);
}

using KnownIssueDrainAfterRestart = DrainAfterRestart;

// See journal/bugs/storage/drain-relied-on-the-ranks-memory.md.
TEST_F(KnownIssueDrainAfterRestart, ALauncherWithoutItsStateKnowsOfASetThatOnlyItsHostHas) {
  settings_["SUBGROUP"] = "1";
  settings_["FIRST_WRITER"] = "4";
  timeout_options_ = "--takeover-after 20s --recover-timeout 40s --grace-period 5s";
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "plain calls"));
  ended_processes_.merge(list_rank_processes(2));
  kill_host(2);
  ASSERT_GT(std::filesystem::remove_all(std::filesystem::path(get_path("state")) / "node-2"), 0U);
  start_host(2);
  ASSERT_NO_FATAL_FAILURE(wait_for_new_ranks(2));
  const int exit_status = drain_host(2).exit_status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exit_status, 1), "143");
}

using DrainBetweenStages = DrainAfterRestart;

TEST_F(DrainBetweenStages, AllLeadersHandOverTheSameSets) {
  settings_ = {{"COPIES", "1"}, {"WORK", "leaders"}};
  start_job(7);
  wait_for_runs("chain", 1);
  for (const int host : {6, 5}) ASSERT_EQ(drain_host(host).exit_status, kDrainedStatus);
  finish_without_host(4);
}

class SubgroupDrain : public DrainAfterRestart {
 protected:
  void start_subgroup_stage(int host) {
    settings_["WORK"] = "subgroup";
    start_job(kHostCount);
    ASSERT_TRUE(wait_until([&] { return std::ranges::count(list_runs("subgroup"), host, &TaskRun::host) != 0; }));
  }

  void open_gate_during_drain(int host) {
    ::kill(hosts_.at(host)->get_pid(), SIGTERM);
    const std::string command = fmt::format("status --json --rendezvous {} --key-file {}", get_rendezvous(), key_file_);
    ASSERT_TRUE(wait_until([&] {
      const ProcessResult result = run_rankscan(command);
      return result.exit_status == 0 && !nlohmann::json::parse(result.standard_output).at("draining_hosts").empty();
    }));
    open_gate();
  }
};

TEST_F(SubgroupDrain, AStageOfTheJobHandsOverASubgroupsSet) {
  settings_["SUBGROUP"] = "1";
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "stage"));
  finish_without_host(2);
}

TEST_F(SubgroupDrain, ASubgroupsSetWithAnotherCopyNeedsNoStage) {
  settings_["SUBGROUP"] = "1";
  ASSERT_NO_FATAL_FAILURE(start_iterations(2, "plain calls"));
  finish_without_host(2);
}

TEST_F(SubgroupDrain, ARunningStageReleasesAHostThatNoTaskNeeds) {
  ASSERT_NO_FATAL_FAILURE(start_subgroup_stage(2));
  finish_without_host(2);
}

// After an earlier move, no host could run the remaining tasks.
TEST_F(SubgroupDrain, AHostFirstFinishesTheStageThatNeedsItsFiles) {
  settings_["FILE_HOST"] = "2";
  create_file("stages");
  ASSERT_NO_FATAL_FAILURE(start_subgroup_stage(2));
  ASSERT_NO_FATAL_FAILURE(open_gate_during_drain(2));
  finish_without_host(2);
}

// The library cannot tell whether the program has set a mark since, or will repeat that stage.
TEST_F(SubgroupDrain, OnlyAStageOfTheJobReleasesAHostWhoseFilesWereNeeded) {
  settings_["FILE_HOST"] = "2";
  options_ = "--grace-period 8s";
  ASSERT_NO_FATAL_FAILURE(start_subgroup_stage(2));
  ASSERT_NO_FATAL_FAILURE(open_gate_during_drain(2));
  expect_unreleased_drain(2);
}

TEST_F(SubgroupDrain, TheJobStopsIfTheStageNeedsTheFilesForLongerThanTheGracePeriodAllows) {
  settings_["FILE_HOST"] = "2";
  options_ = "--grace-period 5s";
  ASSERT_NO_FATAL_FAILURE(start_subgroup_stage(2));
  expect_unreleased_drain(2);
  wait_for_job(kDrainedStatus);
}

}  // namespace
}  // namespace rankscan::test
