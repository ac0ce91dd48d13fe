// Ranks, hosts and directories that fail during a stage.
#include <sys/stat.h>

#include <set>
#include <thread>

#include "data_set/data_set_job.hpp"
#include "input/fragment_index.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using DataSetFault = DataSetJob;

TEST_F(DataSetFault, TasksOutlastTheTimeoutAndTheDeathOfAnotherRank) {
  start_job_until_gate(3, "parse", 12);
  signal_rank(*hosts_.at(1), 3, SIGKILL);
  std::this_thread::sleep_for(std::chrono::milliseconds(1500));
  open_gate();
  expect_success();
  EXPECT_EQ(list_runs("parse").size(), kTaskCount);
}

TEST_F(DataSetFault, TheDeathOfALeaderRepeatsOnlyItsRunningTasks) {
  settings_ = {{"GATE", "parse"}, {"GATE_TASK", "12"}, {"REPORTED_TASKS", "12"}};
  start_machine("-n 3 --max-restarts 2");
  wait_for_runs("parse", 14);
  wait_for_index_file(0);
  // Each finished task has one chunk. The index lists it after an fsync, which can take any time.
  ASSERT_TRUE(wait_until([&] {
    std::set<std::uint64_t> chunk_ids;
    for (const std::filesystem::path& path : list_files(0, ".index")) {
      input::decode_index(std::as_bytes(std::span<const char>(read_file(path))), [&](const input::IndexEntry& entry) {
        chunk_ids.insert(entry.header.range.chunk_id);
        return true;
      });
    }
    return chunk_ids.size() == 12;
  }));
  wait_for_runs("reported", 1);
  ::kill(list_runs("parse").back().process, SIGKILL);
  wait_for_runs("parse", 16);
  open_gate();
  expect_success();
  EXPECT_EQ(list_runs("parse").size(), kTaskCount + 2);
}

TEST_F(DataSetFault, AHostThatIsLostWithItsDiskCostsOnlyItsOwnTasks) {
  start_job_until_gate(4, "parse", 16);
  wait_for_runs("parse", 20);
  destroy_host(1);
  open_gate();
  expect_success();
  EXPECT_EQ(count_min_copies({0, 2, 3}), 2);
  const std::vector<TaskRun> runs = list_runs("parse");
  EXPECT_LE(runs.size(), kTaskCount + std::ranges::count(runs, 1, &TaskRun::host));
}

// The gate never opens, and each host gets some of the first tasks. Only their stop requests end those of host 1.
TEST_F(DataSetFault, IdleHostsRepeatTheTasksOfASlowHost) {
  settings_ = {{"REPEAT", "1"}, {"GATE", "parse"}, {"GATE_HOST", "1"}};
  start_job(3);
  expect_success();
  std::set<int> finished_indices;
  for (const TaskRun& run : list_runs("parse")) {
    if (run.host != 1) finished_indices.insert(run.task_index);
  }
  EXPECT_EQ(finished_indices.size(), kTaskCount);
  EXPECT_EQ(count_min_copies({0, 1, 2}), 2);
}

TEST_F(DataSetFault, APausedHostCostsOnlyTime) {
  start_job_until_gate(3, "parse", 12);
  signal_host(2, SIGSTOP);
  wait_for_message(0, "host 2");
  open_gate();
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  signal_host(2, SIGCONT);
  expect_success();
  EXPECT_GE(count_min_copies({0, 1, 2}), 2);
}

TEST_F(DataSetFault, ADirectoryThatIsRemovedDuringTheTasksIsFilledAgain) {
  start_job_until_gate(3, "parse", 12);
  wait_for_index_file(1);
  std::filesystem::remove_all(get_directory(1));
  open_gate();
  expect_success();
  EXPECT_EQ(count_min_copies({0, 1, 2}), 2);
}

TEST_F(DataSetFault, ALostShuffleIsWrittenAgainDuringTheNextStage) {
  settings_["SHUFFLE"] = "1";
  start_job_until_gate(4, "pack", 4);
  destroy_host(3);
  open_gate();
  expect_success();
  EXPECT_GT(list_runs("parse").size(), kTaskCount);
  EXPECT_EQ(count_min_copies({0, 1, 2}), 2);
}

TEST_F(DataSetFault, AShuffleWhoseInputHasChangedIsNotMixed) {
  settings_["SHUFFLE"] = "1";
  start_job_until_gate(4, "pack", 4);
  create_file("changed");
  destroy_host(3);
  EXPECT_THAT(wait_for_job(1), HasSubstr("its input has changed"));
  EXPECT_EQ(count_min_copies({0, 1, 2}), 0);
}

TEST_F(DataSetFault, ARestartedRankPassesTheFinishedStages) {
  for (const char* const has_marks : {"0", "1"}) {
    settings_ = {{"SHUFFLE", "1"}, {"MARKS", has_marks}, {"INPUT", has_marks}, {"REPLACE", "1"}, {"RESUME", "0"}};
    std::filesystem::remove(get_path("gate"));
    start_job_until_gate(3, "check", 6);
    signal_rank(*hosts_.at(0), 0, SIGKILL);
    open_gate();
    expect_success();
    EXPECT_EQ(list_runs("pack").size(), kPartitionCount);
  }
}

TEST_F(DataSetFault, AJobWhoseOnlyRankRestartsKeepsItsSetWithoutAResume) {
  settings_ = {{"GATE", "check"}, {"RESUME", "0"}, {"INPUT", ""}};
  start_machine("-n 1 --max-restarts 1");
  wait_for_runs("check", 1);
  signal_rank(*hosts_.at(0), 0, SIGKILL);
  open_gate();
  expect_success();
  EXPECT_EQ(list_runs("parse").size(), kTaskCount);
}

TEST_F(DataSetFault, AStageInALoopsCallbackKeepsItsFinishedTasks) {
  settings_ = {{"IN_LOOP", "1"}, {"THREADS", "1"}, {"GATE_BY_START", "1"}, {"REPORTED_TASKS", "10"}};
  start_job_until_gate(3, "check", 10);
  wait_for_runs("check", kPartitionCount);
  wait_for_runs("reported", 6);
  signal_rank(*hosts_.at(0), 0, SIGKILL);
  wait_for_runs("check", kPartitionCount + 1);
  open_gate();
  expect_success();
  EXPECT_EQ(list_runs("check").size(), kPartitionCount + 3);
}

TEST_F(DataSetFault, AHostWhoseDiskFailsLosesItsRanks) {
  start_job_until_gate(4, "parse", 12);
  wait_for_index_file(2);
  std::filesystem::rename(get_directory(2), get_path("moved"));
  create_file("host-2/set");
  open_gate();
  expect_success();
  EXPECT_EQ(count_min_copies({0, 1, 3}), 2);
}

TEST_F(DataSetFault, AHostWhoseReadsNeverReturnLosesItsRanks) {
  settings_["IO_TIMEOUT_MS"] = "1200";
  start_job_until_gate(4, "check", 0);
  const std::filesystem::path path = list_files(2, ".cells").at(0);
  std::filesystem::remove(path);
  ASSERT_EQ(::mkfifo(path.c_str(), 0600), 0);
  open_gate();
  EXPECT_THAT(wait_for_job(0), HasSubstr("which exceeds the I/O timeout"));
}

TEST_F(DataSetFault, TasksWithLocalEffectsRunAgainWithoutTheirHost) {
  settings_["LOCAL_EFFECTS"] = "1";
  start_job_until_gate(3, "check", 10);
  destroy_host(1);
  open_gate();
  expect_success();
  std::set<int> task_indices;
  for (const TaskRun& run : list_runs("check")) {
    if (run.host != 1) task_indices.insert(run.task_index);
  }
  EXPECT_EQ(task_indices.size(), kPartitionCount);
}

TEST_F(DataSetFault, TheJobNamesAFileOfALostHostAndContinuesOnItsReturn) {
  settings_["FILE_HOSTS"] = "3";
  start_job_until_gate(3, "parse", 12);
  kill_host(1);
  open_gate();
  wait_for_message(2, "because no reachable host has file-");
  start_host(1);
  expect_success();
}

// The first quarantine lasts 30 s.
TEST_F(DataSetFault, TheJobDoesNotWaitForTheQuarantineOfAHostWithFiles) {
  settings_["FILE_HOSTS"] = "3";
  options_ = "--recover-timeout 20s";
  start_job_until_gate(3, "parse", 12);
  std::set<pid_t> killed_leaders;
  const auto find_leader = [&] {
    for (const TaskRun& run : list_runs("parse")) {
      if (run.host == 1 && !killed_leaders.contains(run.process)) return run.process;
    }
    return 0;
  };
  while (killed_leaders.size() < 3) {
    ASSERT_TRUE(wait_until([&] { return find_leader() != 0; }));
    ::kill(*killed_leaders.insert(find_leader()).first, SIGKILL);
  }
  wait_for_message(0, "quarantine: host 1");
  open_gate();
  expect_success();
}

TEST_F(DataSetFault, TheWaitForAFileEndsWithTheRecoverTimeout) {
  settings_["FILE_HOSTS"] = "3";
  options_ = "--recover-timeout 4s";
  start_job_until_gate(3, "parse", 12);
  kill_host(1);
  open_gate();
  EXPECT_THAT(wait_for_job(1),
              HasSubstr("unavailable: after waiting 4s (--recover-timeout), no reachable host has file-"));
}

TEST_F(DataSetFault, TheJobNamesAnUnreachablePartitionAndContinuesOnItsReturn) {
  settings_["COPIES"] = "1";
  start_job_until_gate(3, "check", 0);
  kill_host(2);
  open_gate();
  wait_for_message(0, "because no reachable host has an intact copy of partition");
  start_host(2);
  expect_success();
}

TEST_F(DataSetFault, LostCopiesAreReplacedBeforeTheNextLoss) {
  start_job_until_gate(5, "check", 0);
  const std::vector<int> lost_hosts = find_hosts(6);
  std::vector<int> hosts{0, 1, 2, 3, 4};
  for (const int host : lost_hosts) {
    destroy_host(host);
    std::erase(hosts, host);
    ASSERT_TRUE(wait_until([&] { return count_min_copies(hosts) == 2; }));
  }
  open_gate();
  expect_success();
}

TEST_F(DataSetFault, ASpareWithAnEmptyDiskTakesOver) {
  start_job_until_gate(3, "check", 0);
  start_host(3);
  wait_for_message(3, "waits as a spare");
  destroy_host(1);
  ASSERT_TRUE(wait_until([&] { return count_min_copies({0, 2, 3}) == 2; }));
  EXPECT_TRUE(DataSet::is_committed(get_directory(3)));
  open_gate();
  expect_success();
}

TEST_F(DataSetFault, ADrainingHostHandsOverItsOnlyCopies) {
  settings_["COPIES"] = "1";
  start_job_until_gate(3, "check", 0);
  ::kill(hosts_.at(1)->get_pid(), SIGTERM);
  EXPECT_EQ(wait_for_host(1).exit_status, 128 + SIGTERM);
  EXPECT_EQ(count_min_copies({0, 2}), 1);
  open_gate();
  expect_success();
}

TEST_F(DataSetFault, AHostCanBeLostRightAfterTheDrainOfItsPartner) {
  settings_["BYTES"] = "40000";
  start_job_until_gate(5, "check", 0);
  const std::vector<int> hosts = find_hosts(6);
  ::kill(hosts_.at(hosts[0])->get_pid(), SIGTERM);
  wait_for_message(hosts[1], "moving ranks");
  destroy_host(hosts[1]);
  wait_for_host(hosts[0]);
  open_gate();
  expect_success();
}

TEST_F(DataSetFault, AStopEndsTheTasksAndCommitsNothing) {
  start_job_until_gate(3, "parse", 12);
  ASSERT_EQ(run_rankscan("stop --rendezvous " + make_rendezvous(9100), {"--key-file", key_file_}).exit_status, 0);
  for (int host = 0; host < 3; ++host) {
    EXPECT_THAT(wait_for_host(host).standard_output, HasSubstr("failed with interrupted"));
    EXPECT_FALSE(DataSet::is_committed(get_directory(host)));
  }
}

TEST_F(DataSetFault, AHostThatReturnsWithAnotherSetMixesNothing) {
  create_file("changed");
  settings_["INPUT"] = "sunday";
  start_job(3);
  for (int host = 0; host < 3; ++host) wait_for_host(host);
  std::filesystem::rename(get_directory(1), get_path("old"));
  for (const int host : {0, 2}) std::filesystem::remove_all(get_directory(host));
  std::filesystem::remove(get_path("changed"));
  settings_ = {{"FILE_HOSTS", "3"}};
  start_job_until_gate(3, "parse", 12);
  kill_host(1);
  std::filesystem::remove_all(get_directory(1));
  std::filesystem::rename(get_path("old"), get_directory(1));
  start_host(1);
  open_gate();
  expect_success();
}

}  // namespace
}  // namespace rankscan::test
