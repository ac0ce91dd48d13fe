// A host that has lost its ranks still has copies of a data set, which a drain or a stage needs.
#include "data_set/data_set_job.hpp"

namespace rankscan::test {
namespace {

class DrainBesideReturnedHost : public DataSetJob {
 protected:
  void wait_for_iteration(int host) const {
    ASSERT_TRUE(wait_until([&] { return std::ranges::count(list_runs("iteration"), host, &TaskRun::host) != 0; }));
  }

  // A spare replaces host 2, which is paused.
  void replace_host(int host_count, int copy_count) {
    program_ = "marked_set_rank";
    timeout_options_ = "--takeover-after 1s --evict-slow-hosts never --recover-timeout 40s";
    settings_["COPIES"] = std::to_string(copy_count);
    settings_["WORK"] = "stage";
    start_job(host_count);
    wait_for_iteration(2);
    start_host(host_count);
    wait_for_message(host_count, "waits as a spare");
    signal_host(2, SIGSTOP);
    wait_for_iteration(host_count);
  }

  void finish_without_host_3() {
    signal_host(2, SIGCONT);
    wait_for_message(2, "waits as a spare");
    ::kill(hosts_.at(3)->get_pid(), SIGTERM);
    const ProcessResult result = wait_for_host(3);
    ASSERT_EQ(result.exit_status, 128 + SIGTERM);
    EXPECT_THAT(result.standard_error, testing::HasSubstr("has drained"));
    std::filesystem::remove_all(get_directory(3).parent_path());
    open_gate();
    wait_for_job(0);
  }
};

TEST_F(DrainBesideReturnedHost, AHostWithoutFilesDoesNotStopTheJob) {
  ASSERT_NO_FATAL_FAILURE(replace_host(3, 1));
  finish_without_host_3();
}

TEST_F(DrainBesideReturnedHost, ItsCopiesOfASubgroupsSetReleaseTheOtherHost) {
  settings_ = {{"SUBGROUP", "1"}, {"FIRST_WRITER", "4"}};
  ASSERT_NO_FATAL_FAILURE(replace_host(4, 2));
  finish_without_host_3();
}

TEST_F(DrainBesideReturnedHost, TheJobStopsIfThatHostDoesNotReturn) {
  settings_ = {{"SUBGROUP", "1"}, {"FIRST_WRITER", "4"}};
  ASSERT_NO_FATAL_FAILURE(replace_host(4, 2));
  kill_host(2);
  ::kill(hosts_.at(3)->get_pid(), SIGTERM);
  EXPECT_EQ(wait_for_host(3).exit_status, 1);
  EXPECT_THAT(wait_for_job(128 + SIGTERM), testing::HasSubstr("only draining hosts have some partitions"));
}

// Hosts 1 and 2 have the files of a stage that has finished, and that a later one may need again.
TEST_F(DrainBesideReturnedHost, ItsFilesReleaseTheOtherHostThatHasThem) {
  program_ = "marked_set_rank";
  timeout_options_ = "--takeover-after 1s --evict-slow-hosts never --recover-timeout 40s";
  settings_ = {{"COPIES", "2"}, {"WORK", "leaders"}, {"FILE_HOST", "12"}};
  start_job(4);
  ASSERT_NO_FATAL_FAILURE(wait_for_runs("chain", 4));
  signal_host(2, SIGSTOP);
  wait_for_message(0, "takeover");
  signal_host(2, SIGCONT);
  wait_for_message(2, "waits as a spare");
  ::kill(hosts_.at(1)->get_pid(), SIGTERM);
  EXPECT_THAT(wait_for_host(1).standard_error, testing::HasSubstr("has drained"));
  open_gate();
  wait_for_job(0);
}

using DrainOfReturnedHost = DrainBesideReturnedHost;

TEST_F(DrainOfReturnedHost, ItsOnlyCopyIsHandedOver) {
  ASSERT_NO_FATAL_FAILURE(replace_host(3, 1));
  signal_host(2, SIGCONT);
  wait_for_message(2, "waits as a spare");
  ::kill(hosts_.at(2)->get_pid(), SIGTERM);
  const ProcessResult result = wait_for_host(2);
  ASSERT_EQ(result.exit_status, 128 + SIGTERM) << result;
  std::filesystem::remove_all(get_directory(2).parent_path());
  open_gate();
  wait_for_job(0);
}

using PausedAddedHost = DrainBesideReturnedHost;

TEST_F(PausedAddedHost, TheJobWaitsForItsOnlyCopy) {
  program_ = "marked_set_rank";
  timeout_options_ = "--takeover-after 1s --evict-slow-hosts never --recover-timeout 40s";
  settings_ = {{"COPIES", "1"}, {"WORK", "stage"}, {"CHECKED_SUFFIX", "-later"}};
  added_host_role_ = "--join";
  start_job(3);
  ASSERT_NO_FATAL_FAILURE(wait_for_iteration(0));
  start_host(3);
  ASSERT_NO_FATAL_FAILURE(wait_for_iteration(3));
  create_file("later set");
  ASSERT_TRUE(wait_until([&] { return !exists(get_path("later set")); }));
  signal_host(3, SIGSTOP);
  open_gate();
  ASSERT_NO_FATAL_FAILURE(wait_for_message(0, "no reachable host has"));
  signal_host(3, SIGCONT);
  wait_for_job(0);
}

}  // namespace
}  // namespace rankscan::test
