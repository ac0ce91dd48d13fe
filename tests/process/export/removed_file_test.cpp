// A file that is removed before the job's end should be written again. See journal/bugs/tests/open-bugs.md.
#include <gtest/gtest-spi.h>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

class KnownIssueRemovalInTheExport : public HostDirectories {
 protected:
  void SetUp() override {
    if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  }

  void expect_failed_job(const std::string& removed_name, const std::string& cause) {
    set_fault({0}, {"block", "open", "export/staging-", "replay-worker"});
    start_command(0, "replay -n 2 --generate 1000 --steps 10 --output output --export export --export-format csv");
    ASSERT_TRUE(wait_for_fault());
    ASSERT_GT(remove_all(get_path(0, removed_name)), 0U);
    remove(get_marker_path());
    const ProcessResult result = wait_for_host(0);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, cause);
  }
};

TEST_F(KnownIssueRemovalInTheExport, TheOnlyCopyOfAPartIsRecomputed) {
  expect_failed_job("output/part-00001", "is missing from");
}

TEST_F(KnownIssueRemovalInTheExport, TheExportDirectoryIsCreatedAgain) {
  expect_failed_job("export", "No such file or directory");
}

}  // namespace
}  // namespace rankscan::test
