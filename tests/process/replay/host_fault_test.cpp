// A fault of one host's disk or helper process should cost only time. See journal/bugs/tests/open-bugs.md.
#include <gtest/gtest-spi.h>

#include <csignal>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

const std::vector<int> kHosts{0, 1, 2};
const std::string kNight = "replay -n 3 --steps 10 --output output --closing closing.csv --trades a.csv b.csv c.csv";
const std::string kNoSpace = std::to_string(ENOSPC);

// All hosts have all trade files.
class KnownIssueHostFault : public HostDirectories {
 protected:
  void SetUp() override {
    if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
    for (const int file : {0, 1, 2})
      write_file(kHosts, fmt::format("{:c}.csv", 'a' + file), make_trades(file * 10'000));
  }

  void expect_failed_job(const std::string& words, const std::string& cause) {
    const ProcessResult result = run_on_hosts(kHosts, words);
    ASSERT_TRUE(exists(get_marker_path())) << result;
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, cause);
  }
};

// The host could still read the file, and send its rows to another.
TEST_F(KnownIssueHostFault, AFullDiskOnTheOnlyHostWithATradeFileCostsOnlyTime) {
  for (const int host : {0, 2}) remove(get_path(host, "b.csv"));
  set_fault({1}, {kNoSpace, "write", "events.tmp/rows/"});
  expect_failed_job(kNight + " --recover-timeout 4s", "No space left on device");
}

}  // namespace
}  // namespace rankscan::test
