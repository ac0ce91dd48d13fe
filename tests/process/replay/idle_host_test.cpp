// What a replay does for a host that never has ranks.
#include <csignal>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

using IdleHost = HostDirectories;

TEST_F(IdleHost, ASpareWithoutTheTradeFileGetsLongBooksFromTheJob) {
  std::string trades = "symbol,side,quantity,price\n";
  for (std::uint32_t book = 1; book <= 8000; ++book) {
    trades += fmt::format("S{},buy,{},1\n", book, book * 2'654'435'761U % 999'983 + 1);
  }
  write_file({0}, "trades.csv", trades);
  block_closing_file(get_path(0));
  const std::string words = "replay -n 1 --trades trades.csv --closing closing.csv";
  start_job({0}, words);
  start_command(1, words + make_job_options(1, std::nullopt));
  ASSERT_TRUE(wait_for_message(1, "waits as a spare"));
  const std::string books = Subprocess({"cat", get_path(0, "closing.csv")}).wait().standard_output;
  EXPECT_THAT(books, HasSubstr("S8000,"));
  ASSERT_EQ(wait_for_host(0).exit_status, 0);
  const ProcessResult result = wait_for_host(1);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_TRUE(read_file(get_path(1, "closing.csv")) == books);
}

TEST_F(IdleHost, ItsDifferingCopyFailsTheJobBeforeTheBooksAreWritten) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  write_file({0}, "trades.csv", "symbol,side,quantity,price\nA,buy,1,5\n");
  write_file({1}, "trades.csv", "symbol,side,quantity,price\nA,buy,1,6\n");
  set_fault({0}, {"block", "open", "trades.csv", "replay-worker"});
  const std::string words = "replay -n 1 --trades trades.csv --closing closing.csv";
  start_job({0}, words);
  ASSERT_TRUE(wait_for_fault());
  start_command(1, words + make_job_options(1, std::nullopt));
  ASSERT_TRUE(wait_for_message(1, "waits as a spare"));
  remove(get_marker_path());
  for (const int host : {0, 1}) {
    const ProcessResult result = wait_for_host(host);
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("trades.csv has changed while it was read, or its copies"));
    EXPECT_FALSE(exists(get_path(host, "closing.csv")));
  }
}

}  // namespace
}  // namespace rankscan::test
