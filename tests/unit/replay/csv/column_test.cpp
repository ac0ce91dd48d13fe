// Every column has a role, or is ignored or kept, and every code is known.
#include "unit/replay/csv/parsed_rows.hpp"

namespace rankscan::replay::test {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

TEST(ColumnTest, OneRefusalNamesAllUnknownColumnsAndTheirValues) {
  const std::string text = "PriceType,Op,Commission," + kEventHeader + "1,I,,A,buy,1,2\n1,D,,A,buy,1,2\n";
  EXPECT_THAT(parse_text(text).error,
              AllOf(HasSubstr(R"(line 1: unknown columns: "PriceType" ("1"), "Op" ("I", "D"), "Commission" (empty))"),
                    HasSubstr("--ignore-column"), HasSubstr("--keep-column"), HasSubstr("rankscan schema")));
  EXPECT_THAT(parse_text(text).rows, SizeIs(0));
  const ParsedFiles result = parse_text(
      text, make_schema(R"("price type": "ignore", "absent": "keep", "OP": "keep", "commission": "ignore")"));
  EXPECT_THAT(result.rows.at(1).kept_values, ElementsAre("", "D"));
  EXPECT_EQ(result.description.column_summary, R"(symbol = "symbol", side = "side", quantity = "quantity", )"
                                               R"(price = "price"; kept: "Op"; ignored: "PriceType", "Commission")");
}

TEST(ColumnTest, NoOtherColumnIsInterpreted) {
  for (const char* name : {"Description", "Is cancelled", "Order status", "Strike", "Expiry", "ISIN", "Total", "Fee",
                           "Filled qty", "Avg price", "Client", "Type", "Settlement date", "Debit", "Ratio"}) {
    const std::string text = name + ("," + kEventHeader) + "1,A,buy,1,2\n";
    expect_error(text, fmt::format(R"(unknown columns: "{}")", name));
    EXPECT_EQ(describe_events(text, make_schema(fmt::format(R"("{}": "ignore")", name))), "A buy 1 2");
  }
}

TEST(ColumnTest, AFallbackNameCountsOnlyWithoutAnotherCandidate) {
  EXPECT_EQ(describe_events("Market,Type,Amount,Rate\nXY,Buy,3,7\n"), "XY buy 3 7");
  expect_error("Market,Code,Type,Quantity,Price\nNYSE,XY,Buy,3,7\n", R"(unknown columns: "Code")");
  expect_error("symbol,side,size,volume,price\nA,buy,1,2,3\n",
               R"(select it with --quantity-column; unknown columns: "size" ("1"), "volume" ("2"))");
  expect_error("symbol,side,qty,quantity,price\nA,buy,1,2,3\n", "--quantity-column");
  expect_error("side,qty,price,ISIN\nbuy,1,2,X\n", "--symbol-column", make_schema(R"("ISIN": "keep")"));
}

TEST(ColumnTest, ADeclaredColumnExistsOnce) {
  expect_error(kEventHeader, R"(there is no column "cost")", make_schema(R"("cost": "price")"));
  expect_error(kEventHeader, R"(there is no column "kind")", add_filters({{"kind", "buy"}}));
  expect_error("x,x," + kEventHeader, "select each by its number", make_schema(R"("x": "key")"));
  expect_error(kEventHeader, "column 3 is declared twice", make_schema(R"("3": "price", "quantity": "quantity")"));
  EXPECT_EQ(describe_events("x,x," + kEventHeader + "1,2,A,buy,1,2\n", make_schema(R"("x": "ignore")")), "A buy 1 2");
  EXPECT_EQ(describe_events(kEventHeader + "A,buy,1,2\n", make_schema(R"("x": {"role": "fee", "optional": true})")),
            "A buy 1 2");
}

TEST(ColumnTest, ColumnsSelectedByNumberNeedNoHeader) {
  const Schema schema = make_schema(R"("1": "symbol", "2": "side", "4": "quantity", "3": "price")");
  const std::string rows = "A,buy,30,7\nPX,sell,1200,2\n";
  for (const char* header : {"", "Title\n\n", "Title,,,\nTitre,Sens,Cours 1,Nombre\n"}) {
    EXPECT_EQ(describe_events(header + rows, schema), "A buy 7 30; PX sell 2 1200") << header;
  }
  EXPECT_EQ(describe_events("A,fee-settlement,,\nA,buy,3,4\n", schema), "A fee-settlement 0 0; A buy 4 3");
  expect_error(rows, "--symbol-column");
  expect_error("A,buy,30,7,X\n", R"(unknown columns: "5" ("X"))", schema);
  expect_error("A,buy,#REF!,#REF!\n" + rows, "line 1: ", schema);
  expect_error("A,hold,30,7\n" + rows, R"(line 1: the side "hold")", schema);
  expect_error("A,buy,30\n" + rows, R"(line 1: "A,buy,30" may be an event)", schema);
}

TEST(ColumnTest, AHeaderMayConsistOfNumbers) {
  const Schema schema = make_schema(
      R"("55": "symbol", "54": {"role": "side", "codes": {"1": "buy"}}, "32": "quantity", "31": "price", "1": "account")");
  EXPECT_EQ(describe_events("55,54,32,31,1\nA,1,7,30,X\n", schema), "X/A buy 7 30");
}

TEST(ColumnTest, AValueThatTheSchemaDoesNotListIsRefused) {
  const Schema schema = make_schema(R"("PriceType": {"role": "ignore", "values": ["2", ""]})");
  const std::string text = "PriceType," + kEventHeader + "2,A,buy,1,2\n\\N,A,buy,1,2\n";
  EXPECT_THAT(parse_rows(text, schema), SizeIs(2));
  expect_error(text + "1,A,buy,1,99\n", R"(line 4: "1" in column "PriceType" is not among the values)", schema);
}

TEST(BookTest, SeveralColumnsNameAnInstrument) {
  const Schema schema = make_schema(R"("symbol": "symbol", "Expiry": "symbol", "Strike": "symbol")");
  EXPECT_EQ(describe_events("Strike,Expiry," + kEventHeader +
                                "55,2031-04,A,buy,1,1\n0.00,NULL,A,buy,2,1\nnan,DAY,A,buy,3,1\nDAY,,A,buy,4,1\n",
                            schema),
            "A 2031-04 55 buy 1 1; A buy 2 1; A buy 3 1; A DAY buy 4 1");
}

TEST(BookTest, AnAccountColumnGivesABookForEachAccount) {
  const std::string text = "Account No," + kEventHeader + "7,A,buy,3,20\n8,A,sell,3,20\n";
  EXPECT_EQ(describe_events(text), "7/A buy 3 20; 8/A sell 3 20");
  EXPECT_EQ(describe_events(text, make_schema(R"("account no": "ignore")")), "A buy 3 20; A sell 3 20");
  expect_error(text + ",A,split,2,\n", R"(the account in column "Account No" is empty; every row needs one)");
}

TEST(BookTest, TheSymbolOptionNamesOnlyFilesWithoutASymbolColumn) {
  EXPECT_EQ(describe_events("side,qty,price\nbuy,1,2\n", {.symbol = "X"}), "X buy 1 2");
  EXPECT_EQ(describe_events(kEventHeader + "A,buy,1,2\n", {.symbol = "X"}), "A buy 1 2");
  expect_error("product,side,qty,price\nA,buy,1,2\n", R"(unknown columns: "product")", {.symbol = "X"});
}

TEST(BookTest, APlaceholderOrARoundedNumberIsNoName) {
  for (const char* symbol : {"#N/A", "#REF!", "N/A", "NULL", "1.23457E+11", "", "\x1B[2J", "M\xFCller"}) {
    expect_error(fmt::format("side,symbol,qty,px\nbuy,{},1,1\n", symbol), R"(in column "symbol")");
  }
  EXPECT_THAT(parse_rows(kEventHeader + "NA,buy,1,1\nNAN,buy,1,1\n12345E109,buy,1,1\n"), SizeIs(3));
}

TEST(BookTest, NamesAreComposedAndOnRequestInUpperCase) {
  const std::string text = "account," + kEventHeader + "Mu\u0308ller,ba\u0308r,buy,1,1\n";
  EXPECT_EQ(describe_events(text), "Müller/bär buy 1 1");
  EXPECT_EQ(describe_events(text, {.symbol_case = SymbolCase::kUpper}), "MüLLER/BäR buy 1 1");
}

TEST(CodeTest, ReadsTheDocumentedSides) {
  EXPECT_EQ(
      describe_events(kEventHeader + "A,Stop limit buy,7,30\nA,MARKET_SELL,2,12\nA,BUY - MARKET,1,1\nA,SLD,1,1\n"),
      "A buy 7 30; A sell 2 12; A buy 1 1; A sell 1 1");
  for (const char* side : {"Cancel buy", "Limits", "Buy limit", "1"}) {
    expect_error(kEventHeader + "A," + side + ",7,30\n", fmt::format(R"(--side-value "{}=buy")", side));
  }
  const Schema schema{
      .side_codes = {{"ss", SideMeaning{EventKind::kTrade, true}}, {"B", SideMeaning{EventKind::kTrade, true}}}};
  EXPECT_EQ(describe_events(kEventHeader + "A,SS,1,1\nA,b,2,1\nA,buy,3,1\n", schema),
            "A sell 1 1; A sell 2 1; A buy 3 1");
}

TEST(CodeTest, AnUnknownStatusIsRefused) {
  const std::string text =
      "id,status," + kEventHeader + "1,Filled,A,buy,3,20\n2,,A,buy,4,20\n1,Trade Cancel,A,buy,3,20\n";
  EXPECT_EQ(describe_events(text), "A buy 3 20; A buy 4 20; A buy 3 20 cancel");
  for (const char* status : {"Cancelled", "Partially filled", "H", "Reversal", "New"}) {
    expect_error(text + "3," + status + ",A,buy,1,1\n", "does not say whether the row books, cancels or corrects");
  }
  EXPECT_EQ(describe_events("id,ExecType," + kEventHeader + "1,F,A,buy,3,20\n1,G,A,buy,4,20\n1,H,A,buy,4,20\n"),
            "A buy 3 20; A buy 4 20 correct; A buy 4 20 cancel");
}

TEST(CodeTest, DeclaredCodesReplaceTheDocumentedOnes) {
  const Schema schema = make_schema(R"("id": "key", "side": {"role": "side", "codes": {
      "S": "buy", "s": "sell", "Xb": ["buy", "cancel"], "DIV": "dividend", "DEP": "skip"}})");
  const std::string text = "id," + kEventHeader + "1,A,S,1,2\n2,A,s,3,2\n1,A,XB,1,2\n,A,div,,1\n,,DEP,x,y\n";
  EXPECT_EQ(describe_events(text, schema), "A buy 1 2; A sell 3 2; A buy 1 2 cancel; A dividend 0 1");
  EXPECT_EQ(parse_text(text, schema).summary.skipped_row_count, 1U);
  expect_error(text + "3,A,buy,1,1\n", R"("buy" in column "side" is not among the codes)", schema);
}

TEST(CodeTest, TheCodesOfSeveralColumnsAndOfAListCombine) {
  const Schema schema = make_schema(R"("id": "key", "side": "side",
      "type": {"role": "action", "codes": {"T": "book", "D": "dividend", "O": "skip"}},
      "flags": {"role": "action", "separator": ";", "codes": {"": "book", "ALGO": "book", "CANC": "cancel"}})");
  const std::string text =
      "id,type,flags," + kEventHeader + "1,T,ALGO,A,buy,1,2\n,D,-,A,,,1\n1,T,ALGO; CANC,A,buy,1,2\n";
  EXPECT_EQ(describe_events(text, schema), "A buy 1 2; A dividend 0 1; A buy 1 2 cancel");
  expect_error(text + "2,D,,A,buy,1,1\n", "contradicts", schema);
  expect_error(text + "2,O,CANC,A,buy,1,1\n", "contradicts", schema);
  expect_error(text + "2,O,AMND,A,buy,1,1\n", R"("AMND" in column "flags")", schema);
  expect_error(text + "2,,,A,buy,1,1\n", R"("" in column "type")", schema);
}

TEST(FilterTest, FiltersRemoveOtherRows) {
  const std::string text = kEventHeader + ",Deposit,,\nA,Buy,7,30\nA,Sell,2,1200\n";
  expect_error(text, R"(--where-not "side=Deposit")");
  for (const Schema& schema : {add_filters({{"side", "Deposit", true}}), add_filters({{"symbol", "", true}}),
                               add_filters({{"side", "buy"}, {"2", "sell"}, {"side", "Deposit", true}})}) {
    EXPECT_EQ(describe_events(text, schema), "A buy 7 30; A sell 2 1200");
  }
}

TEST(FilterTest, OnlyAnIncludingFilterDeclaresItsColumn) {
  const std::string text = "desk," + kEventHeader + "x,A,buy,1,2\ny,A,buy,3,2\n";
  EXPECT_EQ(describe_events(text, add_filters({{"desk", "X"}, {"desk", "y", true}})), "A buy 1 2");
  expect_error(text, "unknown columns", add_filters({{"desk", "y", true}}));
}

TEST(FilterTest, WhereOmitsNoRowThatMayChangeTheOthers) {
  const std::string text = "id,desk,status," + kEventHeader + "1,x,Done,A,buy,1,2\n";
  const Schema schema = add_filters({{"desk", "x"}, {"status", "done"}}, make_schema(R"("desk": "ignore")"));
  EXPECT_EQ(describe_events(text + "2,y,Done,A,buy,1,2\n", schema), "A buy 1 2");
  expect_error(text + "1,x,Trade Cancel,A,buy,1,2\n", "would omit a cancellation", schema);
  expect_error(text + "2,x,Partially filled,A,buy,1,2\n", R"(--where-not "status=Partially filled")", schema);
  expect_error(text + ",N/A,Done,A,split,2,\n", "would omit a split for its empty field", schema);
  const ParsedFiles result = parse_text(text + "2,x,Trade Cancel,B,buy,1,2\n",
                                        add_filters({{"desk", "x"}, {"status", "done"}, {"symbol", "A"}}));
  EXPECT_EQ(describe_rows(result.rows) + result.error, "A buy 1 2;  buy 0 0 cancel");
  EXPECT_EQ(result.amendments.at(0).hidden, HiddenAmendment::kCancellation);
  EXPECT_EQ(result.summary.skipped_row_count, 1U);
  const Schema counted = make_schema(R"("desk": "ignore")", R"("trailer": {"first_field": "T", "row_count_field": 2})");
  EXPECT_EQ(parse_text(text + "2,x,Trade Cancel,B,buy,1,2\nT,2\n", add_filters({{"symbol", "A"}}, counted)).error, "");
}

TEST(FilterTest, WhereOmitsNoValueOfUnknownMeaning) {
  for (const std::string kind : {"Trade Bust", "Cancel", "CXL", "Amendment", "Rückbuchung", "4", ""}) {
    std::string text = "id,kind," + kEventHeader + "1,Trade,A,buy,1,2\n1,";
    text.append(kind).append(",A,buy,1,2\n");
    expect_error(text, "may cancel or correct a trade", add_filters({{"kind", "Trade"}}));
    EXPECT_EQ(describe_events(text, add_filters({{"kind", "Trade"}, {"kind", kind, true}})), "A buy 1 2");
  }
  const std::string text = kEventHeader + "A,buy,1,2\nA,Rückbuchung,1,2\n";
  expect_error(text, "may cancel or correct a trade", add_filters({{"side", "buy"}}));
  EXPECT_EQ(describe_events(text + "B,buy,3,2\n", add_filters({{"side", "buy"}, {"symbol", "B"}})), "B buy 3 2");
}

TEST(FilterTest, AFilterDoesNotMissAnotherSpellingOfItsNumber) {
  for (const char* account : {"1001", "1001.0", "'001001"}) {
    const std::string text =
        "account," + kEventHeader + "001001,A,buy,5,1\n10010,C,buy,1,1\n" + account + ",B,buy,2,1\n";
    for (const bool is_excluding : {false, true}) {
      expect_error(text, "another spelling", add_filters({{"account", "001001", is_excluding}}));
      EXPECT_THAT(parse_rows(text, add_filters({{"account", "001001"}, {"account", account, is_excluding}})),
                  SizeIs(is_excluding ? 1 : 2));
    }
  }
}

TEST(ColumnTest, AnAbsentOptionalMultiplierHasItsDefault) {
  const std::string first = R"("size": {"role": "multiplier", "optional": true, "default": 100})";
  EXPECT_EQ(describe_events(kEventHeader + "A,buy,1,2\n", make_schema(first)), "A buy 1 200");
  EXPECT_EQ(describe_events("size," + kEventHeader + "5,A,buy,1,2\n", make_schema(first)), "A buy 1 10");
  expect_error(kEventHeader, R"(different "default" values)",
               make_schema(first + R"(, "lot": {"role": "multiplier", "optional": true, "default": 10})"));
}

TEST(ColumnTest, NamesAndCodesMatchInAnyScriptsCase) {
  const Schema schema =
      make_schema(R"("GRÖSSE": "quantity", "сторона": {"role": "side", "codes": {"покупка": "buy", "п": "sell"}})");
  const std::string header = "symbol,Сторона,Gro\u0308ße,price\n";
  EXPECT_EQ(describe_events(header + "A,ПОКУПКА,1,2\nA,п,3,2\n", schema), "A buy 1 2; A sell 3 2");
  expect_error(header + "A,П,1,2\n", "is not among the codes", schema);
}

TEST(ColumnTest, TheUnitInAPricesNameIsUsedOrRefused) {
  const Schema schema = make_schema(R"("4": "price")");
  for (const auto& [name, currency] : {std::pair("Price (GBp)", "GBX"),
                                       {"price_usd", "USD"},
                                       {"Kurs in €", "EUR"},
                                       {"Px [ZAc]", "ZAC"},
                                       {"Price (ZAC)", "ZAC"},
                                       {"price_ila", "ILA"},
                                       {"priceGBX", "GBX"},
                                       {"Price.GBX", "GBX"},
                                       {"Price（GBp）", "GBX"},
                                       {"PriceEUR", "EUR"},
                                       {"USDPrice", "USD"},
                                       {"PriceEur", "EUR"},
                                       {"Price (pence)", "GBX"},
                                       {"Price (p)", "GBX"},
                                       {"Price (USD cents)", "USDc"},
                                       {"Price in cents", "CENTS"},
                                       {"Price per cent", ""},
                                       {"Rate EUR/USD", ""},
                                       {"Try price", ""}}) {
    EXPECT_EQ(parse_rows(fmt::format("symbol,side,quantity,{}\nA,buy,1,2\n", name), schema).at(0).currency, currency);
  }
  expect_error("symbol,side,quantity,Price (GBp),ccy\nA,buy,1,2,GBP\n", "\"Price (GBp)\" is not in GBP", schema);
  expect_error("symbol,side,quantity,Price (%)\nA,buy,1,2\n", "--price-column");
}

TEST(ColumnTest, ADeclaredCurrencyReplacesThatOfTheName) {
  const std::string text = "symbol,side,quantity,Price (cents),ccy\nA,buy,1,2,USX\n";
  expect_error(text, R"(declare its "currency")", make_schema(R"("4": "price")"));
  for (const char* currency : {"USX", "none"}) {
    const Schema schema = make_schema(fmt::format(R"("4": {{"role": "price", "currency": "{}"}})", currency));
    EXPECT_EQ(parse_rows(text, schema).at(0).currency, "USX");
  }
  expect_error(text, "is not in", make_schema(R"("4": {"role": "price", "currency": "USD"})"));
}

}  // namespace
}  // namespace rankscan::replay::test
