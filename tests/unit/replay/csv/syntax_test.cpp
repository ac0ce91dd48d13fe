// Delimiters, quotes, titles, footers and the spellings of numbers are detected, and what is ambiguous is refused.
#include <random>

#include "replay/csv/table.hpp"
#include "replay/csv/table_start.hpp"
#include "unit/replay/csv/parsed_rows.hpp"

namespace rankscan::replay::test {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

const std::string kTable = kEventHeader + "A,buy,5,12\n";

std::string repeat_text(const std::string& text, std::size_t count) {
  std::string result;
  for (std::size_t index = 0; index < count; ++index) result += text;
  return result;
}

TEST(SyntaxTest, ReadsEverySpellingOfOneFile) {
  for (const char* text : {
           "symbol,side,quantity,price\nA,buy,1200,0.5\nB,sell,0.125,1402.25\n",
           "\uFEFF\"symbol\",side,quantity,price\r\nA,buy,1.2E3,5e-1\r\nB,sell,.125,\"1402.25\"",
           "Ticker;Buy/Sell;Qty;Unit Price\rA;B;1.200;0,5\rB;S;0,125;1.402,25\r",
           "sep=;\nsymbol;side;quantity;price\nA;buy;1200;0.5\nB;sell;0.125;1'402.25\n",
           "PRICE\tAMOUNT\tSIDE\tSYMBOL\tNOTE\n0,5\t1 200\tBUY\tA\t\n1\u202F402,25\t0,125\tSell\tB\t\n",
           "\"A title, by price\n\n,,,\nsymbol,side,qty,price\n\nA,buy,1200,0.5\n, ,,\nB,sell,0.125,1402.25\n\n",
           "\"no\nte\",symbol,side,quantity,price\n\"x,\n\"\"y\",A,buy,\"1,200\",0.5\n,B,sell,0.125,\"1,402.25\"\n",
           "symbol | side | quantity | price |\n A\u00A0| \"buy\" | 1200 | 0.5\nB | sell | 0.125 | 1402.25 |\n",
           "symbol,side,quantity,price\nA,buy,1200,0.5\n\uFEFFSymbol,side,quantity,price\nB,sell,0.125,1402.25\n",
           "symbol,side,quantity,price\nA,buy,1200,\"0,5\",\nB,sell,\"0,125\",\"1402,25\",\n",
           "symbol,side,quantity,price,note\nA,buy,1200,0.5,\"a \\\"b\\\", c\\\\\"\nB,sell,0.125,1402.25,\\N\n",
           "symbol\tside\tquantity\tprice\tnote\nA\tbuy\t1200\t0.5\t12\" wafers\nB\tsell\t0.125\t1402.25\t8\" too\n",
       }) {
    EXPECT_EQ(describe_events(text, make_schema(R"("note": "ignore")")), "A buy 1200 0.5; B sell 0.125 1402.25")
        << text;
  }
}

TEST(SyntaxTest, UnescapesKeptText) {
  const auto get_note = [](const std::string& field, const std::string& options = "") {
    const std::string text = "symbol,side,quantity,price,note\nA,buy,1,1," + field + "\n";
    return parse_rows(text, make_schema(R"("note": "keep")", options)).at(0).kept_values.at(0);
  };
  EXPECT_EQ(get_note(R"("a ""b"", c\")"), R"(a "b", c\)");
  EXPECT_EQ(get_note(R"("a \"b\", c\\")"), R"(a "b", c\)");
  EXPECT_EQ(get_note("\"two\r\nlines\""), "two\r\nlines");
  EXPECT_EQ(get_note(R"("a" b)", R"("escape": "none")"), R"("a" b)");
}

TEST(SyntaxTest, AnEscapeThatFirstOccursAfterTheHeadNeedsItsOption) {
  const std::string text = "symbol,side,quantity,price,note\n" +
                           repeat_text("A,buy,1,1,\"x\"\n", csv::kHeadBytes / 10) + R"(A,buy,1,1,"\"y\", z")";
  expect_error(text, "pass --escape backslash", make_schema(R"("note": "keep")"));
  EXPECT_THAT(parse_rows(text, make_schema(R"("note": "keep")", R"("escape": "backslash")")).back().kept_values,
              ElementsAre(R"("y", z)"));
}

TEST(SyntaxTest, RefusesRowsWhoseColumnsMayHaveShifted) {
  const Schema schema = make_schema(R"("note": "ignore")");
  const std::string header = "symbol,side,quantity,price,note\n";
  expect_error(kEventHeader + "A,buy,1,200,5\n", "has 5 fields, but the header has 4");
  expect_error(header + "A,buy,1,5\n", "has 4 fields, but the header has 5", schema);
  expect_error("symbol,side,quantity,price,\nA,buy,1,200,5\n", R"(unknown columns: "5" ("5"))");
  expect_error("symbol,side,quantity,price,\n" + repeat_text("A,buy,1,2,\n", 999) + "A,buy,1,200,5\n",
               "line 1001: column 5 has no name");
  expect_error(header + "A,buy,1,5,\"x\nA,buy,1,5,y\n", R"(line 2: the field "\"x" has a misplaced or unclosed)",
               schema);
  expect_error(header + "A,buy,1,5,\"x\"\nA,buy,1,5,1\" y\nA,buy,1,5,2\" z\n", "line 3: the field", schema);
  expect_error(header + "A,buy,7,30,\nA,sell,2,1,200,\n", "line 3: only one of this row and line 2 has a further",
               schema);
  expect_error(kEventHeader + "A\",buy,1,1\n", "unmatched quote");
}

TEST(SyntaxTest, CountsTitleEmptyAndQuotedLines) {
  expect_error("title\r\n\r\nsymbol,side,quantity,price,note\r\nA,buy,1,1,\"x\r\ny\"\r\n\r\nA,buy,z,1,\r\n",
               "line 7:", make_schema(R"("note": "ignore")"));
}

TEST(SyntaxTest, AQuotedLineIsNoRowInAnyChunk) {
  const std::string text =
      "symbol,side,quantity,price,note\n" + repeat_text("A,buy,1,1,\"\nB,sell,1,1,\n\"\r\n", 30'000);
  const std::vector<ParsedRow> rows = parse_rows(text, make_schema(R"("note": "ignore")"));
  ASSERT_THAT(rows, SizeIs(30'000));
  EXPECT_EQ(rows.back().line, 89'999U);
  EXPECT_EQ(std::ranges::count(rows, "A", &ParsedRow::book), 30'000);
}

TEST(SyntaxTest, EnforcesTheLimits) {
  expect_error(kTable + "\"" + std::string(2 * csv::kMaxRowBytes, 'x'), "line 3: the field");
  expect_error(kTable + std::string(2 * csv::kMaxRowBytes, ','), "line 3: the row is longer than 1048576 bytes");
  expect_error(kEventHeader + std::string(kMaxSymbolBytes + 1, 'A') + ",buy,1,1\n", "is longer than 255 bytes");
  expect_error(std::string(csv::kMaxHeaderLine, '\n') + kTable, "no header in the first 100 lines");
}

TEST(SyntaxTest, RefusesFilesThatAreNoText) {
  expect_error("", "the file is empty");
  expect_error(std::string("\xFF\xFEs\0y\0", 6), "UTF-16");
}

TEST(TitleTest, AnEventOrAnotherTableIsNoTitle) {
  for (const char* lines :
       {"A,buy,1,2\n", "buy;A;100;10\n", "A sell 50 11\n", "A split 2\n", "A,K,1,2\n", "A,fee-settlement,,\n",
        "symbol,quantity,price\nA,100,10\n", "Ticker;Px;Qty\nA;10;100\n", "Titel,Stück,Kurs\nA,100,10\nB,5,7\n"}) {
    expect_error(lines + kTable, "put each table in a file of its own");
  }
  EXPECT_EQ(describe_events("Symbol,Shares,Price\nA,100,10\n" + kTable, make_schema("", R"("header_line": 3)")),
            "A buy 5 12");
}

TEST(TitleTest, SkipsTitles) {
  for (const char* title : {"Dividend report 2031\n", "Buy and sell orders, 2031-01-01 to 2031-03-31\n",
                            "Report,buy\nDesk,7,Date,2024-01-02\n", "HDR,20310314,0001\n"}) {
    EXPECT_EQ(describe_events(title + kTable), "A buy 5 12") << title;
  }
}

TEST(TitleTest, NoFilterSkipsAHeaderWithOtherColumns) {
  for (const char* table : {"symbol,side,price,quantity\nA,buy,12,500\n", "Ticker,B/S,Px,Qty\nA,buy,12,500\n"}) {
    for (const Schema& schema : {Schema{}, add_filters({{"symbol", "A"}}), add_filters({{"side", "side", true}})}) {
      expect_error(kTable + table, "line 3: the row is a header with other columns", schema);
    }
  }
}

TEST(FooterTest, TextAfterAnEmptyRowEndsTheTable) {
  const ParsedFiles result = parse_text(kTable + "\nThis is no offer to buy or sell\nCreated on March 15, 2031\n" +
                                        repeat_text("More text,,,\n", 100));
  EXPECT_EQ(describe_rows(result.rows) + result.error, "A buy 5 12");
  EXPECT_EQ(result.summary.footer_line, 4U);
}

TEST(FooterTest, AnEventATruncatedRowOrASectionIsNoFooter) {
  for (const char* rest : {"\nA sell 50 11\n", "\nA split 2\n", "\nEnd of report\nBig Bank buy 1 2.50\n", "\nA,buy",
                           "\nBig Bank,buy", "End of report\n", "\nCancelled trades\nA,buy,5,12\n",
                           "\nOther trades\nA;buy;5;12\n", "\nOther trades\nA,5,12\n"}) {
    expect_error(kTable + rest, "line ");
  }
}

TEST(TrailerTest, ADeclaredTrailerEndsTheFileAndCountsItsRows) {
  const Schema schema = make_schema("", R"("trailer": {"first_field": "TRL", "row_count_field": 2})");
  const ParsedFiles result = parse_text(kTable + "B,sell,1,2\nTRL,0002\n\n", schema);
  EXPECT_EQ(describe_rows(result.rows) + result.error, "A buy 5 12; B sell 1 2");
  EXPECT_TRUE(result.summary.has_trailer);
  expect_error(kTable, "ends without its trailer", schema);
  expect_error(kTable + "TRL,2\n", "line 3: the trailer counts 2 rows, but the file has 1", schema);
  expect_error(kTable + "TRL,1x\n", "not a row count", schema);
  expect_error(kTable + "TRL,1\nB,sell,1,2\n", "line 4: the file continues after its trailer in line 3", schema);
}

TEST(TrailerTest, OnlyAnExcludingFilterSkipsAShortRow) {
  EXPECT_EQ(describe_events(kTable + "TRL,1\n", add_filters({{"symbol", "TRL", true}})), "A buy 5 12");
  expect_error(kTable + "TRL,1\n", "has 2 fields", add_filters({{"symbol", "A"}}));
}

TEST(TrailerTest, RefusesALastValueThatMayBeTruncated) {
  expect_error(kEventHeader + "A,buy,5,12", "no line end, so its \"price\" may be truncated");
  for (const char* text : {"A,buy,5,12\n", "A,buy,5,\"12\"", "A,split,2,,"}) {
    EXPECT_EQ(parse_rows(kEventHeader + text).size(), 1) << text;
  }
  const auto make_text = [](const char* name, const char* value) {
    return fmt::format("symbol,side,quantity,price,{}\nA,buy,5,12,{}", name, value);
  };
  for (const auto& [name, value] : {std::pair{"status", "Trade"},
                                    {"currency", "US"},
                                    {"time", "2031-03-14"},
                                    {"account", "7"},
                                    {"trade id", "12"},
                                    {"seq", "1"}}) {
    expect_error(make_text(name, value), "no line end");
  }
  for (const char* const column : {R"("note": "keep")", R"("note": {"role": "keep", "values": ["x", "xy"]})"}) {
    expect_error(make_text("note", "x"), "no line end", make_schema(column));
  }
  const Schema ignoring = make_schema(R"("note": "ignore")");
  expect_error(make_text("note", "x"), "no line end", add_filters({{"note", "xy", true}}, ignoring));
  EXPECT_EQ(parse_rows(make_text("note", "x"), ignoring).size(), 1);
}

TEST(TrailerTest, ALastCodeNeedsALineEndOnlyIfItIsAPrefixOfACodeWithAnotherMeaning) {
  const std::string last_side = "symbol,quantity,price,side\nA,5,12,";
  EXPECT_EQ(describe_events(last_side + "buy"), "A buy 5 12");
  EXPECT_EQ(describe_events(last_side + "B"), "A buy 5 12");
  EXPECT_EQ(describe_events(last_side + "Sell"), "A sell 5 12");
  EXPECT_EQ(describe_events(last_side + "dividend"), "A dividend 5 12");
  expect_error(last_side + "S", "no line end");  // As of "Stop buy".
  expect_error(last_side + "buy", "no line end", add_filters({{"side", "Buy limit", true}}));
  expect_error(last_side + "buy", "no line end", add_filters({{"side", "buy"}}));  // It omits "buy to cover".
  expect_error(last_side + "buy", "no line end", {.side_codes = {{"buyback", SideMeaning{.is_sale = true}}}});
  const Schema numbered_sides = make_schema(
      R"("side": {"role": "side", "codes": {"1": "buy", "-1": "sell", "10": "buy", "2": "sell", "21": "buy"}})");
  EXPECT_EQ(describe_events(last_side + "1", numbered_sides), "A buy 5 12");
  expect_error(last_side + "2", "no line end", numbered_sides);

  const std::string last_status = "symbol,side,quantity,price,status\nA,buy,5,12,";
  EXPECT_EQ(describe_events(last_status + "Filled"), "A buy 5 12");
  expect_error(last_status, "no line end");
  expect_error(
      last_status + "ALGO", "no line end",
      make_schema(R"("status": {"role": "action", "separator": ";", "codes": {"ALGO": "book", "X": "skip"}})"));
  const Schema listed_values = make_schema(R"("status": {"role": "ignore", "values": ["x", "xy"]})");
  EXPECT_EQ(describe_events(last_status + "x", listed_values), "A buy 5 12");
  expect_error(last_status + "x", "no line end", add_filters({{"status", "xy", true}}, listed_values));
}

TEST(TrailerTest, ALastValueThatIsNotUsedNeedsNoLineEnd) {
  EXPECT_EQ(describe_events(kEventHeader + "A,split,4,"), "A split 4 0");
  EXPECT_EQ(describe_events("symbol,side,price,quantity\nA,close-out,3,"), "A close-out 0 3");
  expect_error("symbol,side,price,quantity\nA,split,,4", "no line end");
  EXPECT_EQ(describe_events(kTable + "B,buy,1,2", add_filters({{"symbol", "A"}})), "A buy 5 12");
  expect_error("side,quantity,price,symbol\nbuy,1,2,A", "no line end", add_filters({{"symbol", "A", true}}));
}

TEST(TrailerTest, ASchemaCanDeclareTheLastRowComplete) {
  EXPECT_EQ(describe_events(kEventHeader + "A,buy,5,12", parse_schema(R"({"allow_missing_line_end": true})")),
            "A buy 5 12");
}

// A prefix of the last row is refused, or gives the rows of the whole file.
TEST(TrailerTest, NoTruncationWithinTheLastRowChangesAnEvent) {
  const std::vector<std::string> names{"symbol", "side", "quantity", "price", "status", "trade id", "ccy"};
  for (const std::vector<std::string>& values :
       std::vector<std::vector<std::string>>{{"ACME", "Stop buy", "15", "1.25", "Filled", "17", "USDT"},
                                             {"ACME", "sell short", "15", "1.25", "Trade Cancel", "17", "EUR"},
                                             {"ACME", "split", "12", "0.0", "Trade", "", ""},
                                             {"ACME", "settle fees", "0", "0", "", "", ""},
                                             {"ACME", "dividend", "30", "0.25", "Done", "", ""}}) {
    for (std::size_t rotation = 0; rotation < names.size(); ++rotation) {
      const auto make_line = [&](std::vector<std::string> fields) {
        std::rotate(fields.begin(), fields.begin() + static_cast<std::ptrdiff_t>(rotation), fields.end());
        return fmt::format("{}", fmt::join(fields, ","));
      };
      const std::string header = make_line(names) + "\n";
      const std::string row = make_line(values);
      const std::vector<ParsedRow> expected_rows = parse_rows(header + row + "\n");
      for (std::size_t size = row.find_first_not_of(',') + 1; size <= row.size(); ++size) {
        const ParsedFiles result = parse_text(header + row.substr(0, size));
        EXPECT_TRUE(!result.error.empty() || result.rows == expected_rows) << header << row.substr(0, size);
      }
    }
  }
}

TEST(CommentTest, ARowThatMayBeCommentedOutNeedsADeclaration) {
  for (const std::string& text : {kTable + "#B,buy,2,1\n", kEventHeader + "\n#B,buy,2,1\n",
                                  std::string("note,symbol,side,qty,px\n,A,buy,5,12\n#,A,buy,2,1\n"),
                                  std::string("note,symbol,side,qty,px\nx,A,buy,5,12\n//y,A,buy,2,1\n")}) {
    expect_error(text, "line 3: ", make_schema(R"("note": "ignore")"));
    expect_error(text, "commented out", make_schema(R"("note": "ignore")"));
  }
  EXPECT_EQ(describe_events("# B,buy,1,1\n" + kTable + "#B,buy,2,1\n", make_schema("", R"("comment_prefix": "#")")),
            "A buy 5 12");
  EXPECT_EQ(describe_events(kTable + "#B,buy,2,1\n", make_schema("", R"("comment_prefix": "")")),
            "A buy 5 12; #B buy 2 1");
  EXPECT_THAT(parse_rows("id,symbol,side,quantity,price\n#1,A,buy,1,1\n,A,split,2,\n#2,A,buy,2,1\n"), SizeIs(3));
}

TEST(NumberSyntaxTest, AnAmbiguousSeparatorNeedsAnotherValueOrAnOption) {
  const std::string text = "symbol;side;quantity;price\nA;buy;1.234;5\n";
  expect_error(text, R"(line 2: "1.234" in column "quantity" could be 1234 or 1.234; pass --decimal-separator)");
  expect_error(kEventHeader + "A,buy,\"1,234\",5\n", "--decimal-separator");
  expect_error(kEventHeader + "A,buy,1.5,\"2,5\"\n", "different decimal separators");
  expect_error("symbol;side;quantity;price\nA;buy;2;10,5\nB;buy;1;1.234E-05\n", "different decimal separators");
  expect_error(text + "A;buy;1,5;5\n", "declared decimal separator", {.decimal_separator = '.'});
  EXPECT_EQ(describe_events(text, {.decimal_separator = '.'}), "A buy 1.234 5");
  EXPECT_EQ(describe_events(text, {.decimal_separator = ','}), "A buy 1234 5");
  EXPECT_EQ(describe_events(text + "A;buy;1.5;5\n"), "A buy 1.234 5; A buy 1.5 5");
  EXPECT_EQ(describe_events(kEventHeader + "A,buy,1.234,5\n"), "A buy 1.234 5");
}

TEST(NumberSyntaxTest, AValueAfterTheSampleConfirmsOrRefutesTheAssumption) {
  const std::string text = "symbol;side;quantity;price\nA;buy;1.234;5\n" + repeat_text("A;buy;1;5\n", 1000);
  EXPECT_EQ(parse_rows(text + "A;buy;1,5;5\n").front().event.quantity, 1234 * kQuantityScale);
  expect_error(text + "A;buy;1.5;5\n", "line 1003: this row and line 2 leave the decimal separator open");
}

TEST(NumberSyntaxTest, ReadsNegativeNumbersAndCurrencySigns) {
  for (const char* row : {"A,−2,−1200.0", "A,(2),\"($1,200.00)\"", "A,2-,$(1200)", "A,2.0-,1200-", "A,-2,-$1200",
                          "A,-2,USD -1200", "A,-2e0,-1200 €"}) {
    EXPECT_EQ(describe_events(std::string("symbol,qty,price\n") + row + "\n"), "A sell 2 -1200") << row;
  }
  for (const char* price :
       {"30.-", "(-30)", "-30-", "()", "(30", "-$-3", "1 2", "12-DEC", "1.2.3", "0x10", "+-1", "$"}) {
    expect_error(kEventHeader + "A,buy,1," + price, "is not a decimal number");
  }
  EXPECT_EQ(describe_events(kEventHeader + "A,buy,+1,$-\nA,buy,2, -  € \n"), "A buy 1 0; A buy 2 0");
  expect_error(kEventHeader + "A,buy,$210,30\n", "must be a number of units");
  expect_error(kEventHeader + "A,buy,1,0.123456789\n", "has more than 8 decimals");
  expect_error(kEventHeader + "A,buy,1e11,1\n", "exceeds the largest magnitude, 92233720368.54775807");
  EXPECT_EQ(describe_events(kEventHeader + "A,sell,92233720368.54775807,9999999999.99999999\n"),
            "A sell 92233720368.54775807 9999999999.99999999");
}

TEST(TableTest, ReadsAnotherKindOfTableWithTheSameSyntax) {
  const std::optional<Table> table =
      parse_table("Books\nname;cash\n\n#A;1.234\n\"B;C\";-2,5 €\nD;\n",
                  [](std::string_view name) { return name == "name" || name == "cash"; });
  ASSERT_TRUE(table);
  EXPECT_THAT(table->title_lines, ElementsAre("Books"));
  ASSERT_THAT(table->rows, SizeIs(3));
  EXPECT_EQ(table->rows[1].line, 5U);
  EXPECT_EQ(table->rows[1].fields[0], "B;C");
  const auto numbers = parse_table_numbers(*table, std::vector<std::size_t>{1}, std::vector{1}, std::nullopt);
  EXPECT_TRUE(numbers[0]->value == 12'340 && numbers[1]->value == -25 && !numbers[2]);
  EXPECT_EQ(numbers[1]->currency.get_text(), "EUR");
}

TEST(CommentTest, OnlyARawLineIsAComment) {
  const Schema schema = make_schema(R"("order": "keep")", R"("comment_prefix": "#")");
  const std::string table = "order," + kEventHeader + "1,A,buy,1,5\n";
  for (const char* rows : {"\"#2\",A,buy,2,5\n", "# Note, \"late fills\n2,A,buy,2,5\n# end\"\n",
                           "#\"3\",\"A\",buy,3,5\n\"2\",A,buy,2,5\n", "  #3,A,buy,3,5\n2,A,buy,2,5\n",
                           "# Note, \"late fills\n\"2\",A,buy,2,5\n# end\"\n", "\"2\n#\",A,buy,2,5\r# 5\" disk"}) {
    EXPECT_EQ(describe_events(table + rows, schema), "A buy 1 5; A buy 2 5") << rows;
  }
  std::string text = table;
  for (int row = 0; row < 50; ++row) text += "REM,A,buy,1,5\nREMY,A,buy,1,5\n";
  EXPECT_THAT(parse_rows(text, make_schema(R"("order": "keep")", R"("comment_prefix": "REM,")")), SizeIs(51));
}

TEST(CommentTest, ACommentIsTheHeaderOnlyIfNoOtherLineIs) {
  const Schema schema = make_schema("", R"("comment_prefix": "#")");
  EXPECT_EQ(describe_events("# symbol,side,price,quantity\n" + kEventHeader + "A,buy,1,2\n", schema), "A buy 1 2");
  EXPECT_EQ(describe_events("# symbol,side,price,quantity\nA,buy,1,2\n", schema), "A buy 2 1");
}

TEST(CommentTest, CommentsWithAnyQuotesChangeNoRow) {
  const std::array<std::string, 6> pieces{"\"", ",", "\\", " ", "x", ",\"a\""};
  const std::array<std::string, 3> line_ends{"\n", "\r\n", "\r"};
  for (unsigned seed = 0; seed < 30; ++seed) {
    std::mt19937 random(seed);
    const std::string prefix = seed % 2 == 0 ? "#" : "REM ";
    const bool has_backslashes = seed % 5 == 0;
    const std::string& line_end = line_ends[seed % line_ends.size()];
    std::string text = "note,symbol,side,quantity,price" + line_end;
    std::string expected;
    for (int row = 1; row <= 20; ++row) {
      for (; random() % 2 == 0; text += line_end) {
        text += (random() % 4 == 0 ? "  " : "") + prefix;
        for (auto count = random() % 40; count > 0; --count) text += pieces[random() % pieces.size()];
      }
      const std::string note = fmt::format("\"{0}{1}{0}{2}\"", prefix, line_end, has_backslashes ? "\\\"" : "\"\"");
      text += fmt::format("{},A,buy,{},5{}", random() % 2 == 0 ? note : "x", row, line_end);
      expected += fmt::format("{}A buy {} 5", row == 1 ? "" : "; ", row);
    }
    const Schema schema = make_schema(R"("note": "keep")", fmt::format(R"("comment_prefix": "{}")", prefix));
    EXPECT_EQ(describe_events(text, schema), expected) << text;
  }
}

}  // namespace
}  // namespace rankscan::replay::test
