// A check depends neither on the spelling of a column's name, nor on an empty column, nor on the position of a row.
#include <fmt/format.h>

#include "replay/input/text.hpp"
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::SizeIs;

const std::string kHeader = "symbol,side,quantity,price\n";

// `name` as it is, with underscores, and without separators in camel case, upper case and lower case.
std::vector<std::string> list_spellings(const std::string& name) {
  std::vector<std::string> spellings(5, name);
  std::ranges::replace(spellings[1], ' ', '_');
  std::erase(spellings[2], ' ');
  spellings[3] = normalize_name(name);
  spellings[4] = spellings[3];
  std::ranges::transform(spellings[3], spellings[4].begin(), [](char character) { return character | ' '; });
  return spellings;
}

std::string make_two_trades(std::string_view column, std::string_view first_value, std::string_view second_value) {
  return fmt::format("{},{}{},A,buy,1,10\n{},A,buy,2,10\n", column, kHeader, first_value, second_value);
}

TEST(ColumnRoleTest, AFlagIsFoundInEverySpellingOfItsName) {
  for (const char* name : {"Is Cancelled", "Cancelled Flag", "Is Void", "Delete Flag", "Is Corrected", "Is Amended",
                           "Trade Bust Ind", "Ticket Reversed", "Cxl Flag"}) {
    for (const std::string& spelling : list_spellings(name)) {
      expect_error(make_two_trades(spelling, "N", "Y"), "line 3: column");
    }
  }
  for (const char* name :
       {"Cancellable", "Investor No", "Avoided", "Robust", "Cancel On Disconnect", "Last Amended", "Correct"}) {
    for (const std::string& spelling : list_spellings(name)) {
      EXPECT_THAT(convert_text(make_two_trades(spelling, "Y", "Y")), SizeIs(2)) << spelling;
    }
  }
}

TEST(ColumnRoleTest, AMarkIsFoundAnywhereInARemark) {
  for (const char* remark : {"Cancels T2", "Reverses T2", "Void - duplicate", "Bust of T2", "ACME CORP CANCELLED TRADE",
                             "#12: cancel of T2", "ACME VOID", "ACME reversal of T2"}) {
    expect_error(make_two_trades("Description", "", remark), "keep only the trades that stand");
  }
  for (const char* remark : {"Good until cancelled", "trend reversal", "not cancelled", "x9-cxl_4", "Robust Inc"}) {
    EXPECT_THAT(convert_text(make_two_trades("Description", "", remark)), SizeIs(2)) << remark;
  }
}

TEST(ColumnRoleTest, UtcIsFoundInEverySpellingOfAName) {
  const auto make_file = [](std::string_view name) {
    return fmt::format("{},Exchange timezone,{}2031-03-03 16:00,CET,A,buy,1,10\n2031-03-03 15:00,EST,A,split,2,\n",
                       name, kHeader);
  };
  for (const char* name : {"UTC Time", "GMT Time", "Time UTC", "Transact Time UTC"}) {
    for (const std::string& spelling : list_spellings(name)) {
      expect_error(make_file(spelling), "is earlier than in line 2");
    }
  }
  EXPECT_THAT(convert_text(make_file("outcometime")), SizeIs(2));
}

TEST(ColumnRoleTest, ACurrencyIsFoundInEverySpellingOfAName) {
  for (const std::string& spelling : list_spellings("Total GBP")) {
    EXPECT_THAT(convert_text(fmt::format("{},{}5935,A,buy,200,37.5\n", spelling, kHeader)), SizeIs(1)) << spelling;
  }
}

TEST(ColumnRoleTest, AZoneIdentifierIsOneWord) {
  for (const char* zone : {"Pacific/Marquesas", "Indian/Mayotte", "America/Port-au-Prince", "Etc/UTC"}) {
    const std::string text = fmt::format(
        "time,timezone,{0}2031-03-03 09:30,{1},A,buy,1,10\n4 Mar 2031 09:30,{1},A,buy,1,10\n2031-03-05 "
        "09:30,{1},A,buy,1,10\n",
        kHeader, zone);
    EXPECT_THAT(convert_text(text), SizeIs(3)) << zone;
  }
}

TEST(ColumnRoleTest, TypesOfASessionAnAlgorithmOrAVenueAreRead) {
  for (const auto& [column, first_value, second_value] :
       std::vector<std::array<const char*, 3>>{{"Session type", "Pre-market", "Regular"},
                                               {"Algo type", "VWAP", "POV"},
                                               {"Trade type", "On-book", "Off-book"}}) {
    EXPECT_THAT(convert_text(make_two_trades(column, first_value, second_value)), SizeIs(2)) << column;
    expect_error(make_two_trades(column, first_value, "Reversal"), "keep only the trades that stand");
  }
}

TEST(ColumnRoleTest, AnEmptyTimeDoesNotDisableTheOrderCheck) {
  for (const char* rows : {"Trade date,Date,{},2031-03-04,A,split,2,\n,2031-03-03,A,buy,1,10\n",
                           "Date,Execution time,Time,{}2031-03-03,,16:00,A,split,2,\n2031-03-03,,15:00,A,buy,1,10\n",
                           "Trade date,Date,{}2031-03-05,2031-03-05,A,buy,1,10\n,2031-03-04,A,split,2,\n",
                           "Execution time,Time,{}16:00,16:00,A,buy,1,10\nN/A,15:00,A,split,2,\n"}) {
    expect_error(fmt::format(fmt::runtime(rows), kHeader), "is earlier than in line 2");
  }
  EXPECT_THAT(convert_text("Trade date,Date," + kHeader + "2031-03-03,2031-03-07,A,buy,1,10\n,2031-03-04,A,split,2,\n"),
              SizeIs(2));
}

TEST(ColumnRoleTest, ASecondSideIsComparedInEveryRow) {
  for (const char* side : {"B", "Buy"}) {
    std::string text = "symbol,Type,quantity,price,Buy/Sell indicator\n";
    for (int row = 0; row < 3000; ++row) {
      text += fmt::format("A,{},1,10,Buy\n", side);
    }
    EXPECT_THAT(convert_text(text), SizeIs(3000));
    expect_error(fmt::format("{}A,{},1,10,Sell\n", text, side), "line 3002: both");
  }
}

TEST(ColumnRoleTest, NoColumnHidesAnotherOfItsKind) {
  expect_error(make_two_trades("Price multiplier,Contract multiplier", "1,100", "1,100"), "include the multiplier");
  expect_error(make_two_trades("Contract size,Contract multiplier", ",100", ",100"), "include the multiplier");
  expect_error(make_two_trades("Trade ID,Exec ID", "1,", "1,"), R"("Trade ID" repeats the identifier)");
  expect_error("Trade ID,ID," + kHeader + ",7,A,buy,1,10\n,7,A,buy,1,10\n", R"("ID" repeats the identifier)");
  expect_error(make_two_trades("ExecID,ExecRefID,Original trade ID", "1,,", "2,,1"), R"("Original trade ID" is "1")");
  expect_sequence_error(
      {make_two_trades("Trade currency,Currency", ",USD", ",USD"), "Currency," + kHeader + "EUR,A,buy,5,10\n"},
      "a book has one currency");
}

TEST(ColumnRoleTest, WithoutASideColumnARemarkNamesNoOtherEvent) {
  const std::string text = "symbol,quantity,price,Description\nA,100,10,\nA,-1,10,\n";
  for (const char* row : {"A,99,0.24,Dividend\n", "B,99,0.24,Cash dividend\n", "A,99,0.24,ACME dividend of 0.24\n"}) {
    expect_error(text + row, "names another event than a trade");
  }
  EXPECT_THAT(convert_text(text + "B,9,50,High dividend ETF\nB,-9,51,High dividend ETF\n"), SizeIs(4));
  EXPECT_THAT(convert_text("symbol,quantity,price,Funding\nA,-1,10,Transfer\n"), SizeIs(1));
}

TEST(ColumnRoleTest, AFilterDoesNotOmitAnEventForAPlaceholder) {
  for (const std::string value : {"N/A", "NA", "NULL", "Processed"}) {
    const std::string text =
        fmt::format("Status,{}Filled,A,buy,10,10\nPending,A,buy,5,9\n{},A,split,2,\n", kHeader, value);
    expect_error(text, fmt::format(R"(add --where "Status={}")", value), {.filters = {{"Status", "Filled"}}});
    EXPECT_THAT(convert_text(text, {.filters = {{"Status", "Filled"}, {"Status", value}}}), SizeIs(2));
  }
  const std::string text = "Currency,type," + kHeader + "USD,Trade,A,buy,10,10\nNULL,Trade Cancel,A,buy,10,10\n";
  expect_error(text, "but --where omits it", {.filters = {{"Currency", "USD"}}});
  EXPECT_THAT(convert_text(text), SizeIs(0));
  EXPECT_THAT(convert_text(kHeader + "A,buy,1,1\nNA,split,2,\n", {.filters = {{"symbol", "A"}}}), SizeIs(1));
  expect_error("Account," + kHeader + "7,A,buy,1,1\nN/A,A,split,2,\n", "every row needs an account",
               {.account_column = "Account"});
}

TEST(ColumnRoleTest, APlaceholderHidesNoMultiplierAccountOrCurrency) {
  expect_error(make_two_trades("Multiplier", "1", "#N/A"), "include the multiplier");
  expect_error(make_two_trades("Currency", "USD", "#N/A"), "a book has one currency");
  for (const char* account : {"Nan", "NIL", "#N/A"}) {
    expect_error(make_two_trades("Client", account, "Bob"), "pass --account-column");
  }
  const std::string text = "Client," + kHeader + "Bob,A,buy,1,5\n";
  expect_error(text + "Nan,A,dividend,7,1\n", "pass --account-column");
  EXPECT_THAT(convert_text(text + "N/A,A,split,2,\nNULL,A,split,2,\n"), SizeIs(3));
}

TEST(ColumnRoleTest, ATradeDateThatFirstOccursAfterTheSampleIsChecked) {
  for (const char* column : {"Date", "Booking date"}) {
    std::string text = fmt::format("{},Trade date,{}", column, kHeader);
    for (int row = 0; row < 30; ++row) {
      text += "2024-05-01,,B,dividend,,1\n";
    }
    expect_error(text + "2024-05-10,2024-05-09,A,buy,1,5\n2024-05-11,2024-05-05,A,split,2,\n",
                 "is earlier than in line 32");
  }
  expect_error(make_two_trades("Execution time,Time UTC,Timezone", ",2031-03-03 16:00,CET", ",2031-03-03 15:00,EST"),
               "is earlier than in line 2");
}

// The dividend follows the second purchase if both columns are in one zone.
TEST(ColumnRoleTest, TheOrderErrorNamesTheColumnThatReplacesAnEmptyTime) {
  const std::string text =
      "Execution time,Timestamp," + kHeader + "10:00,14:00,A,buy,1,5\n,15:00,A,dividend,,2\n12:00,16:00,A,buy,1,5\n";
  expect_error(text, R"(line 4: column "Execution time" (or "Timestamp" where it is empty) is earlier)");
  EXPECT_THAT(convert_text(text, {.time_column = "Timestamp"}), SizeIs(3));
}

// The first row may be a dividend of a fund, and the quantity of the last may be that of the whole order.
TEST(ColumnRoleTest, AnAmbiguousRemarkIsRefusedUnlessItsColumnIsIgnored) {
  for (const std::string& text :
       {std::string("symbol,quantity,price,Description\nA,10,5,Schwab US Dividend Equity ETF\nA,-1,5,\n"),
        make_two_trades("Description", "", "IOC remainder canceled")}) {
    expect_error(text, R"(line 3: column "Description")");
    EXPECT_THAT(convert_text(text, {.ignored_columns = {"Description"}}), SizeIs(2));
  }
}

TEST(ColumnRoleTest, AnEmptyTimeOfTheTradeHidesNoDate) {
  expect_error(
      make_two_trades("Trade date,Date,Report time", ",2031-03-04,2031-03-09 10:00", ",2031-03-03,2031-03-09 10:00"),
      "is earlier than in line 2");
  expect_error(make_two_trades("Execution time,Time,Session", ",10:00,2031-03-04", ",11:00,2031-03-03"),
               "is earlier than in line 2");
}

}  // namespace
}  // namespace rankscan::replay
