// The replay fails with an overflow if and only if the sequential replay does.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <array>
#include <fstream>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

constexpr std::array kLayouts{"-n 1 --steps 1",
                              "-n 4 --cores 1 --steps 1",
                              "-n 4 --cores 2 --steps 1",
                              "-n 7 --flat --max-ports 1 --steps 1",
                              "-n 2 --steps 2 --window 2",
                              "-n 3 --virtual-nodes 3 --steps 2 --commit blocking"};

class ReplayOverflow : public testing::Test {
 protected:
  void write_trades(const std::string& rows) const { std::ofstream(path) << "symbol,side,quantity,price\n" << rows; }

  // `--verify` compares the books and the digest of all records with those of the sequential replay.
  void expect_verified_position(const std::string& position) const {
    for (const char* layout : kLayouts) {
      SCOPED_TRACE(layout);
      const nlohmann::json result = run_replay(layout, {"--trades", path, "--verify"});
      EXPECT_EQ(result["verified"], true);
      EXPECT_EQ(result["books"][0]["position"], position);
    }
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "trades.csv";
};

// The coefficient of two such dividends does not fit 64 bits, but that of all three does.
TEST_F(ReplayOverflow, TheMapOfAPrefixOverflowsButNotThatOfTheTotal) {
  write_trades(
      "A,buy,70,3\nB,buy,2,5\nA,buy,4,3\nB,dividend,,60000000000\n"
      "A,sell,1,3\nB,dividend,,60000000000\nB,dividend,,-60000000000\nA,buy,9,3\n");
  expect_verified_position("82");
}

TEST_F(ReplayOverflow, TheMapOfSplitsOverflowsButNotTheBook) {
  write_trades("A,buy,3,2\nA,split,3000000,\nA,split,2000000,\nA,split,4000000,\nA,buy,5,2\nA,dividend,,0.5\n");
  expect_verified_position("72000000000000000005");
}

// Event 3 overflows the cash and event 4 would undo that. Events 5 and 6 overflow a map, and event 8 a position.
TEST_F(ReplayOverflow, EveryLayoutNamesTheFirstEventThatOverflowsABook) {
  write_trades(
      "B,buy,1,1\nA,buy,9e10,9e10\nA,buy,9e10,9e10\nA,buy,9e10,9e10\nA,sell,9e10,9e10\n"
      "B,split,9000000000,\nB,split,9000000000,\nB,split,9000000000,\nB,split,9000000000,\n");
  for (const char* layout : kLayouts) {
    const ProcessResult result = run_rankscan(fmt::format("replay {}", layout), {"--trades", path});
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, testing::HasSubstr("overflow at event 3 of book A")) << layout;
  }
}

}  // namespace
}  // namespace rankscan::test
