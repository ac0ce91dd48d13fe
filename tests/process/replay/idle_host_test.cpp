// What a replay does for a host that never has ranks.
#include <csignal>

#include "harness/process_tree.hpp"
#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kTrades = "symbol,side,quantity,price\nA,buy,1,5\n";
constexpr const char* kOtherTrades = "symbol,side,quantity,price\nA,buy,1,6\n";
constexpr const char* kLateTrades = "symbol,side,quantity,price\nB,buy,1,5\n";

class IdleHost : public HostDirectories {
 protected:
  // Host 0 cannot read trades.csv until the fault's marker is removed. Host 1 is the spare.
  void start_blocked_job(const std::string& options = "") {
    set_fault({0}, {"block", "open", "trades.csv", "replay-worker"});
    const std::string words = "replay -n 1 --closing closing.csv --trades trades.csv " + options;
    start_job({0}, words);
    ASSERT_TRUE(wait_for_fault());
    start_command(1, words + spare_options_ + make_job_options(1, std::nullopt));
    ASSERT_TRUE(wait_for_message(1, "waits as a spare"));
  }

  void expect_objection(int host, const std::string& file_name = "trades.csv") {
    const ProcessResult result = wait_for_host(host);
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(file_name + " has changed while it was read, or its copies"));
    EXPECT_FALSE(exists(get_path(host, "closing.csv")));
  }

  std::string spare_options_;
};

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
  write_file({0}, "trades.csv", kTrades);
  write_file({1}, "trades.csv", kOtherTrades);
  ASSERT_NO_FATAL_FAILURE(start_blocked_job());
  remove(get_marker_path());
  for (const int host : {0, 1}) expect_objection(host);
}

TEST_F(IdleHost, ItsBlockedCopyDoesNotHideADifferingOne) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  write_file({0}, "trades.csv", kTrades);
  write_file({1}, "trades.csv", kOtherTrades);
  write_file({0, 1}, "late.csv", kLateTrades);
  wrappers_[1] = PathFault{"block", "pread", "late.csv"}.make_wrapper(get_path(1, "fault"));
  spare_options_ = " --io-timeout 2s";
  ASSERT_NO_FATAL_FAILURE(start_blocked_job("late.csv"));
  remove(get_marker_path());
  expect_objection(0);
  EXPECT_TRUE(remove(get_path(1, "fault")));
}

class SlowIdleHost : public IdleHost {
 protected:
  // The spare's copy of late.csv differs, and it cannot read that until its file `fault` is removed.
  void start_waiting_job(const std::string& duration) {
    write_file({0, 1}, "trades.csv", kTrades);
    write_file({0}, "late.csv", kLateTrades);
    write_file({1}, "late.csv", kOtherTrades);
    wrappers_[1] = PathFault{"block", "pread", "late.csv"}.make_wrapper(get_path(1, "fault"));
    spare_options_ = " --io-timeout 1000s";
    ASSERT_NO_FATAL_FAILURE(start_blocked_job("late.csv --recover-timeout 7s"));
    remove(get_marker_path());
    ASSERT_TRUE(wait_for_message(0, "the job has waited " + duration + " for host "));
  }
};

TEST_F(SlowIdleHost, ItsDifferingCopyFailsTheJobAlsoAfterTheRecoverTimeout) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  ASSERT_NO_FATAL_FAILURE(start_waiting_job("10s"));
  EXPECT_TRUE(remove(get_path(1, "fault")));
  expect_objection(0, "late.csv");
}

TEST_F(SlowIdleHost, TheStatusNamesItAndTheJobContinuesOnceItsCommandHasEnded) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  ASSERT_NO_FATAL_FAILURE(start_waiting_job("5s"));
  const std::string status = run_rankscan("status" + make_client_options()).standard_output;
  EXPECT_THAT(status, testing::ContainsRegex("waiting for  host [0-9]+, which has no ranks"));
  EXPECT_THAT(status, testing::Not(HasSubstr("late rank")));
  kill_host(1);
  const ProcessResult result = wait_for_host(0);
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(IdleHost, ItComparesItsCopyAfterItHasLostItsTemporaryFiles) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  write_file({0}, "trades.csv", kTrades);
  write_file({1}, "trades.csv", kOtherTrades);
  const std::string temporary_directory = get_path(2);
  wrappers_[1] = {"env", "TMPDIR=" + temporary_directory};
  ASSERT_NO_FATAL_FAILURE(start_blocked_job());
  int file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", launchers_[1]->get_pid()))) {
    if (!entry.is_regular_file() || !read_symlink(entry).native().starts_with(temporary_directory)) continue;
    resize_file(entry, 0);
    ++file_count;
  }
  ASSERT_GT(file_count, 0);
  remove(get_marker_path());
  expect_objection(0);
}

TEST_F(IdleHost, AnErrorOfItsAgentDoesNotFailTheJob) {
#ifdef RANKSCAN_HAS_SANITIZERS
  GTEST_SKIP() << "not applicable: a sanitizer needs descriptors of its own";
#endif
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  write_file({0, 1}, "trades.csv", kTrades);
  ASSERT_NO_FATAL_FAILURE(start_blocked_job());
  const std::string agent = std::to_string(list_children(launchers_[1]->get_pid()).at(0));
  ASSERT_EQ(Subprocess({"prlimit", "--pid", agent, "--nofile=3:"}).wait().exit_status, 0);
  remove(get_marker_path());
  const ProcessResult result = wait_for_host(0);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_TRUE(wait_for_message(1, "warning: this host has no ranks, and cannot compare its input"));
}

}  // namespace
}  // namespace rankscan::test
