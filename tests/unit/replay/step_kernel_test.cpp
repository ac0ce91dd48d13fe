#include "replay/step_kernel.hpp"

#include <gmock/gmock.h>

#include <array>
#include <stdexcept>

#include "replay/sequential_replay.hpp"

namespace rankscan::replay {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Executes the ranks of each step one after another, with a running composition in place of the scan.
Snapshot replay_in_parts(const InputConfig& config, const Partition& partition, std::vector<Record>& records) {
  StepKernel kernel(config);
  Snapshot state{.books = std::vector<AffineState>(config.book_count)};
  while (state.step < partition.step_count) {
    std::vector<AffineMap> prefix;
    load_initial_value(state, prefix);
    for (std::uint64_t rank = 0; rank < partition.rank_count; ++rank) {
      const std::span<const AffineMap> maps = kernel.fold_events(partition.get_range(state.step, rank));
      const std::size_t offset = records.size();
      records.resize(offset + maps[kRecordCounter].counter);
      std::vector<AffineMap> next(prefix.size());
      compose_maps(prefix, maps, next);
      state.digest += kernel.replay_events(prefix, records.data() + offset);
      prefix = next;
    }
    store_total(prefix, state);
    ++state.step;
  }
  state.step = 0;
  return state;
}

TEST(StepKernel, EqualsTheSequentialReplayForAnyPartition) {
  for (const std::uint32_t book_count : {1U, 8U, 64U, 130U}) {
    const InputConfig config{.event_count = 30'000, .seed = 7, .book_count = book_count, .fee_rate = {12'345}};
    const Snapshot expected = replay_sequentially(config);
    for (const auto& [step_count, rank_count] : {std::pair(1U, 1U), {3U, 2U}, {50U, 7U}, {10U, 131U}, {9U, 4000U}}) {
      std::vector<Record> records;
      EXPECT_EQ(replay_in_parts(config, {config.event_count, step_count, rank_count, true}, records), expected)
          << book_count << " books, " << step_count << " steps, " << rank_count << " ranks";
      std::uint64_t digest = 0;
      for (std::size_t offset = 0; offset < records.size(); ++offset) {
        digest += hash_record(records[offset], offset);
      }
      EXPECT_EQ(digest, expected.digest);
    }
  }
}

TEST(StepKernel, FoldsMapsThatDoNotCommute) {
  StepKernel kernel({.event_count = 2000, .book_count = 1});
  const AffineMap first = kernel.fold_events({0, 1000})[0];
  const AffineMap second = kernel.fold_events({1000, 2000})[0];
  EXPECT_EQ(compose_maps(first, second), kernel.fold_events({0, 2000})[0]);
  EXPECT_NE(compose_maps(first, second), compose_maps(second, first));
}

TEST(StepKernel, OverflowNamesTheEventAndTheBook) {
  StepKernel kernel({.event_count = 1000, .book_count = 1});
  kernel.fold_events({0, 1000});
  std::vector<AffineMap> prefix;
  load_initial_value({.books = {{Int128{1} << 120U, 0, 0}}}, prefix);
  EXPECT_THAT([&] { kernel.replay_events(prefix, nullptr); },
              ThrowsMessage<std::overflow_error>(testing::AllOf(HasSubstr("at event"), HasSubstr("BOOK-0"))));
}

TEST(RecordHash, DependsOnTheOffsetAndOnEveryBit) {
  const Record record{1, 2, 3, 1, {4, -5, 6}};
  EXPECT_EQ(hash_record(record, 10), XXH3_64bits_withSeed(&record, sizeof(record), 10));
  EXPECT_NE(hash_record(record, 10), hash_record(record, 11));
  for (std::size_t bit = 0; bit < 8 * sizeof(Record); ++bit) {
    auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof(Record)>>(record);
    bytes[bit / 8] ^= static_cast<std::uint8_t>(1U << (bit % 8));
    EXPECT_NE(hash_record(std::bit_cast<Record>(bytes), 10), hash_record(record, 10)) << bit;
  }
}

TEST(EventGenerator, DrawsZipfBooksAndEveryKind) {
  constexpr std::uint64_t kEventCount = 1'000'000;
  constexpr double kHarmonicNumber = 761.0 / 280;
  const EventGenerator generator(1, 8);
  std::array<double, 8> book_counts{};
  std::array<int, static_cast<std::size_t>(kLastEventKind) + 1> kind_counts{};
  for (std::uint64_t index = 0; index < kEventCount; ++index) {
    const Event event = generator.get_event(index);
    ++book_counts.at(event.book);
    ++kind_counts.at(static_cast<std::size_t>(event.kind));
  }
  for (std::size_t book = 0; book < book_counts.size(); ++book) {
    EXPECT_NEAR(book_counts[book] / kEventCount, 1 / (kHarmonicNumber * static_cast<double>(book + 1)), 0.003);
  }
  EXPECT_THAT(kind_counts, testing::Each(testing::Gt(3000)));
  EXPECT_NE(generator.get_event(0), EventGenerator(2, 8).get_event(0));
}

TEST(Partition, CoversEachEventOnceInOrder) {
  for (const bool is_uneven : {false, true}) {
    for (const std::uint64_t event_count : {std::uint64_t{0}, std::uint64_t{5}, std::uint64_t{9973}, kMaxEventCount}) {
      for (const std::uint64_t rank_count : {1, 2, 3, 17, 3000}) {
        const Partition partition{event_count, 19, rank_count, is_uneven};
        std::uint64_t next_index = 0;
        for (std::uint64_t part = 0; part < partition.step_count * rank_count; ++part) {
          const EventRange range = partition.get_range(part / rank_count, part % rank_count);
          ASSERT_EQ(range.begin, next_index);
          ASSERT_GE(range.end, range.begin);
          next_index = range.end;
        }
        EXPECT_EQ(next_index, event_count);
      }
    }
  }
}

TEST(Partition, HasIdleAndBusyRanksIfUneven) {
  const Partition partition{1600, 1, 16, true};
  std::vector<std::uint64_t> lengths;
  for (std::uint64_t rank = 0; rank < 16; ++rank) {
    lengths.push_back(partition.get_range(0, rank).end - partition.get_range(0, rank).begin);
  }
  EXPECT_THAT(lengths, testing::Contains(0).Times(4));
  EXPECT_THAT(lengths, testing::Contains(400).Times(1));
}

TEST(SnapshotHistory, FindsTheLatestSnapshotUpToAStep) {
  SnapshotHistory history(1);
  history.set_checkpoint({.step = 3});
  for (std::uint64_t step = 10; step <= 200; step += 10) {
    history.add_recent({.step = step});
  }
  EXPECT_EQ(history.find_latest(1000).step, 200);
  EXPECT_EQ(history.find_latest(129).step, 120);
  EXPECT_EQ(history.find_latest(45).step, 3) << "steps 10 to 40 have been replaced";
  EXPECT_EQ(history.find_latest(2), (Snapshot{.books = {{}}}));
}

}  // namespace
}  // namespace rankscan::replay
