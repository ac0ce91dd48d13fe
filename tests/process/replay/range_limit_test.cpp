// Books at the limits of their 128 bits. See journal/books-at-their-range-limits.md.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <fstream>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

class KnownIssueRangeLimit : public testing::Test {
 protected:
  ProcessResult replay_event(const std::string& opening_row, const std::string& event_row) {
    const std::filesystem::path& path = directory_.get_path();
    std::ofstream(path / "opening.csv") << "symbol,position,cash,fees\n" << opening_row << '\n';
    std::ofstream(path / "trades.csv") << "symbol,type,quantity,price\n" << event_row << '\n';
    return run_rankscan("replay -n 2", {"--trades", path / "trades.csv", "--opening", path / "opening.csv", "--closing",
                                        path / "closing.csv"});
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(KnownIssueRangeLimit, ACloseOutWhoseProductOverflowsSucceedsIfTheCashFits) {
  const std::string opening_row = "A,1000000000000000,-10000000000000000000000,0";
  ASSERT_EQ(replay_event(opening_row, "A,close-out,,17000000").exit_status, 0);
  const ProcessResult result = replay_event(opening_row, "A,close-out,,18000000");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, "overflow");
}

TEST_F(KnownIssueRangeLimit, AClosingFileWithTheLeastCashCanBeReplaced) {
  const auto run_job = [this] {
    return replay_event("A,0,-17014118346046923173168.7303715884105727,0", "A,buy,0.00000001,0.00000001");
  };
  ASSERT_EQ(run_job().exit_status, 0);
  const ProcessResult result = run_job();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, "is not a closing file");
}

}  // namespace
}  // namespace rankscan::test
