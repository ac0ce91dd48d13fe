#include "replay/kernel/step_kernel.hpp"

#include <gmock/gmock.h>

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
  const std::vector<FeeRate> fee_rates(config.book_count, config.fee_rate);
  while (state.step < partition.step_count) {
    std::vector<AffineMap> prefix;
    load_initial_value(state, prefix);
    for (std::uint64_t rank = 0; rank < partition.rank_count; ++rank) {
      const EventRange range = partition.get_range(state.step, rank);
      std::vector<AffineMap> maps(prefix.size());
      kernel.fold_events(range, fee_rates, maps);
      std::vector<AffineMap> next(prefix.size());
      compose_maps(prefix, maps, next);
      state.digest += kernel.replay_events(range, fee_rates, prefix, &records);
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
  const auto fold_range = [&](EventRange range) {
    AffineMap map;
    kernel.fold_events(range, std::vector<FeeRate>(1), {&map, 1});
    return map;
  };
  const AffineMap first = fold_range({0, 1000});
  const AffineMap second = fold_range({1000, 2000});
  EXPECT_EQ(compose_maps(first, second), fold_range({0, 2000}));
  EXPECT_NE(compose_maps(first, second), compose_maps(second, first));
}

TEST(StepKernel, OverflowNamesTheEventAndTheBook) {
  StepKernel kernel({.event_count = 1000, .book_count = 1});
  std::vector<AffineMap> prefix;
  load_initial_value({.books = {{Int128{1} << 120U, 0, 0}}}, prefix);
  EXPECT_THAT(
      [&] {
        kernel.replay_events({0, 1000}, std::vector<FeeRate>(1), prefix, nullptr);
      },
      ThrowsMessage<std::overflow_error>(testing::AllOf(HasSubstr("at event"), HasSubstr("BOOK-0"))));
}

}  // namespace
}  // namespace rankscan::replay
