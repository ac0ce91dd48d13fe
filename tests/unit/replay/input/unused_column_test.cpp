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

}  // namespace
}  // namespace rankscan::replay
