#include "replay/output/record_codec.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <limits>
#include <random>

#include "binary/random_events.hpp"
#include "replay/input/input_error.hpp"
#include "replay/kernel/step_kernel.hpp"

namespace rankscan::replay {
namespace {

// Reads a copy without spare capacity, so that a sanitizer sees any read past the end.
std::vector<Record> decode_extent(RecordDecoder& decoder, Bytes extent) {
  const std::vector copy(extent.begin(), extent.end());
  std::vector<Record> records;
  for (decoder.begin_extent(copy); decoder.get_remaining_count() != 0;) {
    std::ranges::copy(decoder.decode_run().records, std::back_inserter(records));
  }
  return records;
}

std::vector<std::byte> encode_extent(const ExtentHeader& header, std::span<const Event> events,
                                     std::span<const Record> records) {
  std::vector<std::byte> runs;
  std::vector<std::byte> extent(1);
  append_event_run(events, runs);
  encode_records(header, runs, records, extent);
  return extent;
}

TEST(RecordCodec, KeepsAnyStatesOfAnyBooks) {
  std::mt19937_64 random(1);
  RecordDecoder decoder;
  for (int trial = 0; trial < 1000; ++trial) {
    EventBatch batch = draw_event_batch(random, 1 + random() % (trial % 10 == 0 ? 2000 : 100));
    batch.first_index = random() % kMaxEventCount;
    const ExtentHeader header{batch.first_index, random() >> (1 + random() % 63), {random() % (kFeeRateScale + 1)}};
    const std::vector<Record> records = draw_records(random, batch, header.fee_rate);
    ASSERT_TRUE(decode_extent(decoder, encode_extent(header, batch.events, records)) == records) << trial;
    EXPECT_EQ(decoder.get_first_offset(), records.empty() ? std::nullopt : std::optional(header.first_offset));
  }
}

TEST(RecordCodec, KeepsValuesOfEveryLengthAndExponent) {
  constexpr Int128 kMax = std::numeric_limits<Int128>::max();
  std::vector<Int128> values{0, kMax, -kMax - 1};
  for (unsigned bit = 0; bit < 127; ++bit) {
    for (Int128 value = Int128{1} << bit | 1; value <= kMax / 10; value *= 10)
      values.insert(values.end(), {value, -value});
  }
  RecordDecoder decoder;
  for (const Int128 value : values) {
    const std::vector<Record> records{{0, 0, 0, 0, {value, 0, value}}, {1, 0, 0, 0, {0, value, value}}};
    ASSERT_TRUE(decode_extent(decoder, encode_extent({}, std::vector<Event>(2), records)) == records);
  }
}

// The bytes are fixed, because a change of the prediction would change the records that stored output decodes to.
TEST(RecordCodec, PredictsEachKindOfTradeAsTheFormatSpecifies) {
  const std::vector<Event> events{{},
                                  {.quantity = 150'000'001, .price = -700'000'003},
                                  {.quantity = -2, .price = 3, .fee_kind = FeeKind::kDeclared, .declared_fee = -4},
                                  {.quantity = 10'000, .price = 2, .fee_kind = FeeKind::kRefunded}};
  const std::vector<Record> records{{0, 0, 0, 0, {0, 0, 0}},
                                    {1, 0, 0, 0, {150'000'001, 105'000'001'150'000'003, 26'250'000'287'500}},
                                    {2, 0, 0, 0, {149'999'999, 105'000'001'150'000'009, 26'249'600'287'500}},
                                    {3, 0, 0, 0, {150'009'999, 105'000'001'149'980'009, 26'249'600'287'495}}};
  const std::vector<std::byte> extent = encode_extent({.fee_rate = {25'000}}, events, records);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(extent, "")),
            "00000000000000030004a8c30100032d000300800f00001c0302000030180d8f000000207102001e859cc99b050327b92900000060"
            "70929b16"
            "9ce4a6000700000000000000000000000000");
  RecordDecoder decoder;
  EXPECT_TRUE(decode_extent(decoder, extent) == records);
}

// The steps have the length of those of 3 billion events on 4,096 ranks in 20,000 steps. The sizes and the hash are
// fixed: the prediction is exact for every kind of event, and stored output depends on it and on the generator.
TEST(RecordCodec, StoresGeneratedRecordsWithOrWithoutTheirEvents) {
  const InputConfig config{.event_count = 80'000, .seed = 7, .fee_rate = {25'000}};
  StepKernel kernel(config);
  const EventGenerator generator(config.seed, config.book_count);
  std::vector<AffineMap> state;
  load_initial_value({.books = std::vector<AffineState>(config.book_count)}, state);
  RecordDecoder decoder;
  std::uint64_t record_count = 0;
  std::array<std::size_t, 2> byte_counts{};
  std::uint64_t hash = 0;
  for (EventRange range{0, 1000}; range.end < config.event_count; range = {range.end, range.end + 37}) {
    std::vector<Record> records;
    kernel.replay_events(range, {&config.fee_rate, 1}, state, &records);
    std::vector<Event> events;
    for (std::uint64_t index = range.begin; index < range.end; ++index) events.push_back(generator.get_event(index));
    const ExtentHeader header{range.begin, record_count, config.fee_rate};
    std::array extents{encode_extent(header, events, records), std::vector<std::byte>()};
    encode_records(header, generator, records, extents[1]);
    for (std::size_t index = 0; index < extents.size(); ++index) {
      ASSERT_TRUE(decode_extent(decoder, extents[index]) == records);
      byte_counts[index] += extents[index].size();
      hash = hash_bytes(extents[index], hash);
    }
    record_count += records.size();
    EXPECT_TRUE(range.begin != 0 || extents[1].size() < 300) << "no record but each book's first takes a bit";
  }
  EXPECT_LE(byte_counts[0], 12 * record_count);
  EXPECT_LE(byte_counts[1], 5 * record_count);
  EXPECT_EQ(hash, 13503208881768737788U);
}

TEST(RecordCodec, ReadsAnArrayOfRecordsAndAnEmptyExtent) {
  const std::vector<Record> records{{kMaxEventCount - 1, 1, 2, 1, {3, -4, 5}}, {kMaxEventCount - 1, 7}};
  RecordDecoder decoder;
  EXPECT_TRUE(decode_extent(decoder, std::as_bytes(std::span(records))) == records);
  EXPECT_EQ(decoder.get_first_offset(), std::nullopt);
  EXPECT_THROW(decode_extent(decoder, std::as_bytes(std::span(records)).first(100)), InputError);
  const std::vector<std::byte> extent = encode_extent({}, std::vector{Event{.kind = EventKind::kFinancing}}, {});
  EXPECT_TRUE(extent.empty());
  EXPECT_TRUE(decode_extent(decoder, extent).empty());
}

TEST(RecordCodec, RefusesATruncatedOrExtendedExtent) {
  std::vector<std::byte> extent = encode_extent(
      {5, 7, {}}, std::vector<Event>(2), std::vector<Record>{{5, 1, 0, 0, {300, -4000, 5}}, {6, 1, 0, 0, {1, 2, 3}}});
  RecordDecoder decoder;
  for (std::size_t size = 1; size < extent.size(); ++size) {
    EXPECT_THROW(decode_extent(decoder, Bytes(extent).first(size)), InputError) << size;
  }
  extent.emplace_back();
  EXPECT_THROW(decode_extent(decoder, extent), InputError);
}

}  // namespace
}  // namespace rankscan::replay
