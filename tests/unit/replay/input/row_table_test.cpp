// A converted file is checked against other files and the opening books as its CSV file is.
#include "replay/input/row_table.hpp"

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "replay/input/binary/trade_format.hpp"
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::SizeIs;

const std::string kHeader = "date,symbol,side,quantity,price\n";
const std::string kAmountHeader = "symbol,side,quantity,price,amount\n";
const CsvOptions kReverse{.row_order = RowOrder::kReverse};

std::string merge_files(const std::string& first, const std::string& second, const CsvOptions& options = {}) {
  const PreparedTradeFile prepared(
      {{make_temporary_file(first).get_descriptor_path(), make_temporary_file(second).get_descriptor_path()}, options});
  return read_contents(File::open_for_reading(prepared.get_path()));
}

TEST(RowTableTest, AConvertedFileDoesNotRepeatAnEventOfAnotherFile) {
  for (const char* row : {"A,split,2,\n", "A,dividend,,1\n", "A,dividend,5,1\n", "A,financing,,0.1\n"}) {
    const std::string first = fmt::format("{}2031-03-13,B,fee-settlement,,\n2031-03-14,{}", kHeader, row);
    const auto make_second = [&](int day) {
      return fmt::format("{}2031-03-{},{}2031-03-16,A,buy,1,1\n", kHeader, day, row);
    };
    const std::string second = make_second(14);
    const std::string message = "line 2: the row has the event and the date of line 3";
    expect_sequence_error({convert_to_binary(first), second}, message);
    expect_sequence_error({first, convert_to_binary(second)}, message);
    expect_sequence_error(
        {merge_files(kHeader + "2031-03-01,C,split,3,\n", convert_to_binary(first)), convert_to_binary(second)},
        message);
    EXPECT_THAT(convert_texts({convert_to_binary(first), convert_to_binary(make_second(15))}).events, SizeIs(4));
    const std::string merged =
        merge_files(convert_to_binary(first), second, {.duplicate_policy = DuplicatePolicy::kKeep});
    EXPECT_THAT(convert_texts({merged, make_second(16)}).events, SizeIs(6));
  }
}

TEST(RowTableTest, TheEventsOfAReversedFileKeepTheirDates) {
  const std::string first = convert_to_binary(kHeader + "2031-03-14,A,split,2,\n2031-03-13,B,split,3,\n", kReverse);
  expect_sequence_error({first, kHeader + "2031-03-14,A,split,2,\n"}, "the date of line 2");
  EXPECT_THAT(convert_texts({first, kHeader + "2031-03-14,B,split,3,\n"}).events, SizeIs(3));
}

TEST(RowTableTest, OnlyDifferentIdentifiersDistinguishTwoEvents) {
  const auto make_file = [](const char* identifier, const char* symbol) {
    return convert_to_binary(
        fmt::format("Trade ID,{}{},2031-03-14,A,split,2,\n9,2031-03-14,{},buy,1,1\n", kHeader, identifier, symbol));
  };
  expect_sequence_error({make_file("T1", "B"), make_file("T1", "C")}, "the files may overlap");
  EXPECT_THAT(convert_texts({make_file("T1", "B"), make_file("T2", "C")}).events, SizeIs(4));
}

TEST(RowTableTest, NettedAccountsAreComparedAcrossConvertedFiles) {
  const auto make_file = [](const std::string& rows) {
    return convert_to_binary("account,symbol,side,quantity,price\n" + rows, {.ignored_columns = {"account"}});
  };
  const std::string first = make_file("X,A,split,2,\nX,A,close-out,,11\n");
  expect_sequence_error({first, make_file("Y,A,split,2,\n")}, R"(both "X" and "Y")");
  expect_sequence_error({first, make_file("Y,A,close-out,,20\n")}, R"(both "X" and "Y")");
  EXPECT_THAT(convert_texts({first, make_file("Y,A,buy,1,1\nY,A,close-out,,20\n")}).events, SizeIs(4));
}

TEST(RowTableTest, ALongFileStoresOnlyItsFirstAndLastDates) {
  const std::string first_row = "2031-03-14,A,split,2,\n";
  const std::string last_row = "2031-03-14,A,split,3,\n";
  std::string text = kHeader + first_row;
  for (std::size_t index = 0; index < 2 * RecentEvents::kMaxDistance; ++index) {
    text += "2031-03-14,B,financing,,1\n";
  }
  const std::string binary_file = convert_to_binary(text + last_row);
  EXPECT_EQ(load_table(binary_file).book_events.rows.size(), 2 * RecentEvents::kMaxDistance);
  expect_sequence_error({kHeader + first_row, binary_file}, "the files may overlap");
  expect_sequence_error({binary_file, kHeader + last_row}, "the files may overlap");
}

TEST(RowTableTest, AnAmountIsComparedWithThePositionAfterEarlierFiles) {
  const std::string dividend =
      convert_to_binary(kAmountHeader + "A,dividend,,4.8,240\nA,financing,,1,\nB,buy,1,2,2\n", kReverse);
  EXPECT_NO_THROW(check_amounts(dividend, 50));
  EXPECT_THAT([&] { check_amounts(dividend, 5000); }, throws_input_error("line 2: the position 5000 "));
  const std::string merged = merge_files(kAmountHeader + "A,financing,,1,\nA,sell,95,2,190\nA,split,10,,\n", dividend);
  EXPECT_NO_THROW(check_amounts(merged, 100));
  EXPECT_THAT([&] { check_amounts(merged, 50); }, throws_input_error("line 2: the position -450 "));
}

TEST(RowTableTest, EveryAccountColumnIsComparedAcrossConvertedFiles) {
  const std::string header = "Account,Subaccount,symbol,side,quantity,price\n";
  const std::string first = convert_to_binary(header + "U1,1,A,buy,1,1\nU1,2,B,buy,1,1\n", kReverse);
  expect_sequence_error({first, convert_to_binary(header + "U1,2,A,buy,2,1\n")}, R"(column "Subaccount" is "1" there)");
  EXPECT_THAT(convert_texts({first, convert_to_binary(header + "U1,1,A,buy,2,1\n")}).events, SizeIs(3));
}

TEST(RowTableTest, AConvertedFileDoesNotRepeatAnIdentifiedTrade) {
  const std::string header = "Trade ID," + kHeader;
  const std::string row = "2,2031-03-14,A,buy,10,1\n";
  const std::string first = header + row + "1,2031-03-14,B,buy,1,1\n";
  const std::string second = header + "3,2031-03-14,C,buy,1,1\n";
  expect_sequence_error({convert_to_binary(first, kReverse), second + row}, "line 3 of ");
  expect_sequence_error({first, convert_to_binary(second + row)}, "the values and the date of line 2 of ");
  const std::vector files{convert_to_binary(first), merge_files(second, convert_to_binary(header + row))};
  expect_sequence_error(files, "the files may overlap");
  EXPECT_THAT(convert_texts(files, {.duplicate_policy = DuplicatePolicy::kKeep}).events, SizeIs(4));
  for (const char* other_row : {"4,2031-03-14,A,buy,10,1\n", "2,2031-03-15,A,buy,10,1\n", "2,2031-03-14,B,buy,10,1\n",
                                "2,2031-03-14,A,sell,10,1\n"}) {
    EXPECT_THAT(convert_texts({files[0], convert_to_binary(second + other_row)}).events, SizeIs(4)) << other_row;
  }
}

TEST(RowTableTest, AnOverlapOfLongFilesIsRefused) {
  const std::string first = convert_numbered_trades(1, 140'000);
  EXPECT_LT(encode_row_table(load_table(first)).size(), 1000U);
  expect_sequence_error({first, convert_numbered_trades(139'950, 280'000)}, "the files may overlap");
  EXPECT_EQ(convert_texts({first, convert_numbered_trades(140'001, 210'000)}).events.size(), 210'000U);
}

TEST(RowTableTest, TheLaterAmountsOfALongFileBoundTheOpeningPosition) {
  std::string text = make_first_amount_rows();
  for (int position = 1001; position <= 2000; ++position) {
    // With these two amounts, the opening position is between 921.05 and 1088.9.
    const double factor = position == 1500 ? 1.8 : position == 1600 ? 1 / 1.8 : 1;
    text += fmt::format("A,buy,1,1,1\nA,financing,,20,{:.0f}\n", 20 * position * factor);
  }
  const std::string binary_file = merge_files(kAmountHeader + "A,buy,900,1,900\n", convert_to_binary(text));
  EXPECT_LE(load_table(binary_file).amounts.rows.size(), StatedAmounts::kFirstRowCount);
  EXPECT_NO_THROW(check_amounts(binary_file, 22));
  EXPECT_NO_THROW(check_amounts(binary_file, 188));
  EXPECT_THAT([&] { check_amounts(binary_file, 20); }, throws_input_error("the position 1420 "));
  EXPECT_THAT([&] { check_amounts(binary_file, 190); }, throws_input_error("the position 1690 "));
}

TEST(RowTableTest, ALongFileStoresAWrongAmountAmongCorrectOnes) {
  const std::string first_rows = convert_to_binary(make_first_amount_rows());
  for (const char* rows :
       {"A,close-out,,1,\nA,buy,50,1,50\nA,financing,,2,100\nA,financing,,2,700\nA,financing,,2,100\n",
        "A,sell,150,1,150\nA,split,2,,\nA,financing,,2,200\nA,financing,,2,900\nA,financing,,2,200\n",
        "A,buy,1,1,-1\nA,dividend,,2,202\nA,sell,201,1,201\nA,dividend,,2,200\nA,buy,200,1,-200\nA,dividend,,3,"
        "300\n"}) {
    const std::string binary_file = merge_files(first_rows, kAmountHeader + rows);
    EXPECT_THAT([&] { check_amounts(binary_file, 100); }, throws_input_error("line 5: the position")) << rows;
  }
}

TEST(RowTableTest, TheSpilledAmountsOfAReversedFileKeepTheirPositions) {
  constexpr std::size_t kRowCount = 33'000;
  std::string text = kAmountHeader;
  for (std::size_t index = kRowCount; index > 0; --index) {
    text += fmt::format("A,financing,,2,{}\nA,buy,10,1,10\n", 20 * index);
  }
  const std::string binary_file = convert_to_binary(text, kReverse);
  EXPECT_EQ(load_table(binary_file).amounts.rows.size(), kRowCount);
  EXPECT_NO_THROW(check_amounts(binary_file, 0));
}

TEST(RowTableTest, AConversionThatKeepsDuplicatesStoresItsIdentifiers) {
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kKeep};
  const std::string text = "Trade ID," + kHeader + "T1,2031-03-14,A,buy,10,1\n";
  const std::string first = convert_to_binary(text, options);
  for (const std::string& binary_file : {first, merge_files(first, first, options)}) {
    expect_sequence_error({binary_file, text + "T2,2031-03-14,A,buy,1,1\n"}, "the files may overlap");
  }
}

TEST(RowTableTest, ATradeIsFoundInAnotherIdentifierColumn) {
  const auto make_file = [](const char* columns, const char* identifiers, const std::string& other_rows = "") {
    return convert_to_binary(
        fmt::format("{},{}{},2031-03-14,A,buy,10,1\n{}", columns, kHeader, identifiers, other_rows));
  };
  const std::string first = make_file("Exec ID,Trade ID", "1,2", "8,9,2031-03-14,B,buy,1,1\n");
  const std::string message = "the files may overlap";
  expect_sequence_error({first, make_file("Trade ID", "2")}, message);
  expect_sequence_error({first, make_file("Exec ID", "1")}, message);
  expect_sequence_error({first, make_file("Exec ID,Trade ID", "1,2")}, message);
  expect_sequence_error({make_file("Exec ID", "1", "8,2031-03-14,B,buy,1,1\n"), make_file("Trade ID", "1")}, message);
  for (const std::string& second : {make_file("Exec ID,Trade ID", "3,2"), make_file("Exec ID,Trade ID", "2,1"),
                                    make_file("Trade ID", "1"), make_file("Exec ID", "2")}) {
    EXPECT_THAT(convert_texts({first, second}).events, SizeIs(3));
  }
}

TEST(RowTableTest, ALongConvertedFileSharesNoTradeWithAnotherFile) {
  const std::string first = convert_numbered_trades(1, 140'000);
  for (const int id : {1, 70'000, 70'001, 140'000}) {
    expect_sequence_error({first, convert_numbered_trades(id, id)}, fmt::format("the date of line {} of", id + 1));
  }
}

TEST(RowTableTest, AConvertedFileSharesNoTradeThatAnotherFileWritesDifferently) {
  const std::string header = "Trade ID," + kHeader;
  const std::string first = convert_to_binary(header + "T1,2031-03-04,A,buy,100,1\nT2,2031-03-04,A,buy,10,1\n");
  for (const char* row :
       {"t2,2031-03-04,A,buy,10,1\n", "T2,04/03/2031,A,buy,10,1\n", "T2,2031-03-04,A,buy,10,1.01\n"}) {
    expect_sequence_error({first, header + row}, "may overlap");
  }
}

TEST(RowTableTest, ALongFileKeepsAWrongAmountOfABookThatChangesSides) {
  const std::string binary_file = convert_to_binary(
      make_first_amount_rows() +
      "A,financing,,2,200\nA,sell,90,1,90\nA,financing,,2,120\nA,sell,110,1,110\nA,financing,,2,200\n");
  EXPECT_THAT([&] { check_amounts(binary_file, 100); }, throws_input_error("does not fit"));
}

TEST(RowTableTest, AConvertedFileKeepsItsContractsSecurityCodesAndAmountSigns) {
  for (const auto& [column, first_value, other_value, message] :
       {std::array{"Expiry", "2031-03-21", "2031-06-20", "the contract"},
        {"Expiry", "", "2031-06-20", "the contract"},
        {"ISIN", "ES0113900J37", "FR0000120578", "FR0000120578"},
        {"Net amount", "-10", "10", "reversal"}}) {
    const std::string header = fmt::format("{},symbol,side,quantity,price\n", column);
    const std::string first = fmt::format("{}{},A,buy,5,2\n,B,buy,1,1\n", header, first_value);
    const std::string second = fmt::format("{}{},A,buy,2,5\n", header, other_value);
    for (const std::string& file : {first, convert_to_binary(first), convert_to_binary(first, kReverse),
                                    merge_files(header + ",C,buy,1,1\n", convert_to_binary(first))}) {
      expect_sequence_error({file, second}, message);
      expect_sequence_error({file, convert_to_binary(second)}, message);
      EXPECT_NO_THROW(convert_texts({file, convert_to_binary(fmt::format("{}{},A,buy,2,5\n", header, first_value))}));
    }
  }
}

TEST(RowTableTest, AFileDoesNotRepeatAPartOfAConvertedFile) {
  const std::string part = kAmountHeader + "A,buy,10,1,10\nB,buy,20,1,20\n";
  const std::string merged = merge_files(kAmountHeader + "B,buy,1,1,1\n", part);
  expect_sequence_error({merged, part}, "has the same events as");
  expect_sequence_error({part, merged}, "has the same events as");
  EXPECT_THAT(convert_texts({merged, part}, {.duplicate_policy = DuplicatePolicy::kKeep}).events, SizeIs(5));
  EXPECT_THAT(convert_texts({merged, kAmountHeader + "B,buy,10,1,10\nA,buy,20,1,20\n"}).events, SizeIs(5));
}

TEST(RowTableTest, AFormattedNumberOpensNoSecondBookBesideAStoredOne) {
  const std::string first = convert_to_binary(kAmountHeader + "1001,buy,1,1,1\n");
  for (const char* symbol : {R"("1,001")", R"("=""1001""")"}) {
    expect_sequence_error({first, kAmountHeader + symbol + ",split,2,,\n"}, "spell both alike");
  }
}

TEST(RowTableTest, AConversionThatKeepsDuplicatesStoresItsParts) {
  const std::string part = kAmountHeader + "A,buy,10,1,10\nB,buy,20,1,20\n";
  const std::string merged =
      merge_files(kAmountHeader + "B,buy,1,1,1\n", part, {.duplicate_policy = DuplicatePolicy::kKeep});
  expect_sequence_error({merged, part}, "has the same events as");
}

TEST(KnownIssueFileSignature, OtherIdentifiersDistinguishAFileFromAConvertedOne) {
  const auto make_file = [](int id, int quantity) {
    return fmt::format("Trade ID,{}{},2031-03-14,A,buy,{},1\n", kHeader, id, quantity);
  };
  const std::string merged = merge_files(convert_to_binary(make_file(1, 5)), make_file(2, 7));
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(convert_texts({merged, make_file(3, 5)})), "has the same events as");
  EXPECT_THROW(convert_texts({merged, make_file(1, 5)}), InputError);
}

TEST(RowTableTest, ARollingConversionGrowsLinearly) {
  constexpr std::size_t kFileCount = 50;
  std::string history = kHeader + ",A,buy,1,1\n";
  for (std::size_t quantity = 2; quantity <= kFileCount; ++quantity) {
    history = merge_files(history, fmt::format("{},A,buy,{},1\n", kHeader, quantity));
  }
  EXPECT_LT(history.size(), 600 * kFileCount);
}

TEST(RowTableTest, AConvertedFileKeepsTheNanosecondsOfItsTimeRanges) {
  const auto make_row = [](int nanosecond, const char* event) {
    return fmt::format("2031-03-14 10:00:00.{:09},A,{}\n", nanosecond, event);
  };
  const std::string first = convert_to_binary(kHeader + make_row(10, "buy,5,1") + make_row(90, "split,2,"));
  const std::string second = kHeader + make_row(50, "buy,100,1");
  expect_sequence_error({first, second}, "is earlier than");
  expect_sequence_error({first, convert_to_binary(second)}, "is earlier than");
  EXPECT_THAT(convert_texts({first, convert_to_binary(kHeader + make_row(95, "buy,100,1"))}).events, SizeIs(3));
}

TEST(RowTableTest, SideValuesCannotApplyToASoleConvertedFile) {
  const CsvOptions options{.side_values = {{"B", true}}};
  const std::string converted = convert_to_binary(kHeader + ",A,B,5,1\n");
  expect_error(converted, "--side-value cannot apply", options);
  EXPECT_THAT(convert_texts({converted, kHeader + ",A,B,6,1\n"}, options).events, SizeIs(2));
}

}  // namespace
}  // namespace rankscan::replay
