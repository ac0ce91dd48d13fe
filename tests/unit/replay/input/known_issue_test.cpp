// Inputs that give wrong books, and valid ones that are refused. See journal/truncated-and-dropped-input.md,
// journal/repeated-and-cancelled-rows.md and journal/amount-check.md.
#include <gtest/gtest-spi.h>
#include <unistd.h>

#include <array>
#include <tuple>

#include "system/file_descriptor.hpp"
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

TEST(KnownIssueInputTest, PlainCsvThatIsTruncatedWithoutAnExpectedEventCountIsAccepted) {
  const std::string text = "symbol,side,quantity,price\nA,buy,100,10\nA,buy,10,187.25\n";
  const std::vector<Event> expected = convert_text(text);
  for (const std::size_t size : {text.rfind("A,buy"), text.rfind("7.25")}) {
    const std::vector<Event> events = convert_text(text.substr(0, size));
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(events == expected), "events == expected");
  }
}

// The writer closes the pipe after the first of its two rows, as it does when it is killed.
TEST(KnownIssueInputTest, APipeWhoseWriterFailsAfterACompleteRowIsAccepted) {
  const std::string text = "symbol,side,quantity,price\nA,buy,100,10\n";
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const FileDescriptor read_end(ends[0]);
  ASSERT_EQ(::write(FileDescriptor(ends[1]).get(), text.data(), text.size()), std::ssize(text));
  std::size_t event_count = 0;
  std::ignore = read_trade_input({.paths = {"/dev/fd/" + std::to_string(read_end.get())}},
                                 [&](std::span<const Event> events) { event_count += events.size(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(event_count, 1U), "event_count");
}

// The row cancels a purchase of an earlier night, but may as well negate the quantity of the sale.
TEST(KnownIssueInputTest, ASignedCancellationWithoutIdentifiersRemovesAnOppositeTrade) {
  const std::vector<Event> events = convert_text("exec type,symbol,quantity,price\nTrade,A,-8,3\nTrade Cancel,A,8,3\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(events.empty()), "events.empty()");
}

// The row reverses a purchase of an earlier night, but may as well be a purchase in a file with unsigned amounts.
TEST(KnownIssueInputTest, AReversalThatIsTheOnlyTradeOfItsSideIsAccepted) {
  const std::vector<Event> events = convert_text("net amount,symbol,side,quantity,price\n24,A,buy,8,3\n");
  ASSERT_EQ(events.size(), 1U);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(events[0].quantity, 0), "800000000");
}

// The second row reverses the first, but the column could as well name a venue.
TEST(KnownIssueInputTest, AColumnWithAnUnknownNameAndUnknownValuesIsNotChecked) {
  const std::vector<Event> events =
      convert_text("Laji,symbol,side,quantity,price\nKauppa,A,buy,8,3\nPeruutus,A,buy,8,3\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(events.empty()), "events.empty()");
}

// The second row is commented out, but some brokers' symbols begin with "#".
TEST(KnownIssueInputTest, ACommentMarkBeforeASymbolWithoutABookIsAPartOfIt) {
  const std::vector<Event> events = convert_text("symbol,side,quantity,price\nA,buy,1,10\n#B,buy,2,10\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events.size(), 1U), "Which is: 2");
}

// The description has the form of "Ratio 2 applied for 3 shares". See journal/ratio-among-words.md.
TEST(KnownIssueInputTest, ARatioWithoutAUnitMayHaveTheQuantityAsItsSmallerTerm) {
  const std::string text = "Description,symbol,side,quantity,price\n2 given for 3,A,split,2,\n";
  EXPECT_NONFATAL_FAILURE(expect_error(text, "may not be a split"), "does not throw");
}

// "Old Dominion" has the form of "Old Acme", the predecessor of Acme. See journal/ratio-among-words.md.
TEST(KnownIssueInputTest, ACorrectSplitThatResemblesAReverseSplitIsRefused) {
  const std::string text =
      "Description,symbol,side,quantity,price\n10 shares of Old Dominion for 1 share,A,split,10,\n";
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(convert_text(text)), "may not be a split");
}

// With the new shares first, as is usual, both are reverse splits. See journal/ratio-before-a-third-count.md.
TEST(KnownIssueInputTest, ACorrectSplitWithTheOldPositionFirstIsRefused) {
  for (const std::string description : {"Split 100 shares for 200 shares", "Split: exchange of 50 shares for 100"}) {
    const std::string text = "Description,symbol,side,quantity,price\n" + description + ",A,split,2,\n";
    EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(convert_text(text)), "may not be a split");
  }
}

TEST(KnownIssueInputTest, ACorrectSplitWithAShareCountBeforeAnUnusualRatioIsRefused) {
  for (const std::string ratio : {"4.0 for 1.0", "4 : 1", "4 for one"}) {
    const std::string text = "Description,symbol,side,quantity,price\n,A,buy,100,1\nReceived 300 shares for " + ratio +
                             " split,A,split,4,\n";
    EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(convert_text(text)), "Received 300 shares");
  }
}

// It has the form of the reverse split "Exchange 50 shares received for 500". See journal/ratio-among-words.md.
TEST(KnownIssueInputTest, ACorrectExchangeWithWordsAfterItsUnitIsRefused) {
  for (const std::string words : {"common stock", "in ACME", "surrendered"}) {
    const std::string text =
        "Description,symbol,side,quantity,price\nExchange 50 shares " + words + " for 500 shares,A,split,10,\n";
    EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(convert_text(text)), "may not be a split");
  }
}

// Only another book shows that the identifiers are case-sensitive. See journal/identifier-case-in-mixed-files.md.
TEST(KnownIssueInputTest, EqualTradesWithCaseSensitiveIdentifiersAndNoTimesAreRefused) {
  const std::string header = "Trade ID,symbol,side,quantity,price\n";
  const std::vector<std::string> texts{header + "Xab,A,buy,5,1\nXaB,B,buy,7,1\n", header + "XAb,A,buy,5,1\n"};
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(convert_texts(texts)), "has the identifier of");
}

// The row equals another broker's trade. See journal/export-with-another-identifier-column.md.
TEST(KnownIssueInputTest, APartialExportWithAnotherIdentifierColumnAppliesTwice) {
  const std::string first =
      "Trade ID,date,symbol,side,quantity,price\nT1,2031-03-14,A,buy,5,1\nT2,2031-03-14,B,buy,7,1\n";
  const std::string second = "Exec ID,date,symbol,side,quantity,price\nE2,2031-03-14,B,buy,7,1\n";
  for (const std::string& file : {first, convert_to_binary(first)}) {
    expect_sequence_error({file, second}, "a column with another name", {.duplicate_policy = DuplicatePolicy::kSkip});
    const std::vector<Event> events = convert_texts({file, second}).events;
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events.size(), 2U), "Which is: 3");
  }
}

// A spreadsheet keeps 15 digits. See journal/export-with-another-identifier-column.md.
TEST(KnownIssueInputTest, ACopyOfACsvFileWithAlteredIdentifiersAppliesTwice) {
  const std::string header = "Trade ID,date,symbol,side,quantity,price\n";
  const std::string original = header + "123456789012345678,2031-03-14,A,buy,5,1\n";
  EXPECT_THROW(convert_texts({original, original}), InputError);
  const std::vector<Event> events =
      convert_texts({original, header + "123456789012345000,2031-03-14,A,buy,5,1\n"}).events;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events.size(), 1U), "Which is: 2");
}

// A converted file has no times of its rows without identifiers. See journal/export-with-another-identifier-column.md.
TEST(KnownIssueInputTest, SkippingDuplicatesAcceptsAPartOfAConvertedFileWithoutIdentifiers) {
  const std::string first = "date,symbol,side,quantity,price\n2031-03-14,A,buy,5,1\n2031-03-14,B,buy,7,1\n";
  const std::string second = "Exec ID,date,symbol,side,quantity,price\nE2,2031-03-14,B,buy,7,1\n";
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
  expect_sequence_error({first, second}, "an identifier in both files", options);
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(convert_texts({convert_to_binary(first), second}, options), InputError),
                          "throws nothing");
}

// Commit 573733a did not read the `Match ID`. See journal/export-with-another-identifier-column.md.
TEST(KnownIssueInputTest, ARowWithABlankTradeIdInAFileOfVersion5AppliesTwice) {
  using std::string_literals::operator""s;
  const std::string header = "Trade ID,Match ID,date,symbol,side,quantity,price\n";
  const std::string shared_row = ",902,2031-03-13,ACME,buy,2,90\n";
  const std::string first = header + "T1,901,2031-03-13,ACME,buy,1,90\n" + shared_row;
  const std::string first_converted_by_573733a =
      "\x89\x52\x53\x54\x52\x44\x0d\x0a\x03\x00\x00\x00\x05\x00\x00\x00\x02\x00\x00\x00\x00\x00\x00\x00"
      "\xaa\x12\xe3\x05\x7a\x15\x9f\x3d\xa8\x3b\xb2\xc1\x8a\x32\xf8\xf1\x9a\xff\x33\x29\x38\xf1\x8a\x43"
      "\x00\xe1\xf5\x05\x00\x00\x00\x00\x00\x1a\x71\x18\x02\x00\x00\x00\x00\x00\x00\x00\x75\x55\x11\x08"
      "\x00\xc2\xeb\x0b\x00\x00\x00\x00\x00\x1a\x71\x18\x02\x00\x00\x00\x00\x00\x00\x00\x56\x14\x18\xd0"
      "\x04\x41\x43\x4d\x45\x00\x00\x00\xa0\xa9\xc6\xdc\x41\x00\x00\x00\xa0\xa9\xc6\xdc\x41\x03\x00\x00"
      "\x00\x01\x00\x00\x00\x00\x00\x00\xa0\xa9\xc6\xdc\x41\x00\x00\x00\xa0\xa9\xc6\xdc\x41\x03\x00\x00"
      "\x00\x01\x00\x00\x00\x68\xde\x34\xde\x27\x03\x9e\x00\x59\xa6\x44\x0c"s;
  const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
  EXPECT_EQ(convert_texts({first, header + shared_row}, options).events.size(), 2U);
  const std::vector<Event> events = convert_texts({first_converted_by_573733a, header + shared_row}, options).events;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events.size(), 2U), "Which is: 3");
}

}  // namespace
}  // namespace rankscan::replay
