#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

// The stage at whose first write host 1 is lost.
class SingleCopy : public HostDirectories, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(Directories, SingleCopy, testing::Values("events.tmp/rows/", "events.tmp/checkpoint-0/"));

TEST_P(SingleCopy, TheLastHostFinishesTheConversionAlone) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  write_file({0, 1}, "trades.csv", make_trades(0));
  const std::string words = "replay -n 2 --trades trades.csv --closing closing.csv";
  ASSERT_EQ(run_on_machine(words).exit_status, 0);
  rename(get_path(0, "closing.csv"), get_path(0, "expected.csv"));
  set_fault({0, 1}, {"block", "write", GetParam()});
  start_job({0, 1}, words + " --output output --output-copies 1");
  ASSERT_TRUE(wait_for_fault());
  kill_host(1);
  ASSERT_TRUE(wait_for_message(0, "takeover"));
  remove(get_marker_path());
  EXPECT_EQ(wait_for_job().exit_status, 0);
  EXPECT_EQ(read_file(get_path(0, "closing.csv")), read_file(get_path(0, "expected.csv")));
}

}  // namespace
}  // namespace rankscan::test
