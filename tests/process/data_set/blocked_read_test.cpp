// Waits for a disk or for a copy, which a timeout or another host must end.
#include <csignal>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

class DataSetWait : public HostDirectories {
 protected:
  void start_program(const std::string& options, const std::string& mode, int host = 0) {
    start_command(host, fmt::format("run {} -- {} {}", options, get_program_path("blocked_read_rank"), mode));
  }

  // The operation is still blocked when the launcher exits.
  void expect_timeout(const PathFault& fault, const std::string& mode, const std::string& operation) {
    if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
    set_fault({0}, fault);
    start_program("-n 1", mode);
    const ProcessResult result = wait_for_host(0);
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_TRUE(result.standard_error.find(operation + " " + get_path(0, "set").string() +
                                           ", which exceeds the I/O timeout") != std::string::npos)
        << result;
  }
};

TEST_F(DataSetWait, ABlockedCreationOfATemporarySetsDirectoryTimesOut) {
  expect_timeout({"block", "mkdir", "set", "blocked_read_rank"}, "temporary", "to create");
}

TEST_F(DataSetWait, ABlockedReadOfALoopsInputTimesOut) {
  start_program("-n 1", "write");
  ASSERT_EQ(wait_for_host(0).exit_status, 0);
  expect_timeout({"block", "pread", ".cells"}, "loop", "to read the data set in");
}

TEST_F(DataSetWait, AReadInRunStageGetsTheOnlyCopyFromAHostThatHasReturnedWithoutRanks) {
  for (const int host : {0, 1, 2}) {
    start_program("-n 3 --takeover-after 2s" + make_job_options(3, host), "stage", host);
  }
  for (const int host : {0, 1, 2}) ASSERT_TRUE(wait_for_message(host, "waiting"));
  signal_process_tree(*launchers_[2], SIGSTOP);
  ASSERT_TRUE(wait_for_message(0, "takeover"));
  signal_process_tree(*launchers_[2], SIGCONT);
  ASSERT_TRUE(wait_for_message(2, "without ranks"));
  write_file({0}, "../gate", "");
  const ProcessResult result = wait_for_job();
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(DataSetWait, AHostErrorThatEveryHostMeetsEvictsOnlyFour) {
  start_program("-n 14 --virtual-nodes 14 --takeover-after 20s --max-restarts 3", "forbidden");
  const ProcessResult result = wait_for_host(0);
  EXPECT_NE(result.standard_output.find(" 4 evictions: Permission denied"), std::string::npos) << result;
}

// The spare has the directory of the earlier job's only host.
TEST_F(DataSetWait, OpeningASetGetsItsCommitRecordFromAHostWithoutRanks) {
  start_program("-n 4", "write", 2);
  ASSERT_EQ(wait_for_host(2).exit_status, 0);
  start_program("-n 4" + make_job_options(2, 0), "open", 0);
  start_program("-n 4" + make_job_options(2, 1), "open", 1);
  for (const int host : {0, 1}) ASSERT_TRUE(wait_for_message(host, "waiting"));
  start_program("-n 4" + make_job_options(2, std::nullopt), "open", 2);
  ASSERT_TRUE(wait_for_message(2, "spare"));
  write_file({0}, "../gate", "");
  const ProcessResult result = wait_for_job();
  EXPECT_EQ(result.exit_status, 0) << result;
}

}  // namespace
}  // namespace rankscan::test
