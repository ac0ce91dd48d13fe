// A filter that omits an amendment must omit its trade too.
#include <fmt/format.h>

#include <random>

#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

const std::string kHeader = "exec id,exec ref id,exec type,account,symbol,side,quantity,price\n";
const std::string kTrades = kHeader + "E1,,F,A,X,buy,100,5\nE2,,F,A,X,buy,7,5\n";

Schema make_filtered_schema(RowFilter filter, bool declares_key) {
  Schema schema{.filters = {std::move(filter)}};
  if (declares_key) schema.declare_column("exec id", Role::kKey);
  return schema;
}

TEST(FilteredAmendment, ACorrectionIntoAnOmittedBookNeedsADeclaredKey) {
  for (const RowFilter& filter : {RowFilter{"account", "A"}, RowFilter{"account", "B", true}}) {
    for (const char* row : {"E3,E1,G,B,X,buy,100,5\n", "E1,,G,B,X,buy,100,5\n", "E3,E1,G,B,X,sell,100,5\n"}) {
      expect_refusal({kTrades + row}, "line 4: .*correction.*declare the key", make_filtered_schema(filter, false));
      EXPECT_THAT(convert_events({kTrades + row}, make_filtered_schema(filter, true)),
                  testing::ElementsAre(make_whole_trade(7, 5)));
    }
  }
}

TEST(FilteredAmendment, ACancellationOfAKeptTradeIsNotOmitted) {
  for (const bool declares_key : {false, true}) {
    expect_refusal({kTrades, kHeader + "E3,E1,H,B,X,buy,100,5\n"}, "line 2: a filter omits this cancellation",
                   make_filtered_schema({"account", "A"}, declares_key));
    expect_refusal({kTrades + "E3,E1,H,,,,,\n"}, "line 4: a filter omits this cancellation",
                   make_filtered_schema({"symbol", "", true}, declares_key));
  }
  EXPECT_EQ(convert_events({kTrades + "E1,,G,B,X,buy,100,5\nE1,,H,B,X,buy,100,5\n"},
                           make_filtered_schema({"account", "A"}, true))
                .size(),
            1);
}

TEST(FilteredAmendment, TheOtherSideOfATradeMayBeAmended) {
  for (const char* rows :
       {"E1,,F,B,X,sell,100,5\nE1,,H,B,X,sell,100,5\n", "E1,,F,B,X,sell,100,5\nE1,,G,B,X,sell,100,6\n"}) {
    EXPECT_EQ(convert_events({kTrades + rows}, make_filtered_schema({"account", "A"}, false)).size(), 2);
  }
}

TEST(FilteredAmendment, AnExcludedAmendmentMustRepeatAKeptOne) {
  Schema schema = make_filtered_schema({"channel", "copy", true}, true);
  schema.declare_column("channel", Role::kIgnore);
  const std::string trade = "channel," + kHeader + "main,E1,,F,A,X,buy,100,5\n";
  for (const std::string row : {",E1,,G,A,X,buy,100,6\n", ",E1,,H,A,X,buy,100,5\n"}) {
    expect_refusal({fmt::format("{}copy{}", trade, row)}, "line 3: a filter omits this", schema);
    EXPECT_EQ(convert_events({fmt::format("{0}copy{1}main{1}", trade, row)}, schema),
              convert_events({fmt::format("{}main{}", trade, row)}, schema));
  }
}

// Any amendment may state another account than its trade has. The replays of all accounts then show that together.
TEST(FilteredAmendment, TheReplaysOfAllAccountsAgreeWithTheWhole) {
  unsigned refused_count = 0;
  for (unsigned seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    const bool declares_key = seed % 2 == 0;
    std::string text = kHeader;
    std::string amendments;
    bool has_moved_trade = false;
    for (int key = 1; key <= 8; ++key) {
      const bool is_first_account = random() % 2 == 0;
      const bool moves_trade = random() % 5 == 0;
      const std::string_view side = random() % 2 == 0 ? "buy" : "sell";
      text += fmt::format("E{0},,F,{1},X,{2},{0},5\n", key, is_first_account ? "A" : "B", side);
      if (const char action = "GHFF"[random() % 4]; action != 'F') {
        has_moved_trade |= moves_trade;
        amendments += fmt::format("C{0},E{0},{1},{2},X,{3},{0},{4}\n", key, action,
                                  is_first_account != moves_trade ? "A" : "B", side, action == 'G' ? 6 : 5);
      }
    }
    SCOPED_TRACE(text + amendments);
    const auto list_events = [&](std::vector<RowFilter> filters) -> std::optional<std::vector<std::int64_t>> {
      Schema schema = make_filtered_schema({}, declares_key);
      schema.filters = std::move(filters);
      try {
        const ConvertedFiles files =
            convert_files({text + amendments}, schema, {.thread_count = 1, .block_row_count = seed % 3 * 3});
        std::vector<std::int64_t> values;
        for (const Event& event : files.batch.events) {
          if (files.metadata.book_names[event.book].starts_with('A'))
            values.insert(values.end(), {event.quantity, event.price});
        }
        return values;
      } catch (const InputError&) {
        return std::nullopt;
      }
    };
    const auto whole = list_events({});
    const auto filtered = list_events({seed % 4 < 2 ? RowFilter{"account", "a"} : RowFilter{"account", "b", true}});
    ASSERT_TRUE(has_moved_trade || filtered);
    ASSERT_TRUE(!filtered || filtered == whole);
    refused_count += filtered ? 0 : 1;
  }
  EXPECT_GT(refused_count, 10U);
}

}  // namespace
}  // namespace rankscan::replay::test
