// What a conversion stores about identifiers, and the space that comparing them takes.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <sys/resource.h>

#include <csignal>

#include "replay/input/csv/row_time.hpp"
#include "replay/input/csv/shared_trades.hpp"
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

TEST(IdentifierTableTest, ARollingConversionStoresTheCancellationOfAConvertedTrade) {
  const std::string header = "Exec type,Trade ID,date,symbol,side,quantity,price\n";
  const std::string first = header + "Trade,1,2031-03-04,A,buy,10,1\n";
  const std::string cancellation = header + "Trade Cancel,1,2031-03-04,A,buy,10,1\n";
  const std::string history = convert_pair(convert_to_binary(first + "Trade,2,2031-03-04,A,buy,10,1\n"), cancellation);
  EXPECT_EQ(convert_texts({history, header + "Trade,1,2031-03-04,A,buy,10,2\n"}).events.size(), 2U);
  expect_sequence_error({history, header + "Trade,2,2031-03-04,A,buy,10,2\n"}, "the files may overlap");
  expect_sequence_error({history, cancellation + "Trade,3,2031-03-04,A,buy,7,1\n"}, "would remove another trade");

  const std::string two_days = convert_pair(convert_to_binary(first), header + "Trade,1,2031-03-05,A,buy,10,1\n");
  expect_sequence_error({convert_pair(two_days, cancellation), header + "Trade,1,2031-03-05,A,buy,10,2\n"},
                        "the files may overlap");
}

TEST(IdentifierTableTest, ACancellationDoesNotHideATradeInTwoConvertedFiles) {
  const std::string header = "Exec type,Trade ID,date,symbol,side,quantity,price\n";
  const std::string first = header + "Trade,1,2031-03-04,A,buy,10,1\n";
  expect_sequence_error({convert_to_binary(first), convert_to_binary(first + "Trade,2,2031-03-04,A,buy,7,1\n"),
                         header + "Trade Cancel,1,2031-03-04,A,buy,10,1\n"},
                        "has the identifier, the values and the date");
}

TEST(IdentifierTableTest, AnExportOfAConvertedFileWithAnotherIdentifierColumnIsRefused) {
  const std::string first = convert_to_binary("Exec ID,date,symbol,side,quantity,price\nE1,2031-03-04,A,buy,5,1\n");
  const std::string second = "Trade ID,date,symbol,side,quantity,price\nT1,2031-03-04,A,buy,5,1\n";
  expect_sequence_error({first, second}, "has the same events as");
  expect_sequence_error({first, second}, "has the same events as", {.duplicate_policy = DuplicatePolicy::kSkip});
  expect_sequence_error({first, convert_to_binary(second)}, "has the same events as");
}

TEST(IdentifierTableTest, ACopyOfAConvertedFileWithAlteredIdentifiersIsRefused) {
  const auto make_file = [](const char* id) {
    return fmt::format("Trade ID,date,symbol,side,quantity,price\n{},2031-03-04,A,buy,5,1\n", id);
  };
  const std::string original = convert_to_binary(make_file("123456789012345678"));
  for (const char* id : {"123456789012345000", "1"}) {
    expect_sequence_error({original, make_file(id)}, "has the same events as");
    expect_sequence_error({make_file(id), original}, "has the same events as");
    expect_sequence_error({original, convert_to_binary(make_file(id))}, "has the same events as");
  }
}

TEST(IdentifierTableTest, SkippingDuplicatesComparesTheIdentifierColumnOfEachConvertedRow) {
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
  const std::string header = "Trade ID,Match ID,date,symbol,side,quantity,price\n";
  const std::string first = header + "T1,901,2031-03-14,A,buy,5,1\n,902,2031-03-14,B,buy,7,1\n";
  const std::string other_row = ",904,2031-03-14,C,buy,1,1\n";
  for (const std::string& file : {first, convert_to_binary(first)}) {
    for (const std::string& second : {header, header + other_row}) {
      EXPECT_NO_THROW(convert_texts({file, second + "T3,903,2031-03-14,A,buy,5,1\n"}, options));
      expect_sequence_error({file, second + "T2,902,2031-03-14,B,buy,7,1\n"}, "a column with another name", options);
    }
  }
}

TEST(IdentifierTableTest, AnExportOfAWholeFileIsRefusedUnlessItsIdentifierColumnHasTheSameName) {
  const auto make_file = [](const char* column, const char* id) {
    return fmt::format("{},date,symbol,side,quantity,price\n{},2031-03-04,A,buy,5,1\n", column, id);
  };
  const std::string first = make_file("Trade ID", "T1");
  for (const std::string& file : {first, convert_to_binary(first)}) {
    expect_sequence_error({file, make_file("Deal ID", "D1")}, "has the same events as");
  }
  EXPECT_EQ(convert_texts({first, make_file("trade_id", "T2")}).events.size(), 2U);
}

TEST(IdentifierTableTest, SkippingDuplicatesRefusesAPartOfAConvertedFileWithAnotherIdentifierColumn) {
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
  const auto make_file = [](const char* column, const char* rows) {
    return fmt::format("{},date,symbol,side,quantity,price\n{}", column, rows);
  };
  const std::string first = make_file("Trade ID", "1,2031-03-14,A,buy,5,1\n2,2031-03-14,B,buy,7,1\n");
  const std::string history = convert_pair(convert_to_binary(make_file("ID", "9,2031-03-13,B,buy,7,1\n")), first);
  for (const char* column : {"Exec ID", "Deal ID", "Transaction ID"}) {
    const std::string second = make_file(column, "E2,2031-03-14,B,buy,7,1\n");
    for (const std::string& file : {first, convert_to_binary(first), history}) {
      expect_sequence_error({file, second}, "a column with another name", options);
      expect_sequence_error({file, convert_to_binary(second)}, "a column with another name", options);
      EXPECT_NO_THROW(convert_texts({file, make_file(column, "E2,2031-03-15,B,buy,7,1\n")}, options));
    }
  }
  EXPECT_NO_THROW(convert_texts({history, make_file("Trade ID", "3,2031-03-14,B,buy,7,1\n")}, options));
}

TEST(IdentifierTableTest, AStaleExportDoesNotRestoreATradeThatARollingConversionCancelled) {
  const std::string header = "Exec type,Trade ID,date,symbol,side,quantity,price\n";
  const std::string trade = header + "Trade,1,2031-03-04 10:00:01,A,buy,5,1\n";
  const std::string history = convert_pair(convert_to_binary(trade + "Trade,2,2031-03-04 10:00:02,B,buy,7,1\n"),
                                           header + "Trade Cancel,1,2031-03-04 11:00:00,A,buy,5,1\n");
  expect_sequence_error({history, trade}, "the files may overlap");
  EXPECT_EQ(convert_texts({history, header + "Trade,1,2031-03-04 12:00:01,A,buy,5,1\n"}).events.size(), 2U);
}

// See journal/rebooking-in-a-rolling-conversion.md.
TEST(KnownIssueRebooking, IsAcceptedIfTheCancellationMatchedSeveralConvertedTrades) {
  const std::string header = "Exec type,Trade ID,date,symbol,side,quantity,price\n";
  const std::string two_days = convert_pair(convert_to_binary(header + "Trade,1,2031-03-04,A,buy,10,1\n"),
                                            header + "Trade,1,2031-03-05,A,buy,10,1\n");
  const std::string history = convert_pair(two_days, header + "Trade Cancel,1,2031-03-05,A,buy,10,1\n");
  const auto convert_rebooking = [&] { convert_pair(history, header + "Trade,1,2031-03-05,A,buy,10,2\n"); };
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(convert_rebooking()), "the files may overlap");
}

class ComparisonSpaceTest : public testing::Test {
 protected:
  static constexpr std::size_t kRowCount = 200'000;
  static constexpr std::size_t kMaxFileSize = kRowCount * 56;

  void SetUp() override {
    ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &original_limit_), 0);
    original_handler_ = std::signal(SIGXFSZ, SIG_IGN);
    const rlimit limit{kMaxFileSize, original_limit_.rlim_max};
    ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &limit), 0);
  }

  void TearDown() override {
    EXPECT_EQ(::setrlimit(RLIMIT_FSIZE, &original_limit_), 0);
    EXPECT_NE(std::signal(SIGXFSZ, original_handler_), SIG_ERR);
  }

  std::string text_ = "Trade ID,date,symbol,side,quantity,price\n";

 private:
  rlimit original_limit_{};
  void (*original_handler_)(int) = SIG_DFL;
};

TEST_F(ComparisonSpaceTest, ASecondFormOfTimeNeedsNoCopyOfTheRows) {
  for (std::size_t index = 0; index < kRowCount; ++index) {
    text_ += fmt::format("T{},{},A,buy,1,1\n", index, index == 0 ? "" : "2031-03-04");
  }
  EXPECT_EQ(convert_text(text_).size(), kRowCount);
}

TEST_F(ComparisonSpaceTest, AnIdentifierThatOnlyOneConvertedFileRepeatsNeedsNoCopyOfItsRows) {
  const std::string second = text_ + "5,2031-03-05,A,buy,1,3\n";
  for (std::size_t index = 1; index < kRowCount; ++index) {
    text_ += "MANUAL,2031-03-04,A,buy,1,1\n";
  }
  const std::string first = convert_to_binary(text_, {.duplicate_policy = DuplicatePolicy::kKeep});
  EXPECT_EQ(convert_texts({first, second}).events.size(), kRowCount);
}

TEST(KnownIssueSharedIdentifier, MemoryIsBoundedIfTwoFilesShareAFrequentIdentifier) {
  constexpr std::int64_t kMaxResidentKibibytes = 64 << 10;
  IdentifierTable table;
  for (const auto& [date, row_count] : {std::pair("2031-03-04", 600'000U), std::pair("2031-03-05", 1U)}) {
    IdentifiedRow row{.id = {1},
                      .time = parse_row_time(date, "").value_or(RowTime{}),
                      .csv_file_index = table.add_csv_file(date, false)};
    for (row.line = 1; row.line <= row_count; ++row.line) {
      table.add_row(row);
    }
  }
  table.finish_rows();
  check_no_shared_trade(table, RecentEvents::kMaxDistance, DuplicatePolicy::kRefuse);
  rusage usage{};
  ASSERT_EQ(::getrusage(RUSAGE_SELF, &usage), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(usage.ru_maxrss, kMaxResidentKibibytes), "kMaxResidentKibibytes");
}

}  // namespace
}  // namespace rankscan::replay
