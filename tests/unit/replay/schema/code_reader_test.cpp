#include "replay/schema/code_reader.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <array>

#include "replay/input/event.hpp"
#include "replay/schema/value_comparison.hpp"

namespace rankscan::replay {
namespace {

TEST(CodeReader, ItComparesTheAccountOfEachBookWithTheFiltersOnce) {
  Schema schema;
  schema.filters = {{"account", "A7"}};
  const std::vector<std::string> names{"account"};
  const ColumnBinding binding = bind_columns(names, schema);
  CodeReader reader(binding, schema);
  for (std::size_t row = 0; row < 2 * kMaxBookCount; ++row) {
    const std::size_t account = row % kMaxBookCount;
    const std::string name = fmt::format("A{}", account);
    RowMeaning meaning;
    reader.read_meaning(std::array<std::string_view, 1>{name}, meaning);
    ASSERT_EQ(meaning.action, account == 7 ? RowAction::kBook : RowAction::kSkip);
  }
  EXPECT_EQ(reader.get_lookup_count(), kMaxBookCount);
}

TEST(CompareField, PlainCodesDifferUnlessOneIsASpellingOfTheOther) {
  Schema schema;
  schema.filters = {{"account", "A7"}};
  const std::vector<std::string> names{"account"};
  const BoundColumn column = bind_columns(names, schema).columns.at(0);
  using Pairs = std::vector<std::array<std::string_view, 2>>;
  for (const auto& [field, value] : Pairs{
           {"0012", "12"}, {"007a", "7A"}, {"1E5", "100000"}, {"0E5", "0"}, {"1234567890123450", "1234567890123451"}}) {
    EXPECT_EQ(compare_field(field, value, column, schema), ValueRelation::kSimilar) << field;
  }
  for (const auto& [field, value] : Pairs{{"0012", "120"}, {"ACC-1", "ACC-01"}, {"7A", "7B"}, {"E5", "100000"}}) {
    EXPECT_EQ(compare_field(field, value, column, schema), ValueRelation::kDifferent) << field;
  }
}

TEST(CodeSet, ItFindsWhatAComparisonWithEachCodeFinds) {
  const std::vector<std::string> texts{"",       "a",      "A",       "ab",           "AB",    "ä",     "Ä", "Müller",
                                       "MÜLLER", "Straße", "STRASSE", "Mu\u0308ller", "x\xFC", "X\xFC", "b"};
  for (const std::string& code : texts) {
    const CodeSet codes({&code, 1});
    for (const std::string& value : texts) EXPECT_EQ(codes.has_code(value), is_same_code(value, code)) << value << code;
  }
}

}  // namespace
}  // namespace rankscan::replay
