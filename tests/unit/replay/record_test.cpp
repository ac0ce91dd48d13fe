#include "replay/record.hpp"

#include <gtest/gtest.h>

#include <array>
#include <bit>

namespace rankscan::replay {
namespace {

TEST(RecordHash, DependsOnTheOffsetAndOnEveryBit) {
  const Record record{1, 2, 3, 1, {4, -5, 6}};
  EXPECT_EQ(hash_record(record, 10), XXH3_64bits_withSeed(&record, sizeof(record), 10));
  EXPECT_NE(hash_record(record, 10), hash_record(record, 11));
  for (std::size_t bit = 0; bit < 8 * sizeof(Record); ++bit) {
    auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof(Record)>>(record);
    bytes[bit / 8] ^= static_cast<std::uint8_t>(1U << (bit % 8));
    EXPECT_NE(hash_record(std::bit_cast<Record>(bytes), 10), hash_record(record, 10)) << bit;
  }
}

}  // namespace
}  // namespace rankscan::replay
