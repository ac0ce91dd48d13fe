#include "replay/output/record_codec.hpp"

#include <gtest/gtest.h>

#include <limits>
#include <random>

#include "replay/input/input_error.hpp"
#include "replay/kernel/step_kernel.hpp"

namespace rankscan::replay {
namespace {

// Reads a copy without spare capacity, so that a sanitizer sees any read past the end, in parts of 3 records.
std::vector<Record> decode_extent(RecordDecoder& decoder, Bytes extent) {
  const std::vector copy(extent.begin(), extent.end());
  decoder.begin_extent(copy);
  std::vector<Record> records(decoder.get_remaining_count());
  for (std::span<Record> rest = records; !rest.empty();) {
    rest = rest.subspan(decoder.decode_records(rest.first(std::min<std::size_t>(rest.size(), 3))).size());
  }
  return records;
}

TEST(RecordCodec, KeepsValuesOfEveryLengthAndExponentInAnyBooks) {
  constexpr Int128 kMax = std::numeric_limits<Int128>::max();
  std::vector<Int128> values{0, kMax, -kMax - 1};
  for (unsigned bit = 0; bit < 127; ++bit) {
    for (Int128 value = Int128{1} << bit | 1; value <= kMax / 10; value *= 10)
      values.insert(values.end(), {value, -value});
  }
  constexpr std::array<std::uint32_t, 8> kBooks{0, 1, 255, 256, RecordDecoder::kSlotCount, 65'536, 1 << 24, UINT32_MAX};
  std::mt19937_64 random(1);
  RecordDecoder decoder;
  std::vector<std::byte> extent;
  for (int trial = 0; trial < 1000; ++trial) {
    std::vector<Record> records(1 + random() % 100);
    std::uint64_t event_index = random() % kMaxEventCount;
    for (Record& record : records) {
      event_index += random() % 8 == 0 ? random() % 100'000 : random() % 5;
      record = {event_index, kBooks[random() % kBooks.size()], static_cast<std::uint16_t>(random() % 6),
                static_cast<std::uint16_t>(random() % 2)};
      for (Int128& value : record.state) value = values[random() % (random() % 4 == 0 ? 3 : values.size())];
    }
    const std::uint64_t first_offset = random() >> random() % 64;
    encode_records(records, first_offset, extent);
    ASSERT_TRUE(decode_extent(decoder, extent) == records) << trial;
    EXPECT_EQ(decoder.get_first_offset(), first_offset);
    EXPECT_GE(extent.size(), records.size() * kMinRecordBytes);
  }
}

// The steps have the length of those of 3 billion events on 4,096 ranks in 20,000 steps.
TEST(RecordCodec, AGeneratedRecordTakesAtMostTwentyBytes) {
  constexpr std::uint64_t kStepEventCount = 37;
  const InputConfig config{.event_count = 20'000 * kStepEventCount, .fee_rate = {25'000}};
  StepKernel kernel(config);
  std::vector<AffineMap> state;
  load_initial_value({.books = std::vector<AffineState>(config.book_count)}, state);
  std::uint64_t record_count = 0;
  std::uint64_t byte_count = 0;
  std::vector<std::byte> extent;
  for (std::uint64_t begin = 0; begin < config.event_count; begin += kStepEventCount) {
    std::vector<Record> records;
    kernel.replay_events({begin, begin + kStepEventCount}, {&config.fee_rate, 1}, state, &records);
    encode_records(records, record_count, extent);
    record_count += records.size();
    byte_count += extent.size();
  }
  EXPECT_LE(byte_count, 20 * record_count);
}

TEST(RecordCodec, ReadsAnArrayOfRecordsAndAnEmptyExtent) {
  const std::vector<Record> records{{kMaxEventCount - 1, 1, 2, 1, {3, -4, 5}}, {kMaxEventCount - 1, 7}};
  RecordDecoder decoder;
  EXPECT_TRUE(decode_extent(decoder, std::as_bytes(std::span(records))) == records);
  EXPECT_EQ(decoder.get_first_offset(), std::nullopt);
  EXPECT_THROW(decode_extent(decoder, std::as_bytes(std::span(records)).first(100)), InputError);
  std::vector<std::byte> extent(1);
  encode_records({}, 5, extent);
  EXPECT_TRUE(extent.empty());
  EXPECT_TRUE(decode_extent(decoder, extent).empty());
}

TEST(RecordCodec, RefusesATruncatedOrExtendedExtent) {
  std::vector<std::byte> extent;
  encode_records(std::vector<Record>{{5, 1, 0, 0, {300, -4000, 5}}, {9, 1, 0, 0, {1, 2, 3}}}, 7, extent);
  RecordDecoder decoder;
  for (std::size_t size = 1; size < extent.size(); ++size) {
    EXPECT_THROW(decode_extent(decoder, Bytes(extent).first(size)), InputError) << size;
  }
  extent.emplace_back();
  EXPECT_THROW(decode_extent(decoder, extent), InputError);
}

TEST(RecordCodec, SkipsAnnotations) {
  const std::vector<Record> records{{5, 1, 0, 0, {1, 2, 3}}};
  std::vector<std::byte> extent;
  encode_records(records, 0, extent);
  constexpr std::size_t kSizeOffset = 8 + 1 + 2;
  extent[kSizeOffset] = std::byte{1};  // One byte, which is the zigzag encoding of 2.
  extent.insert(extent.begin() + kSizeOffset + 1, {std::byte{4}, std::byte{9}, std::byte{9}});
  RecordDecoder decoder;
  EXPECT_TRUE(decode_extent(decoder, extent) == records);
}

}  // namespace
}  // namespace rankscan::replay
