// Cancellations whose trades are in other conversions. See journal/cancellations-across-conversions.md.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "replay/input/csv/recent_events.hpp"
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

TEST(ConvertedCancellationTest, KeepingDuplicatesRemovesNoCsvRowOfAnEarlierDay) {
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kKeep};
  const std::string first = kHeader + make_trade_row("1") + ",2031-03-14,,A,split,2,\n";
  const std::string second = convert_to_binary(kHeader + make_trade_row("1", "2031-03-20"));
  expect_sequence_error({first, second, kHeader + make_cancellation_row("1", "2031-03-20")}, kAdvice, options);

  const std::string other = convert_to_binary(kHeader + kOtherTrade + make_trade_row("3"));
  const std::string last = kHeader + kOtherTrade + make_cancellation_row("1");
  EXPECT_THAT(convert_texts({kHeader + make_trade_row("1"), other, last}, options).events, SizeIs(3));
}

TEST(ConvertedCancellationTest, TheCancellationOfAConvertedSaleRemovesNoPurchase) {
  const std::string purchase = kHeader + make_trade_row("1");
  const std::string sale = convert_to_binary(kHeader + "1,2031-03-14,Trade,A,sell,5,1\n");
  const std::string cancellation = kHeader + "1,2031-03-14,Trade Cancel,A,sell,5,1\n";
  expect_sequence_error({purchase, sale, cancellation}, kAdvice);
  expect_sequence_error({sale, purchase, cancellation}, kAdvice);
  expect_sequence_error({sale, purchase + make_cancellation_row("1"), cancellation}, kAdvice,
                        {.duplicate_policy = DuplicatePolicy::kSkip});

  const std::string other_sale = convert_to_binary(kHeader + "2,2031-03-14,Trade,A,sell,5,1\n");
  EXPECT_THAT(convert_texts({other_sale, purchase, cancellation}).events, SizeIs(1));
  EXPECT_THAT(convert_texts({sale, purchase + make_cancellation_row("1")}).events, SizeIs(1));
}

TEST(ConvertedCancellationTest, ACancelledConvertedCopyHidesNoOverlap) {
  const std::string header = "Original trade ID," + kTwoIdHeader;
  const std::string first = header + make_trade_row(",E1,T1");
  const std::string second =
      first + make_trade_row(",E2,T1") + make_cancellation_row("T1,E3,T3") + ",E5," + kOtherTrade;
  expect_sequence_error({first, convert_to_binary(second), header + make_cancellation_row("T1,E4,T4")}, kAdvice,
                        {.duplicate_policy = DuplicatePolicy::kSkip});
}

TEST(ConvertedCancellationTest, ARebookingAfterAnUnlinkedCancellationIsNoDuplicate) {
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
  const std::string trades = kHeader + make_trade_row("T1") + make_trade_row("T2");
  const std::string advice = "give each cancellation the identifier of its trade";
  expect_sequence_error({trades + make_cancellation_row("C1") + make_trade_row("T1")}, advice, options);
  expect_sequence_error({trades + make_cancellation_row("C1"), kHeader + make_trade_row("T1")}, advice, options);
  EXPECT_THAT(convert_texts({trades + make_cancellation_row("T1") + make_trade_row("T1")}, options).events, SizeIs(2));
}

TEST(ConvertedCancellationTest, TheSkippedCopyOfADistantTradeMakesNoCancellationADuplicate) {
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
  std::string first = kHeader + make_trade_row("1");
  const std::string cancellation = make_cancellation_row("1");
  EXPECT_THAT(convert_texts({first + kOtherTrade, first + cancellation, kHeader + cancellation}, options).events,
              SizeIs(1));
  for (std::size_t index = 0; index < RecentEvents::kMaxDistance / 2; ++index) {
    first += fmt::format("{},2031-03-14,Trade,B,buy,7,1\n", index + 2);
  }
  EXPECT_THAT(
      [&] {
        convert_texts({first, first + cancellation}, options);
      },
      testing::ThrowsMessage<InputError>(testing::HasSubstr("only its skipped copy")));
}

TEST(ConvertedCancellationTest, AnOverlapMayRepeatEqualTradesWithTheirUnlinkedCancellation) {
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
  const std::string first =
      kTwoIdHeader + make_trade_row("E1,T1") + make_trade_row("E2,T2") + make_cancellation_row("E3,T2");
  const std::string second = first + make_trade_row("E4,T4") + make_cancellation_row("E5,T4") + "E6," + kOtherTrade;
  EXPECT_THAT(convert_texts({first, second}, options).events, SizeIs(2));
  EXPECT_THAT(convert_texts({first, second, second + make_trade_row("E7,T7")}, options).events, SizeIs(3));
  expect_sequence_error({first, first + make_trade_row("E1,T1")}, "or book it again", options);
}

TEST(ConvertedCancellationTest, AnOverlapRestoresNoCancelledTradeWithABlankExecutionId) {
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
  const std::string first = kTwoIdHeader + make_trade_row(",T1") + make_cancellation_row(",C1");
  const std::string second = first + "E2," + kOtherTrade;
  expect_sequence_error({first, second}, "may repeat the cancelled trade in line 2", options);
  EXPECT_THAT(convert_texts({first, first + "," + kOtherTrade}, options).events, SizeIs(1));
  EXPECT_THAT(convert_texts({second, second + make_trade_row("E3,T3")}, options).events, SizeIs(2));
}

TEST(ConvertedCancellationTest, AnOverlapThatLacksTheLinkOfACancellationRestoresNoTrade) {
  const std::string header = "date,ExecType,symbol,side,quantity,price\n";
  const std::string linked = "Exec ID,ExecRefID," + header + make_trade_row("E1,") + make_cancellation_row("E2,E1");
  const std::string unlinked = "Exec ID," + header + make_trade_row("E1") + make_cancellation_row("E2");
  expect_sequence_error({linked, unlinked + kOtherTrade}, "repeats that cancellation",
                        {.duplicate_policy = DuplicatePolicy::kSkip});
}

// The first copy of the trade is no longer recent when its cancellation repeats.
TEST(ConvertedCancellationTest, ALongOverlapRestoresNoCancelledTrade) {
  std::string text = kTwoIdHeader + make_trade_row("E1,T1");
  for (int index = 2; index <= 40000; ++index) {
    text += index == 30000 ? make_cancellation_row("E30000,T1")
                           : fmt::format("E{0},T{0},2031-03-14,Trade,F,buy,1,1\n", index);
  }
  expect_sequence_error({text, text + "E0," + kOtherTrade}, "repeats that cancellation",
                        {.duplicate_policy = DuplicatePolicy::kSkip});
}

// See journal/repeated-cancellation-missed-its-trade.md.
TEST(KnownIssueCancellationTarget, ACancellationRemovesTheTradeOfItsOwnDay) {
  const std::string rebooked_trade = make_trade_row("T1", "2031-03-15");
  const std::string text = "Transaction ID,date,ExecType,symbol,side,quantity,price\n" + make_trade_row("T1") +
                           rebooked_trade + make_cancellation_row("T1", "2031-03-15") + rebooked_trade;
  const std::size_t event_count = convert_texts({text}, {.duplicate_policy = DuplicatePolicy::kSkip}).events.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(event_count, 2U), "Which is: 1");
}

// See "What remains" in the journal.
TEST(KnownIssueCancellationTarget, AFileThatIsConvertedAloneKeepsItsTradeIfAnEarlierOneIsCancelled) {
  const std::string header = "Exec ID,date,ExecType,symbol,side,quantity,price\n";
  const std::string first = header + make_trade_row("E1") + ",2031-03-15,,A,split,2,\n";
  const std::string second = header + make_trade_row("E2", "2031-03-16") + make_cancellation_row("E3", "2031-03-16") +
                             "E4,2031-03-16,Trade,B,buy,7,1\n";
  EXPECT_THROW(convert_texts({first, second}), InputError);
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(convert_texts({first, convert_to_binary(second)}), InputError),
                          "throws nothing");
}

TEST(KnownIssueCancellationTarget, AnOverlapMayAddTheLinkOfACancellation) {
  const std::string first =
      kTwoIdHeader + make_trade_row("E1,T1") + make_trade_row("E2,T2") + make_cancellation_row("E3,T3");
  const std::string second = "Exec ID,Trade ID,Original trade ID,date,ExecType,symbol,side,quantity,price\n" +
                             make_trade_row("E1,T1,") + make_trade_row("E2,T2,") + make_cancellation_row("E3,T3,T1") +
                             "E4,T4,,2031-03-14,Trade,A,buy,7,1\n";
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(convert_texts({first, second}, options)), "rows earlier");
}

TEST(ConvertedCancellationTest, AnOverlapWithLinkedAndUnlinkedCancellationsRestoresNoTrade) {
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
  const std::string first = kHeader + make_trade_row("T1") + make_trade_row("T2") + make_cancellation_row("C1");
  const std::string second = first + make_cancellation_row("T1");
  EXPECT_THAT(convert_texts({second, second + kOtherTrade}, options).events, SizeIs(1));
  expect_sequence_error({first, first + make_cancellation_row("T2")}, "an earlier cancellation without", options);
  expect_sequence_error({kHeader + make_trade_row("T2") + kOtherTrade + make_trade_row("T3"),
                         kHeader + make_trade_row("T3") + make_cancellation_row("C1") + make_cancellation_row("T3")},
                        "an earlier cancellation without", options);
}

// Returns two exports. The second has all rows of the first, which begins with `trade_row`, and then `later_rows`.
std::vector<std::string> make_long_overlap(const std::string& trade_row, const std::string& later_rows) {
  std::string first = "Original trade ID," + kTwoIdHeader + trade_row;
  for (std::size_t index = 0; index < RecentEvents::kMaxDistance / 2; ++index) {
    first += fmt::format(",F{0},G{0},2031-03-14,Trade,B,buy,7,1\n", index);
  }
  return {first, first + later_rows};
}

TEST(ConvertedCancellationTest, TheCancellationOfADistantTradeWithASkippedCopyIsRefusedDespiteOtherRows) {
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
  const std::string trade = make_trade_row(",E1,T1");
  const std::string sale = ",E1,T1,2031-03-14,Trade,A,sell,5,1\n";
  for (const std::string& rows :
       {sale + make_cancellation_row(",E1,T1"), make_cancellation_row(",E2,T1"),
        make_trade_row(",E2,T1") + make_cancellation_row("T1,E3,T3") + make_cancellation_row("T1,E4,T4")}) {
    expect_sequence_error(make_long_overlap(trade, rows), "only its skipped copy", options);
  }
  const std::string cancelled_sale = sale + ",E1,T1,2031-03-14,Trade Cancel,A,sell,5,1\n";
  EXPECT_THAT(convert_texts(make_long_overlap(trade, cancelled_sale), options).events,
              SizeIs(RecentEvents::kMaxDistance / 2 + 1));
}

TEST(ConvertedCancellationTest, ANegatedCancellationRemovesNoOppositeTradeOfAnEarlierDay) {
  const std::string sale = kHeader + "1,2031-03-14,Trade,A,sell,5,1\n";
  const std::string purchase = kHeader + make_trade_row("1", "2031-03-15");
  expect_sequence_error({sale, purchase + "1,2031-03-15,Trade Cancel,A,sell,5,1\n"}, "which have different dates");
  EXPECT_THAT(convert_texts({sale, purchase + make_cancellation_row("1", "2031-03-15")}).events, SizeIs(1));
  EXPECT_THAT(convert_texts({sale, purchase + "1,2031-03-14,Trade Cancel,A,sell,5,1\n"}).events, SizeIs(1));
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

// By itself, the second file equals one that negates its cancellations.
TEST(KnownIssueCancelledCross, RemovesThePurchaseIfTheFileWithTheSaleIsConvertedAlone) {
  const std::string first = kHeader + make_trade_row("1");
  const std::string second = kHeader + "1,2031-03-14,Trade,A,sell,5,1\n" + kOtherTrade + make_cancellation_row("1");
  EXPECT_LT(convert_texts({first, second}).events.at(0).quantity, 0);
  const std::vector<Event> events = convert_texts({first, convert_to_binary(second)}).events;
  ASSERT_THAT(events, SizeIs(2));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(events[0].quantity, 0), "actual: 500000000 vs 0");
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
