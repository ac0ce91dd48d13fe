// Amendments whose effect would depend on a filter, or on the division of the rows into files or nights.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "unit/replay/reconciliation/night_replay.hpp"

namespace rankscan::replay::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// The day @13 is 2031-03-13.
std::string make_file(const std::vector<std::string>& rows, const std::string& further_columns = "") {
  std::string text = fmt::format("exec id,action,time,traded,account,symbol,side,quantity,price{}\n{}\n",
                                 further_columns, fmt::join(rows, "\n"));
  for (std::size_t index = text.find('@'); index != std::string::npos; index = text.find('@', index)) {
    text.replace(index, 1, "2031-03-");
  }
  return text;
}

Schema make_schema(bool has_declared_key = true) {
  Schema schema;
  if (has_declared_key) schema.declare_column("exec id", Role::kKey);
  schema.declare_column("traded", Role::kOriginalTime);
  schema.declare_column("action", Role::kAction).codes = {
      {"N", std::nullopt, RowAction::kBook},    {"X", std::nullopt, RowAction::kCancel},
      {"R", std::nullopt, RowAction::kReverse}, {"C", std::nullopt, RowAction::kCorrect},
      {"S", std::nullopt, RowAction::kSkip},    {"P", std::nullopt, RowAction::kBook}};
  return schema;
}

Schema make_reinstating_schema() {
  Schema schema = make_schema();
  schema.reinstates_cancelled_trades = true;
  return schema;
}

const std::string kTrade = "1,N,@13 10:00,,A,X,buy,100,5";

TEST(AmbiguousReversal, ItsUndeclaredKeyNamesATradeOnTheOppositeSide) {
  expect_refusal({make_file({kTrade, "1,R,@13 12:00,,A,X,sell,100,5"})}, "line 3: .*on the opposite side",
                 make_schema(false));
  EXPECT_THAT(convert_events({make_file({kTrade, "1,R,@13 12:00,@12 10:00,A,X,sell,100,5"})}, make_schema(false)),
              SizeIs(2));
}

TEST(AmbiguousReversal, ItsKeyNamesASkippedRow) {
  for (const bool has_declared_key : {true, false}) {
    for (const auto& [row, filter] : std::vector<std::pair<std::string, std::vector<RowFilter>>>{
             {"1,S,@13 10:00,,A,X,buy,100,5,fx", {}},
             {"1,P,@13 10:00,,A,X,buy,100,5,fx", {{"action", "P", true}}},
             {"1,N,@13 10:00,,A,X,buy,100,5,test", {{"desk", "test", true}}}}) {
      Schema schema = make_schema(has_declared_key);
      schema.declare_column("desk", Role::kIgnore);
      schema.filters = filter;
      expect_refusal({make_file({row, "1,R,@13 12:00,,A,X,buy,100,5,fx"}, ",desk")}, "line 3: .*skip the reversal too",
                     schema);
      for (const char* const reversal :
           {"2,R,@13 12:00,,A,X,buy,100,5,fx", "1,R,@13 12:00,@12 10:00,A,X,buy,100,5,fx"}) {
        EXPECT_THAT(convert_events({make_file({row, reversal}, ",desk")}, schema), SizeIs(1)) << reversal;
      }
    }
  }
}

TEST(AmbiguousReversal, ItsKeyNamesACorrectionIntoAnOmittedBook) {
  Schema schema = make_schema();
  schema.declare_column("ref", Role::kReference);
  schema.filters = {{"account", "A"}};
  expect_refusal(
      {make_file({kTrade + ",", "2,C,@13 11:00,,B,X,buy,100,5,1", "3,R,@13 12:00,,A,X,buy,100,5,2"}, ",ref")},
      "line 4: .*skip the reversal too", schema);
}

TEST(AmbiguousReversal, TwoFilesSpellItsKeyDifferently) {
  const auto make_reversal = [](const std::string& key) { return make_file({key + ",R,@13 12:00,,A,X,buy,7,5"}); };
  const std::string later_trade = "5,N,2031-03-13 13:00,,A,X,buy,1,5\n";
  expect_refusal({make_reversal("0001102"), make_reversal("1102") + later_trade}, "two spellings of one",
                 make_schema(false));
  EXPECT_THAT(convert_events({make_reversal("1101"), make_reversal("1102") + later_trade}, make_schema(false)),
              SizeIs(3));
}

TEST(AmbiguousReversal, ItStatesAnotherFeeThanItsTradeInAnEarlierFile) {
  Schema schema = make_schema();
  schema.declare_column("fee", Role::kFee).sign = SignConvention::kCost;
  const auto make_files = [](const std::string& trade_fee, const std::string& reversal_fee) {
    return std::vector{make_file({kTrade + "," + trade_fee}, ",fee"),
                       make_file({"1,R,@14 10:00,,A,X,buy,100,5," + reversal_fee}, ",fee")};
  };
  expect_refusal(make_files("1.5", "0"), "the reversal has another fee", schema);
  expect_refusal(make_files("-0.5", "0.5"), "the reversal has another fee", schema);
  EXPECT_THAT(convert_events(make_files("1.5", "1.5"), schema), IsEmpty());
}

TEST(AmbiguousCorrection, AMergeHasALaterOneInAnEarlierFile) {
  Schema schema = make_schema();
  schema.merges_by_time = true;
  const std::string early = "1,C,@13 11:00,,A,X,buy,200,5";
  const std::string late = "1,C,@13 15:00,,A,X,buy,300,5";
  expect_refusal({make_file({kTrade, late}), make_file({early})}, "older than an amendment in an earlier file", schema);
  EXPECT_EQ(convert_events({make_file({kTrade, early}), make_file({late})}, schema).at(0).quantity,
            300 * kQuantityScale);
}

TEST(AmbiguousCancellation, AMergeHasALaterCorrectionInAnEarlierFile) {
  Schema schema = make_reinstating_schema();
  schema.merges_by_time = true;
  schema.filters = {{"account", "A"}};
  for (const char* const row : {"1,X,@13 11:00,,A,X,buy,100,5", "1,C,@13 11:00,,B,X,buy,100,5"}) {
    expect_refusal({make_file({kTrade, "1,C,@13 15:00,,A,X,buy,300,5"}), make_file({row})},
                   "older than an amendment in an earlier file", schema);
  }
}

TEST(AmbiguousReversal, AMergePutsItsTradeOnTheOppositeSideBeforeIt) {
  Schema schema = make_schema(false);
  schema.merges_by_time = true;
  expect_refusal({make_file({"1,R,@13 12:00,,A,X,sell,100,5"}), make_file({kTrade})}, "on the opposite side", schema);
  EXPECT_THAT(convert_events({make_file({"1,R,@13 09:00,,A,X,sell,100,5"}), make_file({kTrade})}, schema), SizeIs(2));
}

TEST(AmbiguousReversal, AnEarlierFileSpellsTheKeyOfItsTradeDifferently) {
  const std::string trade = make_file({"0009,N,@13 10:00,,A,X,buy,50,5", "0009,C,@13 11:00,,A,X,buy,60,5"});
  expect_refusal({trade, make_file({"9,R,@13 12:00,,A,X,buy,50,5"})}, "two spellings of one", make_schema());
  EXPECT_THAT(convert_events({trade, make_file({"9,R,@13 12:00,@12 10:00,A,X,buy,50,5"})}, make_schema()), SizeIs(2));
}

TEST(AmbiguousReversal, AnOriginalDateDoesNotExcludeASkippedRow) {
  expect_refusal({make_file({"1,S,@13 10:00,,A,X,buy,100,5", "1,R,@13 12:00,@13,A,X,buy,100,5"})},
                 "skip the reversal too", make_schema());
}

TEST(AmbiguousCorrection, AConvertedAmountDependsOnItsTrade) {
  Schema schema = make_schema();
  schema.declare_column("net", Role::kAmount);
  const std::string stored = store_files(
      {make_file({kTrade + ",500", "2,N,@13 10:30,,A,X,dividend,,0.1,10", "3,N,@13 10:45,,A,X,buy,100,5,500"}, ",net")},
      schema);
  const auto make_correction = [](const std::string& values) { return make_file({values}, ",net"); };
  expect_refusal({stored, make_correction("1,C,@13 11:00,,A,X,buy,50,5,250")}, "stated amount in the converted file",
                 schema);
  for (const char* const row : {"1,C,@13 11:00,,A,X,buy,100,6,600", "3,C,@13 11:00,,A,X,buy,50,5,250"}) {
    EXPECT_THAT(convert_events({stored, make_correction(row)}, schema), SizeIs(3)) << row;
  }
}

TEST(AmbiguousReinstatement, AFilterOmitsTheCancelledTrade) {
  Schema schema = make_reinstating_schema();
  schema.filters = {{"account", "A"}};
  expect_refusal({make_file({"1,N,@13 10:00,,B,X,buy,100,5", "2,N,@13 11:00,,A,X,split,2,",
                             "1,X,@13 12:00,,B,X,buy,100,5", "1,N,@13 12:01,,A,X,buy,100,5"})},
                 "line 4: a filter omits this cancellation", schema);
}

const std::vector<std::string> kCancelledTrade{kTrade, "2,N,@13 11:00,,A,X,split,2,", "1,X,@13 12:00,,A,X,buy,100,5"};

TEST(AmbiguousReinstatement, ItIsInAnotherFileAndOnALaterDay) {
  const std::vector texts{make_file(kCancelledTrade), make_file({"1,N,@14 09:00,,A,X,buy,100,6"})};
  expect_refusal(texts, "may restore the cancelled trade", make_reinstating_schema());
  EXPECT_EQ(convert_events(texts, with_policy(DuplicatePolicy::kKeep, make_reinstating_schema())).at(0).price,
            6 * kPriceScale);
}

TEST(AmbiguousReinstatement, ItIsInALaterFileThanASplitAfterItsTrade) {
  const std::string reinstatement = "1,N,@13 13:00,,A,X,buy,100,6";
  const std::string pattern = "line .: the event lies between a cancelled trade and its reinstatement";
  Schema schema = make_reinstating_schema();
  const auto make_split = [](std::string_view time, char account = 'A') {
    return fmt::format("2,N,@13 {},,{},X,split,2,", time, account);
  };
  for (const bool merges : {false, true}) {
    schema.merges_by_time = merges;
    expect_refusal({make_file(kCancelledTrade), make_file({reinstatement})}, pattern, schema);
    expect_refusal(
        {make_file({kTrade}), make_file({"1,R,@13 10:30,,A,X,buy,100,5", make_split("11:00"), reinstatement})}, pattern,
        schema);
    const std::string& cancellation = kCancelledTrade[2];
    for (const std::vector<std::string>& texts :
         {std::vector{make_file({make_split("09:00"), kTrade, cancellation}), make_file({reinstatement})},
          {make_file({kTrade, cancellation}), make_file({reinstatement, make_split("14:00")})},
          {make_file({kTrade, make_split("11:00", 'B'), cancellation}), make_file({reinstatement})},
          {make_file({kTrade, make_split("11:00")}), make_file({cancellation, reinstatement})}}) {
      EXPECT_THAT(convert_events(texts, schema), SizeIs(2)) << texts[0];
    }
  }
  expect_refusal(
      {make_file({make_split("11:00")}), make_file({kTrade, kCancelledTrade[2]}), make_file({reinstatement})}, pattern,
      schema);
}

TEST(AmbiguousReinstatement, AFilterOmitsAReversalOnlyIfItsTradeIsOfAnEarlierNight) {
  Schema schema = make_reinstating_schema();
  schema.filters = {{"account", "A"}};
  const std::vector<std::string> rows{"1,R,@13 12:00,,B,X,buy,100,5", "1,N,@13 12:01,,A,X,buy,100,5"};
  EXPECT_THAT(convert_events({make_file(rows)}, schema), SizeIs(1));
  expect_refusal({make_file({"1,N,@13 10:00,,B,X,buy,100,5", rows[0], rows[1]})},
                 "line 3: a filter omits this cancellation", schema);
}

TEST(AmbiguousReversal, AnExcludedCopyOfItIsNoTrade) {
  Schema schema = make_schema();
  schema.declare_column("status", Role::kAction).codes = {{"final", std::nullopt, RowAction::kBook}};
  schema.filters = {{"status", "pending", true}};
  const std::string reversal = "1,R,@13 12:00,,A,X,buy,100,5,";
  EXPECT_THAT(convert_events({make_file({reversal + "pending", reversal + "final"}, ",status")}, schema), SizeIs(1));
}

// See journal/bugs/input/amendments-depended-on-the-division.md.
TEST(KnownIssueChainOfOneDay, AReinstatementGivesTheHashesOfOneReplay) {
  const Schema schema = make_reinstating_schema();
  const std::vector texts{make_file({kTrade, kCancelledTrade[2]}), make_file({"1,N,@13 13:00,,A,X,buy,100,6"})};
  const std::string chained_closing = replay_night(replay_night("", {texts[0]}, schema), {texts[1]}, schema);
  const std::string closing = replay_night("", texts, schema);
  EXPECT_TRUE(parse_closing_text(chained_closing).at(0).state == parse_closing_text(closing).at(0).state);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(chained_closing, closing), "chained_closing");
}

TEST(MergedChain, AReversalAtItsTradesTimeGivesTheHashesOfOneReplay) {
  Schema schema = make_schema();
  schema.merges_by_time = true;
  const std::string reversal = "1,R,@13 10:00,@13 10:00,A,X,buy,100,5";
  const std::string earlier_trade = "2,N,@13 09:00,,A,X,buy,5,5";
  const std::string later_trade = "3,N,@13 11:00,,A,X,buy,5,5";
  for (const std::vector<std::string>& first :
       std::vector<std::vector<std::string>>{{kTrade}, {earlier_trade, kTrade}, {kTrade, later_trade}}) {
    for (const std::vector<std::string>& second : std::vector<std::vector<std::string>>{
             {reversal}, {reversal, "4,N,@14 10:00,,A,X,split,2,"}, {"4,N,@14 10:00,,A,X,buy,1,5", reversal}}) {
      const std::vector texts{make_file(first), make_file(second)};
      const std::string closing = replay_night(replay_night("", {texts[0]}, schema), {texts[1]}, schema);
      EXPECT_EQ(closing, replay_night("", texts, schema)) << texts[0] << texts[1];
      EXPECT_THAT([&] { replay_night(closing, {make_file({reversal})}, schema); },
                  is_refused_with("already|follows a split"));
    }
  }
}

// Release 0.4.0 hashed the reversal that it applied last, as a replay without a merge does.
TEST(MergedChain, TheReversalsThatAnEarlierReleaseHasClosedAreNotRepeated) {
  Schema schema = make_schema();
  const std::string opening = replay_night("", {make_file({kTrade, "2,N,@13 11:00,,A,X,buy,5,5"})}, schema);
  const std::string text = make_file({"1,R,@13 10:00,@13 10:00,A,X,buy,100,5", "2,R,@13 11:00,@13 11:00,A,X,buy,5,5"});
  std::vector<BookRow> books = parse_closing_text(replay_night(opening, {text}, schema));
  books.at(0).last_trade_hash = kUnknownTradeHash;
  books.at(0).reversal_ids.clear();
  schema.merges_by_time = true;
  EXPECT_THAT([&] { replay_night(format_books_file(books), {text}, schema); },
              is_refused_with("already has this event"));
}

TEST(MisdatedCancellation, TheNextDayIsNoOverlap) {
  for (const std::vector<std::string>& rows :
       std::vector<std::vector<std::string>>{{kTrade, "1,X,@14 12:00,,A,X,buy,100,5"},
                                             {kTrade, "2,N,@14 12:00,,A,X,buy,7,5", "2,X,@13 11:00,,A,X,buy,7,5"}}) {
    const std::string closing = replay_night("", {make_file(rows)}, make_schema());
    EXPECT_NO_THROW(replay_night(closing, {make_file({"3,N,@14 09:00,,A,X,buy,1,5"})}, make_schema())) << rows[1];
  }
}

}  // namespace
}  // namespace rankscan::replay::test
