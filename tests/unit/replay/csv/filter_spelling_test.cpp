// Filters compare the values that the books see.
#include <array>
#include <random>

#include "unit/replay/csv/parsed_rows.hpp"

namespace rankscan::replay::test {
namespace {

using Pairs = std::vector<std::array<std::string, 2>>;

// Returns "equal", "different" or "refused". Both kinds of filter must agree.
std::string compare_with_filter(const std::string& column, const std::string& field, const std::string& value,
                                const Schema& schema = {}) {
  const std::string text = fmt::format("{},{}\"{}\",A,buy,1,1\n", column, kEventHeader, field);
  const ParsedFiles included = parse_text(text, add_filters({{column, value}}, schema));
  const ParsedFiles excluded = parse_text(text, add_filters({{column, value, true}}, schema));
  if (included.error.find("another spelling") != std::string::npos && excluded.error == included.error)
    return "refused";
  if (!included.error.empty() || included.rows.size() + excluded.rows.size() != 1)
    return included.error + excluded.error;
  return included.rows.empty() ? "different" : "equal";
}

void expect_relation(const std::string& column, const Pairs& pairs, const std::string& expected,
                     const Schema& schema = {}) {
  for (const auto& [field, value] : pairs) {
    EXPECT_EQ(compare_with_filter(column, field, value, schema), expected) << field << " and " << value;
  }
}

TEST(FilterSpellingTest, CaseAndCompositionMakeNoDifferenceInAnyScript) {
  expect_relation("account",
                  {{"Mu\u0308ller", "Müller"},
                   {"Müller", "MÜLLER"},
                   {"Сбербанк", "СБЕРБАНК"},
                   {"Οδός", "ΟΔΌΣ"},
                   {"Straße", "STRASSE"},
                   {"\u1112\u1161\u11AB", "한"},
                   {"ԱՐԱՐԱՏ", "Արարատ"},
                   {"North", " north "}},
                  "equal");
  expect_relation("account", {{"Muller", "Müller"}, {"Möller", "Müller"}}, "different");
  expect_relation("account",
                  {{"Yıldız", "YILDIZ"},
                   {"İŞ", "iş"},
                   {"ＡＢＣ", "ABC"},
                   {"M\xFCller", "Müller"},
                   {"Müller", "M\xFCller"},
                   {"North\u00A0Fund", "North Fund"}},
                  "refused");
}

TEST(FilterSpellingTest, NamesThatBooksCannotTellApartAreRefused) {
  const Pairs pairs{{"Acme Corp", "Acme Corp."}, {"7A", "007A"}, {"'A1", "A1"}, {"A1", "=\"A1\""}, {"A 5.50", "A 5.5"}};
  expect_relation("account", pairs, "refused");
  expect_relation("account", pairs, "different", {.symbol_case = SymbolCase::kDistinct});
}

TEST(FilterSpellingTest, NumbersOfAnyLengthAreCompared) {
  const std::string digits = "1234567890123456789012345678901234567890123";
  expect_relation("account",
                  {{"12345678", "0012345678"},
                   {"123456789.0", "123456789"},
                   {"123456789,00", "123456789"},
                   {"'00" + digits, digits},
                   {"123,456,789", "123456789"},
                   {"123.456.789", "123456789"},
                   {"123 456 789", "123456789"},
                   {"12,34,56,789", "123456789"},
                   {"1.23456789E8", "123456789"},
                   {"1.23457E+11", "123456789012"},
                   {"1E+12", "999999999999"},
                   {"1234567890123450000", "1234567890123456789"},
                   {"1234567890123456768.0", "1234567890123456789"},
                   {"123456789", "123456789.0"}},
                  "refused");
  expect_relation("account",
                  {{digits + "4", digits + "5"},
                   {"1234567890", "123456789"},
                   {"1,5", "15"},
                   {"-123456789", "123456789"},
                   {"1234567890123456788", "1234567890123456789"},
                   {"12345E109", "12345E108"}},
                  "different");
}

TEST(FilterSpellingTest, CaseCountsWhereItDoesForTheBooks) {
  expect_relation("ccy", {{"GBP", "GBp"}, {"GBp", "gbp"}, {"USd", "USD"}, {"BWP", "BWp"}}, "different");
  expect_relation("ccy", {{"GBX", "GBp"}, {"GBP", "gbp"}, {"€", "EUR"}}, "equal");
  expect_relation("ccy", {{"$", "USD"}}, "refused");
  expect_relation("unit", {{"GBP", "GBp"}}, "refused", make_schema(R"("unit": "ignore")"));
  expect_relation("account", {{"bp", "BP"}}, "refused", {.symbol_case = SymbolCase::kDistinct});
  expect_relation("account", {{"Mu\u0308ller", "Müller"}}, "equal", {.symbol_case = SymbolCase::kDistinct});
  const Schema schema = make_schema(R"("side": {"role": "side", "codes": {"S": "buy", "s": "sell"}})");
  EXPECT_EQ(describe_events(kEventHeader + "A,S,1,1\nA,s,2,1\n", add_filters({{"side", "s", true}}, schema)),
            "A buy 1 1");
}

TEST(FilterSpellingTest, DatesAndNullsAreComparedByTheirMeaning) {
  expect_relation("date",
                  {{"14/03/2031", "2031-03-14"},
                   {"2031-03-14 00:00:00", "2031-03-14"},
                   {"04/03/2031", "2031-03-04"},
                   {"20310314", "2031-03-14"}},
                  "refused");
  expect_relation("date", {{"15/03/2031", "2031-03-14"}, {"04/03/2031", "03/04/2031"}, {"05/04/2031", "13/04/2031"}},
                  "different");
  expect_relation("expiry", {{"2031-03-14T00:00:00.000", "2031-03-14"}, {"14/03/2031", "2031-03-14"}}, "refused",
                  make_schema(R"("expiry": "keep")"));
  expect_relation("note", {{"NULL", ""}, {"-", ""}}, "equal", make_schema(R"("note": "ignore")"));
}

TEST(FilterSpellingTest, AFilterSelectsTheRowsOfItsBookOrIsRefused) {
  const std::vector<std::vector<std::string>> accounts{{"Müller", "Mu\u0308ller", "MÜLLER"},
                                                       {"Muller", "muller"},
                                                       {"Ωμέγα", "ΩΜΈΓΑ", "ωμε\u0301γα"},
                                                       {"00123456789012", "123456789012", "123456789012.0"},
                                                       {"1234567890120"},
                                                       {"Yıldız", "YILDIZ"}};
  unsigned accepted_count = 0;
  for (unsigned seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    const auto draw_spelling = [&](std::size_t account) {
      return accounts[account][random() % accounts[account].size()];
    };
    const std::size_t filtered_account = random() % accounts.size();
    const bool is_excluding = random() % 2 == 0;
    std::string text = "account," + kEventHeader;
    std::vector<std::int64_t> expected;
    for (std::int64_t row = 1; row <= 20; ++row) {
      const std::size_t account = random() % accounts.size();
      text += fmt::format("{},A,buy,{},1\n", draw_spelling(account), row);
      if ((account == filtered_account) != is_excluding) expected.push_back(row * kQuantityScale);
    }
    const ParsedFiles result =
        parse_text(text, add_filters({{"account", draw_spelling(filtered_account), is_excluding}}));
    std::vector<std::int64_t> quantities;
    quantities.reserve(result.rows.size());
    for (const ParsedRow& row : result.rows) quantities.push_back(row.event.quantity);
    EXPECT_TRUE(result.error.empty() ? quantities == expected : result.error.find("spelling") != std::string::npos)
        << seed << result.error;
    accepted_count += result.error.empty() ? 1 : 0;
  }
  EXPECT_GT(accepted_count, 30U);
}

}  // namespace
}  // namespace rankscan::replay::test
