#include "base/fragments.hpp"

#include <gtest/gtest.h>

#include <random>

namespace rankscan {
namespace {

std::vector<std::byte> make_message(std::size_t byte_count) {
  std::vector<std::byte> message(byte_count);
  for (std::size_t index = 0; index < byte_count; ++index) message[index] = static_cast<std::byte>(index % 251 + 1);
  return message;
}

TEST(PartialMessage, CountsEachByteOfOverlappingFragmentsOnce) {
  constexpr std::uint32_t kMessageBytes = 300;
  const std::vector<std::byte> expected = make_message(kMessageBytes);
  for (unsigned seed = 1; seed <= 50; ++seed) {
    std::minstd_rand random(seed);
    std::vector<std::byte> buffer(kMessageBytes);
    PartialMessage message;
    message.reset(buffer);
    std::uint32_t added_bytes = 0;
    while (!message.is_complete()) {
      const auto first_missing = std::ranges::find(buffer, std::byte{0}) - buffer.begin();
      ASSERT_EQ(message.find_missing_range({0, kMessageBytes}).begin, first_missing);
      const OffsetRange range =
          OffsetRange{static_cast<std::uint32_t>(random() % kMessageBytes), kMessageBytes}.take_prefix(
              static_cast<std::uint32_t>(random() % 40));
      added_bytes +=
          message.add_fragment({kMessageBytes, range.begin}, Bytes(expected).subspan(range.begin, range.get_size()));
    }
    EXPECT_EQ(added_bytes, kMessageBytes);
    EXPECT_EQ(buffer, expected);
  }
}

TEST(PartialMessage, IgnoresAFragmentThatDoesNotFit) {
  std::vector<std::byte> buffer(10);
  PartialMessage message;
  message.reset(buffer);
  for (const FragmentPosition position : {FragmentPosition{10, 7}, {11, 0}, {10, UINT32_MAX}}) {
    EXPECT_EQ(message.add_fragment(position, make_message(4)), 0);
  }
}

TEST(Reassembler, CombinesTransmissionsWithDifferentDatagramSizes) {
  const std::vector<std::byte> message = make_message(1000);
  Reassembler reassembler;
  EXPECT_FALSE(reassembler.add_fragment(split_into_fragments(message, 600).back()));
  EXPECT_EQ(reassembler.add_fragment(split_into_fragments(message, 700).front()), message);
}

}  // namespace
}  // namespace rankscan
