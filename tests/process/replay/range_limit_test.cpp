// Books at the limits of their 128 bits. See journal/bugs/night/books-at-their-range-limits.md.
#include <gmock/gmock.h>

#include <fstream>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

class RangeLimitTest : public testing::Test {
 protected:
  ProcessResult replay_event(const std::string& opening_row, const std::string& event_row) {
    const std::filesystem::path& path = directory_.get_path();
    std::ofstream(path / "opening.csv") << "symbol,position,cash,fees\n" << opening_row << '\n';
    std::ofstream(path / "trades.csv") << "symbol,type,quantity,price\n" << event_row << '\n';
    return run_rankscan("replay -n 2", {"--trades", path / "trades.csv", "--opening", path / "opening.csv", "--closing",
                                        path / "closing.csv"});
  }

  // Up to its fees.
  std::string read_closing_row() {
    std::string header;
    std::string row;
    std::ifstream(directory_.get_path() / "closing.csv") >> header >> row;
    std::size_t end = 0;
    for (int field = 0; field < 4; ++field) end = row.find(',', end + 1);
    return row.substr(0, end);
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(RangeLimitTest, ACloseOutWhoseProductOverflowsSucceedsIfTheCashFits) {
  const std::string opening_row = "A,1000000000000000,-10000000000000000000000,0";
  ASSERT_EQ(replay_event(opening_row, "A,close-out,,17000000").exit_status, 0);
  const ProcessResult result = replay_event(opening_row, "A,close-out,,18000000");
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_closing_row(), "A,0,8000000000000000000000,0");
}

TEST_F(RangeLimitTest, AnOddPriceWhoseProductOverflowsGivesTheExactBalance) {
  ASSERT_EQ(replay_event("A,1e15,1e22,0", "A,dividend,,-18000000.00000001").exit_status, 0);
  EXPECT_EQ(read_closing_row(), "A,1000000000000000,-8000000000000010000000,0");
  ASSERT_EQ(replay_event("A,1e15,0,-1e22", "A,financing,,18000000.00000001").exit_status, 0);
  EXPECT_EQ(read_closing_row(), "A,1000000000000000,0,8000000000000010000000");
}

TEST_F(RangeLimitTest, ABalanceThatOverflowsFails) {
  for (const char* event_row : {"A,close-out,,28000000", "A,close-out,,36000000", "A,dividend,,-18000000"}) {
    const ProcessResult result = replay_event("A,1e15,-1e22,0", event_row);
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(testing::PrintToString(result), testing::HasSubstr("overflow at event 0"));
  }
}

TEST_F(RangeLimitTest, AClosingFileWithTheLeastCashCanBeReplaced) {
  const auto run_job = [this] {
    return replay_event("A,0,-17014118346046923173168.7303715884105727,0", "A,buy,0.00000001,0.00000001");
  };
  ASSERT_EQ(run_job().exit_status, 0);
  const ProcessResult result = run_job();
  ASSERT_EQ(result.exit_status, 0) << result;
  ASSERT_EQ(replay_event(read_closing_row(), "A,sell,1,1").exit_status, 0);
  EXPECT_THAT(read_closing_row(), testing::StartsWith("A,-0.99999999,-17014118346046923173167.7303715884105728,"));
}

}  // namespace
}  // namespace rankscan::test
