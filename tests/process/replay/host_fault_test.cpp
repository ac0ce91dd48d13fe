// A fault of one host's disk or helper process should cost only time. See journal/bugs/tests/open-bugs.md.
#include <gtest/gtest-spi.h>

#include <csignal>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

const std::vector<int> kHosts{0, 1, 2};
const std::string kNight = "replay -n 3 --steps 10 --output output --closing closing.csv --trades a.csv b.csv c.csv";
const std::string kCsvNight = kNight + " --export export --export-format csv";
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

  // A warning that names the blocked file or program is due after a sixth of --io-timeout.
  void expect_silent_hang(const std::string& words, const std::string& name) {
    start_job(kHosts, words + " --io-timeout 6s");
    ASSERT_TRUE(wait_for_fault());
    const auto is_reported = [&](int host) { return has_message(host, name); };
    const bool has_warning =
        wait_until([&] { return std::ranges::any_of(kHosts, is_reported); }, std::chrono::seconds(4));
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_warning), "has_warning");
    for (const int host : kHosts) EXPECT_FALSE(exists(get_path(host, "export/_export.json")));
  }
};

TEST_F(KnownIssueHostFault, ABlockedWriteInTheExportIsReported) {
  set_fault(kHosts, {"block", "write", "/export/"});
  expect_silent_hang(kCsvNight, "export/");
}

TEST_F(KnownIssueHostFault, AFullDiskAtTheStartOfTheExportCostsOnlyItsHost) {
  set_fault({1}, {kNoSpace, "write", "/export/"});
  expect_failed_job(kCsvNight, "No space left on device");
}

TEST_F(KnownIssueHostFault, AFullDiskForTheClosingFileCostsOnlyItsHost) {
  set_fault({1}, {kNoSpace, "open", ".rankscan-", "replay-worker"});
  expect_failed_job(kNight, "No space left on device");
}

// The host could still read the file, and send its rows to another.
TEST_F(KnownIssueHostFault, AFullDiskOnTheOnlyHostWithATradeFileCostsOnlyTime) {
  for (const int host : {0, 2}) remove(get_path(host, "b.csv"));
  set_fault({1}, {kNoSpace, "write", "events.tmp/rows/"});
  expect_failed_job(kNight + " --recover-timeout 4s", "No space left on device");
}

class KnownIssueParquetHelper : public KnownIssueHostFault {
 protected:
  void SetUp() override {
    if (!std::filesystem::exists(get_program_path("rankscan-parquet"))) GTEST_SKIP() << "not applicable: no Arrow";
    KnownIssueHostFault::SetUp();
  }
};

TEST_F(KnownIssueParquetHelper, ABlockedOneIsReported) {
  set_fault(kHosts, {"block", "read", "socket:", "rankscan-parquet write"});
  expect_silent_hang(kNight + " --export export", "rankscan-parquet");
}

TEST_F(KnownIssueParquetHelper, TheTaskOfAKilledOneIsRepeated) {
  set_fault(kHosts, {"kill", "read", "socket:", "rankscan-parquet write"});
  expect_failed_job(kNight + " --export export", "rankscan-parquet was ended by signal 9");
}

TEST_F(KnownIssueParquetHelper, ItsReadErrorCostsOnlyItsHost) {
  ASSERT_EQ(run_on_machine("replay -n 1 --trades a.csv --output source").exit_status, 0);
  ASSERT_EQ(run_on_machine("records source --columns symbol,quantity,price --export parquet").exit_status, 0);
  const auto marker = nlohmann::json::parse(read_file(get_path(0, "parquet/_export.json")));
  write_file(kHosts, "trades.parquet", read_file(get_path(0, "parquet") / marker["files"][0]["name"]));
  const std::string words = "replay -n 3 --trades trades.parquet --signed-quantities";
  ASSERT_EQ(run_on_machine(words).exit_status, 0);
  set_fault(kHosts, {std::to_string(EIO), "pread", "trades.parquet", "rankscan-parquet"});
  expect_failed_job(words + " --output output", "Input/output error");
}

}  // namespace
}  // namespace rankscan::test
