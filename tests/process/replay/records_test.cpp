// The columns and filters of `rankscan records`.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kHeader = "offset,event,book,kind,leg,position,cash,fees,symbol,account\n";
constexpr std::array kRows{"0,0,0,trade,0,1,-10,0,ACME,north\n", "1,1,1,trade,0,2,-20,0,'=1+1,north\n",
                           "2,2,2,trade,0,3,-30,0,ACME,\"'@south, east\"\n", "3,3,0,trade,0,5,-50,0,ACME,north\n"};

class RecordsCommand : public testing::Test {
 protected:
  void SetUp() override {
    const std::filesystem::path trades_path = directory.get_path() / "trades.csv";
    std::ofstream(trades_path) << "symbol,side,quantity,price,account\nACME,buy,1,10,north\n=1+1,buy,2,10,north\n"
                                  "ACME,buy,3,10,\"@south, east\"\nACME,buy,4,10,north\n";
    run_replay("-n 2 --account-column account", {"--trades", trades_path, "--output", output_directory});
  }

  void expect_rows(const std::string& options, std::initializer_list<std::size_t> offsets) const {
    std::string expected = kHeader;
    for (const std::size_t offset : offsets) expected += kRows.at(offset);
    EXPECT_EQ(run_rankscan("records" + options, {output_directory}).standard_output, expected) << options;
  }

  TemporaryDirectory directory;
  std::filesystem::path output_directory = directory.get_path() / "output";
};

TEST_F(RecordsCommand, PrintsSymbolsAndAccountsAsSpreadsheetText) { expect_rows("", {0, 1, 2, 3}); }

TEST_F(RecordsCommand, FiltersBySymbolIndexAndAccount) {
  expect_rows(" --book ACME", {0, 2, 3});
  expect_rows(" --book 2 --book =1+1", {1, 2});
  expect_rows(" --book ACME --account north", {0, 3});
  expect_rows(" --book ACME --offset 1 --count 1", {2});
  expect_rows(" --offset 9", {});
  EXPECT_EQ(run_rankscan("records --binary --book 0", {output_directory}).standard_output.size(), 2 * 64);
}

TEST_F(RecordsCommand, ConfirmsOnlyACompleteRun) {
  EXPECT_EQ(run_rankscan("records --check --expect-complete", {output_directory}).exit_status, 0);
  const std::filesystem::path stopped_directory = directory.get_path() / "stopped";
  Subprocess replay(make_rankscan_command("replay -n 2 --generate 1000 --steps 16000000 --window 1",
                                          {"--checkpoint-interval", "20ms", "--output", stopped_directory}));
  wait_for_next_checkpoint(stopped_directory);
  ::kill(replay.get_pid(), SIGTERM);
  ASSERT_EQ(replay.wait().exit_status, 128 + SIGTERM);
  const ProcessResult partial = run_rankscan("records --check --partial", {stopped_directory});
  EXPECT_EQ(partial.exit_status, 0) << partial;
  EXPECT_THAT(partial.standard_error, HasSubstr("the run is unfinished"));
  const ProcessResult result = run_rankscan("records", {stopped_directory});
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_EQ(result.standard_output, "");
  EXPECT_THAT(result.standard_error, testing::AllOf(HasSubstr("the run is unfinished"), HasSubstr("--partial")));
}

TEST_F(RecordsCommand, RefusesAnUnknownBookOrAccount) {
  for (const char* option : {"--book", "--account"}) {
    const ProcessResult result = run_rankscan("records", {output_directory, option, "3"});
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, HasSubstr(std::string(option) + " '3' is"));
  }
}

TEST_F(RecordsCommand, RefusesDirectoriesOfDifferentRuns) {
  run_replay("-n 2 --generate 4", {"--output", directory.get_path() / "other"});
  const ProcessResult result = run_rankscan("records", {output_directory, directory.get_path() / "other"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("other belongs to another run"));
}

}  // namespace
}  // namespace rankscan::test
