#include "replay/input/binary/event_run.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

#include "random_events.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

EventBatch decode_runs(Bytes bytes) {
  EventBatch batch;
  while (!bytes.empty()) EventRun::take_run(bytes).decode_rows(kMaxBookCount, batch);
  return batch;
}

TEST(EventRun, KeepsAnyRowsOfConcatenatedBatches) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    EventBatch expected;
    std::vector<std::byte> bytes;
    for (std::size_t remaining_count = 1 + random() % 3; remaining_count > 0; --remaining_count) {
      const EventBatch batch = draw_event_batch(random, 1 + random() % (trial % 20 == 0 ? 700 : 50));
      const EventRange rows{random() % batch.events.size(), batch.events.size()};
      append_rows(expected, batch, rows);
      append_event_run(batch, rows, bytes);
    }
    const EventBatch actual = decode_runs(bytes);
    ASSERT_EQ(actual.events, expected.events) << trial;
    ASSERT_EQ(actual.annotations, expected.annotations) << trial;
  }
}

TEST(EventRun, KeepsKeysWhosePatternsDifferInFewBytes) {
  std::mt19937_64 random(4);
  for (int trial = 0; trial < 3000; ++trial) {
    const std::size_t label_bytes = 1 + random() % 17;
    std::vector<std::string> labels(2 + random() % (trial % 10 == 0 ? 60 : 5), std::string(label_bytes, 'X'));
    for (std::string& label : labels) label[random() % label_bytes] = static_cast<char>('A' + random() % 26);
    const char* const format =
        std::array{"{0}-{2:06}\x1f{0}", "{0}{2:06}/{1}", "{2:06}{0}", "{0}", "{0}{0}{2:09}"}[trial % 5];
    std::vector<std::uint64_t> counters(trial % 2 == 0 ? 1 : labels.size());
    for (std::uint64_t& counter : counters) counter = random() % 900'000;
    EventBatch batch{.events = std::vector<Event>(1 + random() % 256)};
    while (batch.annotations.keys.size() < batch.events.size()) {
      const std::size_t label = random() % labels.size();
      batch.annotations.keys.push_back(fmt::format(fmt::runtime(format), labels[label],
                                                   labels[(label + 1) % labels.size()],
                                                   counters[label % counters.size()]++));
    }
    std::vector<std::byte> bytes;
    append_event_run(batch, {0, batch.events.size()}, bytes);
    ASSERT_EQ(decode_runs(bytes).annotations, batch.annotations) << trial;
  }
}

TEST(EventRun, RefusesEachTruncationAndAnUnknownBook) {
  std::mt19937_64 random(2);
  EventBatch batch = draw_event_batch(random, 9);
  batch.events[3].book = 7;
  std::vector<std::byte> bytes;
  append_event_run(batch, {0, 9}, bytes);
  for (auto end = bytes.begin() + 1; end != bytes.end(); ++end) {
    EXPECT_THROW(decode_runs(std::vector(bytes.begin(), end)), InputError);
  }
  Bytes cell = bytes;
  EXPECT_THROW(EventRun::take_run(cell).decode_events(7, batch.events), InputError);
}

// 37 trades of four venues, as a night of 3 billion rows has them in each step and partition.
std::size_t measure_typical_run(bool has_venue_counters) {
  std::mt19937_64 random(3);
  EventBatch batch;
  batch.annotations.kept_columns.resize(1);
  std::array<std::uint64_t, 4> counters{2'000'000'000, 17'000'000, 900'000'000, 5'000};
  for (std::int64_t row = 0; row < 37; ++row) {
    const std::size_t venue = random() % 4;
    const char* const venue_name = std::array{"XNYS", "XNAS", "BATS", "ARCX"}[venue];
    batch.events.push_back({.quantity = (static_cast<std::int64_t>(random() % 4001) - 2000) * kQuantityScale,
                            .price = static_cast<std::int64_t>(1000 + random() % 49'400) * (kPriceScale / 100),
                            .book = static_cast<std::uint32_t>(random() % 64)});
    batch.annotations.source_rows.push_back({2000, 700'000 + static_cast<std::uint64_t>(row)});
    batch.annotations.times.push_back(
        {.nanoseconds = 1'931'212'800'000'000'000 + row * 2500 + static_cast<std::int64_t>(random() % 2500),
         .base = TimeBase::kUtc});
    batch.annotations.keys.push_back(fmt::format("{}-{:011}", venue_name, counters[has_venue_counters ? venue : 0]++));
    batch.annotations.kept_columns[0].push_back(venue_name);
  }
  std::vector<std::byte> bytes;
  append_event_run(batch, {0, 37}, bytes);
  EXPECT_EQ(decode_runs(bytes).annotations, batch.annotations);
  return bytes.size();
}

TEST(EventRun, StoresATypicalRowInTenBytes) {
  EXPECT_LE(measure_typical_run(false), 370U);
  EXPECT_LE(measure_typical_run(true), 370U);
}

}  // namespace
}  // namespace rankscan::replay
