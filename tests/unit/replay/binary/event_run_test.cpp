#include "replay/input/binary/event_run.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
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

// Replaces each '?' of `shape` by a character of `alphabet`.
std::string draw_key(std::mt19937_64& random, std::string shape, std::string_view alphabet) {
  for (char& character : shape) character = character == '?' ? alphabet[random() % alphabet.size()] : character;
  return shape;
}

// Returns the size of the run, whose events take a few bytes in all.
std::size_t encode_and_compare_keys(const TextColumn& keys) {
  const EventBatch batch{.events = std::vector<Event>(keys.size()), .annotations = {.keys = keys}};
  std::vector<std::byte> bytes;
  append_event_run(batch, {0, keys.size()}, bytes);
  EXPECT_EQ(decode_runs(bytes).annotations, batch.annotations);
  return bytes.size();
}

constexpr std::string_view kHexDigits = "0123456789abcdef";
constexpr std::string_view kBase32Digits = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
constexpr std::string_view kBase62Digits = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

TEST(EventRun, KeepsRandomKeysOfAnyShape) {
  std::mt19937_64 random(5);
  const std::array<std::string_view, 7> alphabets{
      kHexDigits, "0123456789ABCDEF", kBase32Digits, kBase62Digits, "0123456789", "0f-_", "0123456789abcdef\xff"};
  for (int trial = 0; trial < 3000 && !HasFailure(); ++trial) {
    const std::string_view constants = std::array{"-", "?", "??????-", "?/\xe4"}[random() % 4];
    const std::string shape = draw_key(random, std::string(random() % 100, '?'), constants) + "??";
    const std::size_t max_cut_bytes = trial % 3 == 0 ? random() % (shape.size() + 1) : 0;
    const std::array<std::string, 4> tails{"", "\x1fXNYS", "\x1f????????\x1f?", "\x1f" + shape};
    const std::size_t first_tail = random() % tails.size();
    const std::size_t tail_count = 1 + random() % (tails.size() - first_tail);
    const std::string_view alphabet = alphabets[random() % alphabets.size()];
    TextColumn keys;
    for (std::size_t row_count = 1 + random() % (trial % 10 == 0 ? 300 : 40); keys.size() < row_count;) {
      const std::string head = shape.substr(0, shape.size() - random() % (max_cut_bytes + 1));
      keys.push_back(draw_key(random, head + tails[first_tail + random() % tail_count], alphabet));
    }
    encode_and_compare_keys(keys);
  }
}

TEST(EventRun, StoresARandomKeyWithItsVenueInUnderTwoBytesMoreThanItsRandomBits) {
  std::mt19937_64 random(6);
  const std::array<std::tuple<std::string, std::string_view, std::size_t>, 4> forms{
      {{"????????????????", kHexDigits, 4},
       {"????????"
        "-????"
        "-4???"
        "-????"
        "-????????????",
        kHexDigits, 4},
       {"01JB????????????????", kBase32Digits, 5},
       {"ex:????????????", kBase62Digits, 6}}};
  for (const auto& [shape, alphabet, bit_count] : forms) {
    TextColumn keys;
    while (keys.size() < 37) {
      keys.push_back(draw_key(random, shape, alphabet) + '\x1f' + std::array{"XNYS", "XNAS", "BATS"}[random() % 3]);
    }
    EXPECT_LT(8 * encode_and_compare_keys(keys), 37 * (std::ranges::count(shape, '?') * bit_count + 16)) << shape;
  }
}

TEST(EventRun, RefusesOrDecodesEachChangedByteOfRandomKeys) {
  std::mt19937_64 random(7);
  EventBatch batch{.events = std::vector<Event>(9)};
  for (std::size_t row = 0; row < 9; ++row) {
    batch.annotations.keys.push_back(draw_key(random,
                                              "k????"
                                              "-????" +
                                                  std::string(8 + row, '?') + "\x1fXNYS",
                                              kHexDigits));
  }
  std::vector<std::byte> original;
  append_event_run(batch, {0, 9}, original);
  for (std::size_t index = std::size_t{3} * 256; index < original.size() * 256;
       ++index) {  // The first bytes are the run's sizes.
    std::vector<std::byte> bytes = original;
    bytes[index / 256] = static_cast<std::byte>(index);
    try {
      const std::size_t key_count = decode_runs(bytes).annotations.keys.size();
      ASSERT_TRUE(key_count == 0 || key_count == 9) << index;
    } catch (const InputError&) {
      ASSERT_NE(bytes, original);
    }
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
