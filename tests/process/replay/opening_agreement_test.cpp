// The checks that need both the rows of a CSV file and the opening books.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <fstream>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

const std::string kHeader = "symbol,side,quantity,price,amount\n";
const std::string kOpening = "symbol,position\nB,1\nA,500\n";

class OpeningAgreementTest : public testing::Test {
 protected:
  std::string write_input(const std::string& name, const std::string& text) {
    const std::filesystem::path path = directory_.get_path() / name;
    std::ofstream(path) << text;
    return path;
  }

  ProcessResult replay_text(const std::string& text, const std::string& opening = kOpening,
                            const std::string& options = "") {
    return run_rankscan("replay -n 1" + options, {"--trades", write_input("trades.csv", text), "--opening",
                                                  write_input("opening.csv", opening)});
  }

  static void expect_refusal(const ProcessResult& result, const std::string& message) {
    EXPECT_NE(result.exit_status, 0);
    EXPECT_THAT(testing::PrintToString(result), testing::HasSubstr(message));
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(OpeningAgreementTest, AnAmountMustFitPositionTimesPrice) {
  for (const char* row :
       {"A,dividend,,4.8,24\n", "A,dividend,,4.8,$24\n", "A,financing,,4.8,24\n", "A,close-out,,4.8,24\n"}) {
    expect_refusal(replay_text(kHeader + row), "line 2: the position 500 times the price 4.8");
  }
  expect_refusal(replay_text(kHeader + "A,sell,500,2,1000\nA,dividend,,0.048,24\n"), "line 3: the position 0 ");
  EXPECT_EQ(replay_text(kHeader + "A,dividend,,4.8,24\n", "symbol,position\nA,5\n").exit_status, 0);
}

TEST_F(OpeningAgreementTest, ThePositionFollowsTheEventsInBothRowOrders) {
  std::string rows;
  std::string reversed_rows;
  for (const char* row :
       {"A,dividend,,0.2,70\n", "A,financing,,0.1,\n", "A,split,10,,\n", "A,dividend,,0.2,\"1,000\"\n",
        "A,sell,4900,2,9800\n", "A,close-out,,3,300\n", "A,buy,10,2,20\n", "A,dividend,,0.5,5\n"}) {
    rows += row;
    reversed_rows.insert(0, row);
  }
  for (const ProcessResult& result :
       {replay_text(kHeader + rows), replay_text(kHeader + reversed_rows, kOpening, " --row-order reverse")}) {
    EXPECT_EQ(result.exit_status, 0) << result;
  }
  expect_refusal(replay_text(kHeader + "A,dividend,,50,5\n" + reversed_rows, kOpening, " --row-order reverse"),
                 "line 2: the position 10 ");
}

TEST_F(OpeningAgreementTest, AnAmountInALaterChunkIsCompared) {
  std::string text = kHeader;
  for (int row = 0; row < 100'000; ++row) {
    text += "A,buy,1,2,2\nA,financing,,0.1,\n";
  }
  expect_refusal(replay_text(text + "A,dividend,,2,2010\n"), "line 200002: the position 100500 ");
}

TEST_F(OpeningAgreementTest, AnotherCurrencyExplainsAnAmount) {
  for (const std::string& text : {"FX rate," + kHeader + "100,A,dividend,,4.8,24\n",
                                  std::string("symbol,side,quantity,price,Total (USD)\nA,dividend,,30,97.3\n")}) {
    const ProcessResult result = replay_text(text);
    EXPECT_EQ(result.exit_status, 0) << result;
  }
}

TEST_F(OpeningAgreementTest, AnOpeningBookHasTheAccountOfItsTrades) {
  const std::string opening = "client,symbol,position,cash,fees\nX,A,1,500,0\n";
  const std::string text = "client," + kHeader + "Y,A,buy,1,1,1\n";
  expect_refusal(replay_text(text, opening), "belongs to another account");
  EXPECT_EQ(replay_text(text, opening, " --ignore-column client").exit_status, 0);
  EXPECT_EQ(replay_text("client," + kHeader + "X,A,buy,1,1,1\n", opening).exit_status, 0);
}

TEST_F(OpeningAgreementTest, OnlyAnIdentifierOrAColumnOfTheTradesNamesTheOwner) {
  for (const std::string column : {"% of Account", "Portfolio weight", "Account name", "Portfolio"}) {
    const std::string opening = column + ",symbol,position,cash,fees\n12,A,1,500,0\n";
    EXPECT_EQ(replay_text("Account," + kHeader + "U1,A,buy,1,1,1\n", opening).exit_status, 0) << column;
  }
  for (const std::string column : {"Portfolio", "Account no"}) {
    expect_refusal(
        replay_text("Portfolio," + kHeader + "Y,A,buy,1,1,1\n", column + ",symbol,position,cash,fees\nX,A,1,5,0\n"),
        "belongs to another account");
  }
}

TEST_F(OpeningAgreementTest, APlaceholderOrARoundedNumberInAClosingFileOpensNoSecondBook) {
  const auto make_closing_file = [](const std::string& symbol) {
    return "symbol,position,cash,fees\n" + symbol + ",100,5,0\n";
  };
  const std::string text = kHeader + "A,split,2,,\n123456789012,split,2,,\n";
  for (const char* symbol : {"A NULL NULL", "A - NaT", "1.23457E+11"}) {
    expect_refusal(replay_text(text, make_closing_file(symbol)), "only in placeholders or a rounded number");
    EXPECT_EQ(replay_text(text, make_closing_file(symbol), " --symbol-case distinct").exit_status, 0);
  }
  for (const char* symbol : {"B NULL", "A 55 Call", "1.23458E+11", "123456789013"}) {
    EXPECT_EQ(replay_text(text, make_closing_file(symbol)).exit_status, 0) << symbol;
  }
}

// An earlier version wrote this name unescaped, so the reader takes its apostrophe for an escape.
TEST_F(OpeningAgreementTest, AnApostropheAfterASemicolonInAnEarlierClosingFileOpensNoSecondBook) {
  const std::string text = kHeader + "A;'-B,split,2,,\n";
  expect_refusal(replay_text(text, "symbol,position,cash,fees\n\"A;'-B\",100,5,0\n"), "--symbol-case distinct");
  EXPECT_EQ(replay_text(text, "symbol,position,cash,fees\n\"A;''-B\",100,5,0\n").exit_status, 0);
}

TEST_F(OpeningAgreementTest, TheAdviceForAnApostropheAfterASemicolonIsToEscapeIt) {
  expect_refusal(replay_text(kHeader + "A;'-B,split,2,,\n", "symbol,position,cash,fees\n\"A;'-B\",100,5,0\n"),
                 "after that semicolon in the opening file");
}

TEST_F(OpeningAgreementTest, OneOfSeveralAmountsMustFit) {
  const std::string header = "Notional," + kHeader;
  EXPECT_EQ(replay_text(header + "93500,A,financing,,0.025,-12.5\n93500,A,dividend,,0.2,100\n").exit_status, 0);
  expect_refusal(replay_text(header + "93500,A,dividend,,4.8,24\n"), "does not fit the amount");
}

TEST_F(OpeningAgreementTest, ATaxOrAnExchangeRateHidesNoPriceInCents) {
  const std::string header = "symbol,side,quantity,price,Amount (USD),Tax\n";
  expect_refusal(replay_text(header + "A,dividend,,4.8,20.4,3.6\n"), "does not fit the amount");
  EXPECT_EQ(replay_text(header + "A,dividend,,4.8,13.6,2.4\n").exit_status, 0);
  expect_refusal(replay_text("FX rate," + kHeader + "1.1,A,dividend,,4.8,26.4\n"), "does not fit the amount");
  EXPECT_EQ(replay_text("FX rate," + kHeader + "150,A,dividend,,4.8,16\n150,A,dividend,,0.2,15000\n").exit_status, 0);
}

TEST_F(OpeningAgreementTest, ASignedAmountHasTheSignOfThePayment) {
  for (const char* row : {"A,dividend,,0.24,24\n", "A,close-out,,10,1000\n"}) {
    const std::string text = kHeader + "A,sell,600,10,6000\n" + row;
    expect_refusal(replay_text(text + "B,buy,1,10,-10\n"), "has another sign than the amount");
    EXPECT_EQ(replay_text(text + "B,buy,1,10,10\n").exit_status, 0);
  }
  const ProcessResult result = replay_text(
      kHeader + "B,buy,1,2,-2\nB,close-out,,2,-5.95\nA,dividend,,0.2,100\nA,sell,600,10,6000\nA,close-out,,10,-1000\n");
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(OpeningAgreementTest, AnAccountNumberUnderAnotherNameIsTheOwner) {
  const std::string text = "Account," + kHeader + "U1,A,buy,1,1,1\n";
  for (const std::string column : {"Account code", "Acct number", "Client account", "ClientAccountID"}) {
    const std::string opening = "symbol,position,cash,fees," + column + "\nA,1,5,0,";
    expect_refusal(replay_text(text, opening + "U9\n"), "belongs to another account");
    EXPECT_EQ(replay_text(text, opening + "U1\n").exit_status, 0) << column;
  }
}

TEST_F(OpeningAgreementTest, AnAccountsManagerOrGroupIsNotTheOwner) {
  for (const std::string column : {"Account manager", "Account group"}) {
    const std::string opening = "symbol,position,cash,fees," + column + "\nA,1,5,0,North\n";
    EXPECT_EQ(replay_text("Account," + kHeader + "U1,A,buy,1,1,1\n", opening).exit_status, 0) << column;
  }
}

TEST_F(OpeningAgreementTest, ASmallSecondAmountConfirmsNoPosition) {
  const std::string header = "Dividend amount," + kHeader;
  for (const char* rows :
       {"0.01,C,dividend,,0.01,1000\n", "0.3,C,dividend,,0.01,1000\n", ",C,buy,1,10,10\n0.24,C,dividend,,0.24,240\n"}) {
    expect_refusal(replay_text(header + rows), "does not fit the amount");
  }
  EXPECT_EQ(replay_text(header + "0.2,A,dividend,,0.2,100\n").exit_status, 0);
}

TEST_F(OpeningAgreementTest, ATaxMayHaveTheCurrencyOfTheAmount) {
  EXPECT_EQ(replay_text("FX rate,Tax," + kHeader + ",,C,buy,100,1,100\n0.0065,33,C,dividend,,100,32\n").exit_status, 0);
}

// The amount fits 500 units at 4.8 cents, and 5 units at 4.8.
TEST_F(OpeningAgreementTest, TheAmountOfAConvertedInputMustFitPositionTimesPrice) {
  const std::string path = write_input("trades.csv", kHeader + "A,dividend,,4.8,24\n");
  for (const std::string options : {"", " --ranks 2", " --ranks 2 --expect-events 1", " --ranks 2 --nodes 2"}) {
    const std::string output_path = path + std::to_string(options.size());
    ASSERT_EQ(run_rankscan("convert" + options, {path, output_path}).exit_status, 0);
    const auto replay_output = [&](const std::string& opening) {
      return run_rankscan("replay -n 1", {"--trades", output_path + (options.ends_with("--nodes 2") ? "/host-1" : ""),
                                          "--opening", write_input("opening.csv", opening)});
    };
    expect_refusal(replay_output(kOpening), "trades.csv: line 2: the position 500 times the price 4.8");
    const ProcessResult result = replay_output("symbol,position\nB,500\nA,5\n");
    EXPECT_EQ(result.exit_status, 0) << result;
  }
}

TEST_F(OpeningAgreementTest, AnyNumberOfAnAccountOrAClientIsTheOwner) {
  const std::string text = "Account," + kHeader + "U1,A,buy,1,1,1\n";
  for (const std::string column : {"Client no", "Customer number", "Group account number"}) {
    const std::string opening = "symbol,position,cash,fees," + column + "\nA,1,5,0,";
    expect_refusal(replay_text(text, opening + "U9\n"), "belongs to another account");
    EXPECT_EQ(replay_text(text, opening + "U1\n").exit_status, 0) << column;
  }
  EXPECT_EQ(replay_text(text, "Client no,Account code,symbol,position,cash,fees\n7,U1,A,1,5,0\n").exit_status, 0);
  expect_refusal(replay_text("Client no," + kHeader + "7,A,buy,1,1,1\n8,A,buy,1,1,1\n"), "pass --account-column");
}

TEST_F(OpeningAgreementTest, AnEqualColumnHidesNoOtherAccount) {
  const std::string text = "Account manager,Account code,Subaccount," + kHeader + "Kim,U1,1,A,buy,1,1,1\n";
  for (const char* header : {"Account manager,account_code,Sub-account", "Account manager,Account no,Subaccount"}) {
    const std::string opening = std::string("symbol,position,cash,fees,") + header + "\nA,1,5,0,";
    for (const char* values : {"Kim,U9,1\n", "Kim,U1,2\n"}) {
      expect_refusal(replay_text(text, opening + values), "belongs to another account");
    }
    for (const char* values : {"Lee,U1,1\n", "Kim,u1,N/A\n"}) {
      EXPECT_EQ(replay_text(text, opening + values).exit_status, 0) << header << values;
    }
  }
}

TEST_F(OpeningAgreementTest, OnlyAnExactAmountOutweighsOneThatShowsAPriceInCents) {
  const std::string header = "Total cash," + kHeader;
  expect_refusal(replay_text(header + "2500,A,dividend,,4.8,24\n"), "does not fit the amount");
  const ProcessResult result = replay_text(header +
                                           "2400,A,dividend,,4.8,24\n2376,A,dividend,,4.8,24\n30,A,dividend,,4.8,"
                                           "2040\n,C,buy,100,1,100\n408,C,dividend,,4.8,4.8\n");
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(OpeningAgreementTest, ASecondAccountColumnOfTheTradesIsComparedByItsName) {
  for (const std::string column : {"Client no", "Client", "Portfolio", "Account name", "Account holder"}) {
    const std::string text = fmt::format("{},Account,{}7,U1,A,buy,1,1,1\n", column, kHeader);
    const std::string opening = "symbol,position,cash,fees," + column + "\nA,1,5,0,";
    expect_refusal(replay_text(text, opening + "8\n"), "belongs to another account");
    EXPECT_EQ(replay_text(text, opening + "7\n").exit_status, 0) << column;
  }
  const ProcessResult result = replay_text("% of portfolio,Account," + kHeader + "7,U1,A,buy,1,1,1\n",
                                           "symbol,position,cash,fees,% of portfolio\nA,1,5,0,8\n");
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(OpeningAgreementTest, PunctuationMayDistinguishTwoAccountColumns) {
  for (const std::string columns : {"Account,Account #,", "Client,Client #,", "Portfolio,Portfolio %,"}) {
    EXPECT_EQ(replay_text(columns + kHeader + "Kim,12,A,buy,1,1,1\n").exit_status, 0) << columns;
  }
  const std::string text = "Client,Client #,Portfolio," + kHeader + "Kim,12,Main,A,buy,1,1,1\n";
  const std::string opening = "symbol,position,cash,fees,Portfolio %,Client #\nA,1,0,0,7.5,";
  EXPECT_EQ(replay_text(text, opening + "12\n").exit_status, 0);
  expect_refusal(replay_text(text, opening + "13\n"), "belongs to another account");
}

TEST_F(OpeningAgreementTest, AnEqualPortfolioHidesNoOtherOwner) {
  for (const std::string columns : {"Portfolio,Account holder", "Account no,Fund"}) {
    const std::string text = fmt::format("{},{}Main,Kim,A,buy,1,1,1\n", columns, kHeader);
    const std::string opening = "symbol,position,cash,fees," + columns + "\nA,1,0,0,Main,";
    expect_refusal(replay_text(text, opening + "Lee\n"), "belongs to another account");
    EXPECT_EQ(replay_text(text, opening + "Kim\n").exit_status, 0) << columns;
  }
}

TEST_F(OpeningAgreementTest, NeitherAStatusNorAPlaceholderNamesAnAccount) {
  const std::string text = "Account,Subaccount,Account status," + kHeader + "U1,N/A,Active,A,buy,1,1,1\n";
  for (const std::string column : {"Subaccount", "Account status"}) {
    EXPECT_EQ(replay_text(text, "symbol,position,cash,fees," + column + "\nA,1,0,0,New\n").exit_status, 0) << column;
  }
}

TEST_F(OpeningAgreementTest, ANameThatResemblesAPlaceholderIsCompared) {
  for (const std::string portfolio : {"NA", "Nan"}) {
    const std::string text = fmt::format("Account no,Portfolio,{}U1,{},A,buy,1,1,1\n", kHeader, portfolio);
    const std::string opening = "symbol,position,cash,fees,Account no,Portfolio\nA,1,0,0,U1,";
    expect_refusal(replay_text(text, opening + "EMEA\n"), "belongs to another account");
    EXPECT_EQ(replay_text(text, opening + portfolio + '\n').exit_status, 0) << portfolio;
  }
}

TEST_F(OpeningAgreementTest, ASecondCurrencyMayHaveTheRate100BesideANetAmount) {
  const ProcessResult result =
      replay_text("symbol,side,quantity,price,Amount USD,Net amount JPY\nA,dividend,,0.24,1.2,102\n");
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(OpeningAgreementTest, ColumnsWithOneRoleAreComparedWhateverTheirNames) {
  const std::string text = "Portfolio,Client ID," + kHeader + "Main,7,A,buy,1,1,1\n";
  const auto replay_opening = [&](const char* columns, const char* values) {
    return replay_text(text, fmt::format("symbol,position,cash,fees,Portfolio,{}\nA,1,0,0,Main,{}\n", columns, values));
  };
  for (const char* column : {"Client no", "Customer number", "Client #", "Client"}) {
    expect_refusal(replay_opening(column, "8"), "belongs to another account");
    EXPECT_EQ(replay_opening(column, "7").exit_status, 0) << column;
  }
  EXPECT_EQ(replay_opening("Client", "Kim").exit_status, 0);
  EXPECT_EQ(replay_opening("Client no", "N/A").exit_status, 0);
  EXPECT_EQ(replay_opening("Client no,Client code", "1234,7").exit_status, 0);
}

TEST_F(OpeningAgreementTest, TwoTradeFilesHaveOneClientUnderTwoColumnNames) {
  const std::string first = write_input("first.csv", "Portfolio,Client ID," + kHeader + "Main,7,A,buy,1,1,1\n");
  ASSERT_EQ(run_rankscan("convert", {first, first + ".bin"}).exit_status, 0);
  for (const std::string& path : {first, first + ".bin"}) {
    const auto replay_rows = [&](const char* rows) {
      return run_rankscan("replay -n 1",
                          {"--trades", path, write_input("second.csv", "Portfolio,Client no," + kHeader + rows)});
    };
    expect_refusal(replay_rows("Main,8,A,buy,2,1,2\n"), "belongs to another account");
    EXPECT_EQ(replay_rows("Main,7,A,buy,2,1,2\nMain,8,B,buy,2,1,2\n").exit_status, 0);
  }
}

TEST_F(OpeningAgreementTest, AnEqualAccountNumberHidesNoOtherHolder) {
  for (const std::string column : {"Account holder", "Account name", "Client name"}) {
    const std::string text = fmt::format("Account no,{},{}1,Kim,A,buy,1,1,1\n", column, kHeader);
    const std::string opening = "symbol,position,cash,fees,Account no," + column + "\nA,1,0,0,1,";
    expect_refusal(replay_text(text, opening + "Lee\n"), "belongs to another account");
    EXPECT_EQ(replay_text(text, opening + "KIM\n").exit_status, 0) << column;
  }
}

using KnownIssueAmbiguousRow = OpeningAgreementTest;

// The row equals one with a price in cents. See journal/netted-accounts-ratios-and-second-amounts.md.
TEST_F(KnownIssueAmbiguousRow, AnExchangeRateForOneHundredUnitsIsRefused) {
  const ProcessResult result = replay_text("FX rate," + kHeader + "745.5,A,dividend,,0.2,745.5\n");
  expect_refusal(result, "does not fit the amount");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0), "exit_status");
}

// The row equals one with an amount for each unit, whose opening position is missing.
TEST_F(KnownIssueAmbiguousRow, ADividendOnOneUnitIsRefusedBesideAGreaterAmount) {
  const ProcessResult result = replay_text("Total cash," + kHeader + ",C,buy,1,10,10\n240,C,dividend,,0.24,0.24\n");
  expect_refusal(result, "does not fit the amount");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0), "exit_status");
}

// The row equals one with a gross amount and a charge of 1%.
TEST_F(KnownIssueAmbiguousRow, AnUnrelatedAmountCanConfirmAPriceInCents) {
  const ProcessResult result = replay_text("Total cash," + kHeader + "2400,A,dividend,,4.8,24\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(result.exit_status, 0), "exit_status");
}

using KnownIssueOpeningSubtotal = OpeningAgreementTest;

// The file equals a closing file with a book named Total. See journal/names-in-earlier-closing-files.md.
TEST_F(KnownIssueOpeningSubtotal, ASubtotalInTheClosingFormatIsABook) {
  const ProcessResult result =
      replay_text(kHeader + "A,buy,1,1,1\n", "symbol,position,cash,fees\nA,1,5,0\nB,2,5,0\nTotal,3,10,0\nC,7,1,0\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(result.exit_status, 0), "exit_status");
}

// The file equals one whose last row is a spreadsheet's sum.
TEST_F(KnownIssueOpeningSubtotal, ALastBookThatIsNamedAndValuedAsATotalIsRefused) {
  const ProcessResult result =
      replay_text(kHeader + "A,buy,1,1,1\n", "symbol,position,cash,fees\nA,1,5,0\nTOTAL,1,5,0\n");
  expect_refusal(result, "the last row holds the totals");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0), "exit_status");
}

}  // namespace
}  // namespace rankscan::test
