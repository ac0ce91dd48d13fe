// A keyed night under --date, whose events lie on several hosts, is searched for the last trades of its opening books.
#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

class EventCheckOnHosts : public HostDirectories {
 protected:
  static constexpr int kRowCount = 30'000;
  static constexpr int kLastKey = 99;  // Of Monday.

  void SetUp() override {
    write_file({0}, "monday.csv", make_trades(0, kLastKey + 1));
    ASSERT_EQ(run_on_machine("replay -n 1 --trades monday.csv --date 2031-03-17 --closing opening.csv").exit_status, 0);
    write_file({1, 2}, "opening.csv", read_file(get_path(0, "opening.csv")));
  }

  // Inserts Monday's last trades, each of another book, before the given rows. They are in descending order.
  ProcessResult replay_tuesday(const std::vector<int>& repeated_rows) {
    std::string text = make_trades(1000, kRowCount);
    int key = kLastKey;
    for (const int row : repeated_rows) {
      const std::string trade = make_trades(key--, 1);
      const std::size_t offset = row == kRowCount ? text.size() : text.find(fmt::format("T{},", 1000 + row));
      text.insert(offset, trade.substr(trade.find('\n') + 1));
    }
    write_file({0, 1, 2}, "tuesday.csv", text);
    return run_on_hosts({0, 1, 2},
                        "replay -n 6 --steps 5 --trades tuesday.csv --date 2031-03-18 --opening opening.csv --json");
  }
};

TEST_F(EventCheckOnHosts, ANightWithoutAMatchIsNotReadInOrder) {
  const ProcessResult result = replay_tuesday({});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(logs_, HasSubstr("check events"));
  EXPECT_THAT(logs_, testing::Not(HasSubstr("check matches")));
}

// A step has about 6,000 events, and a partition a sixth of them.
TEST_F(EventCheckOnHosts, ARepeatedTradeIsFoundInEachPartition) {
  for (const int row : {0, 7500, 14'500, 21'500, 22'500, kRowCount}) {
    const ProcessResult result = replay_tuesday({row});
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(fmt::format("line {}: the trade has the key", row + 2)));
  }
}

TEST_F(EventCheckOnHosts, TheEarliestRepeatedTradeIsNamedAlthoughItsPartitionIsLater) {
  EXPECT_THAT(replay_tuesday({24'100, 5900}).standard_error, HasSubstr("line 5902: the trade has the key"));
}

}  // namespace
}  // namespace rankscan::test
