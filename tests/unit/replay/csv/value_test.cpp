// Every value fits its role, and the values of one row fit each other.
#include "replay/schema/time_text.hpp"
#include "unit/replay/csv/parsed_rows.hpp"

namespace rankscan::replay::test {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

constexpr Int128 kMoneyScale = Int128{kQuantityScale} * kPriceScale;

TEST(EventValueTest, ReadsEveryEventKind) {
  EXPECT_EQ(
      describe_events(kEventHeader + "A,financing,,1e-8\nA,Dividend,0,2\nA,Cash dividend,-7,2\nA,split,3,\\N\n"
                                     "A,settle fees,-,NULL\nA,close-out,,-1\n"),
      "A financing 0 0.00000001; A dividend 0 2; A dividend -7 2; A split 3 0; A fee-settlement 0 0; A close-out 0 -1");
  EXPECT_EQ(describe_events(kEventHeader + "A,split,3,-999\n", {.null_markers = {"-999"}}), "A split 3 0");
}

TEST(EventValueTest, RefusesAValueThatTheEventLacksOrCannotUse) {
  for (const auto& [row, message] : std::vector<std::array<std::string, 2>>{
           {"A,buy,,1", R"(the quantity "" in column "quantity" is missing)"},
           {"A,buy,7,-", R"(the price "-" in column "price" is missing)"},
           {"A,,7,1", R"(the side "" in column "side" is missing)"},
           {"A,buy,-1,1", "a purchase or its reversal"},
           {"A,close-out,4,20", "write an event for a given quantity as a buy or sell"},
           {"A,financing,1,5", "applies to the whole position"},
           {"A,financing,,", "is missing"},
           {"A,fee-settlement,,5", "pays all accrued fees"},
           {"A,split,30,25", "whose quantity is the ratio"},
           {"A,dividend,2,0", "is no payment per unit"},
           {"A,dividend,,", "write a total payment as the price with quantity 1"}}) {
    expect_error(kEventHeader + row + "\n", message);
  }
  for (const char* ratio : {"1.5", "0.1", "3:2", "1/10", "3-for-2", "0", "-2", ""}) {
    expect_error(kEventHeader + "A,split," + ratio + ",\n", "the exact operator has integer coefficients");
  }
}

TEST(EventValueTest, AllSalesOfAFileHaveOneSign) {
  const std::string text = kEventHeader + "A,BUY,7,30\nA,SELL,-2,1200\nA,SELL,0,1\n";
  EXPECT_EQ(describe_events(text), "A buy 7 30; A sell 2 1200; A buy 0 1");
  expect_error(text + "A,SELL,2,1200\n", "line 5: the quantities of this sale and of the one in line 3");
}

TEST(EventValueTest, TheSignIsTheSideOnlyIfTheFileOrTheSchemaShowsIt) {
  const std::string text = "Symbol,Quantity,Price\nA,7,30\n";
  EXPECT_EQ(describe_events(text + "A,-2,1200\n"), "A buy 7 30; A sell 2 1200");
  EXPECT_EQ(describe_events(text, {.has_signed_quantities = true}), "A buy 7 30");
  expect_error(text, "no side column and no negative quantity");
  expect_error(text + "A,-2,1\nTotal,5,31\n", "looks like a row of totals");
  expect_error(kEventHeader + "A,sell,7,30\n", R"(unknown columns: "side")", {.has_signed_quantities = true});
}

TEST(EventValueTest, AMultiplierScalesThePriceExactly) {
  const std::string header = "Multiplier," + kEventHeader;
  EXPECT_EQ(describe_events(header + "100,A,buy,3,2.5\n,B,buy,3,2\n50,C,close-out,,2\n",
                            make_schema(R"("Multiplier": {"role": "multiplier", "default": 1})")),
            "A buy 3 250; B buy 3 2; C close-out 0 100");
  EXPECT_EQ(describe_events(kEventHeader + "A,buy,1000,99.5\n", make_schema("", R"("multiplier": 0.01)")),
            "A buy 1000 0.995");
  EXPECT_EQ(describe_events(header + ",A,split,2,\n"), "A split 2 0");
  expect_error(header + "50,A,buy,3,2\n,A,sell,3,2\n",
               R"(line 3: the multiplier "" in column "Multiplier" is missing)");
  expect_error(header + "0,A,buy,3,2\n", "is not positive");
  expect_error(header + "#N/A,A,buy,3,2\n", "is not a decimal number", make_schema("", R"("comment_prefix": "")"));
  expect_error(header + "0.1,A,buy,3,1e-8\n", "has more than 8 decimals, or is out of range");
  expect_error(header + "1e10,A,buy,3,100\n", "has more than 8 decimals, or is out of range");
}

TEST(EventValueTest, ARowHasOneCurrency) {
  const auto get_currency = [](const std::string& code, const std::string& price) {
    return parse_rows(fmt::format("ccy,{}\n,B,buy,1,1\n{},A,buy,1,{}\n", kEventHeader, code, price)).at(1).currency;
  };
  EXPECT_EQ(get_currency("usd", "$5"), "USD");
  EXPECT_EQ(get_currency("", "5 €"), "EUR");
  EXPECT_EQ(get_currency("N/A", "$5"), "$");
  EXPECT_EQ(get_currency("GBp", "5"), "GBX");
  expect_error("ccy," + kEventHeader + "EUR,A,buy,1,$5\n", "is not in EUR");
  expect_error("ccy," + kEventHeader + "US Dollar,A,buy,1,5\n", "is not a currency code");
}

TEST(FeeTest, DeclaredFeesAreAdded) {
  const Schema schema = make_schema(R"("a": {"role": "fee", "sign": "cost"}, "b": {"role": "fee", "sign": "cash"})");
  const std::string text = "a,b," + kEventHeader + "7.5,-0.25,A,buy,1,2\n,0.5,A,sell,1,2\n,,A,buy,1,2\n0,,A,split,2,\n";
  std::vector<std::int64_t> fees;
  for (const ParsedRow& row : parse_rows(text, schema)) {
    EXPECT_EQ(row.event.fee_kind == FeeKind::kDeclared, row.event.kind == EventKind::kTrade);
    fees.push_back(row.event.declared_fee);
  }
  EXPECT_THAT(fees, ElementsAre(775'000'000, -50'000'000, 0, 0));
  expect_error(text + "1,,A,dividend,,2\n", "only a trade has a fee", schema);
  expect_error("a," + kEventHeader + "-1,A,buy,1,2\n", "is negative; declare", make_schema(R"("a": "fee")"));
}

TEST(EventValueTest, APriceThatMayBeIn32ndsIsRefused) {
  expect_error(kEventHeader + "ZB,buy,1,110'165\n", "may be in 32nds");
  EXPECT_EQ(describe_events(kEventHeader + "A,buy,110'165,110'165.5\nA,buy,1,1'100\nA,buy,1,110'500\n"),
            "A buy 110165 110165.5; A buy 1 1100; A buy 1 110500");
  EXPECT_EQ(describe_events(kEventHeader + "A,buy,1,110'165\n", {.decimal_separator = '.'}), "A buy 1 110165");
}

TEST(DeclaredAmountTest, EqualsTheProductAndTheCharges) {
  for (const auto& [sign, purchase, sale] : std::vector<std::array<std::string, 3>>{
           {"unsigned", "101.01", "99.01"}, {"cash", "-101.01", "99.01"}, {"cost", "101.01", "-99.01"}}) {
    const Schema schema =
        make_schema(fmt::format(R"("net": {{"role": "amount", "sign": "{}"}}, "tax": "charge")", sign));
    const auto make_text = [](const std::string& amount, const std::string& rest) {
      return fmt::format("net,tax,{}{},1,A,{}\n", kEventHeader, amount, rest);
    };
    EXPECT_THAT(parse_rows(make_text(purchase, "buy,3,33.336"), schema), SizeIs(1));
    EXPECT_THAT(parse_rows(make_text(sale, "sell,3,33.336"), schema), SizeIs(1));
    EXPECT_THAT(parse_rows(make_text(sale, "dividend,3,33.336"), schema), SizeIs(1));
    expect_error(make_text(purchase, "buy,3,33.33"), "differs by more than 0.005", schema);
    expect_error(make_text(purchase, "buy,3,0.33336"), "differs by more than 0.005", schema);
    // Only the sign marks a reversal.
    expect_error(make_text(purchase[0] == '-' ? "101.01" : "-101.01", "buy,3,33.336"), "the amount", schema);
  }
  EXPECT_THAT(parse_rows("net," + kEventHeader + "100,A,buy,3,33.2\n",
                         make_schema(R"("net": {"role": "amount", "tolerance": "0.5"})")),
              SizeIs(1));
}

TEST(DeclaredAmountTest, ThatOfAWholePositionIsLeftToTheReplay) {
  const ParsedFiles result = parse_text("net,tax," + kEventHeader + "17,3,A,dividend,,2\n",
                                        make_schema(R"("net": {"role": "amount", "sign": "cash"}, "tax": "charge")"));
  ASSERT_THAT(result.position_payments, SizeIs(1));
  EXPECT_TRUE(result.position_payments[0].matches_payment(20 * kMoneyScale));
  EXPECT_FALSE(result.position_payments[0].matches_payment(17 * kMoneyScale));
  EXPECT_FALSE(result.position_payments[0].matches_payment(-14 * kMoneyScale));
}

TEST(KeyValueTest, AKeyHasItsColumnsAndItsScope) {
  const std::string text = "venue,day,no,ref day,ref no,status," + kEventHeader +
                           "X,1,7,,,Trade,A,buy,1,2\nX,2,8,1,7,Trade Cancel,A,buy,1,2\nX,,,,,,A,split,2,\n";
  const std::vector<ParsedRow> rows = parse_rows(
      text,
      make_schema(R"("venue": "key-scope", "day": "key", "no": "key", "ref day": "reference", "ref no": "reference")"));
  ASSERT_THAT(rows, SizeIs(3));
  EXPECT_EQ(rows[0].key, fmt::format("1{0}7{0}X", kKeySeparator));
  EXPECT_EQ(rows[1].referenced_key, rows[0].key);
  EXPECT_EQ(rows[2].key, "");
  expect_error(
      text, "declare one reference for each key column",
      make_schema(R"("venue": "ignore", "day": "key", "no": "key", "ref day": "ignore", "ref no": "reference")"));
}

TEST(KeyValueTest, AKeyLosesOnlyTheFormatOfAnInteger) {
  const auto get_key = [](const std::string& key) {
    return parse_rows("id," + kEventHeader + '"' + key + "\",A,buy,1,2\n").at(0).key;
  };
  for (const char* key : {"1102", "1102.0", "1102,0", "1.102,00", "1,102", "'1102"})
    EXPECT_EQ(get_key(key), "1102") << key;
  for (const char* key : {"01102", "1102.10", "11,02", "T,0", "1.1,0", "a1102", "1E5", "1,1020", "T.0"})
    EXPECT_EQ(get_key(key), key);
  for (const char* key : {"1.23457E+11", "1.102e+03"})
    expect_error("id," + kEventHeader + key + ",A,buy,1,2\n", "is rounded");
}

TEST(KeyValueTest, AKeyThatMayBeAThousandNeedsTheDecimalSeparator) {
  const auto make_text = [](const std::string& key) { return "id," + kEventHeader + key + ",A,buy,1,2\n"; };
  for (const char* key : {"1.000", "'25.000", "999.000"}) expect_error(make_text(key), "--decimal-separator");
  EXPECT_EQ(parse_rows(make_text("1.000"), {.decimal_separator = '.'}).at(0).key, "1");
  EXPECT_EQ(parse_rows(make_text("1.000"), {.decimal_separator = ','}).at(0).key, "1.000");
  for (const char* key : {"1000.000", "1000.00"}) EXPECT_EQ(parse_rows(make_text(key)).at(0).key, "1000") << key;
  EXPECT_EQ(parse_rows(make_text("T.000")).at(0).key, "T.000");
}

TEST(AmendmentValueTest, AnAmendmentNamesItsTrade) {
  expect_error("status," + kEventHeader + "Trade Cancel,A,buy,1,2\n", "has no key that names it");
  expect_error("id,ExecRefID," + kEventHeader + "2,1,A,buy,1,2\n", "no code says that it cancels or corrects it");
  expect_error("id,status," + kEventHeader + "1,Trade Cancel,A,split,2,\n", "only a trade can be amended");
  EXPECT_THAT(parse_rows("id,ExecRefID," + kEventHeader + "2,2,A,buy,1,2\n3,0,A,buy,1,2\n"), SizeIs(2));
}

TEST(AmendmentValueTest, ACancellationStatesTheValuesOfItsTradeOrNone) {
  const std::string header = "id,status," + kEventHeader;
  const Schema schema = make_schema(R"("id": "key")");
  EXPECT_EQ(describe_events(header + "1,Trade Cancel,A,buy,-5,2\n2,Trade Cancel,A,sell,5,2\n"),
            "A buy 5 2 cancel; A sell 5 2 cancel");
  EXPECT_EQ(describe_events(header + "1,Trade Cancel,A,sell,5,2\n", {.has_opposite_cancellations = true}),
            "A buy 5 2 cancel");
  const Amendment amendment = parse_text(header + "1,Trade Cancel,,,0,0\n", schema).amendments.at(0);
  EXPECT_FALSE(amendment.has_book || amendment.has_side || amendment.has_quantity || amendment.has_price);
  expect_error(header + "1,Trade Cancel,,,0,0\n", "give that column the role key");
  expect_error(header + "1,Trade Correct,A,buy,,2\n", "is missing", schema);
}

TEST(AmendmentValueTest, AReversalStatesAWholeTrade) {
  const Schema schema =
      make_schema(R"("op": {"role": "action", "codes": {"R": "reverse"}}, "traded": "original-time", "fee": "fee")");
  const std::string header = "op,traded,fee," + kEventHeader;
  const ParsedFiles result = parse_text(header + "R,2031-03-13,1,A,sell,5,2\n", schema);
  EXPECT_EQ(describe_rows(result.rows) + result.error, "A sell 5 2 reverse");
  EXPECT_EQ(format_time(result.amendments.at(0).original_time), "2031-03-13");
  expect_error(header + "R,,1,A,sell,5,\n", "is missing", schema);
  expect_error(header + "R,,-1,A,sell,5,2\n", "may be a refund or the trade's rebate", schema);
}

TEST(OrderValueTest, ReadsTimesAndSequenceNumbers) {
  const std::string text = "seq,date,time,timezone," + kEventHeader +
                           "7,02/01/2031,9:30,EST,A,buy,1,2\n\"1,008\",13/01/2031,,,A,buy,1,2\n,,,,A,split,2,\n";
  const std::vector<ParsedRow> rows = parse_rows(text);
  ASSERT_THAT(rows, SizeIs(3));
  EXPECT_EQ(format_time(rows[0].time), "2031-01-02T09:30-05:00");
  EXPECT_EQ(format_time(rows[1].time), "2031-01-13");
  EXPECT_FALSE(rows[2].time.has_value());
  EXPECT_THAT((std::vector{rows[0].sequence_number, rows[1].sequence_number, rows[2].sequence_number}),
              ElementsAre(7, 1008, kNoSequenceNumber));
  expect_error(text + "9,01/14/2031,,,A,buy,1,2\n", R"(line 5: "01/14/2031" in column "date" is not a valid time)");
  expect_error(text + "x,,,,A,buy,1,2\n", "the sequence number");
  EXPECT_EQ(format_time(parse_rows("Time (UTC)," + kEventHeader + "03/04/2031 10:00,A,buy,1,2\n",
                                   {.date_layout = DateLayout::kMonthFirst})
                            .at(0)
                            .time),
            "2031-03-04T10:00Z");
}

TEST(AmountTest, AProductOfDoublesIsComparedWithTheTolerance) {
  const Schema schema = make_schema(R"("amount": "amount", "tax": "charge")");
  const std::string header = "amount,tax," + kEventHeader;
  for (const char* values : {"0.30000000000000004,0", "3.0000000000000004e-1,5.551115123125783e-17",
                             "0.3000000000000000444089209850062616169452667236328125,"}) {
    EXPECT_EQ(describe_events(header + values + ",A,buy,3,0.1\n", schema), "A buy 3 0.1");
  }
  expect_error(header + "0.31000000000000004,0,A,buy,3,0.1\n", "differs by more than", schema);
  expect_error(header + "0.3,0,A,buy,3,0.10000000000000001\n", "more than 8 decimals", schema);
}

}  // namespace
}  // namespace rankscan::replay::test
