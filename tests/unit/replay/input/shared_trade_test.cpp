// Two files that share an identified trade are refused, whether or not they were converted by themselves.
#include <fmt/format.h>

#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::SizeIs;

std::string make_file(const std::string& rows, const std::string& columns = "Trade ID,date") {
  return columns + ",symbol,side,quantity,price\n" + rows;
}

std::vector<std::vector<std::string>> list_conversions(const std::string& first, const std::string& second) {
  return {{convert_to_binary(first), second},
          {first, convert_to_binary(second)},
          {convert_to_binary(first), convert_to_binary(second)}};
}

void expect_overlap(const std::string& first, const std::string& second) {
  SCOPED_TRACE(first + second);
  for (const std::vector<std::string>& files : list_conversions(first, second)) {
    expect_sequence_error(files, "the files may overlap");
  }
}

void expect_no_overlap(const std::string& first, const std::string& second) {
  for (const std::vector<std::string>& files : list_conversions(first, second)) {
    EXPECT_NO_THROW(convert_texts(files)) << first << second;
  }
}

TEST(SharedTradeTest, NeitherTheFormOfADateNorACorrectionHidesATrade) {
  const std::string first = make_file("T1,2031-03-04,A,buy,100,1\nT2,2031-03-04,A,buy,10,1\n");
  for (const char* date : {"04/03/2031", "03/04/31", "4 Mar 2031", "2031-03-04T23:30:00-05:00", "1930392000", ""}) {
    expect_overlap(first, make_file(fmt::format("t2,{},A,buy,11,1.01\n", date)));
  }
  expect_overlap(make_file("T1,04/03/2031,A,buy,100,1\nT2,04/03/2031,A,buy,10,1\n"),
                 make_file("T2,A,buy,10,1\n", "Exec ID"));
}

TEST(SharedTradeTest, IdentifiersMayRestartEachDay) {
  const auto make_day = [](const char* date, int quantity) { return fmt::format("1,{},A,buy,{},1\n", date, quantity); };
  expect_no_overlap(make_file(make_day("2031-03-04 23:59:59", 1)), make_file(make_day("2031-03-05 00:00:01", 1)));
  expect_no_overlap(make_file(make_day("04/03/2031", 1)), make_file(make_day("05/03/2031", 1)));
  // The 13th shows that the first date is not April 3.
  const std::string march = make_file(make_day("04/03/2031", 1) + "2,13/03/2031,A,buy,5,1\n");
  expect_no_overlap(march, make_file(make_day("2031-04-03", 1)));
  expect_no_overlap(march, make_file(make_day("03/04/2031", 2) + "2,04/04/2031,A,buy,3,1\n"));
}

TEST(SharedTradeTest, AnIdentifierThatTradesMayShareNeedsEqualValuesAndTimes) {
  const std::string columns = "Transaction ID,date";
  const std::string first = make_file("7,2031-03-04 09:00:00,A,buy,10,1\n7,2031-03-04 10:00:01,A,buy,10,1\n", columns);
  expect_overlap(first, make_file("7,2031-03-04,A,buy,10,1\n", columns));
  expect_overlap(first, make_file("7,2031-03-04 10:00:01.5,A,buy,10,1\n"));
  expect_no_overlap(first, make_file("7,2031-03-04 10:00:01,A,buy,11,1\n7,2031-03-04 10:00:02,A,buy,10,1\n", columns));
}

TEST(SharedTradeTest, CaseSensitiveIdentifiersAreDistinctUnlessTheirRowsAreEqual) {
  const std::string first = make_file("Ab,2031-03-04,A,buy,1,1\naB,2031-03-04,A,buy,2,1\n");
  const std::string other_row = "Cd,2031-03-04,A,buy,9,1\n";
  expect_no_overlap(first, make_file(other_row + "AB,2031-03-04,A,buy,3,1\n"));
  expect_overlap(first, make_file(other_row + "AB,2031-03-04,A,buy,1,1\n"));
  expect_overlap(first, make_file(other_row + "Ab,2031-03-04,A,buy,3,1\n"));
}

TEST(SharedTradeTest, EqualValuesRevealAChangedLetterCaseInFilesWithoutTimes) {
  const std::string first = make_file("TRD-ab12,A,buy,100,10\nFx1,A,buy,1,10\n", "Trade ID");
  const std::string second = make_file("TRD-AB12,A,buy,100,10\nFx2,A,buy,2,10\n", "Trade ID");
  expect_sequence_error({first, second}, "the files may overlap");
  expect_overlap(first, second);
  expect_no_overlap(first, make_file("TRD-AB12,A,buy,101,10\nFx2,A,buy,2,10\n", "Trade ID"));
  expect_no_overlap(first + "TRD-aB12,A,buy,3,10\n", second);
}

TEST(SharedTradeTest, AChangedLetterCaseIsFoundInDistantRowsOfCsvFiles) {
  std::string first = make_file("TRD-ab12,2031-03-04,A,buy,100,10\n");
  for (std::size_t index = 0; index < RecentEvents::kMaxDistance; ++index) {
    first += ",2031-03-04,B,buy,1,1\n";
  }
  expect_sequence_error({first, make_file("Fx2,2031-03-04,A,buy,2,10\nTRD-AB12,2031-03-04,A,buy,100,10\n")},
                        "the files may overlap");
}

TEST(SharedTradeTest, NeitherRoundingNorAnEmptyExecutionIdHidesATrade) {
  const std::string first = make_file("123456789012,2031-03-04,A,buy,10,1\n123456789013,2031-03-04,A,buy,5,1\n");
  expect_overlap(first, make_file("1.23457e+11,2031-03-04,A,buy,10,1\n"));
  expect_no_overlap(first, make_file("1.23457e+11,2031-03-04,A,buy,11,1\n123456789014,2031-03-04,A,buy,5,1\n"));
  const std::string columns = "Exec ID,Trade ID,date";
  expect_overlap(make_file(",T1,2031-03-04,A,buy,10,1\nE2,T2,2031-03-04,A,buy,5,1\n", columns),
                 make_file("E3,T1,2031-03-04,A,buy,10,1\n", columns));
}

TEST(SharedTradeTest, ACancelledTradeMayBeBookedAgainButNotRemainInAnEarlierFile) {
  const std::string columns = "Exec type,Trade ID,date";
  const std::string trade = "Trade,T1,2031-03-04,A,buy,10,1\n";
  const std::string cancellation = "Trade Cancel,T1,2031-03-04,A,buy,10,1\n";
  const std::string correction = "Trade,T1,2031-03-04,A,buy,10,2\n";
  const std::string first = convert_to_binary(make_file(trade, columns));
  EXPECT_THAT(convert_texts({first, make_file(cancellation + correction, columns)}).events, SizeIs(1));
  expect_no_overlap(make_file(trade + cancellation, columns), make_file(correction, columns));
  expect_overlap(make_file(trade, columns), make_file(trade + cancellation, columns));
}

class DistantRowTest : public testing::Test {
 protected:
  static std::string make_row(const char* type, const char* id, const char* time = "2031-03-04") {
    return fmt::format("{},{},{},A,buy,100,2\n", type, id, time);
  }

  static std::string make_gap() {
    std::string rows;
    for (std::size_t index = 0; index < RecentEvents::kMaxDistance; ++index) {
      rows += "Trade,,,B,buy,1,1\n";
    }
    return rows;
  }

  const std::string header_ = make_file("", "type,Trade ID,time");
  const std::string trade_ = make_row("Trade", "T1");
  const std::string equal_trade_ = make_row("Trade", "T9");
  const std::string cancellation_ = make_row("Trade Cancel", "T1");
  const std::string split_ = "Split,S1,2031-03-04,A,split,2,\n";
  const std::string gap_ = make_gap();
};

TEST_F(DistantRowTest, NeitherACancellationNorTheFormOfATimeHidesARepetition) {
  const std::string message = "has the identifier of line 2";
  expect_error(header_ + trade_ + gap_ + trade_ + cancellation_, message);
  expect_error(header_ + trade_ + gap_ + make_row("Trade", "T1", ""), message);
  expect_error(
      header_ + make_row("Trade", "T1", "2031-03-04T20:00-05:00") + gap_ + make_row("Trade", "T1", "2031-03-05T01:00Z"),
      message);
  EXPECT_NO_THROW(convert_text(header_ + trade_ + cancellation_ + gap_ + trade_));
}

TEST_F(DistantRowTest, TheCancellationOfADistantTradeRemovesNoEqualOne) {
  const std::string message = "would remove another trade";
  const std::string first = header_ + trade_ + split_ + gap_ + equal_trade_;
  expect_error(first + cancellation_, message, {.duplicate_policy = DuplicatePolicy::kKeep});
  const std::string binary_file = convert_to_binary(first);
  expect_sequence_error({binary_file, header_ + cancellation_}, message);
  for (const char* id : {"T9", "C1"}) {
    EXPECT_NO_THROW(convert_texts({binary_file, header_ + make_row("Trade Cancel", id)})) << id;
  }
}

TEST_F(DistantRowTest, ACancellationThatRepeatsAConvertedOneRemovesNoEqualTrade) {
  for (const char* id : {"T1", "C1"}) {
    const std::string row = make_row("Trade Cancel", id);
    const std::string first = convert_to_binary(header_ + equal_trade_ + trade_ + row);
    expect_sequence_error({first, header_ + row}, "would remove another trade");
    EXPECT_THAT(convert_texts({first, header_ + make_row("Trade Cancel", "T9")}).events, SizeIs(0));
  }
}

TEST(SharedTradeTest, ATimeOfSeventeenDigitsHasADay) {
  const std::string first = make_file("1,20310314100000123,A,buy,5,1\n");
  expect_no_overlap(first, make_file("1,20310315100000123,A,buy,6,2\n"));
  expect_overlap(first, make_file("1,20310314235959999,A,buy,6,2\n"));
}

}  // namespace
}  // namespace rankscan::replay
