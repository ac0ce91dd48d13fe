#include "replay/input/csv/books_file.hpp"

#include <limits>

#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::ElementsAre;

constexpr Int128 kMoneyScale = Int128{kQuantityScale} * kPriceScale;

std::vector<NamedBook> parse_books(const std::string& text) {
  return read_books_file(make_temporary_file(text).get_descriptor_path());
}

TEST(BooksFileTest, ReadsBackEveryNameAndValue) {
  constexpr Int128 kMaxValue = std::numeric_limits<Int128>::max();
  for (const std::string account : {"", "=7\x1F"}) {
    std::vector<NamedBook> books;
    for (const char* symbol : {"A", "a", "=1+1", "'=1+1", "'", "-", "@x", "\"B\", Inc", "C;D", "C;=D;'E;\"=F;",
                               "Bäcker AG", "symbol", "TOTAL"}) {
      books.push_back({account + symbol, {123'400'000, kMaxValue - Int128(books.size()), -kMaxValue}});
    }
    EXPECT_TRUE(parse_books(format_books_file(books)) == books);
  }
  EXPECT_TRUE(parse_books(format_books_file({})).empty());
}

TEST(BooksFileTest, TextStaysTextInASpreadsheet) {
  EXPECT_EQ(format_books_file(std::vector<NamedBook>{{"=A1", {-kQuantityScale, 1, 0}}}),
            "symbol,position,cash,fees\n'=A1,-1,0.0000000000000001,0\n");
}

TEST(BooksFileTest, TextStaysTextInASpreadsheetThatSplitsAtSemicolons) {
  EXPECT_EQ(format_books_file(std::vector<NamedBook>{{"7\x1FX;=1+1;Y;-2"}}),
            "account,symbol,position,cash,fees\n7,\"X;'=1+1;Y;'-2\",0,0,0\n");
}

TEST(BooksFileTest, ReadsAFooterAndATrailingDelimiter) {
  for (const char* text : {"symbol,position\nA,7,\n", "symbol,position\nA,7\n\nEnd of report\n",
                           "Date,2031-03-04\nsymbol,position,\nA,7\n"}) {
    EXPECT_THAT(parse_books(text), ElementsAre(NamedBook{"A", {7 * kQuantityScale, 0, 0}})) << text;
  }
  EXPECT_THAT([] { parse_books("symbol,position\nA,7\n\nClosed books\nB,1\n"); },
              throws_input_error("line 5: the table continues"));
}

TEST(BooksFileTest, NoBookIsSkippedAsATitle) {
  for (const char* text :
       {"A,400,0,0,\nsymbol,position,cash,fees,note\n", "A,400\nsymbol,position,cash,fees\n",
        "A,0,-5,0,\nsymbol,position,cash,fees,note\n", "symbol,position\nA,400\nsymbol,position,cash,fees\nB,5,0,0\n",
        "position;symbol\n400;A\nsymbol,position,cash,fees\nB,5,0,0\n"}) {
    EXPECT_THAT([&] { parse_books(text); }, throws_input_error(": the book ")) << text;
  }
}

TEST(BooksFileTest, AColumnThatMarksAPositionAsShortIsRefused) {
  for (const char* column : {"Long/Short\nA,7,0,0,Short", "L/S\nA,7,0,0,S", "Kind\nA,7,0,0,short"}) {
    EXPECT_THAT([&] { parse_books(std::string("symbol,position,cash,fees,") + column); },
                throws_input_error("so the position may be short"));
  }
  EXPECT_EQ(parse_books("symbol,position,cash,fees,Side\nA,7,0,0,Long\nB,-7,0,0,Short\n").size(), 2U);
  for (const char* column : {"Short name\nA,7,0,0,Acme", "Sellable quantity\nA,7,0,0,7", "Long quantity\nA,7,0,0,7"}) {
    EXPECT_EQ(parse_books(std::string("symbol,position,cash,fees,") + column).size(), 1U);
  }
}

TEST(BooksFileTest, AnExchangeAUnitOrTheTradingOfADayMarksNoShortPosition) {
  const std::string header = "symbol,position,cash,fees,";
  for (const char* column : {"Exchange\nA,7,0,0,SH", "SH/PRN\nA,7,0,0,SH", "Day buy qty\nA,7,0,0,0",
                             "Buy commission\nA,7,0,0,0.00", "Long margin\nA,7,0,0,0", "Day sell qty\nA,7,0,0,3"}) {
    EXPECT_EQ(parse_books(header + column).size(), 1U) << column;
  }
  for (const char* column : {"Market position\nA,7,0,0,SH", "Short margin\nA,7,0,0,35", "Long qty\nA,7,0,0,0",
                             "Start of day short qty\nA,7,0,0,7"}) {
    EXPECT_THAT([&] { parse_books(header + column); }, throws_input_error("so the position may be short")) << column;
  }
}

TEST(BooksFileTest, TheWordsOfANameAndAValueShowWhetherAPositionMayBeShort) {
  const auto parse_column = [](const std::pair<const char*, const char*>& column) {
    return parse_books(std::string("symbol,position,cash,fees,") + column.first + "\nA,7,0,0," + column.second);
  };
  for (const auto& column : std::vector<std::pair<const char*, const char*>>{{"Side description", "Short position"},
                                                                             {"Long/Short text", "S"},
                                                                             {"Position type", "S"},
                                                                             {"longshort", "2"},
                                                                             {"shortqty", "7"},
                                                                             {"Is long", "false"},
                                                                             {"Note", "Sold short"}}) {
    EXPECT_THAT([&] { parse_column(column); }, throws_input_error("so the position may be short")) << column.first;
  }
  for (const auto& column : std::vector<std::pair<const char*, const char*>>{{"Short quantity", "0.00"},
                                                                             {"Shortable", "Y"},
                                                                             {"Long position", "7"},
                                                                             {"Short code", "AC"},
                                                                             {"Consideration", "70"},
                                                                             {"Side description", "Long position"},
                                                                             {"Security type", "S"},
                                                                             {"Holding period", "Short term"}}) {
    EXPECT_EQ(parse_column(column).size(), 1U) << column.first;
  }
}

TEST(BooksFileTest, OnlyAClosingFileIsExemptFromTheDecimalComma) {
  for (const auto& [text, thousandths] :
       std::vector<std::pair<std::string, std::int64_t>>{{"Symbol,Position\nA,1.500\n", 1'500'000},
                                                         {"Symbol,Position\nA,\"1,500\"\n", 1'500},
                                                         {"symbol,position,cash,fees\nA,1.500,0,0", 1'500'000},
                                                         {"symbol,position,cash,fees\nA,1.501,0,0\n", 1'501}}) {
    EXPECT_THAT(read_books_file(make_temporary_file(text).get_descriptor_path(), SymbolCase::kDistinct, ','),
                ElementsAre(NamedBook{"A", {thousandths * kQuantityScale / 1000, 0, 0}}))
        << text;
  }
}

TEST(BooksFileTest, ReadsFilesThatUsersWrite) {
  for (const char* text : {"\uFEFFBooks\r\n\r\nCash;Symbol;Note;Position;Fees\r\n-1.200,50;A;x;7;0\r\n",
                           "symbol,position,cash\nA,7,\"($1,200.5)\""}) {
    EXPECT_THAT(parse_books(text), ElementsAre(NamedBook{"A", {7 * kQuantityScale, -2401 * kMoneyScale / 2, 0}}));
  }
}

TEST(BooksFileTest, NamesTheCauseOfAnInvalidFile) {
  const std::string header = "symbol,position,cash,fees\n";
  for (const auto& test_case : std::vector<std::pair<std::string, std::string>>{
           {"", "the file is empty"},
           {"A,1,2,3\n", "no header"},
           {"symbol,side,quantity,price\n", R"(0 columns named "position")"},
           {"symbol,position,cash,fee\n", R"(0 columns named "fees")"},
           {"A,1,2,3\n" + header, "precedes the header"},
           {header + "A,1,2,3\nA,1,2,3\n", R"(line 3: symbol "A" is in an earlier row too)"},
           {header + "A,1,2,3\nB,1,5,0\nTotal,2,7,3\n", "the last row holds the totals"},
           {header + "A,1,200,2,3\n", "line 2: the row has 5 fields"},
           {header + "A,1,,3\n", R"(line 2: cash "" is not a decimal number)"},
           {header + "A,0.123456789,2,3\n", "has more than 8 decimals"},
           {header + "A,1,1e23,3\n", "exceeds the largest magnitude"},
           {"account," + header + "7,A,1,2,3\n,B,1,2,3\n", "line 3: some rows have an account"}}) {
    EXPECT_THAT([&] { parse_books(test_case.first); }, throws_input_error(test_case.second));
  }
}

TEST(BooksFileTest, ASubtotalOrARoundedAccountIsNoBook) {
  const std::string text = "account,symbol,position\nW,A,7\nX,A,1\nX,B,2\n";
  for (const char* rows : {"X,Total,3\nY,A,5\n", "X,Subtotal,3\nY,A,5\n", "X,X Total,10\nY,A,5\n"}) {
    EXPECT_THAT([&] { parse_books(text + rows); }, throws_input_error("line 5: the row holds the totals"));
  }
  EXPECT_EQ(parse_books(text + "X,Total,4\n").size(), 4U);
  EXPECT_THAT([&] { parse_books(text + "1.23457E+11,A,4\n"); }, throws_input_error("rounded number"));
  EXPECT_EQ(parse_books("symbol,position,cash,fees\nA,1,2,3\nTOTAL,1,2,3\n#N/A,1,2,3\n").size(), 3U);
}

TEST(BooksFileTest, TheZeroOfTheAccountingFormatIsRead) {
  EXPECT_THAT(parse_books("symbol,position,cash,fees\nA,7, $-   , -   $ \n"),
              ElementsAre(NamedBook{"A", {7 * kQuantityScale, 0, 0}}));
  EXPECT_EQ(convert_text("symbol,side,quantity,price\nA,buy,1, $1.50 \nA,split,2, $-   \n").size(), 2U);
}

}  // namespace
}  // namespace rankscan::replay
