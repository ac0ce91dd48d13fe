#include "base/omitted_if_default.hpp"

#include <gtest/gtest.h>

#include "base/field_codec.hpp"

namespace rankscan {
namespace {

struct Message {
  std::vector<int> values;
  std::uint8_t trailer = 0;

  bool operator==(const Message&) const = default;
  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tuple(OmittedIfDefault(self.values)), std::tie(self.trailer));
  }
};

TEST(OmittedIfDefault, DefaultValueTakesOneByte) {
  const Message message{.trailer = 7};
  EXPECT_EQ(encode_fields(message).size(), 2);
  EXPECT_EQ(decode_fields<Message>(encode_fields(message)), message);
}

TEST(OmittedIfDefault, OtherValueSurvivesARoundTripUnlessItIsTruncated) {
  const Message message{{1, 2, 3}, 7};
  const std::vector<std::byte> bytes = encode_fields(message);
  EXPECT_EQ(decode_fields<Message>(bytes), message);
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(decode_fields<Message>(Bytes(bytes).first(size)));
}

}  // namespace
}  // namespace rankscan
