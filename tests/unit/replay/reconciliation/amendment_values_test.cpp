#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

const std::string kHeader = "id,action,time,traded,account,symbol,side,quantity,price,fee,currency,amount\n";
const std::string kTrade = kHeader + "1,N,2031-03-14 10:00,,Müller,ACME,sell,100,5,1,USD,499\n";

Schema make_value_schema() {
  Schema schema = make_amendment_schema();
  schema.declare_column("fee", Role::kFee).roles.insert(Role::kCharge);
  schema.declare_column("amount", Role::kAmount);
  return schema;
}

// `values` begins with the original time.
std::string make_cancellation(const std::string& values) { return kHeader + "1,X,2031-03-14 11:00," + values + "\n"; }

TEST(CancellationValues, EachStatedValueMustBeTheTrades) {
  const Schema schema = make_value_schema();
  for (const auto& [values, name] : {std::pair{"2031-03-13 10:00,,,,,,,,", "original time"},
                                     {",Other,,,,,,,", "account"},
                                     {",,OTHER,,,,,,", "symbol"},
                                     {",,,buy,,,,,", "side"},
                                     {",,,,99,,,,", "quantity"},
                                     {",,,,,6,,,", "price"},
                                     {",,,,,,9,,", "fee"},
                                     {",,,,,,,EUR,", "currency"},
                                     {",,,,,€5,,,", "currency"},
                                     {",,,,,,1,,249", "amount"}}) {
    for (const std::string& trade : {kTrade, store_files({kTrade}, schema)}) {
      expect_refusal({trade, make_cancellation(values)}, std::string("line 2: the cancellation has another ") + name,
                     schema);
    }
  }
}

TEST(CancellationValues, AValueMayBeNullAndAFeeOrAnAmountZeroOrNegated) {
  for (const char* const values :
       {",,,,,,,,", "2031-03-14,Mu\u0308ller,,,,,,,", ",,ACME,sell,,,,$,", "2031-03-14 10:00:00,,,,,,1,USD,499",
        ",,,,0,0,0,,0", ",,,,-100,5,-1,,-499", ",,,,,,1,,-499", ",,,,,,,,499"}) {
    EXPECT_THAT(convert_events({kTrade, make_cancellation(values)}, make_value_schema()), testing::IsEmpty()) << values;
  }
}

TEST(CorrectionValues, TheOriginalTimeMayBeThatOfAnyEarlierCorrection) {
  const auto make_files = [](const std::string& original_time) {
    return std::vector{kTrade + "1,C,2031-03-14 11:00:00.25,,Müller,ACME,sell,90,5,1,USD,449\n" +
                       "1,C,2031-03-14 12:00,,Müller,ACME,sell,80,5,1,USD,399\n" + "1,C,2031-03-14 13:00,2031-03-14 " +
                       original_time + ",Müller,ACME,sell,70,5,1,USD,349\n"};
  };
  for (const char* const time : {"10:00", "11:00:00.25", "11:00", "12:00"}) {
    EXPECT_THAT(convert_events(make_files(time), make_value_schema()), testing::SizeIs(1)) << time;
  }
  for (const char* const time : {"10:30", "11:30", "13:00"}) {
    expect_refusal(make_files(time), "line 5: the correction has another original time", make_value_schema());
  }
}

TEST(CancellationValues, AnOppositeSideNeedsNoQuantity) {
  Schema schema = make_value_schema();
  schema.has_opposite_cancellations = true;
  EXPECT_THAT(convert_events({kTrade, make_cancellation(",,,buy,,,,,")}, schema), testing::IsEmpty());
  expect_refusal({kTrade, make_cancellation(",,,sell,,,,,")}, "another side", schema);
}

TEST(CorrectionValues, ARepeatedCorrectionDoesNotUndoALaterOne) {
  const Schema schema = make_amendment_schema();
  const std::string header = "id,action,time,symbol,side,quantity,price\n";
  const std::string first = "1,C,2031-03-14 11:00,A,buy,2,5\n";
  const std::string rows = header + "1,N,2031-03-14 10:00,A,buy,1,5\n" + first;
  const std::string corrected_again = rows + "1,C,2031-03-14 12:00,A,buy,3,5\n";
  expect_refusal({corrected_again + first}, "line 5: the correction repeats .*line 4", schema);
  const std::string corrected_at_one_time = rows + "1,C,2031-03-14 11:00,A,buy,3,5\n";
  expect_refusal({corrected_at_one_time, header + first}, "b: line 2: the correction repeats", schema);
  for (const std::string& text :
       {corrected_at_one_time + first, corrected_again + "1,C,2031-03-14 13:00,A,buy,2,5\n"}) {
    EXPECT_THAT(convert_events({text}, schema), testing::ElementsAre(make_whole_trade(2, 5)));
  }
}

TEST(CorrectionValues, AFilterHidesNoCorrectionOfAnEarlierNightsTrade) {
  Schema schema = make_amendment_schema();
  schema.filters = {{"symbol", "A"}};
  const std::string header = "id,ref,action,symbol,side,quantity,price\n";
  const std::string selected = header + "1,,N,A,buy,1,5\n";
  for (const char* const rows : {"7,,C,B,buy,2,5\n", "8,7,C,B,buy,2,5\n", "7,,C,B,buy,2,5\n7,,X,B,buy,2,5\n"}) {
    expect_refusal({selected + rows}, "line 3: the correction refers to the key \"7\", but no trade", schema);
    EXPECT_EQ(convert_events({header + "7,,N,B,buy,1,5\n1.23457E+11,,N,B,buy,1,5\n", selected + rows}, schema).size(),
              1);
  }
  EXPECT_EQ(convert_events({selected + "7,,N,B,buy,1,5\n8,7,C,B,buy,2,5\n9,8,C,B,buy,3,5\n"}, schema).size(), 1);
}

}  // namespace
}  // namespace rankscan::replay::test
