#include "replay/kernel/event_block.hpp"

#include <gtest/gtest.h>

#include <random>

#include "replay/generator.hpp"
#include "replay/record.hpp"

namespace rankscan::replay {
namespace {

// Any magnitude and sign. Half of the values end in zeros, so that the fee of one unit is exact.
std::int64_t draw_value(std::mt19937_64& random) {
  auto value = static_cast<std::int64_t>(random() >> 1U);
  value >>= random() % 64;
  if (random() % 2 == 0) value -= value % 10'000;
  return random() % 2 == 0 ? value : -value;
}

TEST(EventBlock, PricesTradesOfEveryMagnitudeExactly) {
  std::mt19937_64 random(1);
  for (std::size_t trial = 0; trial < 20'000; ++trial) {
    std::vector<FeeRate> fee_rates(1 + trial % 13);
    for (FeeRate& rate : fee_rates) rate = {trial % 3 == 0 ? random() % kFeeRateScale : random() % 10'001 * 10'000};
    EventBlock block{.event_count = 1 + trial % EventBlock::kCapacity};
    for (std::size_t index = 0; index < block.event_count; ++index) {
      block.set_event(
          index, {draw_value(random), draw_value(random), static_cast<std::uint32_t>(random() % fee_rates.size())});
    }
    price_trades(fee_rates, block);
    for (std::size_t index = 0; index < block.event_count; ++index) {
      const Event event = block.get_event(index);
      ASSERT_TRUE(block.notionals[index] == Int128{event.quantity} * event.price &&
                  block.fees[index] == compute_fee(event.quantity, event.price, fee_rates[event.book]))
          << "quantity " << event.quantity << ", price " << event.price << ", rate " << fee_rates[event.book].numerator;
    }
  }
}

TEST(EventBlock, GeneratedBlockEqualsSingleEvents) {
  for (const std::uint32_t book_count : {1U, 3U, 8U, 9U, EventGenerator::kMaxBookCount}) {
    const EventGenerator generator(book_count, book_count);
    for (std::uint64_t trial = 0; trial < 1000; ++trial) {
      EventBlock block{.event_count = 1 + trial % EventBlock::kCapacity};
      const std::uint64_t first_index = trial * 0x1234'5678'9aU;
      generator.generate_block(first_index, block);
      for (std::size_t index = 0; index < block.event_count; ++index) {
        ASSERT_EQ(block.get_event(index), generator.get_event(first_index + index)) << book_count << " books";
      }
    }
  }
}

TEST(EventBlock, HashOfSeveralRecordsEqualsTheSumOfXxHashes) {
  std::mt19937_64 random(1);
  std::vector<Record> records;
  const std::uint64_t first_offset = random();
  std::uint64_t expected = 0;
  while (records.size() < 40) {
    EXPECT_EQ(hash_records(records, first_offset), expected) << records.size() << " records";
    std::array<std::uint64_t, 8> words{};
    for (std::uint64_t& word : words) word = random();
    expected += hash_object(words, first_offset + records.size());
    records.push_back(std::bit_cast<Record>(words));
  }
}

}  // namespace
}  // namespace rankscan::replay
