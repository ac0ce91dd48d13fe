#include "replay/reconciliation/history_scan.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <array>
#include <random>

#include "replay/input/input_error.hpp"
#include "replay/schema/time_text.hpp"

namespace rankscan::replay {
namespace {

// Resetting every book for every file would take minutes.
TEST(BookScanner, AMergeOfManyFilesAndBooksChecksEachFileAlone) {
  constexpr std::uint32_t kFileCount = 400'000;
  InputLayout layout;
  layout.schema.merges_by_time = true;
  for (std::size_t book = 0; book < kMaxBookCount; ++book) {
    static_cast<void>(layout.books.find_or_add_book(fmt::format("S{}", book)));
  }
  layout.files.resize(kFileCount);
  layout.blocks.resize(kFileCount + 1);
  for (std::uint32_t block = 0; block <= kFileCount; ++block) {
    layout.blocks[block].file_index = std::min(block, kFileCount - 1);
  }
  const std::set<std::size_t> accepted_blocks;
  BookScanner scanner(layout, {}, layout.blocks.size(), accepted_blocks);
  // Each block is earlier than the previous one. Only the last two are in one file.
  for (std::uint32_t block = 0; block <= kFileCount; ++block) {
    BookRange range{block, {std::min(block, kFileCount - 1) % 3, {}}};
    range.book.history.times.first = {.nanoseconds = kFileCount - block, .base = TimeBase::kUtc};
    range.book.history.times.last = range.book.history.times.first;
    scanner.append_range(range);
  }
  EXPECT_EQ(scanner.finish_scan().end_block, kFileCount);
}

// Merging each block's reversals into those of the book would move 2 * 10^11 elements.
TEST(BookScanner, ItSortsTheReversalsOfManyBlocksOnce) {
  constexpr std::uint32_t kBlockCount = 700'000;
  InputLayout layout;
  static_cast<void>(layout.books.find_or_add_book("A"));
  layout.files.resize(1);
  layout.blocks.resize(kBlockCount);
  const std::set<std::size_t> accepted_blocks;
  BookScanner scanner(layout, {}, kBlockCount, accepted_blocks);
  for (std::uint32_t block = 0; block < kBlockCount; ++block) {
    BookRange range{block, {}};
    range.book.history.amendments = {
        {.booked_reversals = {{kBlockCount - block, {0, block}}, {UINT64_MAX, {0, block}}}}};
    scanner.append_range(range);
  }
  const ScanResult result = scanner.finish_scan();
  const std::vector<BookedReversal>& reversals = result.books.at(0).history.amendments.at(0).booked_reversals;
  ASSERT_EQ(reversals.size(), kBlockCount + 1);
  EXPECT_TRUE(std::ranges::is_sorted(reversals, {}, &BookedReversal::id));
  EXPECT_EQ(reversals.back().source.line, 0);
}

TEST(FileChecker, EachOfManyFilesWithEqualEventsCostsAFewComparisons) {
  constexpr std::int64_t kFileCount = 2000;
  for (const bool has_keys : {false, true}) {
    InputLayout layout;
    layout.files.resize(kFileCount + 1);
    FileChecker checker(layout);
    const auto check_file = [&](std::int64_t second) {
      FileHistory history{.event_count = 2, .event_hash = 7, .has_keyless_event = !has_keys};
      history.row_times.span.add_time({.nanoseconds = second * kSecondNs, .base = TimeBase::kUtc});
      checker.check_next_file(history);
    };
    for (std::int64_t second = 0; second < kFileCount; ++second) check_file(second);
    EXPECT_LT(checker.get_comparison_count(), 10 * kFileCount);
    EXPECT_THROW(check_file(kFileCount / 2), InputError);
  }
}

TEST(TimeIndex, ItFindsWhatAComparisonWithEachTimeFinds) {
  std::mt19937_64 random(1);
  const auto draw_form = [&] {
    constexpr std::array kDates{"2031-03-0{0}", "0{0}/04/2031", "04/0{0}/2031", "2031-04-0{0}"};
    constexpr std::array kTimes{"", " {1:02}:{2:02}", " {1:02}:{2:02}:30", " {1:02}:{2:02}:30.5"};
    constexpr std::array kZones{"", "Z", "+09:00", "-05:00", " CET"};
    const std::string time = kTimes[random() % kTimes.size()];
    return kDates[random() % kDates.size()] + time + (time.empty() ? "" : kZones[random() % kZones.size()]);
  };
  const auto draw_time = [&](const std::string& form) {
    const std::array values{1 + random() % 7, random() % 24, random() % 2};
    return TimeParser({.date_layouts = kAllDateLayouts})
        .parse_fields({.time = fmt::format(fmt::runtime(form), values[0], values[1], values[2])})
        .value();
  };
  for (int round = 0; round < 3000; ++round) {
    const std::string form = draw_form();
    std::vector<EventTime> times(1 + random() % 12);
    TimeIndex index;
    for (EventTime& time : times) index.add_time(time = draw_time(form), 0);
    for (int query = 0; query < 20; ++query) {
      const EventTime time = draw_time(draw_form());
      std::uint64_t comparison_count = 0;
      ASSERT_EQ(index.find_same_time(time, comparison_count).has_value(),
                std::ranges::any_of(times, [&](const EventTime& earlier) { return may_be_same_time(earlier, time); }))
          << form << " and " << format_time(time);
    }
  }
}

}  // namespace
}  // namespace rankscan::replay
