// A trade is recognised under each spelling of its identifier, and in each column that can hold it.
#include <fmt/format.h>

#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

const std::string kTradeHeader = "Trade ID,symbol,side,quantity,price\n";
const std::string kExecutionHeader = "Exec ID," + kTradeHeader;
const CsvOptions kSkip{.duplicate_policy = DuplicatePolicy::kSkip};

// In both orders of the files, with and without --duplicates skip.
void expect_refusal(const std::string& first, const std::string& second, const std::string& message) {
  for (const CsvOptions& options : {CsvOptions{}, kSkip}) {
    expect_sequence_error({first, second}, message, options);
    expect_sequence_error({second, first}, message, options);
  }
}

// It separates two files by more than the recent rows.
std::string make_long_file() {
  std::string text = "symbol,side,quantity,price\n";
  for (int row = 0; row < 70'000; ++row) {
    text += "B,buy,1,1\n";
  }
  return text;
}

TEST(IdentifierTest, ATradeIdentifierRepeatsAlthoughOneRowHasAnExecutionIdentifier) {
  const std::string first = kTradeHeader + "1001,A,buy,1,10\n1002,A,buy,100,10\n";
  for (const char* row : {"1002,1002,A,buy,100,10.5\n", "E2,1002,A,buy,100,10\n", ",1002,A,buy,100,11\n"}) {
    const std::string second = kExecutionHeader + row + "E3,1003,A,buy,2,10\n";
    expect_refusal(first, second, "identifier");
    expect_sequence_error({first, make_long_file(), second},
                          R"(line 2: column "Trade ID" repeats the identifier of line 3)");
  }
  expect_refusal(first, "Date," + kExecutionHeader + "2031-03-04,E2,1002,A,buy,100,10\n", "has the values of line");
  for (const CsvOptions& options : {CsvOptions{}, kSkip}) {
    expect_error(kExecutionHeader + "E1,T1,A,buy,100,10\nE2,T1,A,buy,7,10\n,T1,A,buy,100,10\n", "line 4: column",
                 options);
  }
}

TEST(IdentifierTest, ExecutionsShareATradeIdentifierAndHaveTheirOwnNumbering) {
  const std::string first = kTradeHeader + "2,A,buy,100,10\n1,A,buy,100,10\n";
  const std::string second = kExecutionHeader + "1,7,A,buy,100,10\n2,7,A,buy,100,10\n,7,A,buy,5,10\n";
  const std::string third = kExecutionHeader + "7,7,A,buy,100,10\n";
  EXPECT_THAT(convert_texts({first, second, third}).events, SizeIs(6));
  EXPECT_THAT(convert_texts({first, make_long_file(), second, third}).events, SizeIs(70'006));
}

TEST(IdentifierTest, AReferenceIsComparedWithTheColumnThatItNames) {
  const auto make_file = [](const char* column, const char* second_execution) {
    return fmt::format(
        "Type,{},{}Trade,,1,2,A,buy,100,10\n,,,,A,split,2,\nTrade,,{},3,A,buy,100,10\n"
        "Trade Cancel,2,3,4,A,buy,100,10\n",
        column, kExecutionHeader, second_execution);
  };
  constexpr Event kSplit{.quantity = 2, .kind = EventKind::kSplit};
  for (const char* second_execution : {"2", "E2"}) {
    const std::string text = make_file("Original trade ID", second_execution);
    EXPECT_THAT(convert_text(text), ElementsAre(kSplit, make_trade(100, 10)));
  }
  EXPECT_THAT(convert_text(make_file("ExecRefID", "2")), ElementsAre(make_trade(100, 10), kSplit));
}

TEST(IdentifierTest, ARepeatedCancellationDoesNotRemoveAnotherExecutionOfItsTrade) {
  const std::string cancellation = "Trade Cancel,7,E3,8,A,buy,100,10\n";
  const std::string text = "Type,Original trade ID," + kExecutionHeader +
                           "Trade,,E1,7,A,buy,100,10\nTrade,,E2,7,A,buy,100,10\n" + cancellation;
  expect_error(text + cancellation, "repeats the identifier");
  EXPECT_THAT(convert_text(text + cancellation, kSkip), SizeIs(1));
  EXPECT_THAT(convert_texts({text, text}, kSkip).events, SizeIs(1));
}

TEST(IdentifierTest, AnExponentNeedsNeitherASeparatorNorAPlusSign) {
  const auto make_file = [](const char* identifier, int quantity) {
    return fmt::format("{0}{1},A,buy,100,10\n{2},A,buy,{2},10\n", kTradeHeader, identifier, quantity);
  };
  for (const auto& [digits, spelling] :
       {std::pair{"100000", "1e+05"}, {"12345678", "1.2345678E7"}, {"12345670", "1.234567E7"}}) {
    const std::vector texts{make_file(digits, 1), make_file(spelling, 2)};
    expect_sequence_error(texts, "repeats the identifier");
    EXPECT_THAT(convert_texts(texts, kSkip).events, SizeIs(3)) << spelling;
  }
  for (const auto& [digits, spelling] : {std::pair{"1234570", "1.23457e+06"},
                                         {"1234568", "1.23457e+06"},
                                         {"123456789012345678", "1.2345678901234568e+17"}}) {
    expect_refusal(make_file(digits, 1), make_file(spelling, 2), "write the identifiers with all digits");
  }
  for (const auto& [digits, other] : {std::pair{"1234500", "1.23457e+06"}, {"100000", "1e05"}}) {
    EXPECT_THAT(convert_texts({make_file(digits, 1), make_file(other, 2)}).events, SizeIs(4)) << other;
  }
}

TEST(IdentifierTest, AFileThatHasChangedTheLetterCaseOfAnIdentifierIsRefused) {
  for (const std::string& header : {kTradeHeader, "Transaction" + kTradeHeader.substr(5)}) {
    for (const auto& [original, changed] :
         {std::pair{"T1", "t1"}, {"aB1", "AB1"}, {"ABCDEFGHIJKLMNOPQRSTUVWXYZ1", "abcdefghijklmnopqrstuvwxyz1"}}) {
      const std::string first = header + original + ",A,buy,8,3\n2,A,buy,1,3\n";
      const std::string second = header + changed + ",A,buy,8,3\n";
      expect_refusal(first, second, "in another letter case");
      expect_sequence_error({first, make_long_file(), second}, "in another letter case");
    }
  }
}

TEST(IdentifierTest, CaseSensitiveIdentifiersAreDistinct) {
  for (const char* suffix : {"", "CDEFGHIJKLMNOPQRSTUVWXYZ"}) {
    const std::vector texts{fmt::format("{0}AB{1},A,buy,8,3\nAb{1},A,buy,8,3\n", kTradeHeader, suffix),
                            fmt::format("{0}aB{1},A,buy,8,3\nab{1},A,buy,8,3\n", kTradeHeader, suffix)};
    for (const CsvOptions& options : {CsvOptions{}, kSkip}) {
      EXPECT_THAT(convert_texts(texts, options).events, SizeIs(4));
    }
  }
}

TEST(IdentifierTest, AnExponentWithoutASeparatorMayBeInUpperCase) {
  const std::string text = kTradeHeader + "1E+05,A,buy,100,10\n";
  const std::vector texts{text + "1,A,buy,1,10\n", text + "2,A,buy,2,10\n"};
  expect_sequence_error(texts, "repeats the identifier");
  EXPECT_THAT(convert_texts(texts, kSkip).events, SizeIs(3));
}

TEST(IdentifierTest, AReferenceThatIsNoTradeIdentifierMayBeAnExecutionIdentifier) {
  EXPECT_THAT(convert_text("Type,Original trade ID," + kExecutionHeader +
                           "Trade,,E1,T1,A,buy,100,10\nTrade,,E2,T2,A,buy,5,10\nTrade Cancel,E1,E3,T3,A,buy,100,10\n"),
              ElementsAre(make_trade(5, 10)));
}

TEST(IdentifierTest, AThirdIdentifierColumnHidesNoOverlap) {
  const std::string text = "Exec ID,Match ID," + kTradeHeader + "E2,M2,T2,A,buy,5,10\nE3,M3,T3,A,buy,1,10\n";
  expect_refusal(kTradeHeader + "T2,A,buy,5,10\n", text, "identifier");
  EXPECT_THAT(convert_texts({kTradeHeader + "T1,A,buy,5,10\n", text}).events, SizeIs(3));
  const std::string matches = "Match" + kTradeHeader.substr(5) + "M1,A,buy,5,10\n";
  expect_refusal(matches, text, R"(pass --ignore-column "Trade ID")");
  EXPECT_THAT(convert_texts({matches, text}, {.ignored_columns = {"Trade ID"}}).events, SizeIs(3));
}

TEST(IdentifierTest, ALinkedCancellationMayPrecedeAllTimesOfItsBook) {
  EXPECT_THAT(convert_text("time,trade id,exec type,symbol,quantity,price\n,T1,Trade,A,-8,3\n"
                           "2031-03-14 11:00:00,T2,Trade,A,1,3\n2031-03-14 10:00:00,T1,Trade Cancel,A,-8,3\n"),
              ElementsAre(make_trade(1, 3)));
}

TEST(IdentifierTest, ASpreadsheetMayRoundALongIdentifierToOneDigit) {
  EXPECT_THAT(convert_text(kTradeHeader + "2E+12,A,buy,1,10\n2E+12,A,buy,2,11\n"), SizeIs(2));
}

TEST(IdentifierTest, EqualValuesAndTimesRevealAChangedLetterCaseInFilesWithBothCases) {
  const std::string header = "Time," + kTradeHeader;
  const std::string first = header + "2031-03-14 10:00:01,TRD-ab12,A,buy,8,3\n";
  const auto make_second = [&](const char* row) { return header + row + "2031-03-14 11:00:00,Fx2,A,buy,2,3\n"; };
  expect_refusal(first, make_second("2031-03-14 10:00:01,TRD-AB12,A,buy,8,3\n"), "in another letter case");
  for (const char* row : {"2031-03-14 10:00:02,TRD-AB12,A,buy,8,3\n", "2031-03-14 10:00:01,TRD-AB12,A,buy,9,3\n",
                          "2031-03-14 10:00:01,TRD-AB13,A,buy,8,3\n"}) {
    EXPECT_THAT(convert_texts({first, make_second(row)}).events, SizeIs(3)) << row;
  }
}

}  // namespace
}  // namespace rankscan::replay
