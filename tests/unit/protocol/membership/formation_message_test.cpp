#include <gmock/gmock.h>

#include "protocol/membership/formation_messages.hpp"

namespace rankscan::protocol {
namespace {

// Found by formation_fuzzer.
TEST(FormationMessage, DescribesSettingsWithEnumeratorsOutOfRange) {
  const JobSettings received{.plan = {.algorithm = static_cast<plan::Algorithm>(122),
                                      .lane_shape = static_cast<plan::LaneShape>(122),
                                      .parenthesisation = static_cast<Parenthesisation>(122)}};
  EXPECT_THAT(describe_difference({}, "host 0", received, "host 1"),
              testing::Optional(testing::HasSubstr("--algorithm is auto on host 0 and unknown on host 1")));
}

template <typename Value>
std::vector<std::byte> encode_default_value(std::byte padding) {
  alignas(Value) std::array<std::byte, sizeof(Value)> storage{};
  storage.fill(padding);
  return encode_fields(*new (storage.data()) Value);
}

// Found by formation_fuzzer.
TEST(FormationMessage, EncodingHasNoUninitializedBytes) {
  EXPECT_EQ(encode_default_value<Membership>(std::byte{0}), encode_default_value<Membership>(std::byte{0xff}));
  EXPECT_THAT(encode_fields(MembershipRequest{}), testing::IsEmpty());
}

}  // namespace
}  // namespace rankscan::protocol
