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
    wait_for_job(0);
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
TEST_F(DrainAfterRestart, RanksThatKnowOfNoSetDoNotReleaseAHostThatHasHadOne) {
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "plain calls"));
  for (int host = 0; host < kHostCount; ++host) ASSERT_NO_FATAL_FAILURE(restart_ranks(host));
  create_file("stages");
  wait_for_runs("stage", 1);
  expect_unreleased_drain(2);
}

TEST_F(DrainAfterRestart, AnUnusedSpareDrains) {
  ASSERT_NO_FATAL_FAILURE(start_iterations(2, "plain calls"));
  start_host(kHostCount);
  wait_for_message(kHostCount, "spare");
  ASSERT_NO_FATAL_FAILURE(restart_ranks(1));
  finish_without_host(kHostCount);
}

TEST_F(DrainAfterRestart, ARestartedAgentKnowsOfASubgroupsSet) {
  settings_["SUBGROUP"] = "1";
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "plain calls"));
  ASSERT_NO_FATAL_FAILURE(restart_agent(2));
  expect_unreleased_drain(2);
}

TEST_F(DrainAfterRestart, AHostThatHasLostItsRanksKnowsOfASubgroupsSet) {
  settings_["SUBGROUP"] = "1";
  timeout_options_ = "--timeout 1s --takeover-after 1s";
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "plain calls"));
  signal_host(2, SIGSTOP);
  wait_for_message(0, "takeover");
  signal_host(2, SIGCONT);
  wait_for_message(2, "spare");
  expect_unreleased_drain(2);
}

using SubgroupDrain = DrainAfterRestart;

TEST_F(SubgroupDrain, ARunningStageOfASubgroupPreventsARelease) {
  settings_["WORK"] = "subgroup";
  start_job(kHostCount);
  ASSERT_TRUE(wait_until([&] { return std::ranges::count(list_runs("subgroup"), 2, &TaskRun::host) != 0; }));
  expect_unreleased_drain(2);
}

using KnownIssueDrain = DrainAfterRestart;

// Only the launcher's memory records that the host has had such a set.
TEST_F(KnownIssueDrain, ARestartedLauncherKnowsOfASubgroupsSet) {
  settings_["SUBGROUP"] = "1";
  timeout_options_ = "--takeover-after 20s --recover-timeout 40s";
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "plain calls"));
  ended_processes_.merge(list_rank_processes(2));
  kill_host(2);
  start_host(2);
  ASSERT_NO_FATAL_FAILURE(wait_for_new_ranks(2));
  const int exit_status = drain_host(2).exit_status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exit_status, 1), "Which is: 143");
}

// The release then covers only the later set.
TEST_F(KnownIssueDrain, ALaterSetDoesNotHideOneThatAllRanksHaveForgotten) {
  ASSERT_NO_FATAL_FAILURE(start_iterations(1, "plain calls"));
  for (int host = 0; host < kHostCount; ++host) ASSERT_NO_FATAL_FAILURE(restart_ranks(host));
  create_file("later set");
  create_file("stages");
  wait_for_runs("stage", 1);
  const int exit_status = drain_host(2).exit_status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exit_status, 1), "Which is: 143");
}

}  // namespace
}  // namespace rankscan::test
