// Jobs and hosts that fail, or report a failure badly, although they have all that they need. See
// journal/bugs/tests/open-bugs.md.
#include <gtest/gtest-spi.h>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

using KnownIssueReplayJob = HostDirectories;

TEST_F(KnownIssueReplayJob, EventsThatAreLostWithAllTheirHostsAreConvertedAgain) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  write_file({0, 1, 2}, "trades.csv", make_trades(0));
  set_fault({2}, {"block", "write", "/output/part-"});
  start_job({0, 1, 2}, "replay -n 3 --trades trades.csv --output output --output-copies 1 --recover-timeout 5s");
  ASSERT_TRUE(wait_for_fault());
  kill_host(2);
  const ProcessResult result = wait_for_job();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, "host has an intact copy of partition");
}

}  // namespace
}  // namespace rankscan::test
