#include "replay/input/binary/event_codec.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <cstring>
#include <random>

#include "replay/generator.hpp"

namespace rankscan::replay {
namespace {

// A segment, and then its table's checksum.
std::vector<std::byte> pack_events(std::span<const Event> events) {
  std::vector<std::byte> bytes;
  const auto checksum = std::bit_cast<std::array<std::byte, 8>>(encode_event_segment(events, bytes));
  bytes.insert(bytes.end(), checksum.begin(), checksum.end());
  return bytes;
}

bool unpack_events(Bytes bytes, std::size_t book_count, std::span<Event> events) {
  std::uint64_t checksum = 0;
  if (bytes.size() < sizeof(checksum)) return false;
  const Bytes segment = bytes.first(bytes.size() - sizeof(checksum));
  std::memcpy(&checksum, bytes.last(sizeof(checksum)).data(), sizeof(checksum));
  const auto table = SegmentTable::parse_table(segment, events.size(), checksum);
  if (!table) return false;
  const EventRange blocks = table->locate_blocks({0, events.size()});
  return blocks.end == segment.size() && table->decode_events(segment.subspan(blocks.begin), 0, book_count, events);
}

// Returns the bytes of one event.
double expect_round_trip(const std::vector<Event>& events, std::size_t book_count) {
  const std::vector<std::byte> bytes = pack_events(events);
  EXPECT_LE(bytes.size(), get_max_segment_bytes(events.size()) + 8);
  std::vector<Event> unpacked(events.size());
  // The copy has no spare capacity, so a sanitizer sees any read past the end.
  EXPECT_TRUE(unpack_events(std::vector(bytes.begin(), bytes.end()), book_count, unpacked));
  EXPECT_EQ(unpacked, events);
  std::vector<std::byte> segment;
  const std::uint64_t checksum = encode_event_segment(events, segment);
  const SegmentTable table = SegmentTable::parse_table(segment, events.size(), checksum).value();
  for (std::size_t first = 0; first < events.size(); first += 37) {
    const std::span part = std::span(unpacked).first(std::min<std::size_t>(37, events.size() - first));
    const Bytes blocks = Bytes(segment).subspan(table.locate_blocks({first, first + part.size()}).begin);
    EXPECT_TRUE(table.decode_events(blocks, first, book_count, part) &&
                std::ranges::equal(part, std::span(events).subspan(first, part.size())))
        << first;
  }
  return static_cast<double>(bytes.size()) / static_cast<double>(events.size());
}

std::vector<Event> generate_events(std::uint32_t book_count, std::size_t event_count) {
  const EventGenerator generator(1, book_count);
  std::vector<Event> events(event_count);
  for (std::size_t index = 0; index < event_count; ++index) events[index] = generator.get_event(index);
  return events;
}

TEST(EventCodec, KeepsValuesOfEveryLengthAndExponent) {
  std::vector<std::int64_t> values{0, INT64_MAX};
  for (int bit = 0; bit < 63; ++bit) {
    for (std::int64_t value = (std::int64_t{1} << bit) | 1; values.push_back(value), value <= INT64_MAX / 10;)
      value *= 10;
  }
  std::mt19937_64 random(1);
  const auto draw_value = [&] { return values[random() % values.size()] * (random() % 2 == 0 ? 1 : -1); };
  for (const std::size_t book_count : {1ULL, 256ULL, 257ULL, 1ULL << 17U, 1ULL << 32U}) {
    std::vector<Event> events(20'000);
    for (Event& event : events) {
      event = {draw_value(), draw_value(), static_cast<std::uint32_t>(random() % book_count)};
      event.fee_kind = static_cast<FeeKind>(random() % 3);
      if (event.fee_kind == FeeKind::kDeclared) event.declared_fee = draw_value();
      if (random() % 4 == 0) event = {event.quantity, event.price, event.book, EventKind::kDividend};
    }
    expect_round_trip(events, book_count);
  }
  expect_round_trip({{INT64_MAX, INT64_MAX, 300}, {-INT64_MAX, -INT64_MAX, 300}}, 301);
  expect_round_trip({Event{}}, 1);
}

TEST(EventCodec, NeedsAtMostTwelveBytesForTypicalEvents) {
  for (const std::uint32_t book_count : {8, 4096}) {
    EXPECT_LE(expect_round_trip(generate_events(book_count, 3000), book_count), 9);
  }
  // Quantities that use all 8 decimals, and prices that move by up to 100 in steps of 0.01.
  std::mt19937 random(1);
  std::vector<Event> events(3000);
  for (Event& event : events) {
    event = {static_cast<std::int64_t>(random() % 100'000 * 99'991),
             static_cast<std::int64_t>(6'000'000 + random() % 10'000) * 1'000'000,
             static_cast<std::uint32_t>(random() % 500)};
  }
  EXPECT_LE(expect_round_trip(events, 500), 12);
}

TEST(EventCodec, NeverDecodesDamagedBytesToOtherEvents) {
  const std::vector<Event> events = generate_events(5, 40);
  const std::vector<std::byte> bytes = pack_events(events);
  std::vector<Event> unpacked(events.size());
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::vector<std::byte> damaged = bytes;
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_TRUE(!unpack_events(damaged, 5, unpacked) || unpacked == events) << bit;
  }
  for (auto end = bytes.begin(); end != bytes.end(); ++end) {
    EXPECT_FALSE(unpack_events(std::vector(bytes.begin(), end), 5, unpacked));
  }
  EXPECT_FALSE(unpack_events(bytes, 5, std::span(unpacked).first(39)));
  EXPECT_FALSE(unpack_events(bytes, 1, unpacked));
}

}  // namespace
}  // namespace rankscan::replay
