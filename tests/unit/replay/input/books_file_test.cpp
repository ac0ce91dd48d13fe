#include "replay/input/books_file.hpp"

#include <limits>
#include <regex>

#include "replay/reconciliation/book_history.hpp"
#include "replay/schema/time_text.hpp"
#include "unit/replay/binary/stored_input.hpp"

namespace rankscan::replay {
namespace {

using stored_input::throws_input_error;
using testing::ElementsAre;

constexpr Int128 kMoneyScale = Int128{kQuantityScale} * kPriceScale;
const std::string kHeader =
    "symbol,position,cash,fees,currency,last_time,last_position_time,last_event,last_trade,reversals,book_count\n";

std::vector<BookRow> parse_books(const std::string& text, const BooksFileOptions& options = {}) {
  return read_books_file(make_temporary_file(text).get_descriptor_path(), options);
}

// The book A of a file without times.
BookRow make_written_row(const AffineState& state, const char* currency = "") {
  return {"A", state, currency, {}, kUnknownHistoryMark};
}

TEST(BooksFileTest, APositionIsNoAmountAndNoPercentage) {
  EXPECT_THAT([] { parse_books("symbol,position\nA,\"$18,725.00\"\n"); }, throws_input_error("not a number of units"));
  EXPECT_THAT([] { parse_books("symbol,Position (%)\nA,12.5\n"); }, throws_input_error("position"));
}

TEST(BooksFileTest, ReadsBackEveryNameAndValue) {
  constexpr Int128 kMaxValue = std::numeric_limits<Int128>::max();
  for (const std::string account : {"", "=7\x1F"}) {
    std::vector<BookRow> books;
    for (const char* symbol : {"A", "a", "=1+1", "'=1+1", "'", "-", "@x", "\"B\", Inc", "C;D", "C;=D;'E;\"=F;",
                               "Bäcker AG", "symbol", "TOTAL", "#B"}) {
      books.push_back({account + symbol, {123'400'000, kMaxValue - Int128(books.size()), -kMaxValue}});
    }
    EXPECT_TRUE(parse_books(format_books_file(books)) == books);
  }
  EXPECT_TRUE(parse_books(format_books_file({})).empty());
}

TEST(BooksFileTest, TextStaysTextInASpreadsheet) {
  EXPECT_EQ(format_books_file(std::vector<BookRow>{{"=A1", {-kQuantityScale, 1, 0}}}),
            kHeader + "'=A1,-1,0.0000000000000001,0,,,,,,,1\n");
}

TEST(BooksFileTest, TextStaysTextInASpreadsheetThatSplitsAtSemicolons) {
  EXPECT_EQ(format_books_file(std::vector<BookRow>{{"7\x1FX;=1+1;Y;-2"}}),
            "account," + kHeader + "7,\"X;'=1+1;Y;'-2\",0,0,0,,,,,,,1\n");
}

TEST(BooksFileTest, ReadsAFooterAndATrailingDelimiter) {
  for (const char* text : {"symbol,position\nA,7,\n", "symbol,position\nA,7\n\nEnd of report\n",
                           "Date,2031-03-04\nsymbol,position,\nA,7\n"}) {
    EXPECT_THAT(parse_books(text), ElementsAre(make_written_row({7 * kQuantityScale, 0, 0}))) << text;
  }
  EXPECT_THAT([] { parse_books("symbol,position\nA,7\n\nClosed books\nB,1\n"); },
              throws_input_error("line 5: the table continues"));
}

TEST(BooksFileTest, NoBookIsSkippedAsAFooter) {
  const std::string text = "symbol,position,cash,fees\nA,100,-500,1\n\n";
  for (const char* row : {"B Corp,250", "B Corp;250", "\"B, Corp\",\"250\"", "B Corp 250", "B Corp,-2.5,",
                          "B Corp,250-", "B Corp,2.5e-1", "Short positions\nC,40"}) {
    EXPECT_THAT([&] { parse_books(text + row + "\n"); }, throws_input_error("may be a footer, or a book")) << row;
  }
  EXPECT_EQ(parse_books(text + "Printed on 2031-03-14 at 16:00\n\nPage 1 of 1\n").size(), 1U);
  EXPECT_EQ(parse_books("symbol,position,book_count\nA,1,1\n\nCopyright 2031\n").size(), 1U);
}

TEST(BooksFileTest, TheOptionsOfTradeFilesApply) {
  const std::string text = "account,symbol,position,last_time\nNorth Fund,acme,1,12/03/2031\n";
  const BookRow book = parse_books(text, {SymbolCase::kUpper, std::nullopt, DateLayout::kDayFirst}).at(0);
  EXPECT_EQ(book.name,
            "NORTH FUND\x1F"
            "ACME");
  EXPECT_EQ(format_time(book.last_time), "2031-03-12");
  EXPECT_EQ(format_time(parse_books(text, {.date_layout = DateLayout::kMonthFirst}).at(0).last_time), "2031-12-03");
}

TEST(BooksFileTest, AClosingFileWithoutTheColumnsOfTradesAndReversalsOpensAndIsReplaceable) {
  const std::string text =
      "symbol,position,cash,fees,currency,last_time,last_position_time,last_event,book_count\n"
      "A,1.501,0,0,USD,2031-03-13,,0xba73afa964928d43,1\n";
  EXPECT_TRUE(is_closing_text(text));
  EXPECT_THAT(parse_books(text, {.decimal_separator = ','}),
              ElementsAre(BookRow{"A",
                                  {150'100'000, 0, 0},
                                  "USD",
                                  parse_time("2031-03-13").value(),
                                  parse_time("2031-03-13").value(),  // A fee may have been settled.
                                  0xba73afa964928d43,
                                  kUnknownTradeHash}));
  EXPECT_THAT([&] { parse_books(text.substr(0, text.size() - 1)); }, throws_input_error("no line end"));
}

TEST(BooksFileTest, NoBookIsSkippedAsATitle) {
  for (const char* text : {"A,400,0,0,\nsymbol,position,cash,fees,currency\n", "A,400\nsymbol,position,cash,fees\n",
                           "A,0,-5,0,\nsymbol,position,cash,fees,currency\n",
                           "symbol,position\nA,400\nsymbol,position,cash,fees\nB,5,0,0\n",
                           "position;symbol\n400;A\nsymbol,position,cash,fees\nB,5,0,0\n"}) {
    EXPECT_THAT([&] { parse_books(text); }, throws_input_error("precedes the header")) << text;
  }
}

TEST(BooksFileTest, EveryColumnIsKnownOrIgnored) {
  const File file = make_temporary_file("symbol,position,Long/Short,Note\nA,7,Short,x\n");
  const auto read_ignoring = [&](const std::vector<std::string>& columns) {
    return read_books_file(file.get_descriptor_path(), {.ignored_columns = columns});
  };
  EXPECT_THAT([&] { read_ignoring({}); }, throws_input_error(R"(unknown columns "Long/Short", "Note". Rename)"));
  EXPECT_THAT([&] { read_ignoring({"note"}); }, throws_input_error("--ignore-opening-column"));
  EXPECT_THAT(read_ignoring({"note", "Long/Short"}), ElementsAre(make_written_row({7 * kQuantityScale, 0, 0})));
  EXPECT_THAT([] { parse_books("symbol,position,\nA,7,short\n"); }, throws_input_error("line "));
}

TEST(BooksFileTest, ReadsBackCurrenciesTimesAndHashes) {
  std::vector<BookRow> books;
  for (const char* text : {"2031-03-14", "2031-03-14 09:30", "2031-03-14T09:30:01.250-05:00", "09:30:01", "03/04/2031",
                           "0", "2031-03-14 09:30 America/New_York", "09:30 ET"}) {
    const EventTime time = parse_time(text).value();
    books.push_back({text,
                     {1, 2, 3},
                     books.size() % 2 == 0 ? "USD" : "$",
                     time,
                     time,
                     0x1234e5 << books.size() | 1ULL,
                     77 + books.size(),
                     {5, UINT64_MAX - books.size()}});
  }
  EXPECT_TRUE(parse_books(format_books_file(books)) == books);
}

TEST(BooksFileTest, AClosingFileThatHasLostOrGainedAnyPartOfARowIsRefused) {
  std::vector<BookRow> books;
  books.reserve(11);
  for (int book = 0; book < 11; ++book) books.push_back({fmt::format("S{}", book), {1, 20, 30}});
  const std::string text = format_books_file(books);
  for (std::size_t size = kHeader.size() - 1; size < text.size() - 1; ++size) {
    EXPECT_THROW(parse_books(text.substr(0, size)), InputError) << text.substr(0, size);
  }
  EXPECT_THAT([&] { parse_books(kHeader + text.substr(text.find("S1,"))); },
              throws_input_error(R"(book_count is "11", but the file has 10 rows)"));
  EXPECT_THAT([&] { parse_books(text + "Total,1,2,3,,,,,,,\n"); }, throws_input_error("the file has 12 rows"));
}

TEST(BooksFileTest, ALaterInputReplacesOnlyWhatItStates) {
  const EventTime monday = parse_time("2031-03-17").value();
  const EventTime tuesday = parse_time("2031-03-18").value();
  BookRow book{"A", {}, "USD", monday, monday, 7};
  merge_book_history(book, {});
  EXPECT_EQ(book, (BookRow{"A", {}, "USD", monday, monday, 7}));
  merge_book_history(book,
                     {.times = {tuesday, tuesday}, .currency = parse_currency("$").value(), .last_event_hash = 8});
  EXPECT_EQ(book, (BookRow{"A", {}, "USD", tuesday, monday, 8}));
}

TEST(BooksFileTest, ADecomposedNameOpensTheComposedBookOfTheInput) {
  std::vector<BookRow> books{{"Ba\u0308r"}, {"Ko\u0308ln"}, {"Mu\u0308ller"}};
  adopt_composed_names(books, std::vector<std::string>{"B\u00e4r", "Ko\u0308ln"});
  EXPECT_THAT(books, ElementsAre(BookRow{"B\u00e4r"}, BookRow{"Ko\u0308ln"}, BookRow{"Mu\u0308ller"}));
}

TEST(BooksFileTest, OnlyAClosingFileIsExemptFromTheDecimalComma) {
  for (const auto& [text, thousandths] :
       std::vector<std::pair<std::string, std::int64_t>>{{"Symbol,Position\nA,1.500\n", 1'500'000},
                                                         {"Symbol,Position\nA,\"1,500\"\n", 1'500},
                                                         {"symbol,position,cash,fees\nA,1.500,0,0\n", 1'500'000},
                                                         {"symbol,position,cash,fees\nA,1.51,0,0\n", 1'510}}) {
    EXPECT_THAT(parse_books(text, {.decimal_separator = ','}),
                ElementsAre(make_written_row({thousandths * kQuantityScale / 1000, 0, 0})))
        << text;
  }
}

TEST(BooksFileTest, AClosingFileKeepsItsDecimalPointOrIsRefused) {
  const BooksFileOptions options{.decimal_separator = ','};
  const std::vector<BookRow> books{{"A", {112'500'000, 0, 0}}};
  const std::string text = format_books_file(books);
  for (const std::string& copy : {"\uFEFF" + text, std::regex_replace(text, std::regex("\n"), "\r\n"),
                                  std::regex_replace(text, std::regex("\n"), "\r")}) {
    EXPECT_TRUE(parse_books(copy, options) == books) << copy;
  }
  for (const std::string& copy : {"Books\n" + text, std::string("symbol,position,cash,fees\nA,1.125,0,0\n")}) {
    EXPECT_THAT([&] { parse_books(copy, options); }, throws_input_error("may have the decimal point")) << copy;
  }
}

TEST(BooksFileTest, ANullMarkerIsNoValue) {
  for (const char* const marker : {"NULL", "None", "NaN", "?"}) {
    const BooksFileOptions options{.null_markers = {"?"}};
    EXPECT_THAT(
        parse_books(fmt::format("symbol,position,currency,last_time,last_event\nA,0,{0},{0},{0}\n", marker), options),
        ElementsAre(make_written_row({})));
    EXPECT_THAT([&] { parse_books(fmt::format("account,symbol,position\nX,A,1\n{},A,5\n", marker), options); },
                throws_input_error("some rows have an account"));
    EXPECT_THAT([&] { parse_books(fmt::format("symbol,position\n{},5\n", marker), options); },
                throws_input_error("is empty"));
  }
}

TEST(BooksFileTest, ALastValueWithoutALineEndMayBeTruncated) {
  for (const char* const text : {"symbol,position\nA,25", "symbol,position,\r\nA,25"}) {
    EXPECT_THAT([&] { parse_books(text); }, throws_input_error("no line end")) << text;
    EXPECT_EQ(parse_books(text, {.allows_missing_line_end = true}).size(), 1U);
  }
  for (const char* const text :
       {"symbol,position", "symbol,position,note\nA,25,x", "symbol,position\nA,25\n\nEnd of report"}) {
    EXPECT_NO_THROW(parse_books(text, {.ignored_columns = {"note"}})) << text;
  }
}

TEST(BooksFileTest, ReadsFilesThatUsersWrite) {
  for (const char* text : {"\uFEFFBooks\r\n\r\nCash;Symbol;Ccy;Position;Fees\r\n-1.200,50;A;$;7;0\r\n",
                           "symbol,position,cash\nA,7,\"($1,200.5)\""}) {
    EXPECT_THAT(parse_books(text),
                ElementsAre(make_written_row({7 * kQuantityScale, -2401 * kMoneyScale / 2, 0}, "$")));
  }
}

TEST(BooksFileTest, NamesTheCauseOfAnInvalidFile) {
  const std::string header = "symbol,position,cash,fees\n";
  for (const auto& test_case : std::vector<std::pair<std::string, std::string>>{
           {"", "the file is empty"},
           {"A,1,2,3\n", "no header"},
           {"symbol,side,quantity,price\n", R"(no column named "position")"},
           {"symbol,position,cash,fee\n", R"(unknown columns "fee")"},
           {"symbol,position,Position\n", "two columns named"},
           {"symbol,position,cash,currency\nA,1,$2,EUR\n", "is not in the currency of the row"},
           {"symbol,position,last_time\nA,1,soon\n", R"(last_time "soon" is not a date)"},
           {"symbol,position,last_event\nA,1,0x12\n", "16 hexadecimal digits"},
           {"A,1,2,3\n" + header, "precedes the header"},
           {header + "A,1,2,3\nA,1,2,3\n", R"(line 3: symbol "A" is in an earlier row too)"},
           {header + "A,1,2,3\nB,1,5,0\nTotal,2,7,3\n", R"(line 4: symbol "Total" may be a total)"},
           {header + "A,1,200,2,3\n", "line 2: the row has 5 fields"},
           {header + "A,1,,3\n", R"(line 2: cash "" is not a decimal number)"},
           {header + "A,0.123456789,2,3\n", "has more than 8 decimals"},
           {header + "A,1,1e23,3\n", "exceeds the largest magnitude"},
           {"account," + header + "7,A,1,2,3\n,B,1,2,3\n", "line 3: some rows have an account"}}) {
    EXPECT_THAT([&] { parse_books(test_case.first); }, throws_input_error(test_case.second));
  }
}

TEST(BooksFileTest, OnlyABookCountMakesATotalACommentOrARoundedAccountABook) {
  for (const std::string row :
       {"X,Total,3", "X,Subtotal,3", "X,X Total,10", "Total,B,4", "#X,B,2", "1.23457E+11,A,4"}) {
    EXPECT_THAT([&] { parse_books("account,symbol,position\nX,A,1\n" + row + "\nY,A,5\n"); },
                testing::AllOf(throws_input_error("line 3: "), throws_input_error("book_count with the value 3")));
    EXPECT_EQ(parse_books("account,symbol,position,book_count\nX,A,1,2\n" + row + ",2\n").size(), 2U);
  }
}

TEST(BooksFileTest, AClosingFileOfAnEarlierReleaseOpensUnlessItHasATotalOrACommentedRow) {
  const std::string text = "symbol,position,cash,fees\nZ,9,9,9\nA,1,2.5,3\nB,2,-1,0\n";
  EXPECT_EQ(parse_books(text + "TOTAL,3,7,3\nC,1,1,1\n").size(), 5U);
  EXPECT_EQ(parse_books("account,symbol,position,cash,fees\n#1,A,1,2,3\n#2,A,1,2,3\n").size(), 2U);
  for (const char* row : {"Total,3,1.5,3", "Total,12,10.5,12", "#D,1,1,1"}) {
    EXPECT_THAT([&] { parse_books(text + row + "\nC,1,1,1\n"); }, throws_input_error("line 5: symbol")) << row;
  }
}

TEST(BooksFileTest, TheZeroOfTheAccountingFormatIsRead) {
  EXPECT_EQ(parse_books("symbol,position,cash,fees\nA,7, $-   , -   $ \n").at(0).state,
            (AffineState{7 * kQuantityScale, 0, 0}));
}

}  // namespace
}  // namespace rankscan::replay
