// A resume or a reader should succeed while the trade files or another copy are intact. See
// journal/bugs/tests/open-bugs.md.
#include <gtest/gtest-spi.h>

#include <csignal>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

namespace fs = std::filesystem;

class KnownIssueResume : public HostDirectories {
 protected:
  static void expect_failure(const ProcessResult& result, const std::string& cause) {
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, cause);
  }
};

TEST_F(KnownIssueResume, TheParsedRowsOfAFileThatOnlyOtherHostsNowHaveAreIgnored) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  std::string trades = make_trades(0);
  write_file({0}, "trades.csv", trades);
  const std::string words = "replay -n 2 --trades trades.csv --output output --resume";
  set_fault({0}, {"block", "mkdir", "events.tmp/checkpoint-"});
  start_job({0, 1}, words);
  ASSERT_TRUE(wait_for_fault());
  for (const int host : {0, 1}) kill_host(host);
  wrappers_.clear();
  remove(get_path(0, "trades.csv"));
  trades[trades.size() - 2] ^= 1;
  write_file({1}, "trades.csv", trades);
  expect_failure(run_on_hosts({0, 1}, words), "cannot open trades.csv");
}

TEST_F(KnownIssueResume, ADirectoryOfAnAttemptWithAnotherHostCountIsUsedOrIgnored) {
  const std::string words = "replay -n 6 --generate 2000 --steps 10 --output output --resume";
  ASSERT_EQ(run_on_hosts({0, 1, 2}, words).exit_status, 0);
  ASSERT_EQ(run_on_hosts({3, 4}, words).exit_status, 0);
  expect_failure(run_on_hosts({3, 4, 0}, words), "group_host_count");
  expect_failure(run_on_machine("records --check output ../3/output ../4/output"), "group_host_count");
}

TEST_F(KnownIssueResume, ShardsOnLocalDisksAreCombinedWithAFurtherFile) {
  const std::vector<int> hosts{0, 1, 2};
  write_file(hosts, "trades.csv", make_trades(0));
  write_file(hosts, "late.csv", make_trades(10'000, 10));
  ASSERT_EQ(run_on_hosts(hosts, "convert trades.csv shards --ranks 3 --copies 2").exit_status, 0);
  ASSERT_EQ(run_on_hosts(hosts, "replay -n 3 --trades shards").exit_status, 0);
  expect_failure(run_on_hosts(hosts, "replay -n 3 --trades shards late.csv"), "no host has an intact copy");
}

// Other hosts' copies refill a directory that is removed during a loop, but it gets no manifest.
TEST_F(KnownIssueResume, AJobContinuesItsOwnDirectoryThatHasLostItsManifest) {
  const std::string words =
      "replay -n 2 --generate 2000 --steps 10 --output output --closing closing.csv --takeover-after never";
  block_closing_file(get_path(0));
  start_job({0, 1}, words);
  ASSERT_TRUE(wait_until([&] { return exists(get_path(1, "closing.csv")); }));
  signal_rank(*launchers_[0], 0, SIGSTOP);
  kill_host(1);
  ASSERT_TRUE(remove(get_path(1, "output/manifest.json")));
  ASSERT_TRUE(remove(get_path(0, "closing.csv")));
  signal_rank(*launchers_[0], 0, SIGKILL);
  start_command(1, words + make_job_options(2, 1));
  expect_failure(wait_for_job(), "already holds a run");
}

}  // namespace
}  // namespace rankscan::test
