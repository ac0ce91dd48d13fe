// Files in which a row is not simply one trade in one symbol: options, orders, cancellations, duplicates and footers.
#include <fmt/format.h>

#include "replay/input/csv/csv_reader.hpp"
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

const std::string kHeader = "symbol,side,quantity,price\n";

void expect_error_without(const std::string& text, const std::string& message, const std::string& wrong_advice,
                          const CsvOptions& options = {}) {
  EXPECT_THAT([&] { convert_text(text, options); }, testing::ThrowsMessage<InputError>(testing::AllOf(
                                                        HasSubstr(message), testing::Not(HasSubstr(wrong_advice)))))
      << text;
}

TEST(InstrumentTest, ContractsOnOneSymbolNeedAllTheirColumns) {
  const std::string header = "Expiry,Strike,Put/Call," + kHeader;
  const std::string share = ",0,,XY,buy,70,40\n";
  const std::string call = "2032-06-18,45,C,XY,sell,2,3\n";
  const std::string text = header + share + call + "2032-06-18,35,P,XY,buy,5,1\n";
  const std::string advice =
      R"(--symbol-column "symbol" --symbol-column "Expiry" --symbol-column "Strike" --symbol-column "Put/Call")";
  expect_error_without(text, advice, "--ignore-column");
  expect_error(header + call, "names only its underlying");
  expect_error(text, advice, {.symbol_column = "symbol", .extra_symbol_columns = {"Expiry"}});
  const CsvOptions options{.symbol_column = "symbol", .extra_symbol_columns = {"Expiry", "Strike", "3"}};
  const ConvertedInput result = convert_texts({text}, options);
  EXPECT_THAT(result.book_names, ElementsAre("XY", "XY 2032-06-18 45 C", "XY 2032-06-18 35 P"));
  EXPECT_THAT(result.events, ElementsAre(make_trade(70, 40, 0), make_trade(-2, 3, 1), make_trade(5, 1, 2)));
  expect_error(text + "2032-06-18,45.00,C,XY,buy,2,3\n", "trailing zeros", options);
}

TEST(InstrumentTest, ASymbolThatNamesItsContractNeedsNoOption) {
  const std::string text =
      "Expiry,Strike," + kHeader + "2032-06-18,45,XY45,buy,1,3\n,,XY45,close-out,,0\n,,XY,buy,1,9\n";
  EXPECT_THAT(convert_texts({text}).book_names, ElementsAre("XY45", "XY"));
}

TEST(InstrumentTest, AFutureDiffersFromTheShareInAnotherFile) {
  const std::vector<std::string> texts{kHeader + "XY,buy,1,9\n", "Maturity," + kHeader + "2032-06,XY,buy,2,9\n"};
  EXPECT_THAT([&] { convert_texts(texts); }, throws_input_error("names several instruments"));
}

TEST(InstrumentTest, AnOptionGivesTheSymbolOfAFileWithoutOne) {
  const std::string text = "qty,price,is_buyer_maker\n8,3,False\n5,4,True\n";
  expect_error(text, "--symbol NAME");
  expect_error_without(text, R"(--side-column "is_buyer_maker")", "--signed-quantities", {.symbol = "XY"});
  CsvOptions options{.symbol = "XY", .side_column = "3", .side_values = {{"false", false}, {"true", true}}};
  EXPECT_THAT(convert_text(text, options), ElementsAre(make_trade(8, 3), make_trade(-5, 4)));
  EXPECT_THAT(convert_texts({text, "qty,price,side,symbol\n1,1,buy,Z\n"}, options).book_names, ElementsAre("XY", "Z"));
  options.quantity_column = std::to_string(1);
  options.price_column = std::to_string(2);
  EXPECT_THAT(convert_text("8,3,False\n5,4,True\n", options), ElementsAre(make_trade(8, 3), make_trade(-5, 4)));
}

TEST(InstrumentTest, ThatOptionNeverMergesSymbols) {
  expect_error(kHeader + "A,buy,1,1\nB,buy,1,1\n", "every file has its own symbols", {.symbol = "A"});
  expect_error("coin,side,qty,price\nA,buy,1,1\nB,buy,1,1\n", R"(--symbol-column "coin")", {.symbol = "A"});
}

TEST(AmountTest, AMultipleOfQuantityTimesPriceIsRefused) {
  for (const char* amount : {"-1400", "\"($1,400)\"", "\"1.400,00 EUR\"", "1.4E+3", "1401.30"}) {
    expect_error_without(fmt::format("Net Amount,{}{},XY1,buy,7,2\n", kHeader, amount),
                         "multiply the prices by the contract multiplier", "--ignore-column");
  }
  expect_error("Proceeds," + kHeader + "9850,BOND,buy,10000,98.5\n", "0.01 times quantity times price");
  expect_error("Proceeds," + kHeader + "700,FUTURE,buy,7,2\n", "50 times quantity times price");
}

TEST(AmountTest, FeesRoundingAndOtherCurrenciesExplainADifference) {
  const std::string header = "Total,Commission,Exchange rate," + kHeader;
  for (const char* row :
       {"-14.2,,,A,buy,7,2", "10.95,9.95,,A,buy,1,1", "0.01,,,A,buy,0.001,1", "2107,,150.5,A,buy,7,2",
        "14,,100,A,buy,7,200", ",,,A,buy,7,2", "7,,,A,buy,7,0.013", "\"1,400\",,,A,buy,7,200", "90,,,A,dividend,,2"}) {
    EXPECT_THAT(convert_text(header + row), SizeIs(1)) << row;
  }
  const std::string text = "Total," + kHeader + "2107,A,buy,7,2\n";
  expect_error(text, R"(--ignore-column "Total" if another currency)");
  EXPECT_THAT(convert_text(text, {.ignored_columns = {"Total"}}), ElementsAre(make_trade(7, 2)));
}

TEST(AmountTest, AnExchangeRateOrAChargeNearAPowerOfTenMayBeIgnored) {
  expect_error("Amount (SEK)," + kHeader + "10420,A,buy,10,100\n", "--ignore-column");
  expect_error("Amount," + kHeader + "\"1,400\",A1,buy,7,2\n", "is 100 times");
  expect_error("Cost," + kHeader + "10,A,buy,100,100\n", "--ignore-column");
}

TEST(StatementTest, ColumnsThatOnlyResembleAnAmountAContractOrAnIdentifierAreNotChecked) {
  for (const auto& [name, first, second] :
       std::vector<std::array<const char*, 3>>{{"Brokerage amount", "10", "10"},
                                               {"Total P/L", "0", "-90000"},
                                               {"Expiration", "Day", "GTC"},
                                               {"CP", "BANK1", "BANK2"},
                                               {"Trade ID", "1.23457E+11", "1.23457E+11"}}) {
    EXPECT_THAT(convert_text(fmt::format("{},{}{},A,buy,100,100\n{},A,buy,100,100\n", name, kHeader, first, second)),
                SizeIs(2));
  }
  expect_error("C/P," + kHeader + "C,A,buy,1,1\nP,A,buy,1,1\n", "names several instruments");
  expect_error("ID," + kHeader + "7,A,buy,1,1\n7,A,buy,1,1\n", "--duplicates keep if they are separate executions");
}

TEST(OrderTest, AnOrderIsNotAddedToItsExecutions) {
  const std::string order = "Order,A,buy,9,2\n";
  const std::string executions = "Execution,A,buy,5,2\nExecution,A,buy,4,2\n";
  for (const std::string& rows : {order + executions, executions + order}) {
    const std::string text = fmt::format("Any name,{}{}", kHeader, rows);
    expect_error(text, R"(--where-not "Any name=Order")");
    EXPECT_THAT(convert_text(text, {.filters = {{"Any name", "Order", true}}}),
                ElementsAre(make_trade(5, 2), make_trade(4, 2)));
  }
  EXPECT_THAT(convert_text("Level," + kHeader + order + order), SizeIs(2));
}

TEST(OrderTest, TheFilledQuantityOfAnEndedOrderCounts) {
  const std::string text =
      "order "
      "id,symbol,side,state,filled,price\n1,A,buy,Filled,8,3\n2,A,sell,Canceled,2,4\n3,A,buy,Expired,0,\n4,A,buy,Open,,"
      "\n";
  EXPECT_THAT(convert_text(text), ElementsAre(make_trade(8, 3), make_trade(-2, 4)));
  expect_error(text, R"(add --where "state=Canceled")", {.filters = {{"state", "filled"}}});
  expect_error_without(text + "5,A,buy,Partially filled,1,3\n", "keep only the last row of each order", "--where");
  expect_error(text + "1,A,buy,Canceled,8,3\n", "repeats the identifier of line 2");
  expect_error(text + ",A,dividend,Paid,,3\n", R"(column "state" is "Paid")");
}

TEST(OrderTest, TheExecutedQuantityOfACancelledTradeOrARejectedOrderIsRefused) {
  const std::string header = "symbol,side,executed qty,price,status\n";
  for (const std::string& text : {"trade id," + header + "1,A,buy,8,3,Cancelled\n", header + "A,buy,8,3,Rejected\n"}) {
    expect_error_without(text, "may cancel or replace", "--where");
    expect_error_without(text, "may cancel or replace", "--where", {.filters = {{"status", "settled"}}});
  }
}

TEST(OrderTest, EachPartialExecutionOfALogCounts) {
  EXPECT_THAT(
      convert_text(
          "symbol,side,ord status,last qty,last px\nA,buy,New,0,0\nA,buy,Partially filled,2,3\nA,buy,Filled,6,4\n"),
      ElementsAre(make_trade(2, 3), make_trade(6, 4)));
}

TEST(SideTest, AnUnknownSideOfATradeNeedsItsMeaning) {
  const std::string text = kHeader + "A,SS,8,3\nA,-,1,3\nA,B,5,2\n";
  expect_error_without(text, R"(--side-value "SS=sell")", "--where");
  EXPECT_THAT(convert_text(text, {.side_values = {{"ss", true}, {"-", true}, {"B", true}}}),
              ElementsAre(make_trade(-8, 3), make_trade(-1, 3), make_trade(-5, 2)));
  expect_error_without(kHeader + "A,Transfer in,8,\n", "the row may change a book", "--where");
  expect_error_without(kHeader + "A,Cancel buy,8,3\n", "may cancel or replace another row", "--");
}

TEST(CancellationTest, RemovesTheTradeInEveryConvention) {
  const std::string trades = "Transaction type," + kHeader + "Trade,A,sell,-8,3\nOther,A,split,2,\nTrade,B,sell,-8,3\n";
  for (const char* values : {"sell,-8,3", "sell,8,3", "SELL (Ca.),8,3"}) {
    EXPECT_THAT(convert_text(fmt::format("{}TradeCancel,A,{}\nTrade,A,sell,-8,4\n", trades, values)),
                ElementsAre(Event{2, 0, 0, EventKind::kSplit}, make_trade(-8, 3, 1), make_trade(-8, 4)))
        << values;
  }
}

// The sale may be the correction of a purchase that is in the opening books.
TEST(CancellationTest, RemovesATradeOfTheOppositeSideOnlyByItsIdentifier) {
  const std::string sale = "trade id,status," + kHeader + "b,Trade,A,sell,8,3\n";
  EXPECT_THAT(convert_text(sale + "b,Trade Cancel,A,buy,8,3\n"), IsEmpty());
  expect_error(sale + "a,Trade Cancel,A,buy,8,3\n", "may cancel a purchase or a sale");
  expect_error(sale + ",Trade Cancel,A,buy,8,3\n", "may cancel a purchase or a sale");
  EXPECT_THAT(convert_text("exec type,symbol,quantity,price\nTrade,A,-8,3\nTrade Cancel,A,8,3\n"), IsEmpty());
}

TEST(CancellationTest, ARowThatMayBeTheCancelledTradeRemovesNoOtherTrade) {
  for (const auto& [column, value] : std::vector<std::array<const char*, 2>>{
           {"status", "Bust"}, {"trade type", "Bust"}, {"state", "Trade Break"}, {"status", "Trade Cancel"}}) {
    const std::string trade = fmt::format("trade id,{},{}a,Trade,A,buy,8,3\n", column, kHeader);
    for (const char* identifier : {"b", ""}) {
      expect_error(fmt::format("{}{},{},A,buy,8,3\n", trade, identifier, value), "or be a cancelled trade itself");
    }
    EXPECT_THAT(convert_text(fmt::format("{}a,{},A,buy,8,3\n", trade, value)), IsEmpty());
  }
}

TEST(CancellationTest, PrefersTheTradeWithItsIdentifier) {
  const std::string trades = "exec id,time,exec type," + kHeader + "a,1,Trade,A,buy,8,3\nb,2,Trade,A,sell,8,3\n";
  const std::string cancellation = "a,1,Trade Cancel,A,buy,8,3\n";
  EXPECT_THAT(convert_text(trades + cancellation + "a,3,Trade,A,buy,7,3\n"),
              ElementsAre(make_trade(-8, 3), make_trade(7, 3)));
  expect_error(trades + "c,3,Trade Cancel,A,buy,8,3\n", "may cancel a purchase or a sale");
  expect_error(trades + cancellation + cancellation, "repeats the identifier of line 4");
  EXPECT_THAT(convert_text(trades + cancellation + cancellation, {.duplicate_policy = DuplicatePolicy::kSkip}),
              ElementsAre(make_trade(-8, 3)));
}

TEST(CancellationTest, IsNeverDroppedSilently) {
  const std::string trade = "trade id,status," + kHeader + "a,Trade,A,buy,8,3\n";
  const std::string text = trade + "a,Trade Cancel,A,buy,8,3\n";
  EXPECT_THAT(convert_text(text), IsEmpty());
  expect_error(text, R"(add --where "status=Trade Cancel")", {.filters = {{"status", "Trade"}}});
  EXPECT_THAT(convert_text(text, {.filters = {{"status", "Trade"}, {"status", "Trade Cancel"}}}), IsEmpty());
  expect_error(text, "--row-order reverse cannot apply", {.row_order = RowOrder::kReverse});
  expect_error_without(trade + "a,Trade Cancel,A,buy,7,3\n", "none of the 1 rows before it has that trade", "--where");
  for (const char* status : {"Trade Correct", "Cancelled"}) {
    expect_error_without(fmt::format("{}a,{},A,buy,8,4\n", trade, status), "may cancel or replace", "--where");
  }
  expect_error("Trade type," + kHeader + "Cancel,A,buy,8,3\n", "may cancel or replace");
  EXPECT_THAT(convert_text("Order type," + kHeader + "Immediate or cancel,A,buy,8,3\n"), SizeIs(1));
}

TEST(CancellationTest, OtherSpellingsAreNeitherTradesNorOmitted) {
  expect_error("Transaction type," + kHeader + "Trade Cancelled,A,buy,8,3\n", "may cancel or replace");
  const std::string trade = "ExecType," + kHeader + "F,A,buy,8,3\n";
  for (const char* status : {"Trade Cancelled", "Reversal", "G"}) {
    expect_error(fmt::format("{}{},A,buy,8,3\n", trade, status), "may cancel or replace",
                 {.filters = {{"ExecType", "F"}}});
  }
  const std::string text = trade + "H,A,buy,8,3\n";
  expect_error(text, R"(add --where "ExecType=H")", {.filters = {{"ExecType", "F"}}});
  EXPECT_THAT(convert_text(text, {.filters = {{"ExecType", "F"}, {"ExecType", "H"}}}), IsEmpty());
}

TEST(DuplicateTest, ARepeatedIdentifierIsRefusedOrSkipped) {
  const std::string header = "Trade ID,time," + kHeader;
  const std::string first = header + "7,1,A,buy,10,5\n8,2,A,sell,3,6\n";
  const CsvOptions skip{.duplicate_policy = DuplicatePolicy::kSkip};
  expect_error(first + "8,2,A,sell,3,6\n",
               "repeats the identifier of line 3, with the same values; pass --duplicates skip");
  EXPECT_THAT(convert_text(first + "8,2,A,sell,3,6\n", {.duplicate_policy = DuplicatePolicy::kKeep}), SizeIs(3));
  const ConvertedInput result = convert_texts({first, first + "9,3,A,sell,1,6\n", first}, skip);
  EXPECT_THAT(result.events, ElementsAre(make_trade(10, 5), make_trade(-3, 6), make_trade(-1, 6)));
  EXPECT_EQ(result.notices.back(), "rows skipped as duplicates: 4");
  for (const char* row : {"8,2,A,sell,4,6", "8,2,A,sell,3,7", "8,3,A,sell,3,6"}) {
    expect_error(first + row, "with other values", skip);
  }
}

TEST(DuplicateTest, ACancelledTradeStaysCancelledInEveryOverlapOfTwoExports) {
  const std::string header = "exec id,exec type," + kHeader;
  const std::vector<std::string> rows{"a,Trade,A,buy,8,3",  "b,Trade Cancel,A,buy,8,3",  "c,Trade,A,buy,8,3",
                                      "d,Trade,A,sell,1,4", "e,Trade Cancel,A,sell,1,4", "d,Trade,A,sell,1,4"};
  const auto format_file = [&](std::span<const std::string> part) {
    return fmt::format("{}{}", header, fmt::join(part, "\n"));
  };
  for (std::size_t end = 0; end <= rows.size(); ++end) {
    for (std::size_t begin = 0; begin <= end; ++begin) {
      const std::string text =
          format_file(std::span(rows).first(end)) + '\n' + format_file(std::span(rows).subspan(begin));
      EXPECT_THAT(convert_text(text, {.duplicate_policy = DuplicatePolicy::kSkip}),
                  ElementsAre(make_trade(8, 3), make_trade(-1, 4)))
          << text;
    }
  }
}

TEST(DuplicateTest, OtherBooksOtherSidesAndPlaceholdersAreNoRepetition) {
  EXPECT_THAT(
      convert_text("trade id," + kHeader +
                   "7,A,buy,1,5\n7,A,sell,1,5\n7,B,buy,1,5\n0,A,buy,1,5\n0,A,buy,1,5\nn/a,A,buy,1,5\nn/a,A,buy,1,5\n"),
      SizeIs(7));
  EXPECT_THAT(convert_text("order id," + kHeader + "7,A,buy,1,5\n7,A,buy,1,5\n"), SizeIs(2));
  const std::string text = "id," + kHeader + "7,A,buy,1,5\n7,A,buy,2,5\n";
  EXPECT_THAT(convert_text(text), SizeIs(2));
  expect_error(text + "7,A,buy,1,5\n", "repeats the identifier of line 2");
}

// The file has several chunks, and more rows than the ring of recent events.
TEST(DuplicateTest, ARowIsComparedWithExactlyTheDocumentedNumberOfRows) {
  constexpr std::int64_t kRowCount = 140'000;
  constexpr std::int64_t kOldestRow = kRowCount - 65'536;
  std::string text = "trade id,status," + kHeader;
  std::vector<Event> expected;
  const auto format_row = [](std::int64_t row, const char* status) {
    return fmt::format("T{0},{1},A,buy,{0},1\n", row, status);
  };
  for (std::int64_t row = 0; row < kRowCount; ++row) {
    text += format_row(row, "");
    expected.push_back(make_trade(row, 1));
  }
  expect_error(text + format_row(kOldestRow, ""), fmt::format("repeats the identifier of line {},", kOldestRow + 2));
  expect_error(text + format_row(kOldestRow - 1, ""), "which is more than 65536 rows earlier");
  expect_error(text + format_row(kOldestRow - 1, "Bust"), "none of the 65536 rows before it");
  expected.erase(expected.begin() + kOldestRow);
  EXPECT_TRUE(convert_text(text + format_row(kOldestRow, "Bust")) == expected);
}

TEST(FooterTest, TextAfterAnEmptyRowEndsTheTable) {
  const std::string table = kHeader + "A,buy,8,3\n";
  for (const char* footer : {"\nCreated on 2032-01-05\n", ",,,\n,,End of report,\n",
                             "\r\n\"No advice, no warranty\"\nThanks, and goodbye"}) {
    const ConvertedInput result = convert_texts({table + footer});
    EXPECT_THAT(result.events, ElementsAre(make_trade(8, 3)));
    EXPECT_THAT(result.notices.back(), HasSubstr("from line 4 on is skipped as a footer"));
  }
  expect_error(table + "\nCancelled orders\n" + table, "line 5: the table continues after the text in line 4");
}

TEST(FooterTest, AFooterContinuesInLaterChunks) {
  const CsvHeader header = find_csv_header(kHeader, {});
  InputContext context({}, [](std::span<const Event> /*events*/) {});
  CsvReader reader("file", header, {}, context, 3);
  reader.add_chunk(kHeader + "\nEnd of report\n");
  reader.add_chunk("More text\n");
  reader.add_chunk("A,buy,1,1\n");
  EXPECT_THAT([&] { reader.finish(); }, throws_input_error("line 5: the table continues"));
}

TEST(FooterTest, ATruncatedRowOrASectionIsNoFooter) {
  const std::string table = kHeader + "A,buy,8,3\n";
  for (const char* rest : {"Big Bank", "\nBig Bank,buy", "\nA"}) {
    expect_error(table + rest, "but the header has 4");
  }
  expect_error(table + "\nOpen orders\nA,buy,1,1\n", "line 5: the table continues after the text in line 4");
}

TEST(FooterTest, ATableWithOtherColumnsOrAnotherDelimiterIsNoFooter) {
  const std::string table = "desk,venue,note,trader," + kHeader + "d,v,n,t,A,buy,8,3\n\n";
  for (const char* rest : {"Option trades\nB,buy,100,5\n", "Other trades\nBig Bank,-100,5\n", "Dividends paid\nA,24\n",
                           "desk 2;v;n;t;A;buy;100;5\n", "\"desk 2,v,n,t,A,buy,100,5\"\n"}) {
    EXPECT_THROW(convert_text(table + rest), InputError) << rest;
    EXPECT_THROW(convert_text(table + rest, {.filters = {{"symbol", "A"}}}), InputError) << rest;
  }
  EXPECT_THAT(convert_text(table + "Created on March 15, 2032\nPage 1 of 1\n"), SizeIs(1));
}

TEST(StatementTest, APriceMayHaveACurrencyCode) {
  const std::string text = kHeader + "A,buy,1,USD 12.00\nA,buy,1,3 USD\nA,buy,1,-USD4\n";
  EXPECT_THAT(convert_text(text), ElementsAre(make_trade(1, 12), make_trade(1, 3), make_trade(1, -4)));
  expect_error(text + "A,buy,1,EUR 3\n", "is not in USD");
  expect_error(kHeader + "A,buy,1,12-DEC\n", "is not a decimal number");
}

TEST(StatementTest, ComposedAndDecomposedAccentsGiveOneAccount) {
  EXPECT_THAT(convert_text("account," + kHeader + "Zoé,A,buy,1,1\nZoe\u0301,A,buy,1,1\n"), SizeIs(2));
}

TEST(StatementTest, TimesOfDayGetTheirDatesFromAColumnOfAnyName) {
  for (const char* name : {"T/D", "Session"}) {
    const std::string first =
        fmt::format("Settles,{},Exec Time,{}1/30/2032,1/15/2032,15:00,A,buy,1,1\n", name, kHeader);
    EXPECT_THAT(convert_text(first + "1/30/2032,1/16/2032,09:00,A,buy,1,1\n"), SizeIs(2));
    expect_error(first + "1/30/2032,1/14/2032,16:00,A,buy,1,1\n", "is earlier than in line 2");
  }
  expect_error_without("time," + kHeader + "15:00,A,buy,1,1\n09:00,A,buy,1,1\n", "the times have no date", "sort");
}

}  // namespace
}  // namespace rankscan::replay
