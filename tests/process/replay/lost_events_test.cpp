// Converted events without an intact copy are converted again, within the job or by its resume.
#include <csignal>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kWarning = "converting the trade files again";

class LostEvents : public HostDirectories {
 protected:
  void SetUp() override {
    if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
    write_file({9}, "trades.csv", make_trades(0));
    ASSERT_EQ(run_on_machine("replay -n 1 --trades trades.csv --closing closing.csv", 9).exit_status, 0);
  }

  static std::string make_words(int rank_count, const std::string& options = "") {
    return fmt::format("replay -n {} --trades trades.csv --output output --closing closing.csv --resume --verify {}",
                       rank_count, options);
  }

  void damage_events(int host) const {
    for (const auto& entry : fs::directory_iterator(get_path(host, "output/events"))) {
      if (entry.path().extension() == ".cells") corrupt_file(entry, static_cast<std::streamoff>(entry.file_size() / 2));
    }
  }

  // The job has then committed its events, and has read none.
  void start_blocked_job(const std::vector<int>& hosts, const std::string& words) {
    set_fault({hosts.back()}, {"block", "open", "/output/manifest.json.", "replay-worker"});
    start_job(hosts, words);
    ASSERT_TRUE(wait_for_fault());
    wrappers_.clear();
  }

  void expect_books(const ProcessResult& result) const {
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_EQ(read_file(get_path(0, "closing.csv")), read_file(get_path(9, "closing.csv")));
  }

  // Only the lost host has a part of the events, and the trade file.
  void wait_for_lost_trade_file() {
    write_file({2}, "trades.csv", make_trades(0));
    start_blocked_job({0, 1, 2}, make_words(6, "--output-copies 1"));
    kill_host(2);
    ASSERT_TRUE(wait_for_message(0, "no reachable host has trades.csv"));
  }
};

TEST_F(LostEvents, AResumeConvertsDamagedOnesAgain) {
  write_file({0}, "trades.csv", make_trades(0));
  ASSERT_EQ(run_on_machine(make_words(1)).exit_status, 0);
  damage_events(0);
  ASSERT_TRUE(remove(get_path(0, "output/part-00000")));
  const ProcessResult result = run_on_machine(make_words(1));
  expect_books(result);
  EXPECT_THAT(result.standard_error, Not(HasSubstr(kWarning))) << "the steps have met the damage";
}

TEST_F(LostEvents, AJobOnOneHostConvertsDamagedOnesAgain) {
  write_file({0}, "trades.csv", make_trades(0));
  start_blocked_job({0}, make_words(3));
  damage_events(0);
  remove(get_marker_path());
  const ProcessResult result = wait_for_job();
  expect_books(result);
  EXPECT_THAT(result.standard_error, HasSubstr(kWarning));
  EXPECT_FALSE(exists(get_path(0, "output/events.tmp")));
}

TEST_F(LostEvents, AJobConvertsThoseAgainThatWereRemovedOnAllHosts) {
  write_file({0, 1, 2}, "trades.csv", make_trades(0));
  start_blocked_job({0, 1, 2}, make_words(6));
  for (const int host : {0, 1, 2}) remove_all(get_path(host, "output/events"));
  remove(get_marker_path());
  const ProcessResult result = wait_for_job();
  expect_books(result);
  EXPECT_THAT(result.standard_error, HasSubstr(kWarning));
}

TEST_F(LostEvents, AJobConvertsThoseAgainThatAreLostWithAllTheirHosts) {
  write_file({0, 1, 2}, "trades.csv", make_trades(0));
  start_blocked_job({0, 1, 2}, make_words(3, "--output-copies 1"));
  kill_host(2);
  const ProcessResult result = wait_for_job();
  expect_books(result);
  EXPECT_THAT(result.standard_error, HasSubstr(kWarning));
}

// That host is the first one, which usually restores the commit record.
TEST_F(LostEvents, AHostWithAFailedDiskParsesItsTradeFileAgain) {
  write_file({1}, "trades.csv", make_trades(0));
  set_fault({1}, {std::to_string(EIO), "open", "/output/manifest.json", "replay-worker"});
  start_job({1, 0, 2}, make_words(6, "--output-copies 1"));
  ASSERT_TRUE(wait_for_fault());
  remove_all(get_path(1, "output/events"));
  const ProcessResult result = wait_for_job();
  expect_books(result);
  EXPECT_THAT(result.standard_error, HasSubstr(kWarning));
}

TEST_F(LostEvents, AJobDoesNotMixThemWithThoseOfAChangedFile) {
  std::string trades = make_trades(0);
  write_file({0}, "trades.csv", trades);
  start_blocked_job({0}, make_words(2));
  damage_events(0);
  trades[trades.size() - 2] ^= 1;
  write_file({0}, "trades.csv", trades);
  remove(get_marker_path());
  const ProcessResult result = wait_for_job();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("the trade files have changed since their conversion"));
  EXPECT_FALSE(exists(get_path(0, "closing.csv")));
}

TEST_F(LostEvents, AHostThatReturnsEndsTheWaitForItsTradeFile) {
  ASSERT_NO_FATAL_FAILURE(wait_for_lost_trade_file());
  remove_all(get_path(2, "output"));
  start_command(2, make_words(6, "--output-copies 1") + make_job_options(3, 2));
  expect_books(wait_for_job());
}

TEST_F(LostEvents, AStopEndsTheWaitForATradeFile) {
  ASSERT_NO_FATAL_FAILURE(wait_for_lost_trade_file());
  const std::string options = fmt::format("--rendezvous {} --key-file {}", make_rendezvous(9100), key_file_);
  EXPECT_EQ(run_on_machine("stop " + options, 9).exit_status, 0);
  const ProcessResult result = wait_for_job();
  EXPECT_EQ(result.exit_status, 128 + SIGTERM) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("continue it with --resume"));
}

}  // namespace
}  // namespace rankscan::test
