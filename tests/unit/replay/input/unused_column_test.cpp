// A column that enters no event must be shown harmless by its values, also in the rows that --where omits.
#include <fmt/format.h>

#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

const std::string kHeader = "symbol,side,quantity,price\n";

// Equal trades that differ only in `column`, which has `last_value` in the last of `row_count` rows.
std::string make_marked_file(std::string_view column, std::string_view value, std::string_view last_value,
                             int row_count = 3) {
  std::string text = fmt::format("exec id,{},{}", column, kHeader);
  for (int row = 1; row <= row_count; ++row) {
    text += fmt::format("E{},{},A,buy,100,10\n", row, row == row_count ? last_value : value);
  }
  return text;
}

TEST(UnusedColumnTest, AReversalIsNoSecondTrade) {
  for (const auto& [column, value, last_value] :
       std::vector<std::array<const char*, 3>>{{"Type", "Trade", "Reversal"},
                                               {"Type", "Trade", "Trade Reversal"},
                                               {"Type", "Trade", "Void"},
                                               {"Type", "Trade", "CXL"},
                                               {"Type", "Trade", "Cancel/Correct"},
                                               {"Type", "Trade", "Amended"},
                                               {"ExecTransType", "0", "1"},
                                               {"Action", "NEWT", "CANC"},
                                               {"Type", "Trade", "Rückbuchung"},
                                               {"Record type", "T", "X"},
                                               {"Kind", "", "R"},
                                               {"Order type", "Limit", "Cancel"},
                                               {"Remark", "", "Reversed"},
                                               {"Art", "Trade", "Trade Cancel"},
                                               {"Category", "Trade", "Backout"},
                                               {"Description", "Bought 100 A", "CANCEL: Bought 100 A"},
                                               {"IsCancelled", "false", "true"},
                                               {"Reversal flag", "", "Y"},
                                               {"Original Trade ID", "", "E1"}}) {
    for (const int row_count : {3, 30}) {
      expect_error(make_marked_file(column, value, last_value, row_count),
                   fmt::format("line {}: column", row_count + 1));
      expect_error(make_marked_file(column, value, last_value, row_count), "keep only the trades that stand");
    }
  }
  expect_error("Type," + kHeader + "Trade,A,buy,1,1\nRückbuchung,B,buy,1,1\n", "keep only the trades that stand");
  for (const char* type : {"Split cancel", "Rückbuchung"}) {
    expect_error(fmt::format("Type,{}Split,A,split,2,\n{},A,split,2,\n", kHeader, type),
                 "keep only the trades that stand");
  }
}

TEST(UnusedColumnTest, OrdinaryTypesAndRemarksAreRead) {
  for (const auto& [column, value, last_value] :
       std::vector<std::array<const char*, 3>>{{"Type", "Limit", "Trailing stop"},
                                               {"Type", "ADR", "ADR"},
                                               {"Action", "Buy", "You bought Acme Corp"},
                                               {"Strategy", "Momentum", "Reversal"},
                                               {"Brokerage currency", "AUD", "USD"},
                                               {"Type", "Trade", "Ｔｒａｄｅ"},
                                               {"Type", "Limit", "Immediate or cancel"},
                                               {"ExecTransType", "0", "0"},
                                               {"Transaction Type", "ExchTrade", "BookTrade"},
                                               {"Order type", "1", "K"},
                                               {"Time in force", "Day", "Good till cancelled"},
                                               {"Note", "", "risk reversal"},
                                               {"Settlement status", "Settled", "Pending"},
                                               {"Cancelled", "N", ""},
                                               {"Statement", "March", "April"}}) {
    EXPECT_THAT(convert_text(make_marked_file(column, value, last_value)), SizeIs(3)) << column;
  }
  EXPECT_THAT(convert_text("Type,Name," + kHeader + "CS,Total,A,buy,1,1\nADR,Void,B,buy,1,1\n"), SizeIs(2));
  EXPECT_THAT(convert_text(make_marked_file("Type", "AT", "UT"), {.filters = {{"Type", "AT"}, {"Type", "UT"}}}),
              SizeIs(3));
}

TEST(UnusedColumnTest, AStatusIsCheckedWhateverItsColumnIsNamed) {
  for (const char* column : {"Transaction Status", "Execution Status", "Exec Status", "Deal Status", "Trade State",
                             "txn_status", "Result", "Zustand"}) {
    for (const char* status : {"Rejected", "Cancelled", "Failed", "Declined", "Expired"}) {
      expect_error(make_marked_file(column, "Executed", status), "line 4: column");
    }
  }
  expect_error(make_marked_file("Deal Status", "Executed", "Working"), R"(--where "Deal Status=VALUE")");
}

TEST(UnusedColumnTest, ASumIsNotAddedToItsExecutions) {
  for (const auto& [value, sum_value] : std::vector<std::array<const char*, 2>>{
           {"", "Subtotal"}, {"Detail", "Summary"}, {"Partial Fill", "Order"}, {"x", "Sub-total"}}) {
    for (const char* column : {"row type", "Level"}) {
      const std::string text = make_marked_file(column, value, sum_value, 30);
      expect_error(text, fmt::format(R"(--where-not "{}={}")", column, sum_value));
      EXPECT_THAT(convert_text(text, {.filters = {{column, sum_value, true}}}), SizeIs(29));
    }
  }
  expect_error("symbol,quantity,price\nA,-1,1\nA Total,-1,1\n", "looks like a row of totals");
}

TEST(UnusedColumnTest, TheExecutedQuantityAndPriceMustAgreeWithThoseThatAreTaken) {
  for (const char* column : {"Fill Quantity", "Exec Quantity", "Quantity Executed", "Traded Qty", "LastShares",
                             "Filled Shares", "cumulative_quantity", "Matched size", "Traded", "Actual qty"}) {
    const std::string text = fmt::format("{},{}300,A,buy,1000,10\n", column, kHeader);
    expect_error(text, "could be the quantity");
    EXPECT_THAT(convert_text(text, {.quantity_column = column}), ElementsAre(make_trade(300, 10)));
    EXPECT_THAT(convert_text(fmt::format("{},{}\"1,000\",A,buy,1000,10\n", column, kHeader)), SizeIs(1));
  }
  for (const char* column : {"Avg. Filled Price", "filled_avg_price", "Average Execution Price", "Traded Price",
                             "Deal Price", "Achieved px", "Avg rate"}) {
    expect_error(fmt::format("{},{}10.25,A,buy,100,0\n", column, kHeader), "could be the price");
  }
  EXPECT_THAT(convert_text("Limit price,Close Price,Order Qty,Leaves qty," + kHeader + "11,12,500,0,A,buy,100,10\n"),
              SizeIs(1));
}

TEST(UnusedColumnTest, AnAmountIsNotTakenAsTheQuantityUnderAnyDecimalSeparator) {
  expect_error("symbol;side;Anzahl;amount;price\nA;dividend;;;0,25\nB;dividend;;;0,25\nA;buy;100;1.025;10,25\n",
               "the first is about the second times the price");
}

TEST(UnusedColumnTest, TheCumulativeQuantitiesOfOneOrderAreNotAdded) {
  expect_error("order id,symbol,side,filled,price\n1,A,buy,30,10\n1,A,buy,100,10\n", "repeats the identifier");
  EXPECT_THAT(convert_text("id,order id,symbol,side,filled,price\n7,1,A,buy,30,10\n8,1,A,buy,100,10\n"), SizeIs(2));
}

TEST(UnusedColumnTest, AColumnThatCouldBeTheSideMustAgreeWithIt) {
  const auto make_file = [](const char* column, const char* purchase, const char* sale, const char* negative) {
    return fmt::format("symbol,{},quantity,price\nA,{},100,10\nA,{},60,12\nB,{},-3,5\n", column, purchase, sale,
                       negative);
  };
  expect_error(make_file("Buy/Sell Indicator", "1", "2", "1"), R"(--side-column "Buy/Sell Indicator")");
  expect_error(make_file("Way", "Purchase", "Sale", "Adjustment"), "select the side with --side-column");
  expect_error(make_file("Transaction Type", "Purchase", "Sale", "Adjustment"), "select the side with --side-column");
  expect_error(make_file("Transaction Type", "Purchase", "Dividend", "Sale"),
               "without a side column every row is a trade");
  EXPECT_THAT(convert_text(make_file("Buy/Sell Indicator", "1", "1", "2")), SizeIs(3));
  EXPECT_THAT(convert_text(make_file("Transaction Type", "Purchase", "Purchase", "Sale")), SizeIs(3));
  for (const auto& [column, purchase, sale] :
       std::vector<std::array<const char*, 3>>{{"Transaction Type", "Buy", "Sell"},
                                               {"Transaction Type", "Purchase", "Sale"},
                                               {"Buy/Sell code", "1", "2"},
                                               {"Art", "B", "S"}}) {
    expect_error(fmt::format("symbol,Type,{},quantity,price\nA,S,{},100,10\nA,S,{},40,11\n", column, purchase, sale),
                 "--side-column NAME");
  }
}

TEST(FilterTest, WhereOmitsNoRowThatMayCancelAKeptTrade) {
  for (const auto& [column, value, last_value] :
       std::vector<std::array<const char*, 3>>{{"type", "Trade", "Cancellation"},
                                               {"type", "Trade", "Cancel"},
                                               {"type", "Trade", "Voided"},
                                               {"status", "Executed", "Cancelled"},
                                               {"type", "Trade", "Rückbuchung"},
                                               {"Art", "Trade", "Storno"}}) {
    const std::string text = make_marked_file(column, value, last_value);
    expect_error(text, "keep only the trades that stand", {.filters = {{column, value}}});
    EXPECT_THAT(convert_text(text, {.filters = {{column, last_value, true}}}), SizeIs(2));
  }
  const std::string text = "venue,type," + kHeader + "X,Trade,A,buy,1,1\nX,Trade,B,buy,1,1\n,Trade Cancel,A,buy,1,1\n";
  expect_error(text, "but --where omits it", {.filters = {{"venue", "X"}}});
  EXPECT_THAT(convert_text(text, {.filters = {{"symbol", "B"}}}), SizeIs(1));
  EXPECT_THAT(convert_text("status," + kHeader + "Filled,A,buy,1,1\nCancelled,A,buy,2,1\n",
                           {.filters = {{"status", "Filled"}}}),
              SizeIs(1));
}

TEST(FilterTest, WhereOmitsNoPartialFill) {
  for (const auto& [column, status] :
       std::vector<std::array<const char*, 2>>{{"Filled qty", "Partially Filled"},
                                               {"Quantity", "Partially Filled"},
                                               {"Quantity", "Part filled / cancelled"}}) {
    expect_error(fmt::format("symbol,side,{},price,status\nA,buy,100,10,Filled\nA,buy,30,10,{}\n", column, status),
                 "which --where omits, but the row has executions", {.filters = {{"status", "Filled"}}});
  }
}

TEST(FilterTest, WhereOnOneStatusLeavesTheOthersChecked) {
  for (const char* status : {"Cancelled", "Rejected", "Pending"}) {
    expect_error(
        fmt::format("order status,trade status,{}Filled,Settled,A,buy,1,1\nFilled,{},A,buy,5,1\n", kHeader, status),
        R"(line 3: column "trade status")", {.filters = {{"order status", "Filled"}}});
  }
}

TEST(AmountTest, NoMultiplierPassesAsUnitsAFeeOrAFraction) {
  for (const char* row :
       {"-5000.00,,A,buy,5000,100.00", "500.00,,A,buy,500,0.01", "2000,,A,buy,10,400", "6000,,A,buy,10,400",
        "5000,,A,buy,10,400", "$2001.50,,A,buy,10,400", "4800,,A,buy,10,400", "100,,A,buy,10,400", "15,,A,buy,1,10",
        "\"$150,500\",,A,buy,2,75.25", "\"150,000\",,A,buy,2,75"}) {
    expect_error(fmt::format("amount,note,{}{}\n", kHeader, row), "multiply the prices by the contract multiplier");
  }
  for (const char* column : {"Comment", "Commodity", "Tax Year", "Fee tier"}) {
    expect_error(fmt::format("amount,{},{}300.00,ticket 48213,A,buy,2,1.50\n", column, kHeader), "is 100 times");
  }
  const std::string text = "amount;symbol;side;quantity;price\n150,000;A;buy;2;75\n";
  expect_error(text, "is 1000 times", {.decimal_separator = '.'});
  expect_error(text, "If that amount has three decimals, pass --decimal-separator comma");
  EXPECT_THAT(convert_text(text + "1,5;A;buy;1;1,5\n"), SizeIs(2));
}

TEST(AmountTest, ChargesUnitsAndAStatedCurrencyAreNoMultiplier) {
  for (const auto& [columns, values] :
       std::vector<std::array<const char*, 2>>{{"amount", "84.95"},
                                               {"amount", "2"},
                                               {"Total (GBP)", "59.35"},
                                               {"Total", "£59.35"},
                                               {"Cost", "4.95"},
                                               {"amount,fee,total fees", "175,100,100"}}) {
    EXPECT_THAT(convert_text(fmt::format("{},{}{},A,buy,2,37.5\n", columns, kHeader, values)), SizeIs(1)) << values;
  }
  EXPECT_THAT(convert_text("Total (GBP)," + kHeader + "5935,A,buy,200,37.5\n"), SizeIs(1));
}

TEST(AmountTest, ADividendIsComparedWithItsAmount) {
  for (const char* values : {"0.00000,1.0", "500,24.00", "500,4.8", ",24"}) {
    expect_error(fmt::format("amount,{}24.00,A,dividend,{}\n", kHeader, values), "as the price, with quantity 1");
  }
  for (const char* values : {"500,0.048", "500,0.06", "1,24", ",0.048"}) {
    EXPECT_THAT(convert_text(fmt::format("amount,{}24.00,A,dividend,{}\n", kHeader, values)), SizeIs(1)) << values;
  }
}

TEST(AmountTest, NeitherAFeeNorAnotherAmountHidesAMultiplier) {
  expect_error("Commission,Total," + kHeader + "11.95,161.95,A,buy,100,150\n", "contract multiplier");
  expect_error("Accrued interest,Net amount," + kHeader + "400,6650,A,buy,10000,62.5\n", "contract multiplier");
  expect_error("Premium value,Net amount," + kHeader + "7,700,A,buy,2,3.5\n", "although another amount");
}

TEST(AmountTest, ADividendPriceOfOneBesideAnotherAmountIsAmbiguous) {
  expect_error("amount," + kHeader + "500.00,A,dividend,,1.00\n", "as the price, with quantity 1");
  expect_error("amount," + kHeader + "24.37,A,dividend,,1.00\n", "as the price, with quantity 1");
}

std::string make_two_trades(std::string_view column, std::string_view first_value, std::string_view second_value) {
  return fmt::format("{},{}{},A,buy,5,10\n{},A,sell,2,11\n", column, kHeader, first_value, second_value);
}

TEST(UnusedColumnTest, AnOrderIsNotCountedBesideItsExecution) {
  for (const auto& [column, order, execution] : std::vector<std::array<const char*, 3>>{
           {"Execution type", "NEW", "TRADE"}, {"Event type", "Expired", "Trade"}, {"Order event", "New", "Fill"}}) {
    const std::string text = make_two_trades(column, order, execution);
    expect_error(text, "may list orders beside their executions");
    EXPECT_THAT(convert_text(text, {.filters = {{column, execution}}}), SizeIs(1));
  }
  EXPECT_THAT(convert_text("Event type," + kHeader + "Trade,A,buy,5,10\nExpired,A,sell,5,0\n"), SizeIs(2));
}

TEST(UnusedColumnTest, ACancellationIsFoundInAPhraseOrAFlagOfTheBroker) {
  expect_error(make_two_trades("Cancelled by broker", "N", "Y"), "may cancel or replace");
  for (const char* remark : {"Trade cancelled by exchange", "The order was cancelled", "REJECTED: no funds"}) {
    expect_error(make_two_trades("Notes", "", remark), "may cancel or replace");
  }
}

TEST(UnusedColumnTest, OrdinaryColumnsAndFootersAreAccepted) {
  for (const auto& [column, first_value, second_value] :
       std::vector<std::array<const char*, 3>>{{"Settlement status", "Settled", "Failed"},
                                               {"Counterparty type", "Sell side", "Sell side"},
                                               {"Cancellable", "Y", "Y"},
                                               {"Lot type", "Round lot", "Odd lot"}}) {
    EXPECT_THAT(convert_text(make_two_trades(column, first_value, second_value)), SizeIs(2)) << column;
  }
  for (const auto& [column, value] : std::vector<std::array<const char*, 2>>{
           {"Short sell", "N"}, {"Liquidity side", "MAKER"}, {"Position side", "LONG"}}) {
    EXPECT_THAT(convert_text(fmt::format("{0},symbol,quantity,price\n{1},A,5,10\n{1},A,-2,11\n", column, value)),
                SizeIs(2));
  }
  for (const char* footer :
       {"\"Total trades: 2, bought 5, sold 2\"", "Securities sold short are subject to rules 200 and 203"}) {
    EXPECT_THAT(convert_text(fmt::format("{}A,buy,5,10\n\n{}\n", kHeader, footer)), SizeIs(1));
  }
  EXPECT_THAT(convert_text("Description," + kHeader + "ACME,A,buy,5,10\nTOTAL,FP,buy,2,11\n"), SizeIs(2));
  expect_error(make_two_trades("Description", "ACME", "Total"), "two levels of detail");
}

TEST(UnusedColumnTest, AFilterDoesNotOmitASplitForItsEmptyField) {
  const std::string text = "Currency," + kHeader + "USD,A,buy,5,10\nEUR,A,buy,2,11\n,A,split,2,\n";
  expect_error(text, R"(add --where "Currency=")", {.filters = {{"Currency", "USD"}}});
  EXPECT_THAT(convert_text(text, {.filters = {{"Currency", "USD"}, {"Currency", ""}}}), SizeIs(2));
  EXPECT_THAT(convert_text(text, {.filters = {{"Currency", "USD"}, {"Currency", "", true}}}), SizeIs(1));
}

TEST(UnusedColumnTest, AFilterDoesNotOmitACancelledRowThatEqualsAnEarlierTrade) {
  const std::string trade = "Filled,A,buy,5,10\n";
  const std::string cancellation = "Cancelled,A,buy,5,10\n";
  const std::string header = "status," + kHeader;
  const RowFilter filter{"status", "Filled"};
  expect_error(header + trade + cancellation, "of an earlier trade", {.filters = {filter}});
  CsvOptions reversed_options{.filters = {filter}};
  reversed_options.row_order = RowOrder::kReverse;
  expect_error(header + cancellation + trade, "of an earlier trade", reversed_options);
  EXPECT_THAT(convert_text(header + cancellation + trade, {.filters = {filter}}), SizeIs(1));
  EXPECT_THAT(convert_text(header + trade + cancellation, {.filters = {filter, {"status", "Cancelled", true}}}),
              SizeIs(1));
}

TEST(UnusedColumnTest, ATimeInForceDoesNotIdentifyABook) {
  expect_error("Expiry,exec type," + kHeader + "DAY,Trade,A,buy,5,10\nGTC,Trade Cancel,A,buy,5,10\n",
               "--where omits it", {.filters = {{"Expiry", "DAY"}}});
}

TEST(UnusedColumnTest, ACurrencyCodeIsComparedAcrossConvertedFiles) {
  const std::string later_file = convert_to_binary("Currency," + kHeader + "CAD,A,buy,2,$14\n");
  for (const std::string& text :
       {"Currency," + kHeader + "USD,A,buy,1,$10\n", "Denomination," + kHeader + "USD,A,buy,1,10\n"}) {
    expect_sequence_error({convert_to_binary(text), later_file}, "a book has one currency");
  }
}

}  // namespace
}  // namespace rankscan::replay
