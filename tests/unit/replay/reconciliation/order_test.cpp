#include <fmt/format.h>

#include <unistd.h>

#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

using testing::ElementsAre;

const std::string kHeader = "time,symbol,side,quantity,price\n";
const std::string kUntimedHeader = "symbol,side,quantity,price\n";
const Schema kKeeping = with_policy(DuplicatePolicy::kKeep);

TEST(BookOrder, TimesDoNotDecreaseWithinABook) {
  const std::string first =
      kHeader +
      "2031-03-14 10:00:00.000000002,A,buy,1,1\n2031-03-14 09:00:00,B,buy,1,1\n2031-03-14 11:00:00,B,buy,1,1\n";
  const std::string earlier_row = "2031-03-14 10:00:00.000000001,A,buy,2,1\n";
  EXPECT_EQ(convert_events({first}).size(), 3);
  expect_refusal({first + earlier_row}, "line 5: .*earlier than.*line 2.*--row-order file");
  expect_refusal({first, kHeader + earlier_row}, "/b: line 2: .*earlier than.*/a: line 2");
  EXPECT_EQ(convert_events({first + earlier_row}, with_order(RowOrder::kFile)).size(), 4);
}

TEST(BookOrder, ADateHidesNoDecreaseWithinItsDay) {
  const std::string rows = kHeader + "2031-03-14 10:00,A,buy,1,1\n2031-03-14,A,dividend,,1\n";
  EXPECT_EQ(convert_events({rows + "2031-03-14 11:00,A,buy,1,1\n"}).size(), 3);
  expect_refusal({rows + "2031-03-14 09:00,A,buy,1,1\n"}, "line 4: .*earlier than");
}

TEST(BookOrder, TimesThatCannotBeComparedAreRefused) {
  expect_refusal({kHeader + "2031-03-14 10:00,A,buy,1,1\n", kHeader + "11:00,A,buy,2,1\n"}, "/b: line 2: .*unknown");
  expect_refusal({kHeader + "01/02/2031,A,buy,1,1\n02/01/2031,A,buy,2,1\n"}, "line 3: .*--date-order");
}

TEST(BookOrder, SequenceNumbersDoNotDecreaseWithinABook) {
  const std::string rows = "sequence number,symbol,side,quantity,price\n10,A,buy,1,1\n5,B,buy,1,1\n10,A,buy,2,1\n";
  EXPECT_EQ(convert_events({rows}).size(), 3);
  expect_refusal({rows + "9,A,buy,1,1\n"}, "line 5: the sequence number 9");
}

TEST(BookOrder, SequenceNumbersMayRestartAtALaterTime) {
  const std::string rows =
      "seq," + kHeader + "9,2031-03-14,A,buy,1,1\n2,2031-03-15,A,buy,2,1\n3,2031-03-15,A,buy,3,1\n";
  for (const std::size_t chunk_bytes : {1, 1 << 16}) {
    EXPECT_EQ(convert_files({rows}, {}, {.thread_count = 2, .chunk_bytes = chunk_bytes}).batch.events.size(), 3);
  }
  expect_refusal({rows + "2,2031-03-15,A,buy,4,1\n"}, "line 5: the sequence number 2");
}

TEST(BookOrder, OtherBooksShowThatTheNewestRowIsFirst) {
  const std::string text = kHeader + "2031-03-15,A,split,2,\n2031-03-15,A,buy,1,1\n2031-03-14,B,buy,1,1\n";
  expect_refusal({text}, "only decrease.*--row-order reverse");
  EXPECT_EQ(convert_events({text}, with_order(RowOrder::kFile)).size(), 3);
}

TEST(BookOrder, AnUndeclaredTimestampDoesNotOverrideTheDate) {
  const std::string rows =
      kUntimedHeader + "2031-03-21 06:00,2031-03-20,A,split,2,\n2031-03-21 06:00,2031-03-19,A,buy,1,1\n";
  expect_refusal({"Timestamp,Date," + rows}, "line 2: .*different days.*--time-column");
  const auto make_ambiguous_file = [](const char* day) {
    return fmt::format("Timestamp,Date,{}{} 06:00,04/03/2031,A,buy,1,1\n", kUntimedHeader, day);
  };
  for (const char* const day : {"2031-03-04", "2031-04-03", "04/03/2031"}) {
    EXPECT_EQ(convert_events({make_ambiguous_file(day)}).size(), 1);
  }
  expect_refusal({make_ambiguous_file("2031-03-21")}, "different days");
  Schema declared;
  declared.declare_column("Timestamp", Role::kTime);
  EXPECT_EQ(convert_events({"Timestamp,Date," + rows}, declared).size(), 2);
  EXPECT_EQ(convert_events({"Execution time,Date," + rows}).size(), 2);
  for (const char* const time : {"2031-03-20 23:00-05:00", "23:00", "1899-12-30 10:00:00", ""}) {
    EXPECT_EQ(convert_events({fmt::format("Timestamp,Date,{}{},2031-03-20,A,buy,1,1\n", kUntimedHeader, time)}).size(),
              1);
  }
}

TEST(BookOrder, ReversesEachFileAndKeepsTheOrderOfTheFiles) {
  const std::string header = "id,ref,action,date,symbol,side,quantity,price\n";
  std::vector<std::string> ascending(2, header);
  std::vector<std::string> descending(2, header);
  for (int index = 0; index < 40; ++index) {
    const std::string row =
        index % 5 == 4 ? fmt::format("K{},K{},C,2031-03-{},S9,buy,77,1\n", index, index / 2, 10 + index / 2)
                       : fmt::format("K{0},,N,2031-03-{1},S{2},buy,{0}1,1\n", index, 10 + index / 2, index % 7);
    ascending[index / 20] += row;
    descending[index / 20].insert(header.size(), row);
  }
  const ConvertedFiles expected = convert_files(ascending, with_order(RowOrder::kFile, make_amendment_schema()));
  for (const std::size_t chunk_bytes : {1, 200, 1 << 16}) {
    const ConvertedFiles reversed = convert_files(descending, with_order(RowOrder::kReverse, make_amendment_schema()),
                                                  {.thread_count = 3, .chunk_bytes = chunk_bytes});
    EXPECT_EQ(reversed.batch.events, expected.batch.events);
    EXPECT_EQ(reversed.batch.annotations.keys, expected.batch.annotations.keys);
    EXPECT_EQ(reversed.metadata.book_names, expected.metadata.book_names);
    EXPECT_EQ(reversed.metadata.books, expected.metadata.books);
  }
  expect_refusal(ascending, "--row-order reverse needs|no earlier trade",
                 with_order(RowOrder::kReverse, make_amendment_schema()));
}

TEST(BookValues, ABookHasOneCurrency) {
  const std::string header = "symbol,side,quantity,price,currency\n";
  const std::string first = header + "A,buy,1,1,USD\nB,buy,1,1,JPY\n";
  EXPECT_EQ(convert_files({first, kUntimedHeader + "A,buy,2,$1\n"}).metadata.books[0].currency, "USD");
  expect_refusal({first + "A,buy,1,1,JPY\n"}, "line 4: .*JPY.*USD");
  expect_refusal({first, header + "A,buy,2,1,JPY\n"}, "/b: line 2: .*JPY.*USD", with_order(RowOrder::kFile));
}

TEST(BookValues, NamesThatLookAlikeNeedAnOption) {
  const std::vector<std::string> texts{kUntimedHeader + "bp,buy,1,1\n", kUntimedHeader + "BP,buy,2,1\n"};
  expect_refusal(texts, "/b: line 2: .*letter case");
  expect_refusal({kUntimedHeader + "0700,buy,1,1\n700,buy,1,1\n"}, "line 3: .*zeros");
  EXPECT_THAT(convert_files(texts, {.symbol_case = SymbolCase::kUpper}).metadata.book_names, ElementsAre("BP"));
  EXPECT_THAT(convert_files(texts, {.symbol_case = SymbolCase::kDistinct}).metadata.book_names,
              ElementsAre("bp", "BP"));
  expect_refusal({texts[0], "account," + kUntimedHeader + "7,A,buy,1,1\n"}, "all books an account");
}

TEST(BookValues, NettedAccountsDoNotEachHaveAnEventOfTheWholePosition) {
  Schema schema;
  schema.declare_column("account", Role::kIgnore);
  const std::string header = "account," + kUntimedHeader;
  const std::string first = header + "X,A,split,2,\nY,A,buy,1,1\nY,A,dividend,5,1\nX,A,financing,,1\n";
  EXPECT_EQ(convert_events({first}, schema).size(), 4);
  expect_refusal({first + "Y,A,split,2,\n"}, "line 6: the ignored accounts \"X\" and \"Y\"", schema);
  expect_refusal({first, header + "Y,A,split,3,\n"}, "/b: the ignored accounts", schema);
  expect_refusal({first, header + "Y,A,split,2,\n"}, "/b: line 2: .*whole position", schema);
}

TEST(BookValues, AnIgnoredColumnHidesNoSecondOwnerOfASplit) {
  Schema schema;
  schema.declare_column("client", Role::kIgnore);
  const std::string first = "client,Trade ID," + kHeader + "X,1,2031-03-14,A,split,2,\n";
  expect_refusal({first + "Y,2,2031-03-14,A,split,2,\n"}, "line 3: .*whole position.*line 2", schema);
  EXPECT_EQ(convert_events({first + "Y,2,2031-03-14,A,split,2,\n"}, with_policy(DuplicatePolicy::kKeep, schema)).size(),
            2);
  Schema single_owner = schema;
  single_owner.has_single_owner = true;
  for (const char* const time : {"2031-03-14 09:00", "2031-03-15", ""}) {
    const std::string text = fmt::format("{}Y,2,{},A,split,2,\n", first, time);
    expect_refusal({text}, "line 3: .*whole position.*line 2.*--single-owner", schema);
    EXPECT_EQ(convert_events({text}, single_owner).size(), 2);
  }
  EXPECT_EQ(convert_events({first, first}, with_policy(DuplicatePolicy::kSkip, schema)).size(), 1);
}

TEST(BookValues, EqualEventsOfAnAccountNeedDifferentTimes) {
  const std::string text = "account,venue,Trade ID," + kHeader + "X,N,1,2031-03-14 09:00,A,dividend,,2\n" +
                           "X,N,2,2031-03-14 15:00,A,dividend,,2\n";
  EXPECT_EQ(convert_events({text + "X,N,3,2031-03-15,A,dividend,,2\n"}).size(), 3);
  for (const std::string time : {"2031-03-14 15:00", "2031-03-14 15:00:00.5", "2031-03-14", ""}) {
    expect_refusal({fmt::format("{}X,Q,3,{},A,dividend,,2\n", text, time)},
                   "line 4: .*no time distinguishes.*--single-owner");
  }
}

TEST(BookValues, EqualEventsOfTwoSubaccountsNeedDifferentDays) {
  for (const Role role : {Role::kIgnore, Role::kKeep}) {
    Schema schema;
    schema.declare_column("part", role);
    for (const char* const event : {"split,2,", "dividend,,2"}) {
      const auto make_text = [&](int day) {
        return fmt::format("account,part,{0}X,a,2031-03-14 10:00:00.001,A,{1}\nX,b,2031-03-{2} 10:00:00.002,A,{1}\n",
                           kHeader, event, day);
      };
      expect_refusal({make_text(14)}, "line 3: .*whole position.*--single-owner", schema);
      EXPECT_EQ(convert_events({make_text(15)}, schema).size(), 2);
    }
  }
}

TEST(BookValues, AnIgnoredColumnHidesNoSecondOwnerOfAnUndatedEvent) {
  Schema schema;
  schema.declare_column("client", Role::kIgnore);
  const std::string header = "client," + kUntimedHeader;
  for (const char* const event : {"split,2,", "dividend,,1", "financing,,1", "close-out,,1"}) {
    const std::string text = fmt::format("{0}X,A,buy,1,1\nX,A,{1}\nY,A,buy,2,1\nY,A,{1}\n", header, event);
    expect_refusal({text}, "line 5: .*whole position.*line 3", schema);
    EXPECT_EQ(convert_events({text}, with_policy(DuplicatePolicy::kKeep, schema)).size(), 4);
  }
  EXPECT_EQ(convert_events({header + "X,A,split,2,\nX,A,split,3,\nX,B,split,2,\n"}, schema).size(), 3);
  const std::string dividend = "X,A,dividend,5,1\n";
  EXPECT_EQ(convert_events({header + dividend + "X,A,buy,1,1\n", header + dividend + "X,A,buy,2,1\n"}, schema).size(),
            4);
}

TEST(BookValues, AVenueOrAFilteredColumnHidesNoSecondOwner) {
  const std::string rows = kUntimedHeader + "X,A,split,2,\nY,A,split,2,\n";
  expect_refusal({"venue," + rows}, "line 3: .*--single-owner");
  expect_refusal({"fund," + rows}, "line 3: .*--single-owner", {.filters = {{"fund", "X"}, {"fund", "Y"}}});
  EXPECT_EQ(convert_events({"venue," + rows}, {.has_single_owner = true}).size(), 2);
}

TEST(BookValues, AFileWithoutTheIgnoredAccountColumnIsAnotherAccount) {
  Schema schema;
  schema.declare_column("account", Role::kIgnore).is_optional = true;
  const std::string header = "account," + kHeader;
  const std::string second = kHeader + "2031-03-15,A,buy,2,1\n2031-03-15,A,split,2,\n";
  expect_refusal({header + "X,2031-03-14,A,split,3,\n", second}, "/b: the ignored accounts \"X\" and \"\"", schema);
  EXPECT_EQ(convert_events({header + ",2031-03-14,A,split,3,\n", second}, schema).size(), 3);
}

TEST(BookValues, ADateAtMidnightIsAnotherSpellingOfTheDateInANameOrAKey) {
  Schema schema;
  schema.declare_column("day", Role::kKey);
  schema.declare_column("id", Role::kKey);
  const auto make_text = [](std::string_view day) {
    return fmt::format("day,id,{}{},7,A,buy,1,5\n", kUntimedHeader, day);
  };
  for (const char* const date : {"2031-04-18T00:00:00.000000", "2031-04-18 00:00:00", "2031-04-18T00:00:00.000Z"}) {
    expect_refusal({fmt::format("{}A 2031-04-18 55,buy,1,5\nA {} 55,buy,2,5\n", kUntimedHeader, date)},
                   "the time 00:00");
    expect_refusal({make_text("2031-04-18"), make_text(date)}, "two spellings of one", schema);
  }
  EXPECT_EQ(convert_events({make_text("2031-04-18"), make_text("2031-04-18 00:00:01")}, schema).size(), 2);
}

TEST(BookValues, EnforcesTheLimitOfBooks) {
  std::string text = kUntimedHeader;
  for (std::size_t book = 0; book < kMaxBookCount; ++book) text += fmt::format("S{},buy,1,1\n", book);
  EXPECT_EQ(convert_files({text}).metadata.book_names.back(), "S65535");
  EXPECT_THAT([&] { convert_files({text + "T,buy,1,1\n"}); }, is_refused_with("line 65538: .*limit of 65536 books"));
}

TEST(FileOrder, NumbersInNamesDecreaseOnlyIfTheTimesAgree) {
  const InputDirectory directory;
  const auto convert_parts = [&](const std::string& second_time, const Schema& schema = {}) {
    return convert_input({{directory.write_file("part-10.csv", kHeader + "2031-03-14,A,buy,1,1\n"),
                           directory.write_file("part-2.csv", kHeader + second_time + ",A,split,2,\n")},
                          schema});
  };
  EXPECT_THAT([&] { convert_parts("2031-03-14"); }, is_refused_with("part-2.csv follows .*part-10.csv"));
  EXPECT_NO_THROW(convert_parts("2031-03-15"));
  EXPECT_NO_THROW(convert_parts("2031-03-14", with_order(RowOrder::kFile)));
  EXPECT_THAT(
      [&] {
        convert_input({{directory.get_path("part-2.csv"), directory.get_path("./part-2.csv")}});
      },
      is_refused_with("given twice"));
}

TEST(FileOverlap, AFileWithoutKeysDoesNotBeginWithTheEndOfThePreviousOne) {
  std::vector<std::string> rows;
  for (int index = 1; index <= 30; ++index) rows.push_back(fmt::format("2031-03-14,A,buy,{},1\n", index));
  const auto make_file = [&](int begin, int end) {
    return fmt::format("{}{}", kHeader, fmt::join(rows.begin() + begin, rows.begin() + end, ""));
  };
  EXPECT_EQ(convert_events({make_file(0, 20), make_file(20, 30)}).size(), 30);
  expect_refusal({make_file(0, 20), make_file(19, 30)}, "begins with the last row .*line 21");
  expect_refusal({make_file(0, 20), kHeader, make_file(5, 30)}, "begins with the last 15 rows .*line 7");
  expect_refusal({make_file(0, 20), make_file(0, 7)}, "equals 7 consecutive rows .*line 2");
  expect_refusal({make_file(0, 20), make_file(11, 13)}, "equals 2 consecutive rows .*line 13");
  EXPECT_EQ(convert_events({make_file(0, 20), make_file(19, 30)}, kKeeping).size(), 31);
  EXPECT_EQ(convert_events({make_file(0, 1), kHeader + "2031-03-15,A,buy,1,1\n"}).size(), 2);
}

TEST(FileOverlap, AFileDoesNotHaveTheEventsOfAnEarlierOne) {
  const std::string between = kUntimedHeader + "C,buy,1,1\n";
  const std::vector<std::string> texts{kUntimedHeader + "A,buy,1,1\nB,buy,2,1\n", between,
                                       "price,quantity,side,symbol\n1,2,buy,B\n1,1,buy,A\n"};
  expect_refusal(texts, "/c has the same events as .*/a");
  EXPECT_EQ(convert_events(texts, kKeeping).size(), 5);
  expect_refusal({texts[0], between, "Trade ID," + kUntimedHeader + "1,A,buy,1,1\n2,B,buy,2,1\n"}, "same events");
}

TEST(FileOverlap, OtherKeysDistinguishFilesUnlessTheirTimesOfDayAreEqualToo) {
  const auto make_file = [](int first_key, const char* time) {
    return fmt::format("Trade ID,{0}{1},{3},A,buy,1,1\n{2},{3},A,buy,2,1\n", kHeader, first_key, first_key + 1, time);
  };
  EXPECT_EQ(convert_events({make_file(1, "2031-03-14"), make_file(3, "2031-03-14")}).size(), 4);
  expect_refusal({make_file(1, "2031-03-14 10:00:01"), make_file(3, "2031-03-14 10:00:01")}, "same events");
}

TEST(FileOverlap, TwoFilesDoNotRepeatAnEventOfOneDate) {
  const auto make_file = [](int quantity, const char* date) {
    return fmt::format("{0}{2},A,buy,{1},1\n{2},A,dividend,,0.5\n{2},A,sell,{1},1\n", kHeader, quantity, date);
  };
  expect_refusal({make_file(1, "2031-03-14"), make_file(2, "2031-03-14")}, "/b: line 3: .*/a: line 3");
  EXPECT_EQ(convert_events({make_file(1, "2031-03-14"), make_file(2, "2031-03-15")}).size(), 6);
  EXPECT_EQ(convert_events({make_file(1, "2031-03-14"), make_file(2, "2031-03-14")}, kKeeping).size(), 6);
}

TEST(FileOverlap, AnEventOfOneDateMayBeWrittenInTwoWays) {
  const std::string first = kHeader + "2031-03-14,A,split,2,\n2031-03-14,A,dividend,,1\n2031-03-14,B,buy,1,1\n";
  const auto make_file = [](const char* row) { return kHeader + row + "\n2031-03-15,B,buy,2,1\n"; };
  expect_refusal({first, make_file("2031-03-14 09:00,A,split,2,")}, "/b: line 2: .*/a: line 2");
  expect_refusal({first, make_file("2031-03-14,A,dividend,10,1")}, "/b: line 2: .*/a: line 3");
  expect_refusal({kHeader + "2031-03-14 09:00,A,split,2,\n", first}, "/b: line 2: .*/a: line 2");
  EXPECT_EQ(
      convert_events({kHeader + "2031-03-14 08:00,A,financing,,1\n", make_file("2031-03-14 09:00,A,financing,,1")})
          .size(),
      3);
  EXPECT_EQ(convert_events({kHeader + "2031-03-14,A,dividend,5,1\n", make_file("2031-03-14,A,dividend,10,1")}).size(),
            3);
}

TEST(FileOverlap, FilesThatAreGroupedByBookDoNotShareADay) {
  const std::string first =
      kHeader + "2031-03-13,A,buy,1,1\n2031-03-14,A,buy,2,1\n2031-03-13,B,buy,3,1\n2031-03-14,B,buy,4,1\n";
  const auto make_file = [](int quantity) {
    return fmt::format("{}2031-03-14,A,buy,2,1\n2031-03-14,A,buy,5,1\n2031-03-14,B,buy,{},1\n2031-03-15,B,buy,6,1\n",
                       kHeader, quantity);
  };
  expect_refusal({first, make_file(4)}, "begin with 2 rows with which they end");
  EXPECT_EQ(convert_events({first, make_file(4)}, kKeeping).size(), 8);
  EXPECT_EQ(convert_events({first, make_file(7)}).size(), 8);
}

TEST(FileOverlap, EqualRowsDoNotHaveTwoSpellingsOfAKey) {
  const std::string header = "Trade ID,venue," + kUntimedHeader;
  const std::string first = header + "0ab-1,nyse,A,buy,1,1\nc,nyse,A,buy,2,1\n";
  const auto make_file = [&](const char* key, int quantity = 1) {
    return fmt::format("{}{},A,buy,{},1\n", header, key, quantity);
  };
  for (const char* const key : {"0AB-1,nyse", "ab-1,nyse", "0ab1,nyse", "0ab-1,NYSE", "0ab-1,"}) {
    expect_refusal({first, make_file(key)}, "/b: line 2: .*/a: line 2.*two spellings");
    expect_refusal({first, make_file(key)}, "two spellings", with_policy(DuplicatePolicy::kSkip));
    EXPECT_EQ(convert_events({first, make_file(key)}, kKeeping).size(), 3);
    EXPECT_EQ(convert_events({first, make_file(key, 9)}).size(), 3);
  }
  expect_refusal({first + "12345670,X,A,buy,1,1\n", make_file("1.234567E7,X") + "8,X,B,buy,1,1\n"}, "two spellings");
  EXPECT_EQ(convert_events({first, make_file("0ab-1,bats")}).size(), 3);
  EXPECT_EQ(convert_events({first + "0AB-1,nyse,A,buy,1,1\n"}).size(), 3);
  expect_refusal({first + "0ab-1,,A,buy,1,1\n"}, "line 4: .*two spellings");
}

TEST(FileOverlap, KeysOfOtherColumnsDoNotShowThatTwoTradesDiffer) {
  const std::string first = "Trade ID," + kUntimedHeader + "1,A,buy,1,1\n2,A,buy,2,1\n3,A,buy,3,1\n";
  expect_refusal({first, "Exec ID," + kUntimedHeader + "E7,A,buy,2,1\nE8,A,buy,9,1\n"}, "/b: line 2: .*/a: line 3");
  EXPECT_EQ(convert_events({first, "Exec ID," + kUntimedHeader + "E8,A,buy,9,1\n"}).size(), 4);
  const std::string timed = "Exec ID," + kHeader + "E7,2031-03-14 10:00,A,buy,2,1\nE8,2031-03-14 11:00,A,buy,9,1\n";
  expect_refusal({first, timed}, "/b: line 2: .*/a: line 3");
  expect_refusal({"Trade ID," + kHeader + "1,2031-03-14,A,buy,2,1\n", timed}, "/b: line 2: .*/a: line 2");
  EXPECT_EQ(convert_events({"Trade ID," + kHeader + "1,2031-03-13,A,buy,2,1\n", timed}).size(), 3);
  expect_refusal({first, kUntimedHeader + "A,buy,2,1\nA,buy,9,1\n"}, "/b: line 2: .*/a: line 3",
                 with_policy(DuplicatePolicy::kSkip));
}

TEST(InputEnd, APipeNeedsAnEventCount) {
  const auto convert_pipe = [](std::optional<std::uint64_t> expected_count) {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(::pipe(descriptors.data()), 0);
    const FileDescriptor read_end(descriptors[0]);
    const std::string text = kUntimedHeader + "A,buy,1,1\n";
    EXPECT_EQ(::write(descriptors[1], text.data(), text.size()), text.size());
    ::close(descriptors[1]);
    return convert_input({{fmt::format("/dev/fd/{}", descriptors[0])}, {}, expected_count});
  };
  EXPECT_THAT([&] { convert_pipe(std::nullopt); }, is_refused_with("is a pipe.*--expect-events"));
  EXPECT_THAT([&] { convert_pipe(2); }, is_refused_with("has 1 events, but --expect-events is 2"));
  EXPECT_EQ(convert_pipe(1).batch.events.size(), 1);
}

TEST(InputEnd, AnEventCountDoesNotReplaceTheLastLineEnd) {
  const InputDirectory directory;
  const auto convert_counted = [&](const std::string& text) {
    return [&, text] { convert_input({directory.write_files({text}), {}, 1}); };
  };
  for (const std::string& text :
       {kUntimedHeader + "A,buy,1,12", std::string("symbol,side,price,quantity\nA,dividend,2,")}) {
    expect_refusal({text}, "no line end");
    EXPECT_THAT(convert_counted(text), is_refused_with("no line end"));
  }
  for (const char* const text : {"symbol,quantity,price,side\nA,4,0,s", "side,quantity,price,symbol\nbuy,1,2,AC"}) {
    expect_refusal({text}, "no line end");
    EXPECT_THAT(convert_counted(text), is_refused_with("no line end"));
  }
  expect_refusal({"symbol;side;quantity;price;\nA;buy;1;25;\nA;buy;1;2"}, "no line end.*price");
  EXPECT_NO_THROW(convert_counted(kUntimedHeader + "A,buy,1,12,")());
}

TEST(InputEnd, PassesOnAFailureOfTheSink) {
  const InputDirectory directory;
  const TradeInput input{directory.write_files({kUntimedHeader + "A,buy,1,12\n"})};
  EXPECT_THROW((void)read_trade_input(input, [](const EventBatch&) { throw std::length_error("sink"); }),
               std::length_error);
}

}  // namespace
}  // namespace rankscan::replay::test
