// A row is skipped as a title, a footer or a header only if it cannot be an event.
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

const std::string kTable = "symbol,side,quantity,price\nA,buy,5,12\n";

TEST(SkippedRowTest, AnotherTableOfEventsIsNoTitle) {
  for (const char* table : {"symbol,quantity,price\nA,100,10\nA,-40,11\n", "Ticker;Px;Qty\nA;10;100\n",
                            "symbol,quantity,price,value\nA,100,10,1000\nA,(40),11,440\n",
                            "date,symbol,shares,price,value\n2031-01-02,A,100,10,1000\n"}) {
    expect_error(table + kTable, "put each table in a file of its own");
  }
  for (const char* row : {"buy;A;100;10\n", "A sell 50 11\n", "A split 2\n"}) {
    expect_error(row + kTable, "precedes the header");
  }
}

TEST(SkippedRowTest, TitlesAndATableOfHoldingsAreSkipped) {
  for (const char* title : {"Dividend report 2031\n", "Buy and sell orders, 2031-01-01 to 2031-03-31\n",
                            "Symbol,Shares,Price,Total Value\nA,100,10,1000\n\n"}) {
    EXPECT_THAT(convert_text(title + kTable), ElementsAre(make_trade(5, 12))) << title;
  }
}

TEST(SkippedRowTest, AnEventBetweenSpacesIsNoFooter) {
  for (const char* row : {"\nA sell 50 11\n", "\nA split 2\n", "\nEnd of report\nBig Bank buy 1 2.50\n"}) {
    expect_error(kTable + row, "line ");
  }
  EXPECT_THAT(convert_text(kTable + "\nThis is no offer to buy or sell\n"), SizeIs(1));
}

TEST(SkippedRowTest, NoFilterSkipsAHeaderWithOtherColumns) {
  for (const char* table : {"symbol,side,price,quantity\nA,buy,12,500\n", "Ticker,B/S,Px,Qty\nA,buy,12,500\n"}) {
    for (const CsvOptions& options :
         {CsvOptions{}, CsvOptions{.filters = {{"symbol", "A"}}}, CsvOptions{.filters = {{"side", "side", true}}}}) {
      expect_error(kTable + table, "line 3: the row is a header with other columns than line 1", options);
    }
  }
}

TEST(NumberTest, ANumberWithAnExponentHasNoGroupSeparator) {
  const std::string table = "symbol;side;quantity;price\nA;buy;2;10,5\n";
  expect_error(table + "B;buy;1;1.234E-05\n", "does not use this file's decimal separator");
  EXPECT_EQ(convert_text(table + "B;buy;1;1,234E-05\n").back().price, 1234);
}

TEST(InstrumentTest, OnlyAnExpiryColumnOmitsATimeInForce) {
  const std::string rows = ",side,quantity,price\nX,DAY,buy,1,1\nX,IOC,buy,1,1\n";
  EXPECT_THAT(convert_texts({"venue,ticker" + rows}, {.symbol_column = "1", .extra_symbol_columns = {"2"}}).book_names,
              ElementsAre("X DAY", "X IOC"));
  EXPECT_THAT(convert_texts({"ticker,expiry" + rows}, {.symbol_column = "1", .extra_symbol_columns = {"2"}}).book_names,
              ElementsAre("X"));
}

TEST(SkippedRowTest, ARowThatMayBeCommentedOutIsRefused) {
  for (const char* text : {"date,symbol,side,quantity,price\n2031-01-02,A,buy,1,1\n#2031-01-02,A,buy,2,1\n",
                           "side,symbol,quantity,price\n//buy,A,1,1\nbuy,A,2,1\n",
                           "symbol,side,quantity,price\nA,buy,1,1\n# B,buy,2,1\n"}) {
    expect_error(text, "line 3: only some rows begin with");
  }
  expect_error("symbol,side,quantity,price\nA,buy,1,1\n#A,buy,2,1\n", "spell both alike");
  EXPECT_EQ(convert_text("ticket,symbol,side,quantity,price\n#1,A,buy,1,1\n,A,split,2,\n#2,A,buy,2,1\n").size(), 3U);
}

TEST(SkippedRowTest, AMarkInAnOtherwiseEmptyColumnIsRefused) {
  const std::string text = "Note,symbol,side,quantity,price\n,A,buy,1,1\n";
  expect_error(text + "#,A,buy,2,1\n", "line 3: only some rows begin with");
  EXPECT_EQ(convert_text(text + "#7,A,buy,2,1\n").size(), 2U);
  EXPECT_EQ(convert_text("symbol,side,quantity,price\nA,buy,1,1\n#,buy,2,1\n").size(), 2U);
}

TEST(SkippedRowTest, AMarkAmongMarkedValuesIsNoComment) {
  EXPECT_EQ(convert_text("Ticket,symbol,side,quantity,price\n#1,A,buy,1,1\n#,A,dividend,,2\n").size(), 2U);
}

}  // namespace
}  // namespace rankscan::replay
