// No trade counts twice, and a cancellation removes its own trade.
#include <fmt/format.h>

#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

const std::string kHeader = "symbol,side,quantity,price\n";
const CsvOptions kSkip{.duplicate_policy = DuplicatePolicy::kSkip};
constexpr Event kDividend{0, kPriceScale, 0, EventKind::kDividend};

TEST(RepetitionTest, ACopyWithAnotherNotationOfItsTimesIsRecognised) {
  const auto make_file = [](const char* column, const char* time) {
    return fmt::format("date,{0},{1}{2},501,A,buy,100,10\n{2},502,A,sell,40,11\n", column, kHeader, time);
  };
  for (const auto& [time, copied_time] : std::vector<std::array<const char*, 2>>{
           {"2031-03-20", "3/20/2031"}, {"2031-03-04", "04/03/31"}, {"20/03/2031", "3/20/2031"}}) {
    const std::vector<std::string> texts{make_file("Transaction ID", time), make_file("Transaction ID", copied_time)};
    expect_sequence_error(texts, "repeats the identifier");
    EXPECT_THAT(convert_texts(texts, kSkip).events, SizeIs(2)) << copied_time;
    expect_sequence_error({make_file("Note", time), make_file("Note", copied_time)}, "has the same events");
  }
  expect_sequence_error({make_file("Note", "2031-03-20 10:00:30"), make_file("Note", "3/20/2031")},
                        "has the same events");
}

TEST(RepetitionTest, AFileIsComparedAsItWouldBeConvertedByItself) {
  const std::string header = "date,trade id,type," + kHeader;
  const std::string morning = header + "2031-03-04,T1,Trade,A,buy,100,10\n";
  const std::string day = morning + "2031-03-04,T2,Trade,A,buy,5,11\n";
  const std::string cancelled = day + "2031-03-04,T2,Trade Cancel,A,buy,5,11\n";
  expect_sequence_error({convert_to_binary(cancelled), cancelled}, "has the same events");
  expect_sequence_error({morning, day, convert_to_binary(day)}, "has the same events", kSkip);
  const std::string cancellation = header + "2031-03-04,,Trade Cancel,A,buy,1,1\n";
  expect_sequence_error({kHeader + "A,buy,1,1\nA,buy,1,1\n", cancellation, cancellation}, "has the same events");
}

TEST(RepetitionTest, ARowWithoutAnIdentifierInAnOverlapIsRefused) {
  const std::string text = "date,trade id," + kHeader + "2031-03-04,T1,A,buy,100,10\n2031-03-04,,A,dividend,,1\n";
  for (const std::string& later_text : {text, text + "2031-03-04,T2,A,buy,5,11\n"}) {
    expect_sequence_error({text, later_text}, "line 3: the row equals one of", kSkip);
  }
  EXPECT_THAT(convert_texts({text, "date,trade id," + kHeader + "2031-03-05,,A,dividend,,1\n"}, kSkip).events,
              SizeIs(3));
}

TEST(RepetitionTest, AnOverlapMayHaveACancelledTradeAndLaterRows) {
  const std::string trade = "time,trade id,type," + kHeader + "2031-03-04 10:00,T1,Trade,A,buy,100,10\n";
  const std::string text =
      trade + "2031-03-04 10:05,T1,Trade Cancel,A,buy,100,10\n2031-03-04 11:00,T2,Trade,A,buy,5,11\n";
  EXPECT_THAT(convert_texts({text, text + "2031-03-05 09:00,T3,Trade,A,buy,1,12\n"}, kSkip).events,
              ElementsAre(make_trade(5, 11), make_trade(1, 12)));
  EXPECT_THAT(convert_texts({text, text}, kSkip).events, ElementsAre(make_trade(5, 11)));
  expect_sequence_error({text, trade}, "repeats a cancelled trade, but this file does not cancel it", kSkip);
}

TEST(RepetitionTest, TimesTellTradesApartEvenIfTheirOrderIsNotChecked) {
  const CsvOptions options{.row_order = RowOrder::kFile, .duplicate_policy = DuplicatePolicy::kSkip};
  for (const char* rows :
       {"2031-03-04,1,A,buy,1,1\n2031-03-05,1,A,buy,1,1\n", "3. Okt 2031,1,A,buy,1,1\n4. Okt 2031,1,A,buy,1,1\n"}) {
    EXPECT_THAT(convert_text("date,ID," + kHeader + rows, options), SizeIs(2));
    expect_error("date,Trade ID," + kHeader + rows, "with other values", options);
  }
}

// There are enough rows for some blocks of identifiers to be read back from the temporary file.
TEST(RepetitionTest, AnIdentifierOfOneDayIsRefusedAtAnyDistance) {
  constexpr int kRowCount = 540'000;
  std::string text = "date,trade id," + kHeader;
  for (int row = 1; row <= kRowCount; ++row) {
    text += fmt::format("20310304,{},A,buy,1,1\n", row);
  }
  std::string overlap;
  for (int row = 1; row <= 100; ++row) {
    overlap += fmt::format("{{0}},{},A,buy,1,1\n", row);
  }
  expect_error(text + fmt::format(fmt::runtime(overlap), "20310304"), "which is more than 65536 rows earlier", kSkip);
  EXPECT_EQ(convert_text(text + fmt::format(fmt::runtime(overlap), "20310305")).size(), kRowCount + 100U);
}

TEST(CancellationTest, RemovesOnlyTheTradeThatItsIdentifierOrReferenceNames) {
  const auto make_file = [](const char* column, const char* identifiers) {
    return fmt::format(
        "{},ExecRefID,time,type,{}7,,10:00,Trade,A,buy,100,10\n8,,11:00,,A,dividend,,1\n"
        "9,,12:00,Trade,A,buy,100,10\n{},13:00,Trade Cancel,A,buy,100,10\n",
        column, kHeader, identifiers);
  };
  for (const char* column : {"Transaction ID", "ExecID"}) {
    for (const char* identifiers : {"7,", "10,7"}) {
      EXPECT_THAT(convert_text(make_file(column, identifiers)), ElementsAre(kDividend, make_trade(100, 10)));
    }
    expect_error(make_file(column, "10,"), "another event lies between them");
    expect_error(make_file(column, ","), "another event lies between them");
    expect_error(make_file(column, "10,6"), "has that trade");
  }
}

TEST(CancellationTest, ASignedRowRemovesNoOppositeTradeWithAnotherIdentifier) {
  expect_error("trade id,symbol,quantity,price,exec type\nT5,A,-100,10,Trade\nT1,A,100,10,Trade Cancel\n",
               "may cancel a purchase or a sale");
}

std::string make_export(const std::string& rows) { return "date,trade id,type," + kHeader + rows; }

TEST(RepetitionTest, ANewIdentifierDoesNotEndAnOverlap) {
  const std::string trades = "2031-03-03,T1,Trade,A,buy,100,10\n2031-03-03,T2,Trade,A,buy,100,10\n";
  for (const std::string row : {"2031-03-03,,,A,dividend,,2\n", "2031-03-03,,Trade Cancel,A,buy,100,10\n"}) {
    expect_sequence_error({make_export(trades + row), make_export("2031-03-03,T3,Trade,A,buy,1,10\n" + row)},
                          "line 3: the row equals one of", kSkip);
  }
}

TEST(RepetitionTest, ARepeatedCancellationDoesNotRemoveARebookedTrade) {
  const std::string trades = "2031-03-03 10:00,T1,Trade,A,buy,100,10\n2031-03-03 10:01,T2,Trade,A,buy,100,10\n";
  const std::string cancellation = "2031-03-03 10:02,T1,Trade Cancel,A,buy,100,10\n";
  const std::string later_rows =
      "2031-03-03 10:03,T1,Trade,A,buy,100,10\n2031-03-03 10:04,T2,Trade Cancel,A,buy,100,10\n";
  const std::string first_file = make_export(trades + cancellation + later_rows);
  expect_sequence_error({first_file, make_export(cancellation + later_rows)}, "may repeat the cancellation in line 4",
                        kSkip);
  EXPECT_THAT(convert_texts({first_file, make_export(later_rows)}, kSkip).events, ElementsAre(make_trade(100, 10)));
}

TEST(RepetitionTest, IdentifiersMayRestartOnEachLocalDay) {
  for (const auto& [first_day, second_day] : std::vector<std::array<const char*, 2>>{
           {"47910", "47911"}, {"2031-03-03T14:00+11:00", "2031-03-04T10:30+11:00"}}) {
    std::string text = "time,trade id," + kHeader;
    for (int row = 0; row < 140'000; ++row) {
      text += fmt::format("{},{},A,buy,1,1\n", row < 70'000 ? first_day : second_day, row % 70'000 + 1);
    }
    EXPECT_EQ(convert_text(text).size(), 140'000U) << first_day;
  }
}

TEST(RepetitionTest, EqualTradesInOneMinuteAreCopiesOnlyIfOneLacksSeconds) {
  const auto make_file = [](const char* time) {
    return fmt::format("time,{}2031-03-03 {},A,buy,1,1\n", kHeader, time);
  };
  EXPECT_THAT(convert_texts({make_file("10:00:00"), make_file("10:00:30")}).events, SizeIs(2));
  EXPECT_THAT(convert_texts({convert_to_binary(make_file("10:00:00")), make_file("10:00:30")}).events, SizeIs(2));
  expect_sequence_error({make_file("10:00"), make_file("10:00:30")}, "has the same events");
}

TEST(RepetitionTest, AnIdentifiedRowWithALessPreciseTimeIsNotAppliedAgain) {
  const std::string first_file = "time,Transaction ID," + kHeader + "2031-03-03 09:31:15,102,A,buy,2,10\n";
  const auto make_file = [](const char* time) {
    return fmt::format("time,Transaction ID,{}{},102,A,buy,2,10\n2031-03-05 09:00,103,A,buy,4,10\n", kHeader, time);
  };
  for (const CsvOptions& options : {CsvOptions{}, kSkip}) {
    for (const char* time : {"2031-03-03", ""}) {
      expect_sequence_error({first_file, make_file(time)}, "has the identifier and the values of line 2", options);
    }
    EXPECT_THAT(convert_texts({first_file, make_file("2031-03-04")}, options).events, SizeIs(3));
  }
}

TEST(RepetitionTest, AnIdentifierMayBeWrittenAsAFloatingPointNumber) {
  const std::string header = "Trade ID," + kHeader;
  EXPECT_THAT(
      convert_texts({header + "102,A,buy,2,10\n", header + "102.0,A,buy,2,10\n102.1,A,buy,2,10\n"}, kSkip).events,
      SizeIs(2));
}

TEST(RepetitionTest, AnOverlapIsRefusedUnlessBothRowsHaveAnIdentifier) {
  const auto make_file = [](const char* column, const char* identifier, const char* other_row, int day) {
    return fmt::format("date,{},{}2031-03-0{},{},A,buy,2,10\n{}", column, kHeader, day, identifier, other_row);
  };
  const std::vector<std::array<const char*, 2>> identifiers{{"Note", ""}, {"Trade ID", ""}, {"Trade ID", "2"}};
  for (const auto& [first_column, first_id] : identifiers) {
    for (const auto& [column, id] : std::span(identifiers).first(*first_id == '\0' ? 3 : 2)) {
      const std::string first_file = make_file(first_column, first_id, "2031-03-04,,B,buy,1,10\n", 4);
      expect_sequence_error({first_file, make_file(column, id, "", 4)}, "line 2: the row equals one of", kSkip);
      EXPECT_THAT(convert_texts({first_file, make_file(column, id, "", 5)}, kSkip).events, SizeIs(3));
    }
  }
}

TEST(RepetitionTest, AnIdentifiedCopyOfACancellationRemovesNoSecondTrade) {
  const std::string first_file = "type," + kHeader + "Trade,A,buy,2,10\nTrade,A,buy,2,10\nTrade Cancel,A,buy,2,10\n";
  expect_sequence_error({first_file, make_export("2031-03-03,T1,Trade Cancel,A,buy,2,10\n")},
                        "may repeat the cancellation in line 4", kSkip);
}

// The files have neither times nor identifiers, and the common row is in a chunk that is parsed in parallel.
TEST(RepetitionTest, AnOverlapIsFoundAfterALongFile) {
  std::string text = kHeader;
  for (int row = 1; row <= 200'000; ++row) {
    text += fmt::format("A,buy,{},10\n", row);
  }
  expect_sequence_error({text, kHeader + "A,buy,199999,10\n"}, "line 2: the row equals one of", kSkip);
}

TEST(RepetitionTest, ASpreadsheetsNotationOfAnIdentifierIsTheSameIdentifier) {
  const std::string header = "Trade ID," + kHeader;
  const auto count_events = [&](const char* identifier) {
    return convert_texts({header + "1000,A,buy,2,10\n", header + identifier + ",A,buy,2,10\n7,B,buy,1,1\n"}, kSkip)
        .events.size();
  };
  for (const char* identifier : {"'1000", "\"1,000\"", "1.000", "\"1,000.00\"", R"("=""1000""")"}) {
    EXPECT_EQ(count_events(identifier), 2U) << identifier;
  }
  for (const char* identifier : {"1-000", "10.00", "1000.0.0"}) {
    EXPECT_EQ(count_events(identifier), 3U) << identifier;
  }
}

TEST(RepetitionTest, IdentifiersOfDifferentColumnsDoNotShowThatTwoTradesDiffer) {
  const std::string first_file = "Trade ID," + kHeader + "1,A,buy,2,10\n";
  expect_sequence_error({first_file, "Exec ID," + kHeader + "E7,A,buy,2,10\n"}, "a column with another name", kSkip);
  EXPECT_THAT(convert_texts({first_file, "trade_id," + kHeader + "E7,A,buy,2,10\n"}, kSkip).events, SizeIs(2));
}

TEST(RepetitionTest, ATimeMayHaveLostItsDecimals) {
  const auto make_file = [](const char* time) { return fmt::format("time,ID,{}{},1,A,buy,2,10\n", kHeader, time); };
  for (const auto& [time, precise_time] : std::vector<std::array<const char*, 2>>{
           {"10:00:05", "10:00:05.123"}, {"10:00:05.123", "10:00:05.123456"}, {"1930000005", "1930000005123"}}) {
    expect_sequence_error({make_file(time), make_file(precise_time)}, "has the identifier and the values", kSkip);
  }
  EXPECT_THAT(convert_texts({make_file("10:00:05.123"), make_file("10:00:05.456")}, kSkip).events, SizeIs(2));
}

TEST(RepetitionTest, TwoIdentifierColumnsOfOneFileAreNumberedIndependently) {
  for (const int leading_row_count : {0, 30}) {
    std::string text = "Exec ID,Trade ID," + kHeader;
    for (int row = 1; row <= leading_row_count; ++row) {
      text += fmt::format(",{},B,buy,1,5\n", row);
    }
    text += "1002,1001,A,buy,100,5\n,1002,A,buy,100,5\n";
    for (const CsvOptions& options : {CsvOptions{}, kSkip}) {
      EXPECT_THAT(convert_text(text, options), SizeIs(leading_row_count + 2));
    }
    expect_error(text + ",1002,A,buy,100,5\n", R"("Trade ID" repeats the identifier)");
    expect_error(text + "1002,1003,A,buy,7,5\n", R"("Exec ID" repeats the identifier)");
  }
  EXPECT_THAT(convert_text("Exec ID,Trade ID," + kHeader + "E1,6,A,buy,1,5\n,7,A,buy,1,5\n,7,A,buy,2,5\n"), SizeIs(3));
}

TEST(RepetitionTest, AnOverlapIsRefusedIfOnlyOneRowHasAnExecutionIdentifier) {
  const std::string header = "Exec ID,Trade ID," + kHeader;
  expect_sequence_error({header + "E1,1,A,buy,2,10\n", header + ",1,A,buy,2,10\nE2,2,A,buy,3,10\n"},
                        "a column with another name", kSkip);
}

TEST(RepetitionTest, AnIdentifierWithAnExponentAndAllDigitsIsThatInteger) {
  for (const char* identifier : {"1.234567e+06", "1.234567E+06", "1.234567000000000000e+06"}) {
    for (const char* first_identifier : {identifier, "1234567"}) {
      const std::string text =
          fmt::format("Trade ID,{}{},A,buy,1,5\n{},A,buy,1,5\n", kHeader, first_identifier, identifier);
      expect_error(text, "repeats the identifier of line 2");
      EXPECT_THAT(convert_text(text, kSkip), SizeIs(1)) << identifier;
    }
  }
}

TEST(RepetitionTest, AnIdentifierThatMayBeRoundedIsNeitherSkippedNorAppliedTwice) {
  const std::string header = "Trade ID," + kHeader;
  for (const char* identifier : {"1.2345678901234568e+17", "1.23457e+11"}) {
    const std::string row = fmt::format("{},A,buy,1,5\n", identifier);
    for (const CsvOptions& options : {CsvOptions{}, kSkip}) {
      expect_error(fmt::format("{0}{1}{1}", header, row), "write the identifiers with all digits", options);
    }
    expect_sequence_error({header + "123456789012,A,buy,1,5\n", header + row}, "write the identifiers with all digits",
                          kSkip);
  }
}

TEST(CancellationTest, AFileWithoutSidesEitherRepeatsOrNegatesTheCancelledQuantities) {
  const std::string header = "exec type,symbol,quantity,price\n";
  const std::string negated = "Trade,A,-8,3\nTrade Cancel,A,8,3\n";
  const std::string repeated = "Trade,B,-5,3\nTrade Cancel,B,-5,3\n";
  expect_error(header + repeated + negated, "line 5: of this row and an earlier cancellation");
  expect_error(header + negated + repeated, "line 5: of this row and an earlier cancellation");
  EXPECT_THAT(convert_texts({header + negated + negated, header + repeated + repeated}).events, SizeIs(0));
}

TEST(CancellationTest, ACancellationWithoutASideIsNotOlderThanItsBook) {
  const auto make_file = [](const char* time) {
    return fmt::format(
        "time,exec type,symbol,quantity,price\n2031-03-04 10:00:30,Trade,A,-8,3\n"
        "2031-03-04 11:00:00,Trade,A,1,3\n{},Trade Cancel,A,8,3\n",
        time);
  };
  expect_error(make_file("2031-03-03 15:00:00"), "line 4: the row cancels a trade, but is older");
  for (const char* time : {"2031-03-04 10:00:30", "2031-03-04 10:00", "2031-03-04", "2031-03-05", ""}) {
    EXPECT_THAT(convert_text(make_file(time)), ElementsAre(make_trade(1, 3))) << time;
  }
}

}  // namespace
}  // namespace rankscan::replay
