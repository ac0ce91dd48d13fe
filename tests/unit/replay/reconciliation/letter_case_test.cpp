// Where letter case tells two books or currencies apart, and where it does not.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include <array>

#include "unit/replay/reconciliation/night_replay.hpp"

namespace rankscan::replay::test {
namespace {

TEST(MinorCurrencyUnit, IsNeverNettedWithItsCurrency) {
  const auto make_text = [](std::string_view first, std::string_view second) {
    return fmt::format("ccy,symbol,side,quantity,price\n{},A,buy,1,35\n{},A,sell,1,3500\n", first, second);
  };
  for (const auto& [major, minor] : std::vector<std::array<std::string, 2>>{{"ZAR", "ZAr"},
                                                                            {"USD", "USd"},
                                                                            {"eur", "EUr"},
                                                                            {"ILS", "ILs"},
                                                                            {"BWP", "BWp"},
                                                                            {"$", "AUd"},
                                                                            {"USDC", "USDc"},
                                                                            {"Gbp", "GBp"}}) {
    expect_refusal({make_text(major, minor)}, "line 3: .*currenc");
    expect_refusal(
        {store_files({make_text(minor, minor)}), fmt::format("ccy,symbol,side,quantity,price\n{},A,buy,7,35\n", major)},
        "currenc");
  }
  for (const auto& [first, second] :
       std::vector<std::array<std::string, 2>>{{"ZAc", "ZAr"}, {"GBx", "GBp"}, {"Usd", "USD"}, {"USDt", "USDT"}}) {
    EXPECT_EQ(convert_events({make_text(first, second)}).size(), 2);
  }
}

// Runs and converted files of earlier releases have these names.
TEST(SymbolCase, UpperKeepsTheNamesOfEarlierReleases) {
  const std::string text = "date,account,symbol,side,quantity,price\n2031-03-11,Müller,X,buy,1,5\n";
  EXPECT_THAT(convert_files({text}, {.symbol_case = SymbolCase::kUpper}).metadata.book_names,
              testing::ElementsAre("MüLLER\x1FX"));
  const File opening = make_temporary_file("account,symbol,position\nMüLLER,X,1\n");
  EXPECT_EQ(read_books_file(opening.get_descriptor_path(), {.symbol_case = SymbolCase::kUpper}).at(0).name,
            "MüLLER\x1FX");
}

// See journal/bugs/input/stated-facts-were-dropped.md.
TEST(KnownIssueSymbolCase, UpperMergesNamesOfAnyScript) {
  const std::string text = "account,symbol,side,quantity,price\nMüller,X,buy,1,5\nMÜLLER,X,buy,2,5\n";
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(convert_files({text}, {.symbol_case = SymbolCase::kUpper})),
                          "spell both alike");
}

TEST(SymbolCase, UpperRefusesNamesThatDifferInTheDotOfAnI) {
  for (const auto& [first, second] :
       std::vector<std::array<std::string, 2>>{{"Kır", "Kir"}, {"Kır", "KIR"}, {"İş", "iş"}}) {
    expect_refusal({fmt::format("symbol,side,quantity,price\n{},buy,1,5\n{},buy,2,5\n", first, second)},
                   "line 3: .*--symbol-case distinct", {.symbol_case = SymbolCase::kUpper});
  }
}

}  // namespace
}  // namespace rankscan::replay::test
