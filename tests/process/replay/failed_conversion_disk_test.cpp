// The disk of one host fails during the conversion. See journal/bugs/tests/open-bugs.md.
#include <gtest/gtest-spi.h>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

using KnownIssueConversion = HostDirectories;

TEST_F(KnownIssueConversion, TheOtherHostsRecomputeTheTemporaryCellsOfAFailedDisk) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  const std::vector<int> hosts{0, 1, 2, 3};
  write_file(hosts, "trades.csv", make_trades(0));
  set_fault(hosts, {std::to_string(EIO), "pread", "events.tmp/stage-"});
  const ProcessResult result = run_on_hosts(hosts, "replay -n 4 --trades trades.csv --output output");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, "keep disappearing, or are damaged");
}

}  // namespace
}  // namespace rankscan::test
