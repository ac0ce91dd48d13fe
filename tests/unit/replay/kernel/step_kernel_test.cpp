#include "replay/kernel/step_kernel.hpp"

#include <gmock/gmock.h>

#include <random>
#include <stdexcept>

#include "replay/input/input_error.hpp"
#include "replay/kernel/trade_scales.hpp"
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

constexpr std::uint32_t kCellBookCount = 21;

// Its columns have widths and exponents on both sides of the limits of TradeScales.
std::vector<Event> draw_trades(std::mt19937_64& random) {
  const auto draw_column = [&] {
    const std::int64_t scale = get_power_of_ten(static_cast<unsigned>(random() % 12));
    const auto bound = std::max<std::int64_t>((INT64_MAX >> (4 + random() % 40)) / scale, 1);
    return [&random, scale, bound] { return std::uniform_int_distribution(-bound, bound)(random) * scale; };
  };
  const auto draw_quantity = draw_column();
  const auto draw_price = draw_column();
  const auto draw_fee = draw_column();
  const FeeKind fee_kind = random() % 4 == 0 ? FeeKind::kDeclared : FeeKind::kComputed;
  const std::uint32_t book_scale = random() % 4 == 0 ? 10 : 1;
  std::vector<Event> trades(1 + random() % (random() % 8 == 0 ? 300 : 40));
  for (Event& trade : trades) {
    trade = {.quantity = draw_quantity(),
             .price = draw_price(),
             .book = static_cast<std::uint32_t>(random() % kCellBookCount) / book_scale * book_scale,
             .fee_kind = fee_kind,
             .declared_fee = fee_kind == FeeKind::kDeclared ? draw_fee() : 0};
  }
  return trades;
}

TEST(StepKernel, PricesTheTradesOfACellExactlyAtAnyScale) {
  std::mt19937_64 random(5);
  StepKernel kernel({.event_count = 1'000'000, .book_count = kCellBookCount});
  int scaled_run_count = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<FeeRate> rates(trial % 2 == 0 ? 1 : kCellBookCount);
    for (FeeRate& rate : rates) rate.numerator = trial % 5 == 0 ? kFeeRateScale : random() % kFeeRateScale;
    std::vector<std::byte> cell;
    std::vector<AffineMap> expected(kCellBookCount);
    std::vector<Record> expected_records;
    for (int run = 0; run < 3; ++run) {
      const std::vector<Event> trades = draw_trades(random);
      append_event_run(trades, cell);
      for (const Event& trade : trades) {
        AffineState& state = expected[trade.book].translation;
        state[kPosition] += trade.quantity;
        state[kCash] -= Int128{trade.quantity} * trade.price;
        state[kFees] += compute_trade_fee(trade, rates[trade.book % rates.size()], {});
        expected_records.push_back({.event_index = 7 + expected_records.size(), .book = trade.book, .state = state});
      }
    }
    expected[kRecordCounter].counter = std::ssize(expected_records);
    const EventRange range{7, 7 + expected_records.size()};
    kernel.get_source().select_cell(cell, range);
    const PackedTrades* const first_run = kernel.get_source().view_trades(range);
    scaled_run_count += first_run != nullptr && find_trade_scales(*first_run) ? 1 : 0;
    std::vector<AffineMap> maps(kCellBookCount);
    kernel.fold_events(range, rates, maps);
    ASSERT_TRUE(maps == expected) << trial;
    std::vector<AffineMap> state(kCellBookCount);
    std::vector<Record> records;
    ASSERT_EQ(kernel.replay_events(range, rates, state, &records), hash_records(expected_records, 0)) << trial;
    ASSERT_TRUE(state == expected && records == expected_records) << trial;
  }
  EXPECT_GT(scaled_run_count, 500);
  EXPECT_LT(scaled_run_count, 1500);
}

TEST(StepKernel, RefusesATradeOfACellThatOverflowsOrHasNoBook) {
  StepKernel kernel({.event_count = 10, .book_count = 2});
  std::vector<AffineMap> maps(2);
  const auto fold_trade = [&](std::uint32_t book) {
    std::vector<std::byte> cell;
    append_event_run(std::vector<Event>{{kQuantityScale, kPriceScale, 0}, {kQuantityScale, kPriceScale, book}}, cell);
    kernel.get_source().select_cell(cell, {4, 6});
    kernel.fold_events({4, 6}, std::vector<FeeRate>(1), maps);
  };
  EXPECT_THROW(fold_trade(2), InputError);
  maps[1].translation[kPosition] = std::numeric_limits<Int128>::max();
  EXPECT_THAT([&] { fold_trade(1); }, ThrowsMessage<std::overflow_error>(HasSubstr("at event 5 of book BOOK-1")));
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
