#include "operators/affine_codec.hpp"

#include <gtest/gtest.h>

#include <limits>
#include <random>
#include <vector>

#include "base/decimal_scale.hpp"

namespace rankscan::operators {
namespace {

std::vector<std::byte> encode_maps(std::span<const AffineMap> maps) {
  std::vector<std::byte> encoding(2 * maps.size_bytes() + 256);
  encoding.resize(encode_affine_maps(maps, encoding).value());
  encoding.shrink_to_fit();
  return encoding;
}

std::vector<AffineMap> draw_maps(std::mt19937_64& random) {
  std::vector<AffineMap> maps(random() % 200, random() % 2 == 0 ? AffineMap{} : AffineMap{.linear = {}});
  const auto draw_value = [&](std::uint64_t shift) {
    if (random() % 500 == 0) return std::numeric_limits<Int128>::min();
    return static_cast<Int128>(__uint128_t{random()} << 64U | random()) >> (shift + random() % (128 - shift));
  };
  const std::uint64_t percent = random() % 101;
  for (std::size_t row = 0; row < kStateSize; ++row) {
    const std::uint64_t shift = random() % 128;
    const __uint128_t scale = get_power_of_ten(static_cast<unsigned>(random() % (kMaxDecimalExponent + 1)));
    for (AffineMap& map : maps) {
      if (random() % 100 < percent) map.translation[row] = static_cast<Int128>(scale * draw_value(shift));
      if (random() % 300 < percent) map.linear[row][random() % kStateSize] = static_cast<std::int64_t>(draw_value(64));
      if (random() % 900 < percent) map.counter = random() % 2 == 0 ? INT64_MIN : 5;
    }
  }
  return maps;
}

TEST(AffineCodec, RestoresAnyMapsAndRefusesATruncatedEncoding) {
  std::mt19937_64 random(3);
  for (int trial = 0; trial < 2000; ++trial) {
    const std::vector<AffineMap> maps = draw_maps(random);
    const std::vector<std::byte> encoding = encode_maps(maps);
    std::vector<AffineMap> decoded(maps.size(), {.counter = 7, .translation = {1, 2, 3}});
    ASSERT_EQ(decode_affine_maps(encoding, decoded), encoding.size()) << trial;
    ASSERT_TRUE(decoded == maps) << trial;
    if (encoding.empty()) continue;
    std::vector<std::byte> truncated(encoding.data(), encoding.data() + random() % encoding.size());
    EXPECT_EQ(decode_affine_maps(truncated, decoded), std::nullopt) << trial;
    EXPECT_EQ(encode_affine_maps(maps, truncated), std::nullopt) << trial;
  }
}

TEST(AffineCodec, OmitsDecimalZerosAndTheCoefficientsOfAState) {
  const Int128 cent = get_power_of_ten(14);
  std::vector<AffineMap> maps(64, {.linear = {}, .translation = {-301 * Int128{100'000'000}, 1'234'567 * cent, cent}});
  maps[5] = {.linear = {}};
  EXPECT_EQ(encode_maps(maps).size(), 4 + 8 + 63 * (2 + 2 + 3 + 1U));
}

TEST(AffineCodec, ReadsNoMoreThanArbitraryInput) {
  std::mt19937_64 random(4);
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<AffineMap> maps = draw_maps(random);
    std::vector<std::byte> input = encode_maps(maps);
    for (std::byte& byte : input) {
      if (random() % 64 == 0) byte = static_cast<std::byte>(random());
    }
    EXPECT_LE(decode_affine_maps(input, maps).value_or(0), input.size());
  }
}

}  // namespace
}  // namespace rankscan::operators
