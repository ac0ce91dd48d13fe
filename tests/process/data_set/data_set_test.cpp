// Stages without faults, and their refusals.
#include "data_set/data_set_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

class DataSetTest : public DataSetJob {
 protected:
  // No host is lost. A rank of the stage "sample" reads whole cells between two calls, however large they are.
  DataSetTest() { timeout_options_ = "--timeout 30s"; }
};

TEST_F(DataSetTest, EveryLayoutGivesTheSameCellsAndRunsEachTaskOnce) {
  start_job(4);
  const std::string fingerprint = expect_success();
  EXPECT_EQ(list_runs("parse").size(), kTaskCount);
  EXPECT_EQ(count_min_copies({0, 1, 2, 3}), 2);
  EXPECT_EQ(find_hosts(5).size(), 2U);
  for (const char* const options : {"-n 1", "-n 5", "-n 20 --virtual-nodes 3", "-n 4 --virtual-nodes 2 --flat"}) {
    std::filesystem::remove_all(get_directory(0));
    std::filesystem::remove(get_path("tasks"));
    start_machine(options);
    EXPECT_EQ(expect_success(), fingerprint) << options;
    EXPECT_EQ(list_runs("parse").size(), kTaskCount) << options;
    EXPECT_EQ(list_runs("check").size(), kPartitionCount) << options;
  }
}

TEST_F(DataSetTest, ASharedDirectoryHasOneCopy) {
  is_directory_shared_ = true;
  start_job(3);
  expect_success();
  std::uintmax_t byte_count = 0;
  for (const auto& path : list_files(0, ".cells")) byte_count += std::filesystem::file_size(path);
  EXPECT_LT(byte_count, DataSet::open_local(get_directory(0)).get_byte_count() * 11 / 10);
  EXPECT_THAT(list_files(0, ".probe"), testing::IsEmpty());
}

TEST_F(DataSetTest, AShuffleFeedsTheNextStageAndIsRemoved) {
  settings_ = {{"SHUFFLE", "1"}, {"FILE_HOSTS", "3"}};
  start_job(3);
  expect_success();
  for (const TaskRun& run : list_runs("parse")) EXPECT_EQ(run.host, run.task_index % 3);
  for (int host = 0; host < 3; ++host) EXPECT_FALSE(std::filesystem::exists(get_directory(host) += "-shuffle"));
}

TEST_F(DataSetTest, ATaskCanAppendMoreThanAChunk) {
  settings_ = {{"TASKS", "2"}, {"STEPS", "1"}, {"PARTITIONS", "2"}, {"BYTES", "30000000"}};
  start_job(3);
  expect_success();
}

TEST_F(DataSetTest, ALaterJobOfAnotherSizeRunsNoTask) {
  start_job(3);
  const std::string fingerprint = expect_success();
  std::filesystem::remove_all(get_directory(1));
  for (const char* const is_opened : {"1", "0"}) {
    settings_["OPEN"] = is_opened;
    start_job(5);
    EXPECT_EQ(expect_success(), fingerprint);
    EXPECT_THAT(list_runs("parse"), testing::IsEmpty());
  }
  EXPECT_GE(count_min_copies({0, 1, 2, 3, 4}), 2);
}

TEST_F(DataSetTest, ALaterJobWritesLostCellsAgainUnlessTheInputHasChanged) {
  start_job(4);
  const std::string fingerprint = expect_success();
  const std::vector<int> hosts = find_hosts(0);
  for (const int host : hosts) std::filesystem::remove_all(get_directory(host));
  settings_["OPEN"] = "1";
  start_job(4);
  EXPECT_THAT(wait_for_job(1), HasSubstr("failed with unavailable: no host has all of partition 0 of the data set"));
  settings_.clear();
  create_file("changed");
  start_job(4);
  EXPECT_THAT(wait_for_job(1),
              testing::ContainsRegex("failed with mismatch: task [0-9]+ \\(file-[0-9]+\\) gave other output"));
  std::filesystem::remove(get_path("changed"));
  start_job(4);
  EXPECT_EQ(expect_success(), fingerprint);
  EXPECT_EQ(count_min_copies({0, 1, 2, 3}), 2);
}

TEST_F(DataSetTest, AllRanksGetTheLowestTaskErrorAndNothingRemains) {
  settings_["FIRST_BAD_TASK"] = "9";
  start_job(3);
  const std::vector<std::string> errors = find_matches(wait_for_job(1), "failed with (.*)");
  EXPECT_THAT(errors,
              testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each("invalid-argument: bad row in file-9")));
  for (int host = 0; host < 3; ++host) EXPECT_FALSE(DataSet::is_committed(get_directory(host)));
  settings_.clear();
  settings_["INPUT"] = "corrected";
  start_job(3);
  expect_success();
  EXPECT_EQ(list_files(0, ".cells").size(), 1U);
}

TEST_F(DataSetTest, ATaskThatNoHostOfACompleteJobHasFailsAtOnce) {
  settings_["FILE_HOSTS"] = "4";
  start_job(3);
  EXPECT_THAT(wait_for_job(1), HasSubstr("failed with unavailable: no host has file-3 and 5 more"));
}

// Under a mark or in on_finish, the repetition of the first stage would return the summaries of the second.
TEST_F(DataSetTest, AStageThatEqualsAnEarlierOneIsRefusedWithoutAFault) {
  for (const auto& [setting, options] : {std::pair("EQUAL_STAGE", "-n 3"), std::pair("MARKS", "-n 3 --max-restarts 0"),
                                         std::pair("IN_LOOP", "-n 3 --max-restarts 0")}) {
    settings_ = {{"EQUAL_STAGE", "1"}, {setting, "1"}};
    start_machine(options);
    EXPECT_THAT(wait_for_job(1), HasSubstr("the stage \"check\" has the name, identity and task names of an earlier"))
        << setting;
  }
}

TEST_F(DataSetTest, AnotherSetIsRefusedUnlessItIsToBeReplaced) {
  start_job(3);
  expect_success();
  settings_["INPUT"] = "tuesday";
  start_job(3);
  EXPECT_THAT(wait_for_job(1),
              HasSubstr("has another data set: the input is \"monday\", but \"tuesday\" was expected"));
  EXPECT_EQ(count_min_copies({0, 1, 2}), 2);
  settings_["REPLACE"] = "1";
  start_job(3);
  expect_success();
  EXPECT_EQ(DataSet::open_local(get_directory(1)).get_identity(), (RunIdentity{{"input", "tuesday"}}));
}

TEST_F(DataSetTest, AnEarlierJobsSetIsReusedOnlyByAResumeWithAnIdentity) {
  settings_ = {{"INPUT", ""}, {"RESUME", "0"}};
  create_file("changed");
  start_job(3);
  for (int host = 0; host < 3; ++host) EXPECT_THAT(wait_for_host(host).standard_output, HasSubstr("WRONG cell"));
  std::filesystem::remove(get_path("changed"));
  start_job(3);
  EXPECT_THAT(wait_for_job(1), HasSubstr("already has the data set of an earlier run"));
  settings_["RESUME"] = "1";
  start_job(3);
  expect_success();
  EXPECT_EQ(list_runs("parse").size(), kTaskCount);
  EXPECT_EQ(list_files(0, ".cells").size(), 1U);
}

TEST_F(DataSetTest, AStageAfterAMarkWithoutAStateNeverGetsAnEarlierDaysResults) {
  program_ = "daily_tasks_rank";
  start_machine("-n 2");
  EXPECT_THAT(find_matches(wait_for_job(0), "day . gave ."),
              testing::ElementsAre("day 0 gave 0", "day 1 gave 1", "day 2 gave 2"));
}

TEST_F(DataSetTest, ReadersSkipTruncatedAndDamagedCopies) {
  settings_["COPIES"] = "3";
  start_job(3);
  expect_success();
  std::filesystem::resize_file(list_files(0, ".cells").at(0), 100'000);
  corrupt_file(list_files(0, ".commit").at(0), 100);
  const std::filesystem::path path = list_files(1, ".cells").at(0);
  for (std::uintmax_t offset = 40; offset + 10 < std::filesystem::file_size(path); offset += 9000)
    corrupt_file(path, offset);
  settings_["OPEN"] = "1";
  start_job(3);
  EXPECT_THAT(wait_for_job(0), testing::AllOf(HasSubstr(".cells is truncated"), HasSubstr(".commit is damaged")));
}

TEST_F(DataSetTest, DamageInAllCopiesFailsTheJobAndNamesAFile) {
  start_job(2);
  expect_success();
  for (int host = 0; host < 2; ++host) {
    const std::filesystem::path path = list_files(host, ".cells").at(0);
    for (std::uintmax_t offset = 0; offset + 10 < std::filesystem::file_size(path); offset += 500)
      corrupt_file(path, offset);
  }
  settings_["OPEN"] = "1";
  start_job(2);
  EXPECT_THAT(wait_for_job(1), testing::ContainsRegex("no host has an intact copy of partition 0 .*cells is damaged"));
}

}  // namespace
}  // namespace rankscan::test
