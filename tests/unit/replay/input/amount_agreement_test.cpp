// The sign and the size of an amount must agree with the event of its row.
#include <fmt/format.h>

#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::SizeIs;

const std::string kHeader = "symbol,side,quantity,price,Net amount\n";
const std::string kTrades = kHeader + "A,buy,100,10,-1000\nA,sell,10,10,100\n";

TEST(AmountSignTest, AReversalOrAPaidDividendIsRefused) {
  for (const std::string& text :
       {kTrades + "A,buy,100,10,1000\n", kTrades + "A,sell,1,10,(10.00)\n", kTrades + "A,dividend,100,0.24,-24.00\n",
        kTrades + "A,dividend,,0.24,24.00\nA,dividend,,0.24,-24.00\n", kTrades + "A,dividend,-100,0.24,24.00\n",
        kHeader + "A,sell,100,10,1000\nA,dividend,100,0.24,-24.00\n", kHeader + "A,dividend,,0.24,24.00 DR\n",
        kHeader + "A,buy,100,10,-1000\nA,sell,10,10,-100\n",
        std::string("symbol,side,quantity,price,Debit,Credit\nA,buy,100,10,1000,\nA,buy,100,10,,1000\n")}) {
    expect_error(text, fmt::format("line {}: column", std::ranges::count(text, '\n')));
    expect_error(text, "whose sign does not fit");
  }
}

TEST(AmountSignTest, EachConsistentConventionIsRead) {
  for (const auto& [purchase, sale, dividend] :
       std::vector<std::array<const char*, 3>>{{"-", "", ""}, {"", "", ""}, {"", "-", ""}, {"", "-", "-"}}) {
    const std::string rows =
        fmt::format("A,buy,100,10,{}1000\nA,sell,10,10,{}100\nA,dividend,90,1,{}90\n", purchase, sale, dividend);
    EXPECT_THAT(convert_text(fmt::format("{0}{1}{1}", kHeader, rows)), SizeIs(6)) << rows;
  }
  // The last two are the advised forms. Charges exceed the proceeds of the first.
  for (const char* row :
       {"A,sell,1,2,-2.95\n", "A,buy,1,-5,5\n", "A,dividend,-100,0.24,-24\n", "A,dividend,1,-24,-24\n"}) {
    EXPECT_THAT(convert_text(kTrades + row), SizeIs(3)) << row;
  }
  EXPECT_THAT(convert_text("symbol,side,quantity,price,Debit,Credit\nA,buy,9,10,90,\nA,sell,9,10,,90\n"), SizeIs(2));
  EXPECT_THAT(convert_text("symbol,side,quantity,price,Gross,Withheld amount\nA,dividend,,0.24,24,-3.6\n"), SizeIs(1));
}

TEST(AmountSignTest, TheSignOfATinyAmountCountsUnlessFeesExplainIt) {
  expect_error(kHeader + "A,sell,1,0.02,0.02\nA,sell,1,0.02,-0.02\n", "whose sign does not fit");
  EXPECT_THAT(convert_text("Fee," + kHeader + "1,A,buy,100,10,-1001\n-0.3,A,buy,100,0.001,0.2\n"), SizeIs(2));
}

TEST(AmountSignTest, TheFinancingOfOneBookHasOneSign) {
  const std::string text = kHeader + "A,financing,,0.1,-10\n";
  expect_error(text + "A,financing,,0.1,10\n", "does not fit the earlier financing");
  EXPECT_THAT(convert_text(text + "A,financing,,-0.1,10\nB,financing,,0.1,10\n"), SizeIs(3));
}

// The rows fill several chunks, which are parsed in parallel.
TEST(AmountSignTest, AConventionHoldsForTheWholeFile) {
  std::string text = kHeader;
  for (int row = 0; row < 240'000; ++row) {
    text += row == 80'000 ? "A,sell,100,10,1000\n" : "A,buy,100,10,-1000\n";
  }
  expect_error(text + "A,sell,100,10,-1000\n", "line 240002: column");
}

TEST(AmountSizeTest, ASoleSmallAmountIsNoCharge) {
  expect_error(kHeader + "A,dividend,137,32.88,32.88\n", "as the price, with quantity 1");
  expect_error(kHeader + "A,dividend,137,24,24.21\n", "as the price, with quantity 1");
  expect_error(kHeader + "A,buy,100000,98.5,-104400\n", "multiply the prices by the contract multiplier");
  expect_error(kHeader + "A,buy,137,1370,-1370\n", "if the price is a total");
  EXPECT_THAT(convert_text("symbol,side,quantity,price,Stamp amount\nA,buy,137,100,41.3\n"), SizeIs(1));
}

TEST(AmountSizeTest, AnEventWithoutAPaymentHasNoAmountButItsFees) {
  expect_error(kHeader + "A,buy,137,0,-1370\n", "quantity times price is 0");
  expect_error(kHeader + "A,buy,0,10,-1370\n", "quantity times price is 0");
  expect_error(kHeader + "A,close-out,,0,1370\n", "does not confirm");
  EXPECT_THAT(convert_text("Fee," + kHeader + "15,A,buy,137,0,-15\n,A,buy,137,0,0.00\n"), SizeIs(2));
}

TEST(AmountSignTest, AnAmountThatIsBothADebitAndACreditHasNoSign) {
  const std::string text = "symbol,side,quantity,price,Debit,Credit\nA,buy,100,5,500,500\nA,sell,50,5,250,250\n";
  EXPECT_THAT(convert_text(text), SizeIs(2));
  expect_error(text + "A,buy,100,5,500,0\nA,buy,100,5,0,500\n", "line 5: column");
}

TEST(AmountSignTest, AllDebitsHaveOneWrittenSign) {
  const std::string header = "symbol,side,quantity,price,Debit,Credit\n";
  for (const char* rows : {"A,buy,100,10,1000,\nA,buy,100,10,-1000,\n", "A,buy,100,10,(1000),\nA,buy,100,10,1000,\n",
                           "A,sell,100,10,1000,1000\nA,sell,100,10,-1000,-1000\n"}) {
    expect_error(header + rows, "line 3: column \"Debit\"");
  }
  EXPECT_THAT(convert_text(header + "A,buy,100,10,-1000,\nA,sell,50,10,,500\nA,buy,9,10,-90,0\n"), SizeIs(3));
}

TEST(AmountSignTest, FilesWithOneHeaderHaveOneConvention) {
  expect_sequence_error({kTrades, kHeader + "A,buy,100,10,1000\n"}, "whose sign does not fit");
  EXPECT_THAT(
      convert_texts({kTrades, kHeader + "A,buy,7,10,-70\n", "symbol,side,quantity,price,Total\nA,buy,9,10,90\n"})
          .events,
      SizeIs(4));
}

TEST(AmountSignTest, FilesWithOneHeaderWriteTheirDebitsWithOneSign) {
  const std::string header = "symbol,side,quantity,price,Debit,Credit\n";
  const std::string first = header + "A,buy,100,10,1000,\n";
  expect_sequence_error({first, header + "A,buy,9,10,-90,\n"}, "whose sign does not fit");
  EXPECT_THAT(convert_texts({first, header + "A,buy,9,10,90,\n"}).events, SizeIs(2));
}

}  // namespace
}  // namespace rankscan::replay
