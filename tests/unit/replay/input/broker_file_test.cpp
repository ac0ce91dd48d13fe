// The conventions of brokers' and exchanges' files.
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::ElementsAre;

const std::string kHeader = "symbol,side,quantity,price\n";
const std::vector<Event> kExpectedTrades{make_trade(7, 30), make_trade(-2, 1200)};

TEST(BrokerFileTest, SalesMayAllBeNegative) {
  const std::string text = kHeader + "A,BUY,7,30\nA,SELL,-2,1200\n";
  EXPECT_EQ(convert_text(text), kExpectedTrades);
  expect_error(text + "A,SELL,2,1200\n", R"(line 4: quantity "2" has another sign than earlier sales)");
  expect_error(text + "A,BUY,-7,30\n", "a purchase or its reversal");
}

TEST(BrokerFileTest, TheSignIsTheSideOnlyIfTheFileShowsIt) {
  EXPECT_EQ(convert_text("Symbol,Quantity,Price\nA,7,30\nA,-2,1200\n"), kExpectedTrades);
  const std::string unsigned_text = "Symbol,K/V,Quantity,Price\nA,K,7,30\n";
  expect_error(unsigned_text, "no quantity is negative; select the side with --side-column");
  EXPECT_THAT(convert_text(unsigned_text, {.has_signed_quantities = true}), ElementsAre(make_trade(7, 30)));
  expect_error("Symbol,Activity,Quantity,Price\nA,Split,2,0\nA,Sell,-2,1200\n", R"(pass --side-column "Activity")");
  expect_error("Symbol,Quantity,Price\nA,-2,1200\nTotal,-2,1200\n", "looks like a row of totals");
  expect_error("A,-2,1200\nSymbol,Quantity,Price\nZ,-1,1\n", "precedes the header");
}

TEST(BrokerFileTest, PricesMayHaveOneCurrencySign) {
  EXPECT_EQ(convert_text(kHeader + "A,buy,7,$30.00\nA,sell,2,\"$1,200.00\"\n"), kExpectedTrades);
  EXPECT_EQ(convert_text("symbol;side;qty;price\nA;buy;7;30,00 €\nA;sell;2;1.200,00\u00A0€\n"), kExpectedTrades);
  EXPECT_THAT(convert_text(kHeader + "A,buy,1,-$3\nA,buy,1,$-3\n"), ElementsAre(make_trade(1, -3), make_trade(1, -3)));
  expect_error(kHeader + "A,buy,7,$30\nA,sell,2,£30\n", "is not in $, as earlier values are");
  expect_error(kHeader + "A,buy,$210,30\n", R"(quantity "$210" is not a decimal number)");
  expect_error(kHeader + "A,buy,1,-$-3\n", "is not a decimal number");
}

TEST(BrokerFileTest, ReadsEverySpellingOfANegativeNumber) {
  for (const char* row : {"A,−2,−1200.0", "A,(2),\"($1,200.00)\"", "A,2-,$(1200)", "A,2.0-,1200-"}) {
    EXPECT_THAT(convert_text(std::string("symbol,qty,price\n") + row), ElementsAre(make_trade(-2, -1200))) << row;
  }
  for (const char* price : {"30.-", "(-30)", "-30-", "()", "(30"}) {
    expect_error(kHeader + "A,buy,1," + price, "is not a decimal number");
  }
}

TEST(BrokerFileTest, ASideMayNameTheOrderType) {
  EXPECT_EQ(convert_text(kHeader + "A,Stop limit buy,7,30\nA,MARKET_SELL,2,1200\n"), kExpectedTrades);
  EXPECT_EQ(convert_text(kHeader + "A,BUY - MARKET,7,30\nA,SELL - MARKET,2,1200\n"), kExpectedTrades);
  expect_error(kHeader + "A,Cancel buy,7,30\n", R"(side "Cancel buy")");
  expect_error(kHeader + "A,Limits,7,30\n", R"(side "Limits")");
}

TEST(BrokerFileTest, AllRowsOrNoneMayEndWithADelimiter) {
  EXPECT_EQ(convert_text(kHeader + "A,buy,7,30,\nA,sell,2,1200,\n"), kExpectedTrades);
  expect_error("symbol,side,quantity,price,note\nA,buy,7,30,\nA,sell,2,1,200,\n",
               "line 3: the row has 6 fields, but the rows above it have 5");
}

TEST(BrokerFileTest, FiltersRemoveOtherRows) {
  const std::string text = kHeader + ",Deposit,,\nA,Buy,7,30\nA,Sell,2,1200\n";
  expect_error(text, R"(pass --where-not "side=Deposit")");
  EXPECT_EQ(convert_text(text, {.filters = {{"side", "Deposit", true}}}), kExpectedTrades);
  EXPECT_EQ(convert_text(text, {.filters = {{"symbol", "", true}}}), kExpectedTrades);
  EXPECT_EQ(convert_text(text, {.filters = {{"side", "buy"}, {"2", "sell"}}}), kExpectedTrades);
  expect_error(text, R"(no column named "kind")", {.filters = {{"kind", "buy"}}});
}

TEST(BrokerFileTest, ColumnsSelectedByNumberNeedNoHeader) {
  const CsvOptions options{.symbol_column = "1", .side_column = "2", .quantity_column = "4", .price_column = "3"};
  const std::string rows = "A,buy,30,7\nA,sell,1200,2\n";
  expect_error(rows, "--symbol-column 1");
  EXPECT_EQ(convert_text(rows, options), kExpectedTrades);
  EXPECT_EQ(convert_text("Title\n\nTitre,Sens,Cours 1,Nombre\n" + rows, options), kExpectedTrades);
  EXPECT_EQ(convert_text("A,buy,30,7\nA,buy,30,7\n", options).size(), 2U);
  EXPECT_EQ(convert_text("A;buy;30,0;7,0;1,5;2,5\nA;sell;1200;2;;\n", options), kExpectedTrades);
  expect_error("A,hold,30,7\n" + rows, R"(line 1: side "hold")", options);
  expect_error("A,buy,30\n" + rows, "line 1: the event", options);
  expect_error("A,buy,30\n", R"(no column named "4")", options);
}

TEST(BrokerFileTest, ADividendKeepsItsQuantityAndADashIsEmpty) {
  EXPECT_THAT(convert_text(kHeader + "A,Dividend (Ordinary),7,2\nA,Cash dividend,-,2\nA,split,2,-\n"),
              ElementsAre(Event{7 * kQuantityScale, 2 * kPriceScale, 0, EventKind::kDividend},
                          Event{0, 2 * kPriceScale, 0, EventKind::kDividend}, Event{2, 0, 0, EventKind::kSplit}));
  expect_error(kHeader + "A,buy,7,-\n", R"(price "" is not a decimal number)");
}

TEST(BrokerFileTest, AFractionalSplitIsRefusedWithTheReason) {
  for (const char* ratio : {"1.5", "0.1", "3:2", "1/10", "3-for-2"}) {
    expect_error(kHeader + "A,split," + ratio + ",\n", "the exact operator has integer coefficients only");
  }
}

}  // namespace
}  // namespace rankscan::replay
