#include "replay/input/fee.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "replay/input/input_error.hpp"
#include "unit/operators/big_integer.hpp"

namespace rankscan::replay {
namespace {

TEST(FeeTest, RoundsTheExactFeeHalfUp) {
  std::mt19937_64 random(5);
  for (int index = 0; index < 20'000; ++index) {
    const auto quantity = static_cast<std::int64_t>(std::max<Int128>(draw_integer(random, 64), -INT64_MAX));
    const auto price = static_cast<std::int64_t>(std::max<Int128>(draw_integer(random, 64), -INT64_MAX));
    const FeeRate rate{index % 2 == 0 ? random() % kFeeRateScale : kFeeRateScale >> random() % 3};
    const BigInteger expected =
        (abs(BigInteger(quantity) * price) * rate.numerator + kFeeRateScale / 2) / kFeeRateScale;
    ASSERT_TRUE(to_big_integer(compute_fee(quantity, price, rate)) == expected)
        << quantity << " " << price << " " << rate.numerator;
  }
}

TEST(FeeTest, ParsesBasisPointsWithinTheLimits) {
  EXPECT_EQ(parse_fee_bps("0.25").numerator, 2500U);
  EXPECT_EQ(parse_fee_bps("10000").numerator, kFeeRateScale);
  for (const char* text : {"-1", "10000.0001", "0.00001", "ten"}) {
    EXPECT_THROW(static_cast<void>(parse_fee_bps(text)), InputError) << text;
  }
}

}  // namespace
}  // namespace rankscan::replay
