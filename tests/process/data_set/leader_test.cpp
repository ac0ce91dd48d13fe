// A chain of stages in run_on_leaders: a shuffle, a durable set, and a last stage. All ranks then read the set.
#include "data_set/data_set_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

class RunOnLeaders : public DataSetJob {
 protected:
  RunOnLeaders() { settings_ = {{"LEADERS", "1"}, {"SHUFFLE", "1"}, {"RESUME", "0"}}; }

  void expect_single_runs() const {
    EXPECT_EQ(list_runs("parse").size(), kTaskCount);
    EXPECT_EQ(list_runs("pack").size(), kPartitionCount);
  }
};

// Twelve hosts have a relay in their tree.
TEST_F(RunOnLeaders, OneRankOfEachHostCallsTheFunctionAndAllGetItsResult) {
  settings_["SUMMARY_BYTES"] = "5000000";
  start_machine("-n 24 --virtual-nodes 12 --timeout 60s");
  expect_success();
  expect_single_runs();
  EXPECT_EQ(list_runs("function").size(), 12);
}

// The requests of more than 64 hosts pass through relays, and the last host is one.
TEST_F(RunOnLeaders, ALargeJobRepeatsNoFinishedStageAfterTheLossOfARelay) {
  settings_["GATE"] = "last";
  start_machine("-n 66 --virtual-nodes 66 --timeout 60s --max-restarts 2");
  wait_for_runs("last", 1);
  signal_rank(*hosts_.at(0), 65, SIGKILL);
  wait_for_runs("function", 67);
  open_gate();
  expect_success();
  expect_single_runs();
}

TEST_F(RunOnLeaders, TheSuccessorOfTheOnlyLeaderRepeatsNoFinishedStage) {
  settings_["GATE"] = "last";
  start_machine("-n 3 --max-restarts 2");
  wait_for_runs("last", 1);
  ::kill(list_runs("last").back().process, SIGKILL);
  wait_for_runs("last", 2);
  open_gate();
  expect_success();
  expect_single_runs();
  EXPECT_EQ(list_runs("function").size(), 2);
}

TEST_F(RunOnLeaders, TheSuccessorOfTheCoordinatorRepeatsNoFinishedStage) {
  start_job_until_gate(3, "last", 0);
  signal_rank(*hosts_.at(0), 0, SIGKILL);
  wait_for_runs("function", 4);
  open_gate();
  expect_success();
  expect_single_runs();
  EXPECT_EQ(count_min_copies({0, 1, 2}), 2);
}

TEST_F(RunOnLeaders, TheShuffleOfALostHostIsWrittenAgain) {
  start_job_until_gate(4, "pack", 4);
  destroy_host(0);
  open_gate();
  expect_success();
  EXPECT_GT(list_runs("parse").size(), kTaskCount);
  EXPECT_EQ(count_min_copies({1, 2, 3}), 2);
}

TEST_F(RunOnLeaders, ADrainingHostHandsOverTheOnlyCopiesOfAnInnerSet) {
  settings_["COPIES"] = "1";
  start_job_until_gate(3, "last", 0);
  ::kill(hosts_.at(1)->get_pid(), SIGTERM);
  EXPECT_EQ(wait_for_host(1).exit_status, 128 + SIGTERM);
  EXPECT_EQ(count_min_copies({0, 2}), 1);
  open_gate();
  expect_success();
}

TEST_F(RunOnLeaders, AllRanksGetTheErrorOfATaskAndNothingRemains) {
  settings_["SHUFFLE"] = "0";
  settings_["FIRST_BAD_TASK"] = "5";
  start_job(2);
  EXPECT_THAT(wait_for_job(1), HasSubstr("failed with invalid-argument: bad row in file-5"));
  for (const int host : {0, 1}) {
    EXPECT_TRUE(!std::filesystem::exists(get_directory(host)) || list_files(host, ".cells").empty());
  }
}

TEST_F(RunOnLeaders, AllRanksGetTheExceptionOfOneFunction) {
  settings_["FAILING_HOST"] = "1";
  start_job(2);
  EXPECT_THAT(wait_for_host(0).standard_output, HasSubstr("failed with invalid-argument: bad manifest"));
  wait_for_job(1);
}

TEST_F(RunOnLeaders, FunctionsThatCallDifferentStagesAreRefused) {
  host_count_ = 2;
  start_host(0);
  settings_["LAST_TASKS"] = "2";
  start_host(1);
  EXPECT_THAT(wait_for_job(1), HasSubstr("differ in stage 3 of run_on_leaders: the task count is \"2\", but \"1\""));
}

}  // namespace
}  // namespace rankscan::test
