#include <fmt/format.h>

#include <array>

#include "replay/reconciliation/input_history.hpp"
#include "replay/reconciliation/opening_check.hpp"
#include "replay/schema/time_text.hpp"
#include "unit/replay/reconciliation/night_replay.hpp"

namespace rankscan::replay::test {
namespace {

const Schema kSchema = make_amendment_schema();
const Schema kFileOrder = with_order(RowOrder::kFile, kSchema);

// Each row has a key, an action, a time, an original time, a symbol, a side, a quantity and a price. The day @13 is
// 2031-03-13.
std::string make_file(const std::vector<std::string>& rows) {
  std::string text = fmt::format("id,action,time,traded,symbol,side,quantity,price\n{}\n", fmt::join(rows, "\n"));
  for (std::size_t index = text.find('@'); index != std::string::npos; index = text.find('@', index)) {
    text.replace(index, 1, "2031-03-");
  }
  return text;
}

std::string replay_rows(const std::string& opening, const std::vector<std::string>& rows,
                        const Schema& schema = kSchema) {
  return replay_night(opening, {make_file(rows)}, schema);
}

void expect_refused_rows(const std::string& opening, const std::vector<std::string>& rows, const std::string& pattern,
                         const Schema& schema = kSchema) {
  EXPECT_THAT([&] { replay_rows(opening, rows, schema); }, is_refused_with(pattern)) << make_file(rows);
}

std::int64_t get_first_position(const std::string& closing) {
  return static_cast<std::int64_t>(parse_closing_text(closing).at(0).state[kPosition] / kQuantityScale);
}

TEST(SuccessiveNights, ALateBatchDoesNotDecreaseTheLastTime) {
  const std::vector<std::string> main_rows{"1,N,@13 15:00,,A,buy,100,5", "2,N,@13 16:00,,A,buy,10,5"};
  const std::vector<std::string> late_rows{"3,N,@13 10:00,,A,buy,1,5"};
  const std::string closing = replay_rows(replay_rows("", main_rows), late_rows, kFileOrder);
  EXPECT_EQ(closing, replay_night("", {make_file(main_rows), make_file(late_rows)}, kFileOrder));
  expect_refused_rows(closing, main_rows, "until 2031-03-13T16:00");
}

TEST(SuccessiveNights, AReversalDoesNotCrossAnEventThatWasAppliedLate) {
  for (const auto& [first_row, late_row] : {std::pair{"2,N,@13 16:00,,A,split,2,", "3,N,@13 10:00,,A,financing,,0.01"},
                                            {"2,N,@13 16:00,,A,buy,1,5", "3,N,@13 10:00,,A,split,2,"}}) {
    const std::vector<std::string> rows{"1,N,@13 15:00,,A,buy,100,5", first_row};
    for (const std::string& closing : {replay_rows(replay_rows("", rows), {late_row}, kFileOrder),
                                       replay_rows("", {rows[0], rows[1], late_row}, kFileOrder)}) {
      expect_refused_rows(closing, {"1,R,@14 09:00,@13 15:00,A,buy,100,5"}, "follows a split.*until 2031-03-13T16:00");
    }
  }
}

TEST(SuccessiveNights, AReversalDoesNotCrossAnEventOfItsOwnLateBatch) {
  const std::string closing = replay_rows("", {"1,N,@13 10:00,,A,buy,100,5", "2,N,@13 11:00,,A,buy,1,5"});
  const std::string split = "3,N,@13 09:00,,A,split,2,";
  const std::string reversal = "1,R,@13 12:00,@13 10:00,A,buy,100,5";
  expect_refused_rows(closing, {split, reversal}, "line 3: .*follows a split.*until 2031-03-13T11:00", kFileOrder);
  EXPECT_THAT(
      [&] {
        replay_night(closing, {make_file({split}), make_file({reversal})}, kFileOrder);
      },
      is_refused_with("line 2: .*follows a split"));
  EXPECT_EQ(get_first_position(replay_rows(closing, {reversal, split}, kFileOrder)), 2);
}

TEST(SuccessiveNights, ASkippedDuplicateOfAReversalIsNoOverlap) {
  const std::string closing = replay_rows("", {"1,N,@13 10:00,,A,buy,100,5", "2,N,@13 11:00,,A,buy,1,5"});
  const std::string trade = "3,N,@14 10:00,,A,buy,7,5";
  const std::string reversal = "1,R,@13 10:00,@13 10:00,A,buy,100,5";
  const std::vector texts{make_file({trade, reversal}), make_file({trade, reversal, "4,N,@14 12:00,,A,buy,2,5"})};
  EXPECT_EQ(get_first_position(replay_night(closing, texts, with_policy(DuplicatePolicy::kSkip, kSchema))), 10);
}

TEST(SuccessiveNights, ATradeDatedAfterItsCancellationDoesNotSetTheLastTime) {
  const std::string closing =
      replay_rows("", {"1,N,@13 10:00,,A,buy,100,5", "2,N,2041-03-13 12:00,,A,buy,7,5", "2,X,@13 12:01,,A,buy,7,5"});
  EXPECT_EQ(get_first_position(replay_rows(closing, {"3,N,@14 10:00,,A,buy,1,5"})), 101);
}

TEST(SuccessiveNights, TheOrderOfTheFileDoesNotAdmitTheLastEventAgain) {
  const std::string closing = replay_rows("", {"1,N,@13 15:00,,A,buy,100,5", "2,N,@13 16:00,,A,split,2,"});
  expect_refused_rows(closing, {"0,N,@13 10:00,,A,buy,1,5", "2,N,@13 16:00,,A,split,2,", "3,N,@13 17:00,,A,buy,1,5"},
                      "line 3: .*already has this event", kFileOrder);
}

TEST(SuccessiveNights, ARefusalStatesWhatItsOverridesTurnOff) {
  const std::string closing = replay_rows("", {"1,N,@13 15:00,,A,buy,100,5"});
  expect_refused_rows(closing, {"2,N,@13 10:00,,A,buy,1,5"}, "--row-order file turns off all checks of times");
  expect_refusal({make_file({"1,N,@13 15:00,,A,buy,1,5", "2,N,@13 10:00,,A,buy,1,5"})},
                 "--row-order file turns off all checks of times", kSchema);
  expect_refusal({make_file({"1,N,@13 15:00,,A,buy,1,5", "1,N,@13 16:00,,A,buy,1,5"})},
                 "--duplicates keep turns off all checks for repeated", kSchema);
}

TEST(SuccessiveNights, TheLastTimeIncludesTradesThatWereRemovedOrMoved) {
  const std::string trade = "2,N,@13 16:00,,A,buy,10,5";
  Schema merging = kSchema;
  merging.merges_by_time = true;
  for (const std::string amendment :
       {"2,X,@13 16:05,,A,buy,10,5", "2,R,@13 16:05,,A,buy,10,5", "2,C,@13 16:05,,B,buy,10,5"}) {
    for (const Schema& schema : {kSchema, merging}) {
      const std::string closing = replay_rows("", {"1,N,@13 10:00,,A,buy,100,5", trade, amendment}, schema);
      expect_refused_rows(closing, {trade, "3,N,@14 10:00,,A,buy,1,5"}, "until 2031-03-13T16:0");
    }
    // The amendment would not reach the trade of the opening books.
    expect_refused_rows(replay_rows("", {trade}), {trade, amendment, "3,N,@14 10:00,,A,buy,1,5"},
                        "begin at 2031-03-13T16:00");
  }
}

TEST(SuccessiveNights, AReversalIsNotBookedAgain) {
  const std::vector<std::string> trades{"1,N,@13 10:00,,A,buy,100,5", "2,N,@13 11:00,,A,buy,5,5"};
  for (const auto& [reversal, repetition] :
       {std::pair{"1,R,@13 10:00,@13 10:00,A,buy,100,5", "1,R,@13 10:00,@13 10:00,A,buy,100,5"},
        {"1,R,@14 09:00,@13 10:00,A,buy,100,5", "1,R,@15 09:00,@13 10:00,A,buy,100,5"},
        {"1,R,@14 09:00,,A,buy,100,5", "1,R,@15 09:00,,A,buy,100,5"}}) {
    const std::vector<std::string> rows{reversal, "3,N,@14 10:00,,A,buy,2,5"};
    const std::string closing = replay_rows(replay_rows("", trades), rows);
    EXPECT_EQ(get_first_position(closing), 7);
    EXPECT_EQ(closing, replay_night("", {make_file(trades), make_file(rows)}, kSchema));
    expect_refused_rows(closing, {repetition, "4,N,@15 10:00,,A,buy,2,6"}, "line 2: .*already has the reversal");
  }
  const std::string keyless = ",R,@13 10:00,@13 10:00,A,buy,100,5";
  expect_refused_rows(replay_rows(replay_rows("", trades), {keyless, "3,N,@14 10:00,,A,buy,2,5"}),
                      {keyless, "4,N,@15 10:00,,A,buy,2,6"}, "already has the reversal");
}

TEST(SuccessiveNights, NoNumberOfReversalsHidesARepeatedOne) {
  constexpr std::size_t kTradeCount = 3 * kMaxReversalIdCount;
  const auto make_rows = [](char action, std::size_t begin, std::size_t end) {
    std::vector<std::string> rows;
    for (std::size_t index = begin; index < end; ++index) {
      const std::string time = fmt::format("@13 1{}:{:02}", index / 60, index % 60);
      rows.push_back(fmt::format("{},{},{},{},A,buy,1,5", index, action, time, action == 'R' ? time : ""));
    }
    return rows;
  };
  const auto add_trade = [](std::vector<std::string> rows, int day) {
    rows.push_back(fmt::format("T{0},N,@{0} 10:00,,A,buy,{0},5", day));
    return rows;
  };
  const std::string first = replay_rows("", make_rows('N', 0, kTradeCount));
  const std::size_t reversal_count = kMaxReversalIdCount + 5;
  const std::string full = replay_rows(first, add_trade(make_rows('R', 0, reversal_count), 14));
  EXPECT_EQ(parse_closing_text(full).at(0).reversal_ids.size(), kMaxReversalIdCount);
  for (std::size_t index = 0; index < reversal_count; ++index) {
    expect_refused_rows(full, add_trade(make_rows('R', index, index + 1), 15), "line 2: .*applied twice");
  }
  EXPECT_EQ(get_first_position(replay_rows(full, add_trade(make_rows('R', reversal_count, kTradeCount), 15))), 29);
  expect_refused_rows(replay_rows(first, add_trade(make_rows('R', 1, 2), 14)),
                      add_trade(make_rows('R', 0, kTradeCount), 15), "applied twice");
}

TEST(SuccessiveNights, AReversedTradeIsInTheOpeningBooks) {
  const std::string closing = replay_rows("", {"1,N,@13 10:00,,A,buy,100,5"});
  expect_refused_rows(closing, {"9,R,@15 10:00,@14 10:00,A,buy,9,5"}, "line 2: .*events only until 2031-03-13");
  expect_refused_rows(closing, {",R,@14 10:00,,B,buy,9,5"}, "line 2: .*no opening book");
  const std::string trade = ",N,@14 09:00,,A,buy,9,5";
  expect_refused_rows("", {trade, ",R,@14 10:00,@13 10:00,A,buy,9,5"}, "line 3: .*no opening book");
  EXPECT_EQ(get_first_position(replay_rows("", {trade, ",R,@14 10:00,,A,buy,9,5"})), 0);
}

TEST(SuccessiveNights, KeyedTradesAreNotBookedAgainUnderAnotherDate) {
  const std::string header = "trade id,symbol,side,quantity,price\n";
  const Schema monday{.date = "2031-03-17"};
  const Schema tuesday{.date = "2031-03-18"};
  const std::string closing = replay_night("", {header + "1,A,buy,100,5\n2,A,buy,10,5\n3,A,buy,2,5\n"}, monday);
  const std::string overlap = header + "2,A,buy,10,5\n3,A,buy,2,5\n4,A,buy,1,5\n";
  EXPECT_THAT([&] { replay_night(closing, {overlap}, tuesday); }, is_refused_with("line 3: the trade has the key"));
  EXPECT_EQ(get_first_position(replay_night(closing, {overlap}, with_policy(DuplicatePolicy::kKeep, tuesday))), 125);
  EXPECT_THAT([&] { replay_night(closing, {store_files({overlap}, tuesday)}); },
              is_refused_with("the trade has the key"));
  expect_refused_rows(replay_rows("", {"1,N,@13 10:00,,A,buy,1,5", "2,N,@13 11:00,,B,buy,2,5"}),
                      {"1,N,@14 10:00,,A,buy,1,5", "2,N,@14 11:00,,B,buy,2,5"}, "each book .* ends with the key");
}

TEST(SuccessiveNights, RowsThatStateLaterDatesNeedNoSearch) {
  const std::string closing = replay_rows("", {"1,N,@13 10:00,,A,buy,1,5"});
  const std::string text = make_file({"1,N,@14 10:00,,A,buy,1,5"});
  EXPECT_FALSE(check_opening_books(parse_closing_text(closing), convert_files({text}, kSchema).metadata, kSchema));
  EXPECT_EQ(get_first_position(replay_night(closing, {text}, kSchema)), 2);
}

TEST(SuccessiveNights, OtherBooksShowThatKeysRestartUnderAnotherDate) {
  const std::string rows = "trade id,symbol,side,quantity,price\n1,A,buy,1,5\n";
  const std::string closing = replay_night("", {rows + "1,B,buy,2,5\n1,C,buy,3,5\n"}, {.date = "2031-03-17"});
  const Schema tuesday{.date = "2031-03-18"};
  EXPECT_EQ(get_first_position(replay_night(closing, {rows + "1,B,buy,2,6\n1,C,buy,4,5\n"}, tuesday)), 2);
  EXPECT_THAT([&] { replay_night(closing, {rows + "1,B,buy,2,6\n2,C,buy,4,5\n"}, tuesday); },
              is_refused_with("line 2: the trade has the key"));
}

TEST(SuccessiveNights, AReversalMayHaveTheKeyAndTimeOfTheLastTrade) {
  const std::string trade = "1,N,@13 10:00,,A,buy,100,5";
  const std::string reversal = "1,R,@13 10:00,@13 10:00,A,buy,100,5";
  const std::string later_trade = "2,N,@14 10:00,,A,buy,7,5";
  const std::string opening = replay_rows("", {trade});
  EXPECT_EQ(get_first_position(replay_rows(opening, {reversal, later_trade})), 7);
  const std::string closing = replay_rows(opening, {reversal});
  EXPECT_EQ(get_first_position(closing), 0);
  expect_refused_rows(closing, {reversal}, "already");
  expect_refused_rows(closing, {reversal, later_trade}, "already");
}

TEST(SuccessiveNights, AListedReversalIsFoundAmongManyLaterOnes) {
  std::vector<std::string> trades;
  std::vector<std::string> reversals;
  for (std::size_t index = 0; index <= kMaxReversalIdCount; ++index) {
    trades.push_back(fmt::format("{0},N,@13 10:{0:02},,A,buy,1,5", index));
    reversals.push_back(fmt::format("{0},R,@15 10:{0:02},@13 10:{0:02},A,buy,1,5", index));
  }
  const std::string closing = replay_rows(replay_rows("", trades), {"0,R,@14 10:00,@13 10:00,A,buy,1,5"});
  expect_refused_rows(closing, reversals, "line 2: .*already has the reversal");
}

TEST(SuccessiveNights, ARepeatedReversalMayStateItsOriginalTimeInAnotherForm) {
  const std::string closing = replay_rows(replay_rows("", {"1,N,@12 10:00,,A,buy,100,5", "1,N,@13 10:00,,A,buy,100,5"},
                                                      with_policy(DuplicatePolicy::kKeep, kSchema)),
                                          {"1,R,@14 10:00,@13 10:00,A,buy,100,5"});
  for (const std::string original_time : {"", "@13", "@13 10:00+01:00"}) {
    expect_refused_rows(closing, {"1,R,@16 10:00," + original_time + ",A,buy,100,5"}, "already has the reversal");
  }
  EXPECT_EQ(get_first_position(replay_rows(closing, {"1,R,@16 10:00,@12 10:00,A,buy,100,5"})), 0);
}

// As release 0.4.0 wrote it, without a zone that a column's name states, and with the currency in upper case.
std::string make_legacy_closing(std::string_view currency) {
  return fmt::format(
      "symbol,position,cash,fees,currency,last_time,last_position_time,last_event,book_count\n"
      "A,3,-30,0,{0},2031-03-11T16:00:30,,0x1234567812345678,2\nB,3,-30,0,{0},2031-03-11T16:00:30,,0x8765432187654321,"
      "2\n",
      currency);
}

TEST(SuccessiveNights, AnUnchangedFeedContinuesTheClosingFileOfAnEarlierRelease) {
  for (const auto& [time_name, currency, stored_currency] :
       std::vector<std::array<std::string, 3>>{{"Time (ET)", "USD", "USD"},
                                               {"Time (UTC+8)", "HKD", "HKD"},
                                               {"Time", "USd", "USD"},
                                               {"Time", "ILs", "ILS"},
                                               {"Time", "ZAr", "ZAR"}}) {
    Schema schema;
    schema.declare_column(time_name, Role::kTime);
    const std::string header = time_name + ",symbol,side,quantity,price,currency\n";
    const std::string row_end = fmt::format("buy,1,10,{}\n", currency);
    const auto replay_trade = [&](const std::string& books, std::string_view time, char symbol) {
      return replay_night(books, {fmt::format("{}2031-03-{},{},{}", header, time, symbol, row_end)}, schema);
    };
    const std::string opening = make_legacy_closing(stored_currency);
    const std::string closing = replay_trade(opening, "12 09:00:00", 'A');
    EXPECT_EQ(get_first_position(closing), 4);
    for (const char symbol : {'A', 'B'}) EXPECT_NO_THROW(replay_trade(closing, "12 10:00:00", symbol));
    EXPECT_THAT([&] { replay_trade(opening, "11 15:00:00", 'A'); }, is_refused_with("applied twice"));
  }
  const std::string cents = "time,symbol,side,quantity,price,currency\n2031-03-13 09:00:00,A,buy,1,10,USd\n";
  const std::string dollars = "time,symbol,side,quantity,price,currency\n2031-03-12 09:00:00,A,buy,1,10,USD\n";
  EXPECT_THAT([&] { replay_night(replay_night(make_legacy_closing("USD"), {dollars}), {cents}); },
              is_refused_with("one currency"));
}

// Release 0.4.0 read these times as if the name of their column had no zone.
TEST(SuccessiveNights, TheLastEventOfAnEarlierReleaseIsNotRepeatedUnderAZonedColumnName) {
  const std::vector<std::vector<std::string>> nights{{"1,N,@13 12:00,,A,buy,10,5", "2,N,@13 11:00,,A,buy,7,5"},
                                                     {"1,N,@13 12:00,,A,split,2,"},
                                                     {",N,@13 12:00,,A,buy,10,5"},
                                                     {",N,12:00:00,,A,buy,10,5"}};
  for (const std::string name : {"Time (JST)", "Time (UTC-5)", "Time (CET)"}) {
    Schema schema = kFileOrder;
    schema.declare_column(name, Role::kTime);
    const auto make_zoned_file = [&](const std::vector<std::string>& rows) {
      std::string text = make_file(rows);
      return text.replace(text.find("time"), 4, name);
    };
    for (const std::vector<std::string>& rows : nights) {
      std::vector<BookRow> books = parse_closing_text(replay_rows("", rows, kFileOrder));
      books.at(0).last_trade_hash = kUnknownTradeHash;
      const std::string opening = format_books_file(books);
      EXPECT_THAT([&] { replay_night(opening, {make_zoned_file(rows)}, schema); }, is_refused_with("already"))
          << name << rows[0];
      EXPECT_NO_THROW(replay_night(opening, {make_zoned_file({"3,N,@13 10:00,,A,buy,1,5"})}, schema));
    }
  }
}

TEST(SuccessiveNights, AClosingFileWithTheAdvisedColumnCanBeReplaced) {
  const std::string header = "symbol,position,cash,fees,currency,last_time,last_position_time,last_event,";
  const std::string row = "A,100,-5050,0,,2031-03-13T17:00,,0x1234567887654321,";
  EXPECT_TRUE(is_closing_text(header + "book_count,last_trade\n" + row + "1,unknown\n"));
  EXPECT_TRUE(is_closing_text(header + "last_trade,book_count\n" + row + "unknown,1\n"));
}

TEST(SuccessiveNights, TheReversalOfATradeBeforeALateBatchOfAnEarlierReleaseHasARemedy) {
  const auto make_opening = [](std::string_view last_time) {
    return fmt::format(
        "symbol,position,last_time,last_position_time,last_event,last_trade\nA,22,{},,0x1234567887654321,unknown\n",
        last_time);
  };
  const std::string reversal = "1,R,@14 10:00,@13 15:00,A,buy,16,5";
  expect_refused_rows(make_opening("2031-03-13T05:00"), {reversal}, "After a late batch.*the book's latest event");
  EXPECT_EQ(get_first_position(replay_rows(make_opening("2031-03-13T15:00"), {reversal})), 6);
}

TEST(SuccessiveNights, AReversalDoesNotCrossASettlementOfAnEarlierRelease) {
  // That of release 0.4.0 for a purchase at 10:00, and possibly a settlement of its fee at 17:00.
  const std::string header = "symbol,position,cash,fees,currency,last_time,last_position_time,last_event,book_count";
  const std::string row = "A,100,-5050,0,,2031-03-13T17:00,,0x1234567887654321,1";
  const std::string opening = fmt::format("{}\n{}\n", header, row);
  const std::string reversal = "1,R,@15 10:00,@13 10:00,A,buy,100,50";
  expect_refused_rows(opening, {reversal},
                      "If no book at all has had a fee settlement, add the column last_trade.*last split");
  const std::string next_closing = replay_rows(opening, {"2,N,@14 10:00,,A,buy,1,50"});
  expect_refused_rows(next_closing, {reversal}, "fee settlement until 2031-03-13T17:00");
  EXPECT_EQ(get_first_position(replay_rows(next_closing, {"2,R,@15 10:00,@14 10:00,A,buy,1,50"})), 100);
  EXPECT_EQ(get_first_position(replay_rows(fmt::format("{},last_trade\n{},unknown\n", header, row), {reversal})), 0);
}

// Without the attachment that release 0.4.0 lacks.
std::string replay_legacy_conversion(const std::string& opening, const std::vector<std::string>& rows,
                                     bool converts_again = false, const Schema& schema = kSchema) {
  const InputDirectory directory;
  const std::string path = directory.get_path("events");
  write_trade_file(
      [&](const BatchSink& sink) {
        InputMetadata metadata = read_trade_input({directory.write_files({make_file(rows)}), kSchema}, sink);
        metadata.attachments.erase("book-amendments-1");
        InputHistory history = load_input_history(metadata);
        for (IndexedHistory& book : history.books) book.history.last_position_event_time = {};
        metadata.attachments.clear();
        store_input_history(history, metadata);
        metadata.attachments.erase("book-amendments-1");
        return metadata;
      },
      path);
  return replay_stored_night(
      opening, converts_again ? directory.write_file("again", store_input({{path}, kSchema})) : path, schema);
}

TEST(SuccessiveNights, AReversalDoesNotCrossASettlementThatAnEarlierReleaseHasConverted) {
  const std::string trade = "1,N,@13 10:00,,A,buy,100,50";
  const std::string reversal = "1,R,@14 10:00,@13 10:00,A,buy,100,50";
  expect_refused_rows(replay_legacy_conversion("", {trade, "2,N,@13 17:00,,A,fee-settlement,,"}), {reversal},
                      "fee settlement until 2031-03-13T17:00");
  const std::string opening = replay_rows("", {trade});
  EXPECT_THAT(
      [&] {
        replay_legacy_conversion(opening, {"2,N,@14 09:00,,A,fee-settlement,,", "3,N,@14 09:30,,A,buy,1,50",
                                           "4,R,@14 10:00,@14 09:15,A,buy,100,50"});
      },
      is_refused_with("convert the trade files again"));
  EXPECT_EQ(get_first_position(replay_legacy_conversion(opening, {reversal})), 0);
}

// That release has not recorded its reversals, so an empty list proves nothing.
TEST(SuccessiveNights, AReversalThatAnEarlierReleaseHasConvertedIsNotRepeated) {
  const std::string reversal = "1,R,@13 10:00,@13 10:00,A,buy,10,50";
  const std::string opening = replay_rows("", {"1,N,@13 10:00,,A,buy,10,50", "2,N,@13 11:00,,A,buy,7,50"});
  for (const bool converts_again : {false, true}) {
    expect_refused_rows(replay_legacy_conversion(opening, {"3,N,@14 10:00,,A,buy,100,50", reversal}, converts_again),
                        {reversal}, "already ends with");
  }
}

TEST(SuccessiveNights, EventsThatAnEarlierReleaseHasConvertedWithoutTheirOffsetAreNotRepeated) {
  const std::string opening = replay_rows("", {"1,N,@13 12:00+09:00,,A,buy,10,5"});
  EXPECT_THAT([&] { replay_legacy_conversion(opening, {"1,N,@13 12:00,,A,buy,10,5"}, false, kFileOrder); },
              is_refused_with("already has this event"));
  EXPECT_NO_THROW(replay_legacy_conversion(opening, {"2,N,@13 12:00,,A,buy,7,5"}, false, kFileOrder));
}

TEST(SuccessiveNights, AFurtherConversionKeepsTheTimesOfABookWithAReversal) {
  const std::string opening = replay_rows("", {"1,N,@13 10:00,,A,buy,10,50", "2,N,@13 11:00,,A,buy,7,50"});
  const std::string text = make_file({"1,R,@13 10:00,@13 10:00,A,buy,10,50", "3,N,@14 10:00,,A,buy,100,50"});
  EXPECT_EQ(replay_night(opening, {store_files({text}, kSchema)}, kSchema), replay_night(opening, {text}, kSchema));
}

TEST(SuccessiveNights, ASplitThatAnEarlierReleaseHasClosedBeforeALateBatchKeepsItsTime) {
  const std::string opening =
      "symbol,position,cash,fees,currency,last_time,last_position_time,last_event,book_count\n"
      "A,100,-5050,0,,2031-03-13T10:00,2031-03-13T15:00,0x1234567887654321,1\n";
  expect_refused_rows(replay_rows(opening, {"2,N,@14 10:00,,A,buy,1,50"}), {"1,R,@15 10:00,@13 12:00,A,buy,10,50"},
                      "until 2031-03-13T15:00");
}

TEST(SuccessiveNights, ATradeIsNotReversedAgainByTheKeyOfItsCorrection) {
  Schema schema = kSchema;
  schema.declare_column("ref", Role::kReference);
  const std::string header = "id,ref,action,time,traded,symbol,side,quantity,price\n";
  const std::string trades = header + "1,,N,2031-03-13 10:00,,A,buy,100,5\n2,1,C,2031-03-13 11:00,,A,buy,70,5\n" +
                             "3,,N,2031-03-13 12:00,,A,buy,70,5\n";
  const auto make_reversal = [&](int key, int day, int original_hour) {
    return fmt::format("{},{},R,2031-03-{} 10:00,2031-03-13 {}:00,A,buy,70,5\n", header, key, day, original_hour);
  };
  for (const std::string& closing :
       {replay_night(replay_night("", {trades}, schema), {make_reversal(1, 14, 10)}, schema),
        replay_night("", {trades, make_reversal(1, 14, 10)}, schema)}) {
    EXPECT_THAT([&] { replay_night(closing, {make_reversal(2, 15, 10)}, schema); },
                is_refused_with("already has the reversal"));
    EXPECT_EQ(get_first_position(replay_night(closing, {make_reversal(3, 15, 12)}, schema)), 0);
  }
}

TEST(SuccessiveNights, AMergedChainHasTheHashesOfOneReplay) {
  Schema merging = kSchema;
  merging.merges_by_time = true;
  const std::string trade = "1,N,@13 10:00,,A,buy,100,5";
  const std::string reversal = make_file({"1,R,@14 10:00,@13 10:00,A,buy,100,5"});
  for (const std::string& first : {make_file({trade}), make_file({trade, "2,N,@13 11:00,,A,buy,5,5"})}) {
    // Another venue's trade precedes or follows the reversal.
    for (const std::string other_row :
         {"3,N,@14 09:00,,A,buy,1,5", "3,N,@14 11:00,,A,buy,1,5", "3,N,@14 11:00,,B,buy,1,5"}) {
      const std::string other = make_file({other_row});
      EXPECT_EQ(replay_night(replay_night("", {first}, merging), {reversal, other}, merging),
                replay_night("", {first, reversal, other}, merging));
    }
    EXPECT_EQ(replay_night(replay_night("", {first}, merging), {reversal}, merging),
              replay_night("", {first, reversal}, merging));
  }
}

TEST(SuccessiveNights, KeysMayRestartEachDay) {
  const std::string closing = replay_rows("", {"1,N,@13 10:00,,A,buy,1,5", "2,N,@13 11:00,,A,buy,2,5"});
  EXPECT_EQ(get_first_position(replay_rows(
                closing, {"1,N,@14 10:00,,A,buy,1,5", "2,N,@14 11:00,,A,buy,2,6", "3,N,@14 12:00,,A,buy,2,5"})),
            8);
  Schema dated_keys;
  dated_keys.declare_column("id", Role::kKey);
  dated_keys.declare_column("date", Role::kKey).roles.insert(Role::kDate);
  const std::string header = "id,date,symbol,side,quantity,price\n";
  const std::string first = replay_night("", {header + "1,2031-03-13,A,buy,1,5\n"}, dated_keys);
  EXPECT_EQ(get_first_position(replay_night(first, {header + "1,2031-03-14,A,buy,1,5\n"}, dated_keys)), 2);
}

TEST(SuccessiveNights, AReversalDoesNotCrossAFeeSettlement) {
  const std::string trade = "1,N,@13 10:00,,A,buy,100,50";
  const std::string reversal = "1,R,@14 10:00,@13 10:00,A,buy,100,50";
  expect_refused_rows(replay_rows("", {trade, "2,N,@13 17:00,,A,fee-settlement,,"}), {reversal}, "fee settlement");
  expect_refused_rows(replay_rows("", {trade}), {"2,N,@14 09:00,,A,fee-settlement,,", reversal}, "fee settlement");
  const std::string earlier_settlement = "0,N,@13 09:00,,A,fee-settlement,,";
  EXPECT_EQ(replay_rows(replay_rows("", {earlier_settlement, trade}), {reversal}),
            replay_rows("", {earlier_settlement, trade, reversal}));
}

TEST(SuccessiveNights, AReversalStatesADeclaredFee) {
  Schema schema = kSchema;
  schema.declare_column("fee", Role::kFee);
  const std::string header = "id,action,date,symbol,side,quantity,price,fee\n";
  const std::string trade = header + "1,N,2031-03-13,A,buy,100,50,3\n";
  const std::string reversal = header + "1,R,2031-03-14,A,buy,100,50,";
  const std::string closing = replay_night("", {trade}, schema);
  EXPECT_THAT([&] { replay_night(closing, {reversal + "\n"}, schema); }, is_refused_with("the reversal has no fee"));
  EXPECT_EQ(replay_night(closing, {reversal + "3\n"}, schema), replay_night("", {trade, reversal + "\n"}, schema));
}

TEST(SuccessiveNights, AReversalNeedsOpeningBooksThatStateTheirHistory) {
  const std::string opening = "symbol,position\nA,200\n";
  const std::string reversal = "1,R,@15 10:00,@12 10:00,A,buy,100,5";
  expect_refused_rows(opening, {reversal}, "line 2: .*column last_position_time");
  expect_refused_rows(replay_rows(opening, {"2,N,@14 10:00,,B,buy,1,5"}), {reversal}, "column last_position_time");
  expect_refused_rows("symbol,position,last_time\nA,200,2031-03-13\n", {reversal}, "until 2031-03-13");
  EXPECT_EQ(get_first_position(replay_rows("symbol,position,last_position_time\nA,200,\n", {reversal})), 100);

  const std::string closing = replay_rows(opening, {"2,N,@14 10:00,,A,buy,1,5"});
  expect_refused_rows(closing, {reversal}, "until 2031-03-14T09:59");
  EXPECT_EQ(get_first_position(replay_rows(closing, {"2,R,@15 10:00,@14 10:00,A,buy,1,5"})), 200);
}

TEST(SuccessiveNights, NamedZonesAndKdbTimesContinue) {
  for (const char* const format : {"2031-03-{}T{},America/New_York", "2031-03-{} {} ET,", "2031.03.{}D{}.000000000,"}) {
    const auto make_text = [&](int day, const char* time) {
      return fmt::format("time,time zone,symbol,side,quantity,price\n{},A,buy,{},5\n",
                         fmt::format(fmt::runtime(format), day, time), day);
    };
    const std::vector texts{make_text(13, "16:00:00"), make_text(14, "09:30:00")};
    EXPECT_EQ(replay_night(replay_night("", {texts[0]}), {texts[1]}), replay_night("", texts)) << format;
  }
  EXPECT_EQ(parse_time("2031.03.13D16:00:00.250000000"), parse_time("2031-03-13T16:00:00.250000000"));
  const EventBatch batch = convert_files({"date,time,symbol,side,quantity,price\n"
                                          "2031.03.13,0D09:30:00.000000001,A,buy,1,5\n"
                                          "2031.03.13,0D09:31:02.000000003,A,buy,1,5\n"})
                               .batch;
  EXPECT_EQ(format_time(batch.annotations.times.at(1)), "2031-03-13T09:31:02.000000003");
  EXPECT_EQ(parse_time("1D09:30:00.000000000"), std::nullopt);
}

}  // namespace
}  // namespace rankscan::replay::test
