#include "replay/reconciliation/packed_batch.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

namespace rankscan::replay {
namespace {

// Each column gets its own range and stride, from a constant to all 64 bits.
RowBatch make_random_batch(std::mt19937_64& random) {
  const auto make_generator = [&] {
    const std::uint64_t mask =
        random() % 5 == 0 ? UINT64_MAX * (random() % 2) : UINT64_MAX >> random() % 64 << random() % 64;
    // A rare value lacks the decimal scale that the first rows suggest.
    const auto scale = static_cast<std::uint64_t>(std::pow(10, random() % 2 * (random() % 12)));
    return [&random, mask, scale, base = random()] {
      return static_cast<std::int64_t>(base + (random() & mask) * (random() % 100 == 0 ? 1 : scale));
    };
  };
  std::vector generators{make_generator()};
  while (generators.size() < 9) generators.push_back(make_generator());
  const std::size_t key_length = random() % 2 * (random() % 80);  // 0 for various lengths.
  RowBatch batch;
  batch.kept_columns.resize(1);
  for (std::size_t row_count = 1 + random() % 150; batch.get_row_count() < row_count;) {
    batch.events.push_back({generators[0](), generators[1](), static_cast<std::uint32_t>(generators[2]()),
                            static_cast<EventKind>(random() % 6), static_cast<FeeKind>(random() % 3), generators[3]()});
    batch.actions.push_back(static_cast<RowAction>(random() % 4));
    batch.line_offsets.push_back(static_cast<std::uint32_t>(generators[4]()));
    const std::int64_t form = generators[5]();
    batch.times.push_back({generators[6](), generators[7](), static_cast<TimeBase>(form & 3),
                           static_cast<std::uint8_t>(form >> 8), static_cast<std::int16_t>(form >> 16),
                           static_cast<std::uint16_t>(form >> 32)});
    batch.sequence_numbers.push_back(generators[8]());
    batch.currencies.push_back(std::bit_cast<Currency>(generators[8]()));
    std::string key(key_length != 0 ? key_length : random() % 3 * 100, static_cast<char>(random() % 3 * 100));
    if (!key.empty()) key[key.size() / 2] = static_cast<char>(random());
    batch.keys.push_back(key);
    batch.kept_columns[0].push_back(std::to_string(random()));
  }
  return batch;
}

TEST(PackedBatch, ReturnsEveryValueInEitherDirection) {
  std::mt19937_64 random(1);
  BatchPacker packer;
  std::string buffer;
  for (int iteration = 0; iteration < 1000; ++iteration) {
    const RowBatch batch = make_random_batch(random);
    const bool is_reversed = iteration % 2 == 0;
    const Bytes bytes = packer.pack_batch(batch, {}, is_reversed);
    const PackedBatch packed(bytes.size(),
                             [&](std::span<std::byte> buffer) { std::ranges::copy(bytes, buffer.begin()); });
    for (std::size_t row = 0; row < batch.get_row_count(); ++row) {
      const std::size_t index = is_reversed ? batch.get_row_count() - 1 - row : row;
      ASSERT_EQ(packed.get_event(index), batch.events[row]);
      ASSERT_EQ(packed.get_action(index), batch.actions[row]);
      ASSERT_EQ(packed.get_source_row(index).line, batch.line_offsets[row]);
      ASSERT_EQ(packed.get_time(index), batch.times[row]);
      ASSERT_EQ(packed.get_sequence_number(index), batch.sequence_numbers[row]);
      ASSERT_EQ(packed.get_currency(index), batch.currencies[row]);
      ASSERT_EQ(packed.get_key(index, buffer), batch.keys[row]);
      ASSERT_EQ(packed.get_kept_value(0, index), batch.kept_columns[0][row]);
    }
    std::vector<std::uint32_t> rows;
    for (std::uint32_t row = 0; row < batch.get_row_count(); ++row) {
      if (random() % 4 != 0) rows.push_back(row);
    }
    EventBatch unpacked;
    std::vector<OrderValues> order_values;
    packed.unpack_events(rows, unpacked.events);
    packed.unpack_source_rows(rows, unpacked.annotations.source_rows);
    packed.unpack_times(rows, unpacked.annotations.times);
    packed.unpack_keys(rows, unpacked.annotations.keys);
    packed.unpack_order_values(rows, order_values);
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const std::uint32_t row = rows[index];
      ASSERT_EQ(unpacked.events.at(index), packed.get_event(row));
      ASSERT_EQ(unpacked.annotations.source_rows.at(index), packed.get_source_row(row));
      ASSERT_EQ(unpacked.annotations.times.at(index), packed.get_time(row));
      ASSERT_EQ(packed.has_keys() ? unpacked.annotations.keys[index] : "", packed.get_key(row, buffer));
      ASSERT_EQ(order_values.at(index).nanoseconds, packed.get_time(row).nanoseconds);
      ASSERT_EQ(order_values.at(index).sequence_number, packed.get_sequence_number(row));
      ASSERT_EQ(order_values.at(index).currency, packed.get_currency(row));
    }
  }
}

TEST(PackedBatch, RowsWithoutLinesOrSourceRowsHaveLineZero) {
  RowBatch batch;
  batch.events.resize(3);
  batch.actions.assign(3, RowAction::kBook);
  BatchPacker packer;
  for (const bool is_reversed : {false, true}) {
    const Bytes bytes = packer.pack_batch(batch, {}, is_reversed);
    const PackedBatch packed(bytes.size(),
                             [&](std::span<std::byte> buffer) { std::ranges::copy(bytes, buffer.begin()); });
    std::vector<SourceRow> source_rows;
    packed.unpack_source_rows(std::vector<std::uint32_t>{0, 1, 2}, source_rows);
    EXPECT_EQ(source_rows, std::vector<SourceRow>(3));
    EXPECT_EQ(packed.get_source_row(2), SourceRow{});
  }
}

}  // namespace
}  // namespace rankscan::replay
