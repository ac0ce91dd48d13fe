#include "replay/schema/schema_file.hpp"

#include <set>

#include "base/field_codec.hpp"
#include "replay/csv/schema_draft.hpp"
#include "unit/replay/csv/parsed_rows.hpp"

namespace rankscan::replay::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

std::string draft_text(const std::string& text) {
  return draft_schema(std::vector<InputFile>{{make_temporary_file(text).get_descriptor_path()}}, {});
}

std::string replace_text(std::string text, const std::string& part, const std::string& replacement) {
  return text.replace(text.find(part), part.size(), replacement);
}

TEST(SchemaFileTest, SchemasThatDifferHaveDifferentEncodings) {
  std::set<std::vector<std::byte>> encodings;
  for (const char* const text :
       {"{}", R"({"single_owner": true})", R"({"trailer": {"first_field": "T"}})", R"({"columns": {"a": "side"}})",
        R"({"columns": {"a": {"role": "side", "codes": {"1": "buy"}}}})",
        R"({"columns": {"a": {"role": "side", "codes": {"1": "sell"}}}})"}) {
    EXPECT_TRUE(encodings.insert(encode_fields(parse_schema(text))).second) << text;
    EXPECT_TRUE(encodings.contains(encode_fields(parse_schema(text))));
  }
}

TEST(SchemaFileTest, AMistakeIsRefusedWithItsKey) {
  for (const auto& [text, message] : std::vector<std::array<std::string, 2>>{
           {"{", "invalid JSON"},
           {"[]", "expected an object"},
           {std::string(100'000, '['), "nested"},
           {R"({"column": {}})", R"("column": unknown key; the keys here are allow_missing_line_end, columns,)"},
           {R"({"columns": {"a": "key", "a": "keep"}})", R"(the key "a" is repeated)"},
           {R"({"columns": {"a": "undecided"}})", R"("columns": "a": "role": replace "undecided" by one of account,)"},
           {R"({"columns": {"a": {"values": []}}})", "has no role"},
           {R"({"columns": {"a": ["price", "quantity"]}})", "roles that exclude each other"},
           {R"({"columns": {"a": ["price", "ignore"]}})", "both ignored and used"},
           {R"({"columns": {"a": "price", "b": "price"}})", "several columns have the role price"},
           {R"({"columns": {"a": "charge"}})", "none has the role amount"},
           {R"({"columns": {"a": {"role": "ignore", "codes": {"X": "cancel"}}}})", "neither the role side nor action"},
           {R"({"columns": {"a": {"role": "side", "codes": {"X": ["buy", "sell"]}}}})", "at most one side"},
           {R"({"columns": {"a": {"role": "side", "codes": {"X": "undecided"}}}})", R"("codes": "X": replace)"},
           {R"({"columns": {"a": {"role": "time", "format": "%H"}}})", "has a format"},
           {R"({"columns": {"a": {"role": "price", "sign": "cash"}}})", "has a sign"},
           {R"({"multiplier": 0})", "not positive"},
           {R"({"delimiter": "\""})", "one ASCII character"},
           {R"({"header_line": -1})", "non-negative integer"},
           {R"({"trailer": {}})", "first_field"}}) {
    EXPECT_THAT([&text = text] { std::ignore = parse_schema(text); },
                testing::ThrowsMessage<InputError>(HasSubstr(message)))
        << text.substr(0, 100);
  }
}

TEST(SchemaFileTest, DeclaresAnyDelimiter) {
  EXPECT_EQ(describe_events("symbol~side~qty~px\nA,B~buy~1~2\n", make_schema("", R"("delimiter": "~")")),
            "A,B buy 1 2");
}

TEST(SchemaDraftTest, ListsTheValuesOfAllRowsAndMustBeCompleted) {
  std::string text = "RptID,TransTyp,Sym,Side,LastQty,LastPx\n";
  for (int row = 0; row < 30'000; ++row) text += fmt::format("R{},0,ACME,BUY,100,10\n", row);
  text += "R7,1,ACME,SS,100,10\n";
  const std::string draft = draft_text(text);
  EXPECT_THAT(draft, AllOf(HasSubstr(R"("RptID": "undecided",  // "R)"), HasSubstr(R"("Sym": "symbol",)"),
                           HasSubstr(R"("TransTyp": {"role": "undecided", "values": ["0", "1"]})"),
                           HasSubstr(R"("Side": {"role": "side", "codes": {"BUY": "buy", "SS": "undecided"}})")));
  EXPECT_THROW(std::ignore = parse_schema(draft), InputError);
  const Schema schema =
      parse_schema(replace_text(replace_text(replace_text(draft, R"("RptID": "undecided")", R"("RptID": "keep")"),
                                             R"("role": "undecided")", R"("role": "ignore")"),
                                R"("SS": "undecided")", R"("SS": "sell")"));
  EXPECT_EQ(parse_rows(text, schema).size(), 30'001U);
  expect_error(text + "R8,2,ACME,BUY,1,1\n", R"("2" in column "TransTyp" is not among the values)", schema);
}

TEST(SchemaDraftTest, ThatOfDocumentedColumnsIsComplete) {
  const std::string text = "Title\ntrade id;Ticker;B/S;Qty;Px;status;\n1;A;S;1;2,5;Trade;\n1;A;S;1;2,5;Trade Cancel;\n";
  EXPECT_EQ(parse_rows(text, parse_schema(draft_text(text))), parse_rows(text));
}

TEST(SchemaDraftTest, DescribesAFileWithoutKnownNames) {
  EXPECT_THAT(draft_text("Depot 7\nTitel;Stück;Kurs\nA;1;2\nEND;1\n"),
              AllOf(HasSubstr(R"("Stück": {"role": "undecided", "values": ["1"]})"), HasSubstr("\"trailer\""),
                    Not(HasSubstr("header_line"))));
  EXPECT_THAT(draft_text("A,1,2\nB,\xFF,2\n"), AllOf(HasSubstr(R"("header_line": 0)"), HasSubstr(R"("3": {)")));
}

}  // namespace
}  // namespace rankscan::replay::test
