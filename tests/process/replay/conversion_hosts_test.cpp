// What `convert --nodes` leaves on the hosts that it has lost, kept or not used.
#include <gtest/gtest-spi.h>

#include "rankscan/data_set.hpp"
#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

class ConversionHosts : public HostDirectories {
 protected:
  // Host 2 is lost at its first write of a shard.
  ProcessResult convert_with_lost_host(const std::string& options) {
    write_file({0, 1, 2}, "trades.csv", make_trades(0));
    set_fault({2}, {"block", "write", "shards/"});
    start_job({0, 1, 2}, "convert -n 6 trades.csv shards" + options);
    EXPECT_TRUE(wait_for_fault());
    kill_host(2);
    return wait_for_job();
  }
};

TEST_F(ConversionHosts, TwoOfThreeHostsFinishWithTheDefaultCopyCount) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  const ProcessResult result = convert_with_lost_host("");
  ASSERT_EQ(result.exit_status, 0);
  EXPECT_THAT(result.standard_error, HasSubstr("has 2 copies instead of 3"));
  ASSERT_EQ(run_on_machine("replay -n 1 --trades trades.csv --closing expected.csv").exit_status, 0);
  for (const int host : {0, 1}) {
    ASSERT_EQ(run_on_machine("replay -n 2 --trades shards --closing closing.csv", host).exit_status, 0);
    EXPECT_EQ(read_file(get_path(host, "closing.csv")), read_file(get_path(0, "expected.csv")));
  }
}

TEST_F(ConversionHosts, AGivenCopyCountIsRequired) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  const ProcessResult result = convert_with_lost_host(" --copies 3 --recover-timeout 5s");
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("--copies"));
  EXPECT_FALSE(DataSet::is_committed(get_path(0, "shards")));
}

TEST_F(ConversionHosts, AnUnusedSpareGetsTheEmptyDirectoryThatAReplayNeeds) {
  const std::string words = "convert -n 2 --generate 1000 shards";
  start_command(0, words + make_job_options(2, 0));
  start_command(2, words + make_job_options(2, std::nullopt));
  ASSERT_TRUE(wait_for_message(2, "host 1"));
  start_command(1, words + make_job_options(2, 1));
  for (const int host : {0, 1, 2}) EXPECT_EQ(wait_for_host(host).exit_status, 0);
  EXPECT_TRUE(is_directory(get_path(2, "shards")));
}

using KnownIssueConversionHosts = ConversionHosts;

// Host 1 has had no part in the conversion, and takes the absent path for a trade file.
TEST_F(KnownIssueConversionHosts, AHostWithoutTheDirectoryJoinsTheReplay) {
  ASSERT_EQ(run_on_machine("convert -n 2 --generate 1000 shards").exit_status, 0);
  start_job({0, 1}, "replay -n 2 --trades shards --recover-timeout 3s");
  const ProcessResult result = wait_for_host(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, "a missing directory");
}

}  // namespace
}  // namespace rankscan::test
