// A fault of one host's disk before the export costs only time.
#include <gmock/gmock.h>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

const std::vector<int> kHosts{0, 1, 2};
const std::string kNight = "replay -n 3 --steps 10 --output output --closing closing.csv --trades a.csv b.csv c.csv";

// All hosts have all trade files.
class ConversionFault : public HostDirectories {
 protected:
  void SetUp() override {
    if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
    for (const int file : {0, 1, 2})
      write_file(kHosts, fmt::format("{:c}.csv", 'a' + file), make_trades(file * 10'000));
  }

  // All launchers exit while the fault lasts. Returns their standard error.
  std::string expect_right_books(const std::string& options = "") {
    const ProcessResult result = run_on_hosts(kHosts, kNight + options);
    EXPECT_TRUE(exists(get_marker_path())) << result;
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_FALSE(result.has_timed_out) << result;
    write_file({3}, "a.csv", make_trades(0));
    write_file({3}, "b.csv", make_trades(10'000));
    write_file({3}, "c.csv", make_trades(20'000));
    EXPECT_EQ(run_on_machine("replay -n 1 --closing closing.csv --trades a.csv b.csv c.csv", 3).exit_status, 0);
    const auto has_books = [&](int host) {
      return exists(get_path(host, "closing.csv")) &&
             read_file(get_path(host, "closing.csv")) == read_file(get_path(3, "closing.csv"));
    };
    EXPECT_GE(std::ranges::count_if(kHosts, has_books), 2) << result;
    return result.standard_error;
  }
};

TEST_F(ConversionFault, ABlockedWriteEvictsItsHost) {
  set_fault(kHosts, {"block", "write", "events.tmp/rows/"});
  EXPECT_THAT(expect_right_books(" --io-timeout 6s"),
              testing::ContainsRegex("has waited .* s to write .*events.tmp/rows"));
}

TEST_F(ConversionFault, ABlockedWriteFailsAJobOfOneHost) {
  set_fault({0}, {"block", "write", "events.tmp/rows/"});
  const ProcessResult result = run_on_machine(kNight + " --io-timeout 2s");
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("which exceeds the I/O timeout"));
}

TEST_F(ConversionFault, AFullDiskAtTheStartOfADataSetCostsOnlyTheFirstHost) {
  set_fault({0}, {std::to_string(ENOSPC), "mkdir", "events.tmp/stage-"});
  EXPECT_THAT(expect_right_books(), HasSubstr("No space left on device"));
}

TEST_F(ConversionFault, ABlockedOperationBetweenStagesEvictsItsHost) {
  set_fault({0}, {"block", "mkdir", "events.tmp"});
  EXPECT_THAT(expect_right_books(" --io-timeout 3s"), HasSubstr("events.tmp, which exceeds the I/O timeout"));
}

// The ranks open it outside any stage, and no call would time out.
TEST_F(ConversionFault, ABlockedBinaryTradeFileEvictsItsHost) {
  ASSERT_EQ(run_on_machine("convert a.csv a.bin").exit_status, 0);
  write_file({1, 2}, "a.bin", read_file(get_path(0, "a.bin")));
  set_fault({1}, {"block", "open", "a.bin", "replay-worker"});
  const ProcessResult result = run_on_hosts(kHosts, "replay -n 3 --trades a.bin --io-timeout 3s --timeout 600s");
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("a.bin, which exceeds the I/O timeout"));
}

// The ranks read the list of trade files from an unnamed file of their launcher, outside any stage.
TEST_F(ConversionFault, AnErrorBetweenTwoStagesCostsOnlyItsHost) {
  set_fault({1}, {std::to_string(EIO), "pread", "(deleted)", "replay-worker"});
  EXPECT_THAT(expect_right_books(), HasSubstr("Input/output error"));
}

TEST_F(ConversionFault, TheOnlyHostWithATradeFileParsesItDespiteAFullDisk) {
  for (const int host : {0, 2}) remove(get_path(host, "b.csv"));
  set_fault({1}, {std::to_string(ENOSPC), "write", "/output/"});
  EXPECT_THAT(expect_right_books(), HasSubstr("No space left on device"));
}

TEST_F(ConversionFault, TheOnlyHostWithATradeFileParsesItDespiteABlockedDisk) {
  for (const int host : {0, 2}) remove(get_path(host, "b.csv"));
  set_fault({1}, {"block", "open", "output/events", "replay-worker"});
  EXPECT_THAT(expect_right_books(" --io-timeout 3s --resume"), HasSubstr("which exceeds the I/O timeout"));
}

// A job of one host cannot move the work, so it shows which error the rank has raised.
TEST_F(ConversionFault, OneForbiddenLookUpIsNoChangeOfATradeFile) {
  for (int index = 0; index < 8; ++index) {
    remove(get_marker_path());
    set_fault({0}, {fmt::format("{}@{}", EACCES, index), "stat", "a.csv", "replay-worker"});
    const ProcessResult result = run_on_machine("replay -n 1 --trades a.csv");
    ASSERT_TRUE(exists(get_marker_path())) << result;
    if (result.exit_status == 0) continue;
    EXPECT_THAT(result.standard_error, HasSubstr("Permission denied")) << "index " << index;
  }
}

TEST_F(ConversionFault, TheOtherHostsRecomputeTheTemporaryCellsOfAFailedDisk) {
  set_fault(kHosts, {std::to_string(EIO), "pread", "events.tmp/stage-"});
  EXPECT_THAT(expect_right_books(), HasSubstr("Input/output error"));
}

TEST_F(ConversionFault, AHostThatCannotReadAnyCellsIsEvicted) {
  set_fault(kHosts, {std::to_string(EIO), "pread", ".cells"});
  EXPECT_THAT(expect_right_books(), HasSubstr("Input/output error"));
}

}  // namespace
}  // namespace rankscan::test
