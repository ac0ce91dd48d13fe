// The last line of each launcher states the job's outcome.
#include <sys/stat.h>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;
using testing::StartsWith;

class LastLine : public HostDirectories {
 protected:
  static std::string get_last_line(const ProcessResult& result) {
    const std::vector<std::string> lines = find_matches(result.standard_error, "[^\n]+");
    return lines.empty() ? "" : lines.back();
  }

  void write_invalid_file(const std::vector<int>& hosts) const {
    write_file(hosts, "trades.csv", make_trades(0) + "X,S0,buy,many,1\n");
  }
};

TEST_F(LastLine, IsTheOnlyMessageOfAnInvalidRowOnEveryHost) {
  write_invalid_file({0, 1, 2});
  start_job({0, 1, 2}, "replay -n 6 --trades trades.csv");
  for (const int host : {0, 1, 2}) {
    const ProcessResult result = wait_for_host(host);
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(get_last_line(result), StartsWith("rankscan: error: the job failed: trades.csv: line 2002"));
    EXPECT_THAT(find_matches(result.standard_error, "line 2002"), SizeIs(1));
    EXPECT_THAT(result.standard_error, Not(HasSubstr("is not restarted")));
  }
}

TEST_F(LastLine, OfAFailedConversionMentionsNoRestart) {
  write_invalid_file({0});
  const ProcessResult result = run_on_machine("convert trades.csv shards --ranks 2 --steps 1 --virtual-nodes 2");
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, AllOf(HasSubstr("trades.csv: line 2002"), Not(HasSubstr("is not restarted"))));
  EXPECT_THAT(get_last_line(result), StartsWith("rankscan: error: the job failed: "));
}

// No host remains that could tell it the outcome, and it may be the first host of a resume.
TEST_F(LastLine, OfAHostThatStartsAfterTheEndDoesNotSayThatTheJobHasFailed) {
  const std::string words = "replay -n 3 --generate 100 --start-timeout 500ms";
  for (const int host : {0, 1}) start_command(host, words + make_job_options(3, host));
  ASSERT_EQ(wait_for_job().exit_status, 0);
  const ProcessResult result = run_on_machine(words + " --recover-timeout 1s" + make_job_options(3, 2), 2);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(get_last_line(result),
              AllOf(StartsWith("rankscan: error: this host has failed without learning the job's outcome"),
                    HasSubstr("waited 1s (--recover-timeout)")));
}

TEST_F(LastLine, NamesAnOperationThatBlocksTheLauncherButNoSlowPipe) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  const std::string words = "replay -n 1 --generate 10 --io-timeout 1s --opening opening.csv";
  const std::string books = "symbol,position\nS0,1\n";
  ASSERT_EQ(::mkfifo(get_path(1, "opening.csv").c_str(), S_IRUSR | S_IWUSR), 0);
  start_command(1, words);
  write_file({0}, "opening.csv", books);
  set_fault({0}, {"block", "open", "opening.csv"});
  const ProcessResult result = run_on_machine(words);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(get_last_line(result), HasSubstr("before the job has blocked for 5s (--io-timeout)"));
  ASSERT_FALSE(has_message(1, "has blocked"));
  write_file({1}, "opening.csv", books);
  EXPECT_EQ(wait_for_host(1).exit_status, 0);
}

TEST_F(LastLine, OfAKeyFileWithAReadErrorIsNoUsageError) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  set_fault({0}, {std::to_string(EIO), "open", key_file_});
  const ProcessResult result = run_on_hosts({0}, "replay -n 1 --generate 10");
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(get_last_line(result), HasSubstr("Input/output error"));
}

}  // namespace
}  // namespace rankscan::test
