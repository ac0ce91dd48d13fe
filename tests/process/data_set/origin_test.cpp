// Several data sets, subgroups or jobs that use one directory.
#include <sys/stat.h>

#include <csignal>

#include "data_set/data_set_job.hpp"
#include "harness/directory_content.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

class DataSetOrigin : public DataSetJob {
 protected:
  DataSetOrigin() { timeout_options_ = "--timeout 30s"; }

  std::string run_scenario(const std::string& scenario, const std::string& options, int exit_status = 0) {
    program_ = "set_sequence_rank";
    settings_["SCENARIO"] = scenario;
    start_machine(options + " --timeout 30s");
    return wait_for_job(exit_status);
  }

  // Returns the launcher of a job on one machine, which has stored cells and waits in a task.
  std::unique_ptr<Subprocess> start_waiting_job() {
    const std::map<std::string, std::string> settings = settings_;
    settings_.insert({{"GATE", "parse"}, {"GATE_TASK", "12"}});
    start_machine("-n 2 --timeout 30s");
    wait_for_runs("parse", 14);
    wait_for_index_file(0);
    settings_ = settings;
    return std::move(hosts_.extract(0).mapped());
  }
};

TEST_F(DataSetOrigin, EachSetInAStageOrACallbackHasItsOwnCells) { run_scenario("nested passes", "-n 2"); }

TEST_F(DataSetOrigin, ARestartedRankRemovesOnlyTheSetOfItsHandle) {
  run_scenario("restart after removal", "-n 2 --max-restarts 1");
  EXPECT_TRUE(std::filesystem::exists(get_path("killed")));
  EXPECT_TRUE(DataSet::open_local(get_directory(0)).is_local(0));
}

TEST_F(DataSetOrigin, WhatRemainsOfASetThatTheJobHasRemovedIsAbsent) {
  run_scenario("removed set", "-n 1");
  EXPECT_THAT(read_directory_content(get_directory(0)), testing::SizeIs(3));
}

TEST_F(DataSetOrigin, AJobWhoseRanksHaveAllRestartedAcceptsItsLaterSet) {
  run_scenario("restart of all ranks", "-n 1 --max-restarts 1");
  EXPECT_TRUE(std::filesystem::exists(get_path("killed")));
  EXPECT_FALSE(std::filesystem::exists(get_directory(0)));
}

TEST_F(DataSetOrigin, ASubgroupThatReturnsToItsMarkGetsItsOwnSet) {
  run_scenario("set after a subgroup's mark", "-n 2");
}

TEST_F(DataSetOrigin, AJobRefusesTheSetOfItsEarlierCall) {
  EXPECT_THAT(run_scenario("two sets", "-n 2", 1), HasSubstr("already has the data set"));
}

TEST_F(DataSetOrigin, ARestartedRankOpensTwoSetsWithoutNames) {
  run_scenario("two opened sets", "-n 2 --max-restarts 1");
  EXPECT_TRUE(std::filesystem::exists(get_path("killed")));
}

TEST_F(DataSetOrigin, ARestartedRankThatOmitsACallDoesNotGetItsSet) {
  settings_["OMITS_CALL"] = "1";
  EXPECT_THAT(run_scenario("two opened sets", "-n 2 --max-restarts 1", 1), HasSubstr("has opened another directory"));
}

TEST_F(DataSetOrigin, TheMarksOfASubgroupTellItsStagesApart) { run_scenario("marks of a subgroup", "-n 2"); }

// A removal begins by creating that claim. It then takes longer than remove() and the handle's destructor wait.
TEST_F(DataSetOrigin, AProcessFinishesASlowRemovalBeforeItExits) {
  settings_["SCENARIO"] = "last removal";
  std::vector<std::string> command = make_rankscan_command("run -n 2 --", {get_program_path("set_sequence_rank")});
  command.insert(command.begin(), {get_program_path("inject_file_fault"), "delay", "1", ".0000000000000000.claim"});
  const ProcessResult result = Subprocess(command, make_environment(0)).wait();
  if (result.exit_status == 77) GTEST_SKIP() << "cannot intercept system calls";
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_FALSE(std::filesystem::exists(get_directory(0)));
}

TEST_F(DataSetOrigin, AJobThatReturnsToAMarkReusesItsNestedSet) {
  run_scenario("restart after nested set", "-n 2 --max-restarts 1");
  EXPECT_TRUE(std::filesystem::exists(get_path("killed")));
}

TEST_F(DataSetOrigin, HostsServeSetsWithEqualDefinitionsFromTheirOwnDirectories) {
  program_ = "set_sequence_rank";
  settings_["SCENARIO"] = "equal sets";
  start_job(3);
  wait_for_job(0);
}

TEST_F(DataSetOrigin, ASubgroupRefusesTheSetOfAnother) {
  EXPECT_THAT(
      find_matches(run_scenario("sets of subgroups", "-n 4"), "subgroup (.) failed: .* already has the data set"),
      testing::ElementsAre("1", "1"));
}

TEST_F(DataSetOrigin, ASubgroupDoesNotContinueTheRunOfAnother) {
  EXPECT_THAT(run_scenario("loops of subgroups", "-n 4"), testing::Not(HasSubstr("failed")));
}

TEST_F(DataSetOrigin, ARepeatedStageContinuesTheSetsAndRunsOfItsSubgroups) {
  run_scenario("subgroups in a stage", "-n 4 --max-restarts 1");
  EXPECT_TRUE(std::filesystem::exists(get_path("killed")));
}

TEST_F(DataSetOrigin, SubgroupsKeepTheOpenTemporarySetOfTheJob) {
  EXPECT_THAT(run_scenario("temporary sets", "-n 4"), testing::Not(HasSubstr("failed")));
}

TEST_F(DataSetOrigin, AStoppedJobRemovesOnlyItsOwnFiles) {
  const std::unique_ptr<Subprocess> slow_job = start_waiting_job();
  start_machine("-n 2");
  const std::string fingerprint = expect_success();
  ::kill(slow_job->get_pid(), SIGTERM);
  EXPECT_THAT(slow_job->wait().standard_output, HasSubstr("failed with interrupted"));
  settings_["OPEN"] = "1";
  start_machine("-n 2");
  EXPECT_EQ(expect_success(), fingerprint);
  EXPECT_EQ(list_files(0, ".cells").size(), 1U);
}

TEST_F(DataSetOrigin, AnotherJobRemovesUncommittedFilesOnlyOnceTheirWriterHasEnded) {
  const std::unique_ptr<Subprocess> slow_job = start_waiting_job();
  const std::filesystem::path path = list_files(0, ".cells").at(0);
  settings_ = {{"INPUT", "tuesday"}, {"FIRST_BAD_TASK", "0"}};
  start_machine("-n 2");
  wait_for_job(1);
  EXPECT_TRUE(std::filesystem::exists(path));
  kill_process_tree(*slow_job);
  slow_job->wait();
  // The lock lasts until the kernel has closed the files of the killed rank.
  EXPECT_TRUE(wait_until([&] {
    start_machine("-n 2");
    wait_for_job(1);
    return std::filesystem::is_empty(get_directory(0));
  }));
}

TEST_F(DataSetOrigin, ATemporarySetStaysClaimedWhileItsLeaderIsReplaced) {
  run_scenario("replaced leader", "-n 2 --max-restarts 1");
  EXPECT_TRUE(std::filesystem::exists(get_path("killed")));
}

TEST_F(DataSetOrigin, AReplacementThatFailsKeepsTheEarlierSet) {
  settings_["INPUT"] = "";
  start_job(3);
  expect_success();
  std::vector<DirectoryContent> contents;
  for (const int host : {0, 1, 2}) contents.push_back(read_directory_content(get_directory(host)));
  for (const char* const input : {"", "tuesday"}) {
    settings_ = {{"INPUT", input}, {"REPLACE", *input == 0 ? "0" : "1"}, {"FIRST_BAD_TASK", "20"}};
    start_job(3);
    EXPECT_THAT(wait_for_job(1), HasSubstr("bad row in file-20"));
    for (const int host : {0, 1, 2})
      EXPECT_THAT(list_changed_files(contents[host], get_directory(host)), testing::IsEmpty());
  }
}

TEST_F(DataSetOrigin, TheSetOfAHostThatMissedItsReplacementIsIgnored) {
  settings_["INPUT"] = "";
  create_file("changed");
  start_job(3);
  for (const int host : {0, 1, 2}) wait_for_host(host);
  std::filesystem::remove(get_path("changed"));
  start_job(2);
  const std::string fingerprint = expect_success();
  settings_["OPEN"] = "1";
  start_job(3);
  EXPECT_EQ(expect_success(), fingerprint);
}

TEST_F(DataSetOrigin, TheSetOfAHostThatMissedSeveralReplacementsIsIgnored) {
  settings_["INPUT"] = "";
  create_file("changed");
  start_job(3);
  for (const int host : {0, 1, 2}) wait_for_host(host);
  std::filesystem::remove(get_path("changed"));
  std::string fingerprint;
  for (int replacement = 0; replacement < 3; ++replacement) {
    start_job(2);
    fingerprint = expect_success();
  }
  settings_["OPEN"] = "1";
  start_job(3);
  EXPECT_EQ(expect_success(), fingerprint);
}

// FIFOs with the name of the new record stop hosts 0 and 1 in the commit, so that only host 2 writes it.
TEST_F(DataSetOrigin, AJobWithoutTheOnlyHostOfANewRecordKeepsThatRecordsCells) {
  settings_["INPUT"] = "";
  start_job(3);
  const std::string fingerprint = expect_success();
  const auto kill_hosts = [&] {
    for (const auto& [host, launcher] : hosts_) signal_process_tree(*launcher, SIGSTOP);
    for (const auto& [host, launcher] : hosts_) kill_process_tree(*launcher);
    while (!hosts_.empty()) wait_for_host(hosts_.begin()->first);
  };
  settings_.insert({{"GATE", "parse"}, {"GATE_TASK", "12"}});
  start_job(3);
  ASSERT_TRUE(wait_until([&] { return !list_files(0, ".claim").empty(); }));
  const std::string claim_name = std::filesystem::path(*list_files(0, ".claim").begin()).filename();
  const std::string record_name = claim_name.substr(0, claim_name.find('.', claim_name.find('.') + 1)) + ".commit";
  for (const int host : {0, 1}) ASSERT_EQ(::mkfifo((get_directory(host) / record_name).c_str(), S_IRWXU), 0);
  open_gate();
  ASSERT_TRUE(wait_until([&] { return exists(get_directory(2) / record_name); }));
  kill_hosts();
  for (const int host : {0, 1}) remove(get_directory(host) / record_name);

  settings_ = {{"INPUT", ""}, {"FIRST_BAD_TASK", "20"}};
  start_job(2);
  EXPECT_THAT(wait_for_job(1), HasSubstr("bad row in file-20"));
  settings_ = {{"INPUT", ""}, {"OPEN", "1"}};
  start_job(3);
  EXPECT_EQ(expect_success(), fingerprint);
}

TEST_F(DataSetOrigin, ASetOfRelease04IsOpenedResumedAndReplaced) {
  std::filesystem::create_directories(get_directory(0));
  std::filesystem::copy(RANKSCAN_SOURCE_DIRECTORY "/tests/process/data_set/stored/0.4.0/set", get_directory(0));
  const DirectoryContent content = read_directory_content(get_directory(0));
  for (const char* const is_opened : {"1", "0"}) {
    settings_ = {{"TASKS", "3"}, {"BYTES", "8"}, {"OPEN", is_opened}};
    start_job(2);
    EXPECT_EQ(expect_success(), "3b450b490d373028");
    EXPECT_THAT(list_runs("parse"), testing::IsEmpty());
  }
  EXPECT_EQ(count_min_copies({0, 1}), 2);
  EXPECT_THAT(list_changed_files(content, get_directory(0)), testing::IsEmpty());
  settings_.insert({{"RESUME", "0"}, {"REPLACE", "1"}});
  start_job(2);
  expect_success();
  EXPECT_EQ(count_min_copies({0, 1}), 2);
  EXPECT_THAT(list_changed_files(content, get_directory(0)), testing::SizeIs(content.size()));
  EXPECT_THAT(read_directory_content(get_directory(0)), testing::SizeIs(3));
}

}  // namespace
}  // namespace rankscan::test
