#include <fmt/format.h>

#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::string kHeader = "id,ref,action,symbol,side,quantity,price\n";
const std::string kStatusHeader = "Trade ID,symbol,side,quantity,price,status\n";
const Schema kSchema = make_amendment_schema();
const Schema kSkipping = with_policy(DuplicatePolicy::kSkip, kSchema);

TEST(KeyJoin, CancelsAndCorrectsAtAnyDistance) {
  std::string text = kHeader;
  constexpr int kTradeCount = 100'000;
  for (int index = 0; index < kTradeCount; ++index) text += fmt::format("T{},,N,A,buy,{},1\n", index, index + 1);
  const ReconciliationLimits limits{
      .thread_count = 3, .block_row_count = 20'000, .partition_bytes = 10'000, .spill_memory_bytes = 0};
  const std::vector<Event> events =
      convert_files({text, kHeader + "X1,T0,X,A,buy,1,1\nC1,T1,C,A,sell,7,2\n"}, kSchema, limits).batch.events;
  ASSERT_EQ(events.size(), kTradeCount - 1);
  EXPECT_EQ(events[0], make_whole_trade(-7, 2));
  EXPECT_EQ(events[1], make_whole_trade(3, 1));
  EXPECT_THAT([&] { convert_files({text + "T5,,N,B,buy,1,1\n"}, kSchema, limits); },
              is_refused_with("line 100002: .*T5.*line 7"));
}

TEST(KeyJoin, ACorrectionTakesThePositionAndTheKeyOfItsTrade) {
  Schema schema = kSchema;
  schema.declare_column("note", Role::kKeep);
  const auto [batch, metadata] =
      convert_files({"id,ref,action,symbol,side,quantity,price,note\nT1,,N,A,buy,1,5,first\n"
                     "S1,,N,A,split,2,,split\nC1,T1,C,A,buy,3,5,second\nC2,C1,C,B,buy,4,5,third\n"},
                    schema);
  EXPECT_THAT(batch.events, ElementsAre(make_whole_trade(4, 5, 1), Event{2, 0, 0, EventKind::kSplit}));
  EXPECT_EQ(batch.annotations.keys[0], "T1");
  EXPECT_THAT(batch.annotations.source_rows, ElementsAre(SourceRow{0, 5}, SourceRow{0, 3}));
  EXPECT_EQ(batch.annotations.kept_columns.at(0)[0], "third");
  EXPECT_EQ(batch.annotations.kept_columns.at(0)[1], "split");
}

TEST(KeyJoin, FollowsALongChainOfCorrections) {
  std::string text = kHeader + "K0,,N,A,buy,1,1\n";
  for (int index = 1; index <= 3000; ++index) text += fmt::format("K{0},K{1},C,A,buy,{0},1\n", index, index - 1);
  EXPECT_THAT(convert_events({text}, kSchema), ElementsAre(make_whole_trade(3000, 1)));
  EXPECT_THAT(convert_events({text + "X,K3000,X,A,buy,3000,1\n"}, kSchema), IsEmpty());
}

TEST(KeyJoin, ACancellationMayOmitValuesButNotContradictThem) {
  const std::string trade = kHeader + "T1,,N,A,buy,10,5\n";
  EXPECT_THAT(convert_events({trade + "X1,T1,X,,,,\n"}, kSchema), IsEmpty());
  expect_refusal({trade + "X1,T1,X,B,buy,10,5\n"}, "line 3: .*another book", kSchema);
  expect_refusal({trade + "X1,T1,X,A,sell,10,5\n"}, "line 3: .*another side", kSchema);
  expect_refusal({trade + "X1,T1,X,A,buy,4,5\n"}, "line 3: .*another quantity", kSchema);
  expect_refusal({trade + "X1,T1,X,A,buy,10,6\n"}, "line 3: .*another price", kSchema);
  expect_refusal({kHeader + "D1,,N,A,dividend,,6\nC1,D1,C,A,buy,10,5\n"}, "line 3: .*another kind", kSchema);
}

TEST(KeyJoin, AnAmendmentNamesExactlyOneEarlierTrade) {
  const std::string trade = "T1,,N,A,buy,10,5\n";
  const std::string cancellation = "X1,T1,X,A,buy,10,5\n";
  expect_refusal({kHeader + cancellation + trade}, "line 2: .*no earlier trade", kSchema);
  expect_refusal({kHeader + trade + "X1,T2,X,A,buy,10,5\n"}, "line 3: .*no earlier trade.*reverse", kSchema);
  expect_refusal({kHeader + trade + cancellation + "X2,T1,X,A,buy,10,5\n"}, "line 4: .*already cancelled", kSchema);
  expect_refusal({kHeader + trade + cancellation + "C1,T1,C,A,buy,10,5\n"}, "line 4: .*already cancelled", kSchema);
  expect_refusal({kHeader + trade + cancellation + "X2,X1,X,A,buy,10,5\n"}, "line 4: .*of a cancellation", kSchema);
  expect_refusal({kHeader + trade + trade + cancellation}, "line 4: .*several rows",
                 with_policy(DuplicatePolicy::kKeep, kSchema));
}

TEST(KeyJoin, AnUndeclaredKeyIdentifiesATradeWithItsBookAndSide) {
  const std::string trades = kStatusHeader + "1,A,buy,10,5,Trade\n1,A,sell,10,5,Trade\n1,B,buy,10,5,Trade\n";
  EXPECT_THAT(convert_events({trades + "1,A,sell,10,5,Trade Cancel\n"}),
              ElementsAre(make_whole_trade(10, 5), make_whole_trade(10, 5, 1)));
  expect_refusal({trades + "1,B,sell,10,5,Trade Cancel\n"}, "line 5: .*no earlier trade");
  expect_refusal({trades + "2,A,buy,10,5,Trade Cancel\n"}, "line 5: .*no earlier trade");
  expect_refusal({trades, kStatusHeader + "1,B,buy,10,5,Trade\n"}, "/b: line 2: .*/a: line 4.*--duplicates skip");
}

TEST(KeyJoin, SkipsOnlyARepetitionWithEqualValues) {
  const std::string header = "Trade ID,time,symbol,side,quantity,price\n";
  const std::string first = header + "1,2031-03-14 09:00,A,buy,1,5\n2,2031-03-14 10:00,A,buy,2,5\n";
  const Schema skipping = with_policy(DuplicatePolicy::kSkip);
  EXPECT_EQ(convert_events({first, first + "3,2031-03-14 11:00,A,buy,3,5\n"}, skipping).size(), 3);
  expect_refusal({first, header + "2,2031-03-14 10:00,A,buy,2,6\n"}, "other values", skipping);
  expect_refusal({first, header + "2,2031-03-15 10:00,A,buy,2,5\n"}, "other values", skipping);
  EXPECT_EQ(
      convert_events({first, header + "2,2031-03-15 10:00,A,buy,2,5\n"}, with_policy(DuplicatePolicy::kKeep)).size(),
      3);
}

TEST(KeyJoin, ATradeThatIsBookedAgainIsNotSkipped) {
  const std::string rows = "T1,,N,A,buy,10,5\nT1,,X,A,buy,10,5\n";
  EXPECT_THAT(convert_events({kHeader + rows, kHeader + rows}, kSkipping), IsEmpty());
  expect_refusal({kHeader + rows + "T1,,N,A,buy,10,5\n"}, "line 4: .*book it again", kSkipping);
  expect_refusal({kHeader + rows + "T1,,N,A,buy,10,5\n"}, "line 4: .*repeats", kSchema);
  expect_refusal({kHeader + "T1,,N,A,buy,1,5\nT1,,C,A,buy,2,5\nT1,,C,A,buy,3,5\nT1,,C,A,buy,2,5\n"},
                 "line 5: .*book it again", kSkipping);
}

TEST(KeyJoin, ACancellationFreesAnUndeclaredKey) {
  const std::string cancelled = kStatusHeader + "1,A,buy,10,5,Trade\n2,A,buy,1,1,Trade\n1,A,buy,10,5,Trade Cancel\n";
  const std::string again = "1,A,buy,10,6,Trade\n";
  const auto has_both_trades = ElementsAre(make_whole_trade(1, 1), make_whole_trade(10, 6));
  EXPECT_THAT(convert_events({cancelled + again}), has_both_trades);
  EXPECT_THAT(convert_events({cancelled, kStatusHeader + again}), has_both_trades);
  EXPECT_THAT(convert_events({cancelled + again, cancelled + again}, with_policy(DuplicatePolicy::kSkip)),
              has_both_trades);
  EXPECT_THAT(convert_events({cancelled + again + "1,A,buy,10,6,Trade Cancel\n"}), ElementsAre(make_whole_trade(1, 1)));
  EXPECT_EQ(convert_events({cancelled + "1,A,buy,10,5,Trade\n"}).size(), 2);
  expect_refusal({cancelled, kStatusHeader + "1,A,buy,10,5,Trade\n"}, "/b: line 2: .*repeats");
  expect_refusal({cancelled + again + again}, "line 6: .*repeats");
  expect_refusal({kHeader + "T1,,N,A,buy,1,5\nC1,T1,C,A,buy,2,5\nX1,C1,X,,,,\nT1,,N,A,buy,3,5\nC2,C1,C,A,buy,4,5\n"},
                 "line 6: .*booked again", with_policy(DuplicatePolicy::kKeep, kSchema));
}

TEST(KeyJoin, ASideDoesNotSelectAmongTradesOfTwoTimesWithOneUndeclaredKey) {
  const std::string header = "date," + kStatusHeader;
  const std::string sale = "2031-03-13,1,A,sell,10,5,Trade\n";
  const std::string purchase = "2031-03-14,1,A,buy,10,5,Trade\n";
  const std::string cancellation = "2031-03-14,1,A,sell,10,5,Trade Cancel\n";
  EXPECT_EQ(convert_events({header + sale + purchase}).size(), 2);
  expect_refusal({header + sale + purchase + cancellation}, "line 4: .*opposite side.*line 3");
  expect_refusal(
      {kStatusHeader + "1,A,sell,10,5,Trade\n", kStatusHeader + "1,A,buy,10,5,Trade\n1,A,sell,10,5,Trade Cancel\n"},
      "/b: line 3: .*opposite side");
  const std::string timed_header = "time," + kStatusHeader;
  expect_refusal({timed_header + "10:00,1,A,sell,10,5,Trade\n",
                  timed_header + "10:00,1,A,buy,10,5,Trade\n10:01,1,A,sell,10,5,Trade Cancel\n"},
                 "/b: line 3: .*opposite side");
  EXPECT_THAT(convert_events({header + "2031-03-14,1,A,sell,10,5,Trade\n" + purchase + cancellation}),
              ElementsAre(make_whole_trade(10, 5)));
}

TEST(KeyJoin, ASchemaMayLetATradeBeCancelledAndReportedAgain) {
  Schema schema = kSchema;
  schema.reinstates_cancelled_trades = true;
  const std::string cancelled = kHeader + "T1,,N,A,buy,1,5\nS1,,N,A,split,2,\nT1,,X,,,,\n";
  const Event split{2, 0, 0, EventKind::kSplit};
  for (const char action : {'N', 'C'}) {
    const std::string text =
        fmt::format("{0}T1,,{1},A,buy,2,5\nT1,,X,A,buy,2,5\nT1,,{1},A,sell,3,5\n", cancelled, action);
    expect_refusal({text}, "line 5: .*reinstate_cancelled", kSchema);
    EXPECT_THAT(convert_events({text}, schema), ElementsAre(make_whole_trade(-3, 5), split));
    EXPECT_THAT(convert_events({text, text}, with_policy(DuplicatePolicy::kSkip, schema)),
                ElementsAre(make_whole_trade(-3, 5), split));
    EXPECT_THAT(convert_events({text + "T1,,X,,,,\n"}, schema), ElementsAre(split));
    expect_refusal({text + "T1,,N,A,buy,4,5\n"}, "line 8: .*repeats", schema);
  }
  expect_refusal({cancelled, kHeader + "T1,,N,A,buy,1,5\n"}, "/b: line 2: .*repeats", schema);
  Event refund = make_whole_trade(-10, 5);
  refund.fee_kind = FeeKind::kRefunded;
  EXPECT_THAT(convert_events({kHeader + "T1,,R,A,buy,10,5\nT1,,N,A,buy,9,5\n"}, schema),
              ElementsAre(refund, make_whole_trade(9, 5)));
}

TEST(KeyJoin, ACorrectionMovesItsTradeOutOfTheSelectedBooks) {
  const std::string text = kHeader +
                           "T1,,N,A,buy,1,5\nT2,,N,B,buy,2,5\nT3,,N,A,buy,3,5\n"
                           "C1,T1,C,B,buy,1,5\nC2,T2,C,B,buy,4,5\nC3,C1,C,B,buy,6,5\nC4,T1,C,B,buy,7,5\n";
  for (const RowFilter& filter : {RowFilter{"symbol", "A"}, RowFilter{"symbol", "B", true}}) {
    Schema schema = kSchema;
    schema.filters = {filter};
    EXPECT_THAT(convert_events({text}, schema), ElementsAre(make_whole_trade(3, 5)));
    expect_refusal({text + "C5,T2,C,A,buy,2,5\n"}, "line 9: .*no earlier trade", schema);
  }
}

TEST(KeyJoin, ACorrectionDoesNotDropAFeeByOmittingIt) {
  Schema schema = kSchema;
  schema.declare_column("fee", Role::kFee);
  const std::string trade = "fee," + kHeader + "3,T1,,N,A,buy,1,5\n";
  expect_refusal({trade + ",C1,T1,C,A,buy,1,6\n"}, "line 3: the correction has no fee", schema);
  EXPECT_EQ(convert_events({trade + "0,C1,T1,C,A,buy,1,6\n"}, schema).at(0).declared_fee, 0);
}

TEST(KeyJoin, AFurtherKeyOrDateNeedsNoOption) {
  const std::string rows =
      "ID,Trade ID,Exec ID,Date,Trade date,symbol,side,quantity,price\n"
      "1,T1,E1,2031-03-16,2031-03-14,A,buy,1,5\n2,T1,E2,2031-03-15,2031-03-14,A,buy,2,5\n";
  EXPECT_EQ(convert_events({rows}).size(), 2);
  expect_refusal({rows + "3,T2,E2,2031-03-17,2031-03-14,A,buy,2,5\n"}, "line 4: .*E2.* repeats");
  expect_refusal({rows + "3,T2,,2031-03-17,2031-03-14,A,buy,3,5\n"}, "line 4: the row has a key only in");
  expect_refusal({rows + "3,T2,E3,2031-03-17,,A,buy,3,5\n"}, "line 4: the row has a date only in");
  expect_refusal({"Trade ID,Exec ID,Original trade ID,symbol,side,quantity,price\n1,2,,A,buy,1,5\n"},
                 "unknown columns");
}

TEST(KeyJoin, AReversalBooksTheOppositeTradeAndRefundsItsFee) {
  Event refund = make_whole_trade(-10, 5);
  refund.fee_kind = FeeKind::kRefunded;
  const std::string reversal = kHeader + "R1,T1,R,A,buy,10,5\n";
  EXPECT_THAT(convert_events({reversal}, kSchema), ElementsAre(refund));
  EXPECT_THAT(convert_events({reversal, reversal}, kSkipping), ElementsAre(refund));
  EXPECT_THAT(convert_events({kHeader + "T1,,N,A,buy,10,5\n", reversal}, kSchema), IsEmpty());
  expect_refusal({reversal + "R2,T1,R,A,buy,10,5\n"}, "line 3: .*already reversed", kSkipping);
  expect_refusal({reversal + "T1,,N,A,buy,10,5\n"}, "line 3: .*follows its own cancellation", kSchema);
  expect_refusal({kHeader + "R1,D1,R,A,dividend,,5\n"}, "line 2: ", kSchema);

  Schema schema = kSchema;
  schema.declare_column("fee", Role::kFee);
  refund.fee_kind = FeeKind::kDeclared;
  refund.declared_fee = -2 * kPriceScale;
  EXPECT_THAT(convert_events({"id,ref,action,symbol,side,quantity,price,fee\nR1,T1,R,A,buy,10,5,2\n"}, schema),
              ElementsAre(refund));
}

TEST(KeyJoin, AReversalDoesNotCrossAnEventThatDependsOnThePosition) {
  for (const char* const event : {"split,2,", "dividend,,1", "financing,,1", "close-out,,1"}) {
    expect_refusal({fmt::format("{}E1,,N,A,{}\nR1,T1,R,A,buy,10,5\n", kHeader, event)}, "line 3: .*reversal", kSchema);
    EXPECT_EQ(convert_events({fmt::format("{}R1,T1,R,A,buy,10,5\nE1,,N,A,{}\n", kHeader, event)}, kSchema).size(), 2);
    EXPECT_EQ(convert_events({fmt::format("{}E1,,N,B,{}\nR1,T1,R,A,buy,10,5\n", kHeader, event)}, kSchema).size(), 2);
  }
}

TEST(KeyJoin, TheEarliestErrorOfAnyStageIsReported) {
  const std::string start = "id,action,date,symbol,side,quantity,price\nT1,N,2031-03-14,A,buy,1,1\n";
  std::vector<std::pair<std::string, std::string>> faults{{"T1,N,2031-03-14,A,buy,1,1\n", "repeats"},
                                                          {"T2,N,2031-03-13,A,buy,1,1\n", "earlier than"},
                                                          {"T3,N,2031-03-14,a,buy,1,1\n", "letter case"},
                                                          {"T4,N,2031-03-14,A,buy,many,1\n", "many"}};
  do {
    std::string text = start;
    for (const auto& fault : faults) text += fault.first;
    expect_refusal({text}, "^[^ ]*: line 3.*" + faults[0].second, kSchema);
  } while (std::ranges::next_permutation(faults).found);
}

}  // namespace
}  // namespace rankscan::replay::test
