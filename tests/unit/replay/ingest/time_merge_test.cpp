#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "replay/reconciliation/opening_check.hpp"
#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

const std::string kHeader = "time,symbol,side,quantity,price\n";

Schema with_merge(Schema schema = {}) {
  schema.merges_by_time = true;
  return schema;
}

TEST(TimeMerge, AgreesWithAStableSortUnderAnyDivision) {
  struct Trade {
    unsigned second = 0;
    std::int64_t quantity = 0;
    std::string key;
    SourceRow source;
  };
  for (unsigned seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::vector<Trade> expected;
    std::vector<std::string> texts;
    for (std::uint32_t file = 0, file_count = 1 + random() % 5; file < file_count; ++file) {
      std::string& text = texts.emplace_back("id,ref,action,sequence," + kHeader);
      const std::size_t first_trade = expected.size();
      unsigned second = random() % 20;
      for (std::uint64_t line = 2, end_line = 2 + random() % 150; line < end_line; ++line, second += random() % 4 / 3) {
        Trade row{
            second, static_cast<std::int64_t>(1 + random() % 9999), fmt::format("{}x{}", file, line), {file, line}};
        std::string reference_and_action = ",N";
        if (expected.size() > first_trade && random() % 5 == 0) {
          const auto trade =
              expected.end() - 1 - static_cast<std::ptrdiff_t>(random() % (expected.size() - first_trade));
          const bool corrects = random() % 2 == 0;
          reference_and_action = trade->key + (corrects ? ",C" : ",X");
          if (corrects) {
            *trade = {trade->second, row.quantity, trade->key, row.source};
          } else {
            row.quantity = trade->quantity;
            expected.erase(trade);
          }
        } else {
          expected.push_back(row);
        }
        // Each file has its own zone.
        text += fmt::format("{},{},{},2031-03-14T1{}:{:02}:{:02}+0{}:00,A,buy,{},1\n", row.key, reference_and_action,
                            line, file, second / 60, second % 60, file, row.quantity);
      }
    }
    std::ranges::stable_sort(expected, {}, &Trade::second);
    const ReconciliationLimits limits{.thread_count = 2, .chunk_bytes = 300, .block_row_count = seed % 3 * 20};
    const EventBatch batch = convert_files(texts, with_merge(make_amendment_schema()), limits).batch;
    ASSERT_EQ(batch.events.size(), expected.size());
    for (std::size_t index = 0; index < expected.size(); ++index) {
      ASSERT_EQ(batch.events[index], make_whole_trade(expected[index].quantity, 1)) << index;
      ASSERT_EQ(batch.annotations.keys[index], expected[index].key) << index;
      ASSERT_EQ(batch.annotations.source_rows[index], expected[index].source) << index;
    }
  }
}

TEST(TimeMerge, ASplitOfOneFileAppliesBetweenTheTradesOfAnother) {
  const std::vector texts{kHeader + "2031-03-14 10:00,A,buy,1,8\n2031-03-14 12:00,A,buy,3,4\n",
                          kHeader + "2031-03-14 11:00,A,split,2,\n"};
  expect_refusal(texts, "b: line 2: the time .* is earlier.*--merge-by time");
  EXPECT_THAT(convert_events(texts, with_merge()),
              testing::ElementsAre(make_whole_trade(1, 8), Event{2, 0, 0, EventKind::kSplit}, make_whole_trade(3, 4)));
}

TEST(TimeMerge, RefusesAnOrderThatIsOpen) {
  const std::string first = kHeader + "2031-03-14T10:00Z,A,buy,1,1\n";
  expect_refusal({first, "symbol,side,quantity,price\nB,buy,2,1\n"}, "b: line 2: the event has no time", with_merge());
  for (const std::string time : {"2031-03-14", "2031-03-14 09:00", "09:00"}) {
    expect_refusal({first, kHeader + time + ",B,buy,2,1\n"}, "b: line 2: --merge-by time cannot order.*a: line 2",
                   with_merge());
  }
  expect_refusal({kHeader + "03/04/2031 10:00,A,buy,1,1\n"}, "a: line 2: .*--date-order", with_merge());
  expect_refusal({first, kHeader + "2031-03-14T10:30Z,A,buy,3,1\n2031-03-14T09:00Z,A,buy,2,1\n"},
                 "b: line 3: the time .* is earlier", with_merge());
  EXPECT_THAT(
      [&] {
        convert_events({store_files({first}), first}, with_merge());
      },
      is_refused_with("already converted, so --merge-by time cannot apply"));
}

TEST(TimeMerge, NeverReordersTheEventsOfABookWithinAFile) {
  const Schema schema = with_merge(with_order(RowOrder::kFile));
  expect_refusal({kHeader + "2031-03-14 12:00,A,buy,1,8\n2031-03-14 11:00,A,split,2,\n"},
                 "line 3: the time .* is earlier.*--merge-by time needs the rows of each file in order", schema);
  EXPECT_THAT(
      convert_events({"sequence," + kHeader + "2,2031-03-14 11:00,A,buy,1,8\n1,2031-03-14 11:00,A,buy,2,8\n"}, schema),
      testing::ElementsAre(make_whole_trade(1, 8), make_whole_trade(2, 8)));
}

TEST(TimeMerge, TheChecksOfABookSeeTheMergedOrder) {
  const std::string header = "id,action,traded,currency," + kHeader;
  const std::string split = header + "S,N,,USD,2031-03-14 11:00,A,split,2,\n";
  const auto make_reversal = [&](const char* time, const char* currency) {
    return header + fmt::format("T,R,2031-03-13 10:00,{},2031-03-14 {},A,buy,5,2\n", currency, time);
  };
  const Schema schema = with_merge(make_amendment_schema());
  const std::vector<Event> events = convert_events({split, make_reversal("10:00", "USD")}, schema);
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[0], (Event{-5 * kQuantityScale, 2 * kPriceScale, 0, EventKind::kTrade, FeeKind::kRefunded}));
  expect_refusal({make_reversal("12:00", "USD"), split}, "a: line 2: the reversal .* follows a split", schema);
  expect_refusal({split, make_reversal("10:00", "JPY")}, "a: line 2: .* is in \"USD\", but earlier in \"JPY\"", schema);

  Schema amounts = with_merge();
  amounts.declare_column("paid", Role::kAmount);
  const InputMetadata metadata = convert_files({"paid," + kHeader + "6,2031-03-14 11:00,A,dividend,,2\n",
                                                "paid," + kHeader + "1,2031-03-14 10:00,A,buy,1,1\n"},
                                               amounts)
                                     .metadata;
  check_opening_books(std::vector<BookRow>{{"A", {2 * kQuantityScale}}}, metadata, {.row_order = RowOrder::kFile});
  EXPECT_THAT([&] { check_opening_books({}, metadata, {}); }, is_refused_with("a: line 2"));
}

}  // namespace
}  // namespace rankscan::replay::test
