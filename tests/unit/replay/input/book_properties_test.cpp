// A book has one currency and one owner, whichever column, notation or file states them.
#include <fmt/format.h>

#include "harness/subprocess.hpp"
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

std::string make_file(const char* column, const char* value, const char* price) {
  return fmt::format("symbol,side,quantity,price,{}\nA,buy,100,{},{}\n", column, price, value);
}

TEST(BookPropertiesTest, AreComparedAcrossColumnsAndConvertedFiles) {
  for (const auto& [first, second, message] : std::vector<std::array<std::string, 3>>{
           {make_file("Currency", "USD", "1"), make_file("Ccy", "JPY", "2"), "one currency"},
           {make_file("currency", "GBP", "1"), make_file("currency", "GBp", "2"), "one currency"},
           {make_file("Quote currency", "USD", "1"), make_file("Note", "", "JPY 2"), "one currency"},
           {make_file("Note", "", "$1"), make_file("Currency", "EUR", "2"), "one currency"},
           {make_file("Account ID", "A1", "1"), make_file("account_id", "B2", "2"), "another account"},
           {make_file("Acct", "A1", "1"), make_file("Portfolio", "B2", "2"), "another account"}}) {
    expect_sequence_error({first, second}, message);
    expect_sequence_error({convert_to_binary(first), convert_to_binary(second)}, message);
    expect_sequence_error({convert_to_binary(first, {.row_order = RowOrder::kReverse}), second}, message);
  }
}

TEST(BookPropertiesTest, AColumnOfCurrencyCodesIsCheckedWhateverItsName) {
  expect_error(make_file("Währung", "EUR", "1") + "A,sell,100,2,USD\n", "one currency");
}

TEST(BookPropertiesTest, SurviveAConversionToShards) {
  const test::TemporaryDirectory shards;
  convert_to_shards({{make_temporary_file(make_file("Currency", "USD", "1")).get_descriptor_path()}}, {2},
                    shards.get_path());
  const File file = make_temporary_file(make_file("Currency", "JPY", "2"));
  const TradeInput input{{shards.get_path(), file.get_descriptor_path()}};
  EXPECT_THAT([&] { return PreparedTradeFile(input); }, throws_input_error("one currency"));
}

TEST(BookPropertiesTest, MayHaveSeveralNotations) {
  for (const auto& [first, second] :
       std::vector<std::array<std::string, 2>>{{make_file("Currency", "usd", "1"), make_file("Note", "", "$2")},
                                               {make_file("Note", "", "€1"), make_file("Ccy", "EUR", "2")},
                                               {make_file("Currency", "GBp", "1"), make_file("Currency", "GBX", "2")},
                                               {make_file("Account ID", "a1", "1"), make_file("Acct", "A1", "2")}}) {
    EXPECT_NO_THROW(convert_texts({convert_to_binary(first), second})) << second;
  }
}

TEST(BookPropertiesTest, UpperCaseIsNotIgnoredForAStoredInput) {
  const File file = make_temporary_file(
      convert_to_binary("symbol,side,quantity,price\na,buy,1,1\nA,split,2,\n", {.symbol_case = SymbolCase::kDistinct}));
  const TradeInput input{{file.get_descriptor_path()}, {.symbol_case = SymbolCase::kUpper}};
  EXPECT_THAT([&] { return PreparedTradeFile(input); }, throws_input_error("rankscan convert --symbol-case upper"));
  EXPECT_THAT(convert_texts({read_contents(file)}, input.csv).book_names, testing::ElementsAre("A"));
}

}  // namespace
}  // namespace rankscan::replay
