// Cancellations whose trades are in other conversions. See journal/cancellations-across-conversions.md.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::SizeIs;

const std::string kHeader = "Trade ID,date,ExecType,symbol,side,quantity,price\n";
const std::string kTwoIdHeader = "Exec ID," + kHeader;
const std::string kOtherTrade = "2,2031-03-14,Trade,B,buy,7,1\n";
const std::string kAdvice = "convert the CSV files in one command";

std::string make_trade_row(const char* identifiers, const char* time = "2031-03-14") {
  return fmt::format("{},{},Trade,A,buy,5,1\n", identifiers, time);
}

std::string make_cancellation_row(const char* identifiers, const char* time = "2031-03-14") {
  return fmt::format("{},{},Trade Cancel,A,buy,5,1\n", identifiers, time);
}

// Converts each text together with the conversion of the preceding ones.
std::string convert_incrementally(const std::vector<std::string>& texts) {
  std::string history = convert_to_binary(texts.front());
  for (const std::string& text : std::span(texts).subspan(1)) {
    history = convert_pair(history, text);
  }
  return history;
}

TEST(ConvertedCancellationTest, ACancellationHidesNoOverlapWithALaterConvertedFile) {
  const std::string trade = kHeader + make_trade_row("1");
  const std::string cancellation = kHeader + make_cancellation_row("1");
  const std::string copy = convert_to_binary(trade + kOtherTrade);
  expect_sequence_error({trade, copy, cancellation}, "the files may overlap");
  EXPECT_THAT(convert_texts({trade, cancellation, copy}).events, SizeIs(2));
  EXPECT_THAT(
      convert_texts({trade, convert_to_binary(kHeader + "3,2031-03-14,Trade,C,buy,1,1\n"), cancellation, copy}).events,
      SizeIs(3));
}

TEST(ConvertedCancellationTest, TheCancellationOfAConvertedTradeRemovesNoCsvRowOfAnEarlierDay) {
  const std::string first = kHeader + make_trade_row("1") + ",2031-03-14,,A,split,2,\n";
  const std::string second = convert_to_binary(kHeader + make_trade_row("1", "2031-03-20"));
  expect_sequence_error({first, second, kHeader + make_cancellation_row("1", "2031-03-20")}, kAdvice);
}

TEST(ConvertedCancellationTest, ACancellationWithItsOwnExecutionIdRemovesNoOtherTrade) {
  const std::string first = kTwoIdHeader + make_trade_row("E1,T1");
  const std::string second = kTwoIdHeader + ",,2031-03-14,,A,split,2,\n" + make_trade_row("E4,T4");
  for (const std::string& file : {first, convert_to_binary(first)}) {
    expect_sequence_error({file, convert_to_binary(second + make_cancellation_row("E5,T1"))}, kAdvice);
    EXPECT_THAT(convert_texts({file, convert_to_binary(second + make_cancellation_row("E5,T4"))}).events, SizeIs(2));
  }
}

TEST(ConvertedCancellationTest, CancellationsWithTheirOwnExecutionIdsRemoveEqualConvertedExecutions) {
  const std::string history = convert_incrementally(
      {kTwoIdHeader + make_trade_row("E1,T1") + make_trade_row("E2,T1") + "E3," + kOtherTrade,
       kTwoIdHeader + make_cancellation_row("E4,T1"), kTwoIdHeader + make_cancellation_row("E5,T1")});
  EXPECT_THAT(convert_text(history), SizeIs(1));
}

TEST(ConvertedCancellationTest, ATradeIdOfADistantTradeIsAcceptedOnlyIfARecentTradeHasIt) {
  std::string text = kTwoIdHeader + make_trade_row("E1,T1");
  for (std::size_t index = 0; index < RecentEvents::kMaxDistance; ++index) {
    text += ",,2031-03-14,Trade,B,buy,1,1\n";
  }
  const std::string cancellation = kTwoIdHeader + make_cancellation_row("E3,T1");
  expect_sequence_error({text + make_trade_row("E2,T2"), cancellation}, "would remove another trade");
  EXPECT_NO_THROW(convert_texts({convert_to_binary(text + make_trade_row("E2,T1")), cancellation}));
}

TEST(ConvertedCancellationTest, TheCancellationOfAConvertedRebookingIsNotSkippedAsADuplicate) {
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
  const std::string first =
      kHeader + make_trade_row("1", "2031-03-14 10:00:01") + make_cancellation_row("1", "2031-03-14 10:00:02");
  const std::string rebooking = kHeader + make_trade_row("1", "2031-03-14 10:00:03");
  const std::string last = kHeader + make_cancellation_row("1", "2031-03-14 10:00:04");
  expect_sequence_error({first, convert_to_binary(rebooking), last}, kAdvice, options);
  EXPECT_THAT(convert_texts({first, rebooking, last}, options).events, SizeIs(0));
}

// The first cancellation removes the latest equal trade.
TEST(ConvertedCancellationTest, ACancellationIsNoDuplicateOfOneWithoutItsIdentifier) {
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
  const std::string rows = make_trade_row("2") + make_cancellation_row("C1") + make_cancellation_row("2");
  expect_error(kHeader + make_trade_row("1") + rows, "give each cancellation the identifier of its trade", options);
  EXPECT_THAT(convert_text(kHeader + kOtherTrade + rows, options), SizeIs(1));
}

TEST(ConvertedCancellationTest, ARollingConversionAcceptsASecondCancellationButNoRepetitionOfTheFirst) {
  for (const auto& [first_time, second_time] :
       {std::pair("2031-03-14", "2031-03-15"), std::pair("2031-03-14 10:00:01", "2031-03-14 10:00:02")}) {
    const std::string first_cancellation = kHeader + make_cancellation_row("1", first_time);
    const std::string second_cancellation = kHeader + make_cancellation_row("1", second_time);
    const std::string history =
        convert_incrementally({kHeader + kOtherTrade + make_trade_row("1", first_time), first_cancellation,
                               kHeader + make_trade_row("1", second_time) + make_trade_row("3", second_time)});
    expect_sequence_error({history, first_cancellation + "4,2031-03-16,Trade,C,buy,1,1\n"}, kAdvice);
    const std::string final_history = convert_pair(history, second_cancellation);
    EXPECT_THAT(convert_text(final_history), SizeIs(2));
    expect_sequence_error({final_history, kHeader + make_cancellation_row("1", "2031-03-16")}, kAdvice);
  }
}

TEST(ConvertedCancellationTest, ARollingConversionAcceptsARebookingWithEqualExecutionAndTradeIds) {
  const std::string history = convert_incrementally({kTwoIdHeader + make_trade_row("1,1") + "2," + kOtherTrade,
                                                     kTwoIdHeader + make_cancellation_row("1,1"),
                                                     kTwoIdHeader + "1,1,2031-03-14,Trade,A,buy,5,2\n"});
  EXPECT_THAT(convert_text(history), SizeIs(2));
}

// The time of the first cancellation is not stored, so the second may repeat it.
TEST(KnownIssueSecondCancellation, IsAcceptedIfTheFirstWasConvertedWithItsTrade) {
  const std::string first = kHeader + make_trade_row("1") + make_cancellation_row("1") + make_trade_row("1");
  const std::string second = kHeader + make_cancellation_row("1", "2031-03-15");
  EXPECT_THAT(convert_texts({first, second}).events, SizeIs(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(convert_pair(convert_to_binary(first), second)), kAdvice);
}

}  // namespace
}  // namespace rankscan::replay
