// Files whose four columns alone would give wrong books are refused, and the option in the message settles them.
#include <fmt/format.h>

#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::SizeIs;

const std::string kHeader = "symbol,side,quantity,price\n";

std::string make_timed_file(const std::vector<std::string>& times, const std::string& columns = "time") {
  std::string text = columns + "," + kHeader;
  for (const std::string& time : times) {
    text += time + ",A,buy,1,2\n";
  }
  return text;
}

TEST(AmbiguityTest, AMarketColumnIsTheSymbolOnlyIfNoOtherColumnCouldBe) {
  const std::string rows = "NYSE,XY,Buy,2031-01-06,3,7\nNYSE,ZW,Buy,2031-01-07,4,8\n";
  const std::string text = "Market,Code,Type,Date,Quantity,Price\n" + rows;
  expect_error(text, R"(both "Market" and "Code" could be the symbol; select one with --symbol-column)");
  expect_error("Market,Wertpapier,Type,Date,Quantity,Price\n" + rows, R"(both "Market" and "Wertpapier")");
  EXPECT_THAT(convert_texts({text}, {.symbol_column = "Code"}).book_names, ElementsAre("XY", "ZW"));
  EXPECT_THAT(convert_texts({"Market,Type,Date,Qty,Price,Note\nXY-USD,Buy,Jan 6 2031,3,7,late\n"}).book_names,
              ElementsAre("XY-USD"));
}

TEST(AmbiguityTest, AnAmountColumnIsTheQuantityOnlyIfItIsNotTheNotional) {
  const std::string text = "Pair,Side,Price,Executed,Amount\nXY,BUY,20,3,60\n";
  expect_error(text, R"(both "Amount" and "Executed" could be the quantity; select one with --quantity-column)");
  expect_error("Pair,Side,Price,Anzahl,Amount\nXY,BUY,20,3,61.5\n", "the first is about the second times the price");
  EXPECT_THAT(convert_text(text, {.quantity_column = "Executed"}), ElementsAre(make_trade(3, 20)));
  EXPECT_THAT(convert_text("Pair,Side,Price,Amount,Total,Fee\nXY,BUY,20,3,60,1\n"), ElementsAre(make_trade(3, 20)));
  EXPECT_THAT(convert_text("Pair,Side,Price,Amount,Total\nXY,BUY,1,300,300\n"), ElementsAre(make_trade(300, 1)));
}

TEST(AmbiguityTest, OrderedAndExecutedValuesNeedAChoice) {
  const std::string text = "Symbol,Side,Quantity,Filled Qty,Price,Avg Price\nA,buy,9,3,21,20\n";
  expect_error(text, R"(both "Quantity" and "Filled Qty")");
  expect_error(text, R"(both "Price" and "Avg Price")", {.quantity_column = "filled qty"});
  EXPECT_THAT(convert_text(text, {.quantity_column = "4", .price_column = "Avg Price"}),
              ElementsAre(make_trade(3, 20)));
  expect_error("Symbol,Side,Qty,Share price,Rate\nA,buy,3,20,1.1\n", R"(both "Rate" and "Share price")");
}

TEST(AmbiguityTest, NewestFirstIsRefusedAndReversedOnRequest) {
  const std::string header = "date," + kHeader;
  const std::string reversed = header + "2031-03-09,B,buy,1,1\n2031-03-08,A,split,2,\n2031-03-07,A,buy,5,9\n";
  expect_error(reversed,
               R"(line 4: column "date" is earlier than in line 3 of the same book; pass --row-order reverse)");
  const std::string sorted = header + "2031-03-07,A,buy,5,9\n2031-03-08,A,split,2,\n2031-03-09,B,buy,1,1\n";
  const ConvertedInput result = convert_texts({reversed}, {.row_order = RowOrder::kReverse});
  EXPECT_EQ(result.events, convert_text(sorted));
  EXPECT_THAT(result.book_names, ElementsAre("A", "B"));
  EXPECT_EQ(convert_text(reversed, {.row_order = RowOrder::kFile}).back(), make_trade(5, 9, 1));
  expect_error(sorted, "is later than in line 2", {.row_order = RowOrder::kReverse});
}

TEST(AmbiguityTest, ComparesEverySpellingOfATime) {
  for (const auto& [earlier, later] :
       std::vector<std::pair<std::string, std::string>>{{"2030-12-31", "2031-01-01"},
                                                        {"2031-01-01T09:00:00.25Z", "2031-01-01T09:00:00.3Z"},
                                                        {"2031-01-01T10:30:00+02:00", "2031-01-01T04:00:00-0500"},
                                                        {"2031/9/30 9:05", "2031/10/1 8:00"},
                                                        {"12/31/2030", "1/2/2031"},
                                                        {"31/01/31", "01/02/31"},
                                                        {"02.01.2031", "01.02.2031"},
                                                        {"02.01.2031 09.59.00", "02.01.2031 10.00.00"},
                                                        {"1/15/2031 12:10 AM", "1/15/2031 11:00 am"},
                                                        {"1/15/2031 11:00 AM", "1/15/2031 1:00 PM"},
                                                        {"28-Feb-31", "1-Apr-31"},
                                                        {"\"March 30, 2031\"", "\"April 2nd, 2031\""},
                                                        {"Fri Jan 31 23:00:00 2031", "Sat Feb 1 01:00:00 2031"},
                                                        {"20310131", "20310201"},
                                                        {"20310131;095900", "20310131-10:00:00.000"},
                                                        {"999999999", "1925000000"},
                                                        {"1925000000123", "1925000000124"},
                                                        {"47849.5", "47850"},
                                                        {"9:59:59", "10:00:00"}}) {
    EXPECT_THAT(convert_text(make_timed_file({earlier, earlier, later})), SizeIs(3)) << earlier;
    expect_error(make_timed_file({later, earlier}), "is earlier than in line 2");
  }
  expect_error(make_timed_file({"3. Okt 2031"}), "not a known form of a date or time");
  EXPECT_THAT(convert_text(make_timed_file({"3. Okt 2031"}), {.row_order = RowOrder::kFile}), SizeIs(1));
}

TEST(AmbiguityTest, CombinesADateColumnWithATimeColumn) {
  EXPECT_THAT(convert_text(make_timed_file({"2031-01-01,16:00", "2031-01-02,09:00"}, "Date,Time")), SizeIs(2));
  EXPECT_THAT(convert_text(make_timed_file({"20310101,160000", "20310102,90000"}, "Date,Time")), SizeIs(2));
  expect_error(make_timed_file({"20310101,160000", "20310101,90000"}, "Date,Time"), R"("Date" with "Time" is earlier)");
  expect_error(make_timed_file({"2", "1"}, "Seq"), R"("Seq" is earlier)", {.time_column = "Seq"});
}

TEST(AmbiguityTest, AcceptsEveryOrderThatLeavesEachBookAscending) {
  EXPECT_THAT(convert_text("date," + kHeader + "2031-01-02,A,buy,1,1\n2031-01-01,B,buy,1,1\n"), SizeIs(2));
  EXPECT_THAT(convert_text(make_timed_file({"2031-01-02 10:00", "2031-01-02", ""})), SizeIs(3));
  EXPECT_THAT(convert_text(make_timed_file({"2031-01-09", "2031-01-02"}, "Settlement date")), SizeIs(2));
}

TEST(AmbiguityTest, DatesWhoseDirectionDependsOnTheirReadingNeedAnOption) {
  expect_error(make_timed_file({"02/01/2031", "01/02/2031"}), "if dates have the month first");
  EXPECT_THAT(convert_text(make_timed_file({"02/01/2031", "01/02/2031", "13/02/2031"})), SizeIs(3));
  EXPECT_THAT(convert_text(make_timed_file({"01/02/2031", "01/05/2031", "02/03/2031"})), SizeIs(3));
  expect_error(make_timed_file({"02/01/2031", "01/02/2031", "01/13/2031"}), "line 3: column");
}

TEST(AmbiguityTest, AnOrderLogNeedsAFilter) {
  const std::string text =
      "Side,Symbol,Price,Volume,Status,Update Type\nBuy,A,20,3,Active,New\nBuy,A,20,3,Inactive,Fil\n";
  expect_error(text, R"(line 2: column "Status" is "Active")");
  expect_error(text, R"(--where "Status=VALUE" or --where "Update Type=VALUE")");
  EXPECT_THAT(convert_text(text, {.filters = {{"Update Type", "fil"}}}), ElementsAre(make_trade(3, 20)));
  expect_error(text, "leave none of the 2 rows", {.filters = {{"Update Type", "Filled"}}});
  const std::string orders = "status," + kHeader + "Filled,A,buy,3,20\nCancelled,A,buy,1,1\n";
  const CsvOptions options{.filters = {{"status", "cancelled", true}}};
  EXPECT_THAT(convert_text(orders, options), ElementsAre(make_trade(3, 20)));
  expect_error(orders + "Partially filled,A,buy,1,1\n", "line 4: column", options);
}

TEST(AmbiguityTest, TwoAccountsAreSeparatedOrNettedOnlyOnRequest) {
  const std::string text = "Account No," + kHeader + "7,A,buy,3,20\n8,A,sell,3,20\n";
  expect_error(text, R"(line 3: column "Account No" is "8", but "7" in an earlier row of symbol "A")");
  expect_error(text, R"(--account-column "Account No")");
  EXPECT_THAT(convert_text(text, {.account_column = "Account No"}),
              ElementsAre(make_trade(3, 20, 0), make_trade(-3, 20, 1)));
  EXPECT_THAT(convert_text(text, {.ignored_columns = {"account no"}}),
              ElementsAre(make_trade(3, 20), make_trade(-3, 20)));
  expect_error(text + ",A,split,2,\n", "every row needs an account", {.account_column = "Account No"});
}

TEST(AmbiguityTest, RefusesTwoCurrenciesInABookAndAContractMultiplier) {
  const std::string text = "Currency," + kHeader + "USD,A,buy,3,20\nEUR,B,buy,3,20\n";
  EXPECT_THAT(convert_text(text), SizeIs(2));
  expect_error(text + "EUR,A,sell,1,19\n", R"(a book has one currency, so select one with --where "Currency=USD")");
  expect_error("Currency (Price)," + kHeader + "GBP,A,buy,1,2\nGBX,A,buy,1,200\n", "a book has one currency");
  expect_error("Multiplier," + kHeader + "1,A,buy,3,20\n100,B,buy,3,2\n", R"(line 3: column "Multiplier" is "100")");
}

TEST(AmbiguityTest, SymbolsThatLookAlikeAreTwoBooksOnlyOnRequest) {
  for (const auto& [first, second] : std::vector<std::pair<std::string, std::string>>{
           {"BÄCKER", "BäCKER"}, {"BP", "ＢＰ"}, {"BP", "BP."}, {"0700", "700"}}) {
    const std::string text = fmt::format("{}{},buy,1,1\n{},buy,1,1\n", kHeader, first, second);
    expect_error(text, "spell both alike for one book, or pass --symbol-case distinct");
    expect_error(text, "spell both alike", {.symbol_case = SymbolCase::kUpper});
    EXPECT_THAT(convert_texts({text}, {.symbol_case = SymbolCase::kDistinct}).book_names, ElementsAre(first, second));
  }
}

TEST(AmbiguityTest, ComposedAndDecomposedAccentsGiveOneBook) {
  EXPECT_THAT(convert_texts({kHeader + "Bäcker,buy,1,1\nBa\u0308cker,buy,1,1\n"}).book_names, ElementsAre("Bäcker"));
}

TEST(AmbiguityTest, NoMessageAdvisesToDropAValue) {
  expect_error(kHeader + "A,close-out,4,20\n", "write a given quantity as a buy or sell");
  expect_error(kHeader + "A,financing,1,5\n", "it charges the price for each unit of the whole position");
  expect_error(kHeader + "A,fee-settlement,,5\n", "it pays all accrued fees");
  expect_error(kHeader + "A,split,30,25\n", "its quantity is the ratio");
  expect_error(kHeader + "A,dividend,2,0\n", "the dividend has no price");
  expect_error("Amount," + kHeader + "5.00,A,dividend,0,0\n", "write a total payment as the price with quantity 1");
}

TEST(AmbiguityTest, ReportsTheColumnsThatItTook) {
  const std::string text = "Trade Date,Ticker,B/S,Qty,Px,Desk,Note\n2031-01-01,A,B,1,2,x,\n2031-01-01,A,B,1,2,y,\n";
  EXPECT_THAT(convert_texts({text}, {.filters = {{"Desk", "x"}}}).notices,
              ElementsAre(EndsWith(R"(: symbol = "Ticker", side = "B/S", quantity = "Qty", price = "Px", )"
                                   R"(date = "Trade Date", filter = "Desk"; not used: "Note")"),
                          EndsWith("rows skipped by the filters: 1")));
}

// These files have several chunks, so other threads parse the row that breaks the rule.
TEST(AmbiguityTest, ChecksHoldAcrossChunks) {
  constexpr int kRowCount = 100'000;
  std::string text = "time,account," + kHeader;
  for (int row = 0; row < kRowCount; ++row) {
    text += fmt::format("{},first account,A,{},-1,$2\n", 1'925'000'000 + row, row % 10 == 0 ? "journal" : "sell");
  }
  const CsvOptions options{.filters = {{"side", "journal", true}}};
  const ConvertedInput result = convert_texts({text}, options);
  EXPECT_THAT(result.events, SizeIs(90'000));
  EXPECT_THAT(result.notices.back(), EndsWith(": 10000"));
  expect_error(text + "1925000000,first account,A,sell,-1,$2\n",
               R"(line 100002: column "time" is earlier than in line 100001)", options);
  for (const char* row : {"second account,A,sell,-1,$2", "first account,A,sell,1,$2", "first account,A,sell,-1,€2",
                          "first account,A,sell,-1,$2,"}) {
    expect_error(fmt::format("{}1926000000,{}\n", text, row), "line 100002: ", options);
  }
}

}  // namespace
}  // namespace rankscan::replay
