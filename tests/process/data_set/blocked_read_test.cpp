// Waits for a disk or for a copy that no timeout or other host ends. See journal/bugs/tests/open-bugs.md.
#include <gtest/gtest-spi.h>

#include <csignal>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

class KnownIssueDataSetWait : public HostDirectories {
 protected:
  void start_program(const std::string& options, const std::string& mode, int host = 0) {
    start_command(host, fmt::format("run {} -- {} {}", options, get_program_path("blocked_read_rank"), mode));
  }

  // With the program's io_timeout of 1 s, a warning is due after a sixth of that.
  void expect_silent_hang(const PathFault& fault, const std::string& mode) {
    if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
    set_fault({0}, fault);
    start_program("-n 1", mode);
    ASSERT_TRUE(wait_for_fault());
    const bool has_warning = wait_until([&] { return has_message(0, "set"); }, std::chrono::seconds(3));
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_warning), "has_warning");
    remove(get_marker_path());
    EXPECT_FALSE(wait_for_host(0).has_timed_out);
  }
};

TEST_F(KnownIssueDataSetWait, ABlockedCreationOfATemporarySetsDirectoryIsReported) {
  expect_silent_hang({"block", "mkdir", "set", "blocked_read_rank"}, "temporary");
}

TEST_F(KnownIssueDataSetWait, ABlockedReadOfALoopsInputIsReported) {
  start_program("-n 1", "write");
  ASSERT_EQ(wait_for_host(0).exit_status, 0);
  expect_silent_hang({"block", "pread", ".cells"}, "loop");
}

TEST_F(KnownIssueDataSetWait, AReadInRunStageGetsTheOnlyCopyFromAHostThatHasReturnedWithoutRanks) {
  for (const int host : {0, 1, 2}) {
    start_program("-n 3 --takeover-after 2s --recover-timeout 5s" + make_job_options(3, host), "stage", host);
  }
  for (const int host : {0, 1, 2}) ASSERT_TRUE(wait_for_message(host, "waiting"));
  signal_process_tree(*launchers_[2], SIGSTOP);
  ASSERT_TRUE(wait_for_message(0, "takeover"));
  signal_process_tree(*launchers_[2], SIGCONT);
  ASSERT_TRUE(wait_for_message(2, "without ranks"));
  write_file({0}, "../gate", "");
  const ProcessResult result = wait_for_job();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, "no reachable host has an intact copy");
}

}  // namespace
}  // namespace rankscan::test
