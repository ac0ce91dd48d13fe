#include "replay/reconciliation/packed_batch.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <random>

#include "replay/input/binary/annotation_hash.hpp"
#include "replay/input/binary/event_run.hpp"
#include "unit/replay/binary/random_events.hpp"

namespace rankscan::replay {
namespace {

std::string draw_patterned_text(std::mt19937_64& random) {
  if (random() % 20 == 0) return "";
  return std::array{"XNYS-", "", "A"}[random() % 3] + std::to_string(random() >> (random() % 3 * 25)) +
         std::array{"", "/B",
                    "\x1f"
                    "2031-03-14"}[random() % 3];
}

// Each column gets its own range and stride, from a constant to all 64 bits.
RowBatch make_random_batch(std::mt19937_64& random) {
  const auto make_generator = [&] {
    const std::uint64_t mask =
        random() % 5 == 0 ? UINT64_MAX * (random() % 2) : UINT64_MAX >> random() % 64 << random() % 64;
    // A rare value lacks the decimal scale that the first rows suggest.
    const auto scale = static_cast<std::uint64_t>(std::pow(10, random() % 2 * (random() % 12)));
    return [&random, mask, scale, base = random() % 2 == 0 ? random() : random() % 1000 * scale] {
      return static_cast<std::int64_t>(base + (random() & mask) * (random() % 100 == 0 ? 1 : scale));
    };
  };
  std::vector generators{make_generator()};
  while (generators.size() < 9) generators.push_back(make_generator());
  const std::size_t key_length = random() % 2 * (random() % 80);  // 0 for various lengths.
  const bool has_patterns = random() % 2 == 0;
  RowBatch batch;
  batch.kept_columns.resize(1);
  for (std::size_t row_count = 1 + random() % 150; batch.get_row_count() < row_count;) {
    batch.events.push_back(
        {generators[0](), generators[1](), static_cast<std::uint32_t>(generators[2]()), {}, {}, generators[3]()});
    assign_event_code(random() % (kLastEventCode + 1), batch.events.back());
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
    batch.keys.push_back(has_patterns ? draw_patterned_text(random) : key);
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
      ASSERT_EQ(packed.has_key(index), !batch.keys[row].empty());
      ASSERT_EQ(packed.get_kept_value(0, index, buffer), batch.kept_columns[0][row]);
    }
    std::vector<std::uint32_t> rows;
    RowSelection selection;
    for (std::uint32_t row = 0; row < batch.get_row_count(); ++row) {
      if (random() % 4 == 0) continue;
      rows.push_back(row);
      selection.add_rows({row, row + 1});
    }
    EventColumns columns;
    packed.unpack_events(selection, Scaling::kNone, columns);
    packed.unpack_annotations(selection, columns);
    const EventBatch unpacked = columns.take_batch();
    IntegerColumn sequence_numbers;
    packed.unpack_column(&PackedBatch::Columns::sequence_numbers, selection, sequence_numbers);
    IntegerColumn currencies;
    packed.unpack_column(&PackedBatch::Columns::currencies, selection, currencies);
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const std::uint32_t row = rows[index];
      ASSERT_EQ(unpacked.events.at(index), packed.get_event(row));
      ASSERT_EQ(unpacked.annotations.source_rows.at(index), packed.get_source_row(row));
      ASSERT_EQ(columns.get_time(index), packed.get_time(row));
      ASSERT_TRUE(!packed.has_times() || unpacked.annotations.times.at(index) == packed.get_time(row));
      ASSERT_EQ(packed.has_keys() ? unpacked.annotations.keys[index] : "", packed.get_key(row, buffer));
      ASSERT_EQ(unpacked.annotations.kept_columns.at(0)[index], packed.get_kept_value(0, row, buffer));
      ASSERT_EQ(sequence_numbers.get_view()[index], packed.get_sequence_number(row));
      ASSERT_EQ(std::bit_cast<Currency>(currencies.get_view()[index]), packed.get_currency(row));
    }
  }
}

// The stage `pack` encodes and hashes columns, and the writer of a trade file whole rows.
TEST(PackedBatch, ItsColumnsGiveTheRunsAndTheAnnotationHashOfItsRows) {
  std::mt19937_64 random(2);
  BatchPacker packer;
  EventColumns columns{.first_index = 1000};
  for (int iteration = 0; iteration < 2000; ++iteration) {
    EventBatch expected = draw_event_batch(random, 1 + random() % (iteration % 20 == 0 ? 700 : 80));
    const std::size_t row_count = expected.events.size();
    EventAnnotations& annotations = expected.annotations;
    expected.first_index = columns.first_index;
    annotations.source_rows.resize(row_count);
    if (iteration % 2 == 0) {
      annotations.keys.clear();
      while (annotations.keys.size() < row_count) annotations.keys.push_back(draw_patterned_text(random));
    }
    const RowBatch batch{.events = expected.events,
                         .actions = std::vector(row_count, RowAction::kBook),
                         .keys = annotations.keys,
                         .times = annotations.times,
                         .kept_columns = annotations.kept_columns};
    const Bytes bytes = packer.pack_batch(batch, annotations.source_rows, false);
    const PackedBatch packed(bytes.size(),
                             [&](std::span<std::byte> buffer) { std::ranges::copy(bytes, buffer.begin()); });
    const RowSelection all_rows{{{0, row_count}}, row_count};
    packed.unpack_events(all_rows, Scaling::kWithExponents, columns);
    packed.unpack_annotations(all_rows, columns);
    ASSERT_EQ(hash_annotations(columns), hash_annotations(expected)) << iteration;

    std::vector<std::byte> runs;
    for (EventRange rows{}; rows.end < row_count;) {
      rows = {rows.end, std::min<std::size_t>(row_count, rows.end + 1 + random() % (iteration % 3 == 0 ? 600 : 40))};
      append_event_run(columns, rows, runs);
    }
    EventBatch actual{.first_index = expected.first_index};
    for (Bytes rest = runs; !rest.empty();) EventRun::take_run(rest).decode_rows(kMaxBookCount, actual);
    ASSERT_EQ(actual.events, expected.events) << iteration;
    ASSERT_EQ(actual.annotations.source_rows, annotations.source_rows) << iteration;
    ASSERT_EQ(actual.annotations.keys.get_bytes(), annotations.keys.get_bytes()) << iteration;
    ASSERT_EQ(hash_annotations(actual), hash_annotations(expected)) << iteration;
    if (packed.has_times()) {
      ASSERT_EQ(actual.annotations.times, annotations.times) << iteration;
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
    const RowSelection all_rows{{{0, 3}}, 3};
    EventColumns columns;
    packed.unpack_events(all_rows, Scaling::kNone, columns);
    packed.unpack_annotations(all_rows, columns);
    EXPECT_EQ(columns.take_batch().annotations.source_rows, std::vector<SourceRow>(3));
    EXPECT_EQ(packed.get_source_row(2), SourceRow{});
  }
}

}  // namespace
}  // namespace rankscan::replay
