// No host gets more ranks than its limits allow.
#include <gtest/gtest-spi.h>

#include "launcher/job_output.hpp"
#include "replay/host_directories.hpp"
#include "replay/job_size.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kSmallJob = "replay -n 6 --cores 1 --generate 1500 --steps 1";

class HostCapacity : public HostDirectories {
 protected:
  void SetUp() override {
#ifdef RANKSCAN_HAS_SANITIZERS
    GTEST_SKIP() << "not applicable: a sanitizer needs descriptors and address space of its own";
#endif
  }

  // Kills host 2 after the last step. The job cannot end before that, because host 2 cannot write its closing file.
  void start_job_and_lose_host(const std::string& words) {
    block_closing_file(get_path(2));
    start_job({0, 1, 2}, words);
    ASSERT_TRUE(wait_until([&] { return exists(get_path(0, "closing.csv")); }));
    kill_host(2);
  }

  // Returns the amount that host 0 names for a takeover in kSmallJob, under a low value of this option of prlimit.
  std::uint64_t find_takeover_amount(const std::string& option) {
    wrappers_[0] = {"prlimit", option + "=1000000000"};
    const std::string timeouts = " --recover-timeout 1ms --start-timeout never";
    const ProcessResult result = run_on_machine(kSmallJob + timeouts + make_job_options(3, 0));
    return std::stoull(find_matches(result.standard_error, R"(3 ranks need (\d+))").at(0));
  }

  // Gives `host` a stand-in for /proc/meminfo, if that is possible.
  bool limit_memory(int host, std::uint64_t byte_count) {
    write_file({host}, "meminfo", fmt::format("MemAvailable: {} kB\n", byte_count / 1024 + 1));
    const std::string setup = fmt::format("mount --bind {} /proc/meminfo", get_path(host, "meminfo").native());
    wrappers_[host] = {"unshare", "--map-root-user", "--mount", "sh", "-c", setup + R"( && exec "$@")", "sh"};
    return can_isolate(setup);
  }

  static std::string make_books(int book_count) {
    std::string trades = "symbol,side,quantity,price\n";
    for (int book = 0; book < book_count; ++book) trades += fmt::format("S{},buy,1,1\n", book);
    return trades;
  }

  // Host 3 replaces host 2, and has memory for no rank. Returns its result.
  ProcessResult replace_host_with_less_memory() {
    write_file({0, 1, 2, 3}, "trades.csv", make_books(4096));
    const std::string words =
        "replay -n 6 --cores 1 --trades trades.csv --output output --closing closing.csv --takeover-after 50s";
    start_job_and_lose_host(words);
    if (HasFatalFailure()) return {};
    start_command(3, words + make_job_options(3, 2));
    return wait_for_host(3);
  }

  void expect_takeover(const std::string& receivers, const std::string& words) {
    ASSERT_NO_FATAL_FAILURE(start_job_and_lose_host(words + " --closing closing.csv"));
    const ProcessResult result = wait_for_host(0);
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("from lost host 2 to " + receivers));
  }
};

// Host 0 has the limit that its launcher requires.
TEST_F(HostCapacity, ATakeoverRespectsTheDescriptorLimitOfEachHost) {
  wrappers_[0] = {"prlimit", "--nofile=82"};
  expect_takeover("host 1", "replay -n 150 --generate 1500 --steps 1");
}

TEST_F(HostCapacity, ATakeoverRespectsTheFileSizeLimitOfEachHost) {
  wrappers_[0] = {"prlimit", fmt::format("--fsize={}", find_takeover_amount("--fsize") - 1)};
  expect_takeover("host 1", kSmallJob);
}

TEST_F(HostCapacity, TheAddressSpaceThatTheLauncherNamesSufficesForATakeover) {
  wrappers_[0] = {"prlimit", fmt::format("--as={}", find_takeover_amount("--as"))};
  expect_takeover("hosts 0-1", kSmallJob);
}

// Only the conversion shows the book count. A stand-in for /proc/meminfo lets host 0 take a quarter of a host's ranks.
TEST_F(HostCapacity, ATakeoverOfTwoHostsRespectsTheMemoryOfEachHost) {
  constexpr int kBookCount = 4096;
  const std::uint64_t byte_count = replay::estimate_memory(kBookCount, {.rank_count = 4, .takeover_rank_count = 1}, 5);
  if (!limit_memory(0, byte_count)) GTEST_SKIP() << "cannot mount in a user namespace";
  const std::string trades = make_books(kBookCount);
  write_file({0, 1, 2, 3, 4}, "trades.csv", trades);
  for (const int host : {1, 3, 4}) block_closing_file(get_path(host));
  start_job({0, 1, 2, 3, 4},
            "replay -n 20 --cores 1 --trades trades.csv --output output --output-copies 3 --closing closing.csv");
  ASSERT_TRUE(wait_until([&] { return exists(get_path(0, "closing.csv")); }));
  kill_host(3);
  kill_host(4);
  const auto count_ranks = [&](int host) {
    int count = 0;
    for (int rank = 0; rank < 20; ++rank) count += find_rank_process(*launchers_[host], rank) != 0 ? 1 : 0;
    return count;
  };
  ASSERT_TRUE(wait_until([&] { return count_ranks(0) + count_ranks(1) + count_ranks(2) == 20; }));
  EXPECT_EQ(count_ranks(0), 5);
  EXPECT_THAT(Subprocess({"cat", get_path(1, "closing.csv")}).wait().standard_output, HasSubstr("S4095,"));
  EXPECT_EQ(wait_for_host(0).exit_status, 0);
}

TEST_F(HostCapacity, AReplacementWithLessMemoryDoesNotFailTheJob) {
  if (!limit_memory(3, 16 << 20)) GTEST_SKIP() << "cannot mount in a user namespace";
  const ProcessResult result = replace_host_with_less_memory();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("warning: 4096 books on 2 ranks"));
  EXPECT_EQ(wait_for_host(0).exit_status, 0);
}

using KnownIssueHostCapacity = HostCapacity;

TEST_F(KnownIssueHostCapacity, AReplacementGetsNoMoreRanksThanItsMemoryAllows) {
  if (!limit_memory(3, 16 << 20)) GTEST_SKIP() << "cannot mount in a user namespace";
  ASSERT_EQ(replace_host_with_less_memory().exit_status, 0);
  const ProcessResult result = wait_for_host(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(result.standard_error, HasSubstr("host 2 to hosts 0-1")), "to hosts 0-1");
}

TEST_F(HostCapacity, ASpareThatCannotMapTheMemoryOfARankGetsNone) {
  const std::string words = std::string(kSmallJob) + " --closing closing.csv";
  block_closing_file(get_path(2));
  start_job({0, 1, 2}, words);
  wrappers_[3] = {"prlimit", "--as=4096000000"};
  start_command(3, words + make_job_options(3, std::nullopt));
  ASSERT_TRUE(wait_for_message(3, "waits as a spare"));
  EXPECT_TRUE(has_message(3, "this host runs at most 0 ranks"));
  ASSERT_TRUE(wait_until([&] { return exists(get_path(0, "closing.csv")); }));
  kill_host(2);
  const ProcessResult result = wait_for_host(0);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("from lost host 2 to hosts 0-1"));
}

TEST_F(HostCapacity, TheJobWaitsForASpareIfNoSurvivorHasRoom) {
  const std::string words = "replay -n 150 --generate 1500 --steps 1 --closing closing.csv";
  wrappers_[0] = wrappers_[1] = {"prlimit", "--nofile=82"};
  ASSERT_NO_FATAL_FAILURE(start_job_and_lose_host(words));
  EXPECT_TRUE(has_message(0, "a lost host may need a spare: 75 ranks need 107 file descriptors"));
  ASSERT_TRUE(wait_for_message(0, "host 2"));
  start_command(3, words + make_job_options(3, std::nullopt));
  const ProcessResult result = wait_for_host(0);
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(HostCapacity, AJobWithoutRoomOrASpareEndsAfterTheRecoverTimeoutAndNamesTheLimits) {
  wrappers_[0] = wrappers_[1] = {"prlimit", "--nofile=82"};
  ASSERT_NO_FATAL_FAILURE(start_job_and_lose_host(
      "replay -n 150 --generate 1500 --steps 1 --closing closing.csv --recover-timeout 8s --start-timeout never"));
  const ProcessResult result = wait_for_host(0);
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("the other hosts' limits leave no room for a takeover"));
}

// Host 1 has 75 ranks after a start without host 2, and its replacement has descriptors for 50.
TEST_F(HostCapacity, AReplacementInheritsOnlyTheRanksThatItsLimitsAllow) {
  const std::string words =
      "replay -n 150 --generate 1500 --steps 1 --closing closing.csv --start-timeout 100ms --takeover-after 50s";
  block_closing_file(get_path(1));
  for (const int host : {0, 1}) start_command(host, words + make_job_options(3, host));
  ASSERT_TRUE(wait_until([&] { return exists(get_path(0, "closing.csv")); }));
  kill_host(1);
  std::filesystem::remove(get_path(1, "closing.csv"));
  wrappers_[1] = {"prlimit", "--nofile=82"};
  start_command(1, words + make_job_options(3, 1));
  const ProcessResult result = wait_for_host(0);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, HasSubstr(" from host 1 to host 0"));
  EXPECT_EQ(wait_for_host(1).exit_status, 0);
}

TEST_F(HostCapacity, ASpareLearnsTheBookCountBeforeItGetsRanks) {
  if (!limit_memory(3, 16 << 20)) GTEST_SKIP() << "cannot mount in a user namespace";
  write_file({0, 1, 2, 3}, "trades.csv", make_books(4096));
  const std::string words = "replay -n 6 --cores 1 --trades trades.csv --output output --closing closing.csv";
  block_closing_file(get_path(2));
  start_job({0, 1, 2}, words);
  start_command(3, words + make_job_options(3, std::nullopt));
  ASSERT_TRUE(wait_for_message(3, "warning: 4096 books on"));
  ASSERT_TRUE(wait_until([&] { return exists(get_path(0, "closing.csv")); }));
  kill_host(2);
  const ProcessResult result = wait_for_host(0);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("from lost host 2 to hosts 0-1"));
}

}  // namespace
}  // namespace rankscan::test
