// The checks that need both the rows of a CSV file and the opening books.
#include <fmt/format.h>
#include <gmock/gmock.h>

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

  std::string write_schema() { return write_input("schema", R"({"columns": {"amount": "amount"}})"); }

  ProcessResult replay_text(const std::string& text, const std::string& opening = kOpening,
                            const std::string& options = "") {
    return run_rankscan("replay -n 1" + options,
                        {"--schema", write_schema(), "--trades", write_input("trades.csv", text), "--opening",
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
    expect_refusal(replay_text(kHeader + row), "line 2: the amount is not the position times the price");
  }
  expect_refusal(replay_text(kHeader + "A,sell,500,2,1000\nA,dividend,,0.048,24\n"), "line 3: the amount");
  EXPECT_EQ(replay_text(kHeader + "A,dividend,,4.8,24\n", "symbol,position\nA,5\n").exit_status, 0);
}

TEST_F(OpeningAgreementTest, ThePositionFollowsTheEventsInBothRowOrders) {
  std::string rows;
  std::string reversed_rows;
  for (const char* row :
       {"A,dividend,,0.2,100\n", "A,financing,,0.1,\n", "A,split,10,,\n", "A,dividend,,0.2,\"1,000\"\n",
        "A,sell,4900,2,9800\n", "A,close-out,,3,300\n", "A,buy,10,2,20\n", "A,dividend,,0.5,5\n"}) {
    rows += row;
    reversed_rows.insert(0, row);
  }
  for (const ProcessResult& result :
       {replay_text(kHeader + rows), replay_text(kHeader + reversed_rows, kOpening, " --row-order reverse")}) {
    EXPECT_EQ(result.exit_status, 0) << result;
  }
  expect_refusal(replay_text(kHeader + "A,dividend,,50,5\n" + reversed_rows, kOpening, " --row-order reverse"),
                 "line 2: the amount");
}

TEST_F(OpeningAgreementTest, AnAmountInALaterChunkIsCompared) {
  std::string text = kHeader;
  for (int row = 0; row < 100'000; ++row) {
    text += "A,buy,1,2,2\nA,financing,,0.1,\n";
  }
  expect_refusal(replay_text(text + "A,dividend,,2,2010\n"), "line 200002: the amount");
}

TEST_F(OpeningAgreementTest, AColumnOfClientsIsNotDroppedSilently) {
  const std::string opening = "client,symbol,position,cash,fees\nX,A,1,500,0\n";
  const std::string text = "client," + kHeader + "Y,A,buy,1,1,1\n";
  expect_refusal(replay_text(text), "client");
  expect_refusal(replay_text(text, opening, " --ignore-column client"), "--ignore-opening-column");
  EXPECT_EQ(replay_text(text, opening, " --ignore-column client --ignore-opening-column client").exit_status, 0);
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

TEST_F(OpeningAgreementTest, TheAmountOfAConvertedInputMustFitPositionTimesPrice) {
  const std::string path = write_input("trades.csv", kHeader + "A,dividend,,4.8,24\n");
  for (const std::string options : {"", " --ranks 2", " --ranks 2 --expect-events 1", " --ranks 2 --virtual-nodes 2"}) {
    const std::string output_path = path + options + ".converted";
    ASSERT_EQ(run_rankscan("convert" + options, {"--schema", write_schema(), path, output_path}).exit_status, 0);
    const auto replay_output = [&](const std::string& opening) {
      return run_rankscan("replay -n 1", {"--trades", output_path, "--opening", write_input("opening.csv", opening)});
    };
    expect_refusal(replay_output(kOpening), "trades.csv: line 2: the amount");
    const ProcessResult result = replay_output("symbol,position\nB,500\nA,5\n");
    EXPECT_EQ(result.exit_status, 0) << result;
  }
}

TEST_F(OpeningAgreementTest, ARowThatMayBeATotalIsABookOnlyWithACountOfTheBooks) {
  const std::string text = kHeader + "A,buy,1,1,1\n";
  expect_refusal(replay_text(text, "symbol,position,cash,fees\nA,1,5,0\nB,2,5,0\nTotal,3,10,0\nC,7,1,0\n"),
                 "may be a total");
  expect_refusal(replay_text(text, "symbol,position,cash,fees\nA,1,5,0\nTOTAL,1,5,0\n"), "may be a total");
  EXPECT_EQ(replay_text(text, "symbol,position,cash,fees,book_count\nA,1,5,0,2\nTOTAL,1,5,0,2\n").exit_status, 0);
}

}  // namespace
}  // namespace rankscan::test
