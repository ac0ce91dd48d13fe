// A filter that omits an amendment must omit its trade too.
#include <fmt/format.h>

#include <random>

#include "base/field_codec.hpp"
#include "replay/reconciliation/key_join.hpp"
#include "unit/replay/reconciliation/night_replay.hpp"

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

// Every host gets the summary of each task.
TEST(FilteredAmendment, TheSummaryOfAJoinDoesNotGrowWithTheOmittedCorrections) {
  constexpr std::uint64_t kCorrectionCount = 1000;
  const InputLayout layout{make_filtered_schema({"account", "A"}, true), {}};
  ExternalSorter<KeyUse> uses(layout.limits);
  for (std::uint64_t index = 0; index < kCorrectionCount; ++index) {
    Row row{.index = index, .action = RowAction::kCancel};
    row.amendment = {.referenced_key = std::to_string(index), .has_book = false, .is_omitted = true};
    add_key_uses(layout, std::move(row), [&](const KeyUse& use) { uses.add_record(KeyUse(use)); });
  }
  uses.finish_input();
  std::uint64_t check_count = 0;
  const JoinOutput output{{}, {}, {}, [&](const OmittedKeyCheck& /*check*/) { ++check_count; }};
  EXPECT_EQ(encode_fields(resolve_keys(layout, uses, output)).size(), encode_fields(JoinSummary()).size());
  EXPECT_EQ(check_count, kCorrectionCount);
}

TEST(FilteredAmendment, ManyPartitionsFindTheFirstOmittedCorrectionWithoutATrade) {
  constexpr int kTradeCount = 300;
  const ReconciliationLimits limits{
      .thread_count = 2, .chunk_bytes = 1000, .block_row_count = 100, .partition_bytes = 4000};
  // With a reversal, stages join the keys. Otherwise each block does.
  for (const bool has_reversal : {false, true}) {
    std::string text = "id,action,account,symbol,side,quantity,price\n";
    text += has_reversal ? "1,R,A,X,buy,1,5\n" : "1,N,A,X,buy,1,5\n";
    for (int key = 2; key < kTradeCount + 2; ++key) text += fmt::format("{0},N,B,X,buy,1,5\n{0},C,B,X,buy,2,5\n", key);
    Schema schema = make_amendment_schema();
    schema.filters = {{"account", "A"}};
    EXPECT_EQ(convert_files({text}, schema, limits).batch.events.size(), 1);
    for (int key = 1000; key < 1020; ++key) text += fmt::format("{},C,B,X,buy,2,5\n", key);
    EXPECT_THAT([&] { convert_files({text}, schema, limits); },
                is_refused_with("line 603: the correction refers to the key .1000., but no trade of the omitted"));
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

TEST(FilteredAmendment, AnExcludedCorrectionNeedsTheValuesOfAKeptOne) {
  for (const bool declares_key : {false, true}) {
    Schema schema = make_filtered_schema({"channel", "copy", true}, declares_key);
    schema.declare_column("channel", Role::kIgnore);
    const std::string text = "channel," + kHeader + "main,E1,,F,A,X,buy,100,5\nmain,E1,,G,A,X,buy,100,6\n";
    for (const char* rows : {"copy,E1,,G,A,X,buy,10,6\n", "copy,E1,,G,A,X,buy,many,6\n"}) {
      expect_refusal({text + rows}, "line 4: a filter omits this correction", schema);
    }
    expect_refusal({text + "main,E1,,G,A,X,buy,100,7\ncopy,E1,,G,A,X,buy,100,6\n"},
                   "line 5: a filter omits this correction", schema);
    EXPECT_THAT(convert_events({text + "copy,E1,,G,A,X,buy,100.0,6.00\nmain,E1,,G,A,X,buy,100,7\n"}, schema),
                testing::ElementsAre(make_whole_trade(100, 7)));
  }
}

TEST(FilteredAmendment, AnUndeclaredKeyMayRecurInAnOmittedBook) {
  const Schema schema = make_filtered_schema({"account", "A"}, false);
  for (const char* row : {"E1,,H,B,X,buy,3,5\n", "E1,,G,B,X,buy,3,6\n"}) {
    EXPECT_EQ(convert_events({kTrades + "E1,,F,B,X,buy,3,5\n" + row}, schema).size(), 2);
    for (const char* other_trade : {"E1,,F,B,X,sell,3,5\n", "E1,,F,C,X,buy,3,5\n"}) {
      expect_refusal({kTrades + other_trade + row}, "line 5: a filter omits this", schema);
    }
  }
}

TEST(FilteredAmendment, AnOmittedAmendmentIsNoRowWithoutATime) {
  Schema schema = make_amendment_schema();
  schema.filters = {{"symbol", "B", true}};
  const std::string header = "time,id,action,symbol,side,quantity,price\n";
  const std::string omitted_rows = "2031-03-12 11:00,3,N,B,buy,1,1\n2031-03-12 11:01,3,X,B,buy,1,1\n";
  const std::string opening = replay_night("", {header + "2031-03-11 10:00,1,N,A,buy,100,50\n"}, schema);
  const std::string text = header +
                           "2031-03-12 10:00,2,N,A,buy,5,50\n2031-03-12 10:01,2,R,A,buy,5,50\n"
                           "2031-03-12 10:02,4,N,C,buy,5,50\n";
  EXPECT_EQ(replay_night(opening, {text + omitted_rows}, schema), replay_night(opening, {text}, schema));
  const std::string later_text = header + "2031-03-12 15:00,7,N,A,buy,1,50\n";
  EXPECT_EQ(convert_events({store_files({text + omitted_rows}, schema), later_text}, make_amendment_schema()).size(),
            2);
}

// Keys count for each book, the rows are divided into files at random, and a second channel repeats some of them or
// adds a correction of its own.
TEST(FilteredAmendment, AFilteredFeedHasTheEventsOfItsSelectedRows) {
  for (unsigned seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    const std::string header = "time,channel," + kHeader;
    std::vector<std::string> texts{header};
    std::string selected_text = header;
    bool hides_correction = false;
    int row_count = 0;
    for (int key = 1; key <= 4; ++key) {
      for (const std::string_view book : {"A,X", "A,Y", "B,X", "C,X"}) {
        const std::string_view side = random() % 2 == 0 ? "buy" : "sell";
        const auto add_row = [&](std::string_view channel, char action, int price) {
          if (random() % 4 == 0 && texts.size() < 20) texts.push_back(header);
          const std::string row = fmt::format("2031-03-14 10:{:02}:{:02},{},E{},,{},{},{},{},{}\n", row_count / 60,
                                              row_count % 60, channel, key, action, book, side, key, price);
          ++row_count;
          texts.back() += row;
          if (book == "A,X" && channel == "main") selected_text += row;
        };
        const auto add_rows = [&](char action, int price) {
          add_row("main", action, price);
          if (random() % 3 == 0) add_row("copy", action, price);
        };
        add_rows('F', 5);
        const char action = "GHGF"[random() % 4];
        if (action != 'F') add_rows(action, action == 'G' ? 6 : 5);
        if (action == 'G' && random() % 4 == 0) {
          add_row("copy", 'G', 7);
          hides_correction |= book == "A,X";
        }
      }
    }
    SCOPED_TRACE(fmt::format("{}", fmt::join(texts, "")));
    Schema schema;
    schema.declare_column("channel", Role::kIgnore);
    const std::vector<Event> expected_events = convert_events({selected_text}, schema);
    schema.filters = {{"account", "A"}, {"symbol", "Y", true}, {"channel", "copy", true}};
    const auto list_events = [&] {
      return convert_files(texts, schema, {.thread_count = 1, .block_row_count = seed % 3 * 3}).batch.events;
    };
    if (hides_correction) {
      EXPECT_THAT(list_events, is_refused_with("a filter omits this correction"));
    } else {
      EXPECT_EQ(list_events(), expected_events);
    }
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
