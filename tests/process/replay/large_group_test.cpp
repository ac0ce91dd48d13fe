// A comparison of all pairs in these inputs would take hours, and so exceed the bound on a hang.
#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

using LargeGroup = HostDirectories;
using testing::HasSubstr;

constexpr int kRowCount = 200'000;

TEST_F(LargeGroup, EqualTradesWhoseKeysDifferOnlyInTheirScopeAreAccepted) {
  std::string text = "order,fill,symbol,side,quantity,price\n";
  for (int row = 0; row < kRowCount; ++row) text += fmt::format("O{},1,ACME,buy,100,187.25\n", row);
  write_file({0}, "trades.csv", text);
  write_file({0}, "schema.json", R"({"columns": {"order": "key-scope", "fill": "key"}})");
  const std::string words = "replay -n 2 --json --schema schema.json --trades trades.csv";
  EXPECT_EQ(parse_replay_result(run_on_machine(words))["trade_count"], kRowCount);

  write_file({0}, "late.csv", "order,fill,symbol,side,quantity,price\no-77,01,ACME,buy,100,187.25\n");
  EXPECT_THAT(run_on_machine(words + " late.csv").standard_error,
              HasSubstr("late.csv: line 2: the row equals an earlier one (trades.csv: line 79)"));
}

TEST_F(LargeGroup, DividendsOfOneDayWithDifferentQuantitiesAreAccepted) {
  const std::string header = "date,symbol,side,quantity,price\n";
  std::string text = header;
  for (int row = 0; row < kRowCount; ++row) text += fmt::format("2031-03-14,ACME,dividend,{},0.24\n", row + 1);
  write_file({0}, "trades.csv", header + "2031-03-13,ACME,buy,1,187.25\n");
  write_file({0}, "dividends.csv", text);
  const std::string words = "replay -n 2 --json --trades trades.csv dividends.csv";
  EXPECT_EQ(parse_replay_result(run_on_machine(words))["trade_count"], kRowCount + 1);

  write_file({0}, "late.csv", header + "2031-03-14,ACME,dividend,78,0.24\n");
  EXPECT_THAT(run_on_machine(words + " late.csv").standard_error,
              HasSubstr("late.csv: line 2: the row equals one of an earlier file (dividends.csv: line 79)"));
}

}  // namespace
}  // namespace rankscan::test
