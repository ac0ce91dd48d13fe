#include "replay/input/decimal.hpp"

#include <gtest/gtest.h>

#include <limits>

#include "unit/operators/big_integer.hpp"

namespace rankscan::replay {
namespace {

constexpr std::int64_t kMaxInt64 = std::numeric_limits<std::int64_t>::max();

TEST(DecimalTest, ParsesEverySpellingExactly) {
  const std::initializer_list<std::pair<const char*, std::int64_t>> cases{
      {"3.844E-5", 3844},
      {"+.5", 50'000'000},
      {"-5.", -500'000'000},
      {"1e2", 10'000'000'000},
      {"0e99999999999999999999", 0},
      {"000000000000000000000001", 100'000'000},
      {"1.250000000000000000000000000", 125'000'000},
      {"100000000000000000000000e-31", 1},
      {"92233720368.54775807", kMaxInt64}};
  for (const auto& [text, expected] : cases) {
    EXPECT_EQ(parse_decimal(text, 8).error, DecimalError::kNone) << text;
    EXPECT_EQ(parse_decimal(text, 8).value, expected) << text;
  }
}

TEST(DecimalTest, NeverRoundsOrWraps) {
  for (const char* text :
       {"0.000000001", "1e-9", "1.00000000000000000000001", "0.30000000000000004", "1e-99999999999"}) {
    EXPECT_EQ(parse_decimal(text, 8).error, DecimalError::kTooManyDecimals) << text;
  }
  for (const char* text :
       {"92233720368.54775808", "-92233720368.54775808", "1e11", "123456789012345678901", "1e99999999999"}) {
    EXPECT_EQ(parse_decimal(text, 8).error, DecimalError::kOutOfRange) << text;
  }
  for (const char* text : {"", ".", "-", "e5", "1e", "1e+", "1.2.3", "1,5", "--1", "0x10", "nan", "1 "}) {
    EXPECT_EQ(parse_decimal(text, 8).error, DecimalError::kNotANumber) << text;
  }
}

TEST(DecimalTest, FormatsWithoutTrailingZeros) {
  EXPECT_EQ(format_decimal(0, 8), "0");
  EXPECT_EQ(format_decimal(100, 0), "100");
  EXPECT_EQ(format_decimal(-5, 3), "-0.005");
  EXPECT_EQ(format_decimal(-(Int128{1} << 126) * 2, 16), "-17014118346046923173168.7303715884105728");
}

TEST(DecimalTest, FormatsAllDigitsOfWideValues) {
  const Int128 power = Int128{10'000'000'000} * 1'000'000'000;
  EXPECT_EQ(format_decimal(power - 1, 16), "999.9999999999999999");
  EXPECT_EQ(format_decimal(power, 16), "1000");
  EXPECT_EQ(format_decimal(-power - 7, 16), "-1000.0000000000000007");
  std::mt19937_64 random(6);
  for (int index = 0; index < 10'000; ++index) {
    const Int128 value = draw_integer(random, 128);
    ASSERT_EQ(format_decimal(value, 0), to_big_integer(value).str());
  }
}

TEST(DecimalTest, ParsingInvertsFormatting) {
  std::mt19937_64 random(4);
  for (int index = 0; index < 10'000; ++index) {
    const Int128 value = std::max<Int128>(draw_integer(random, 64), -kMaxInt64);
    ASSERT_EQ(parse_decimal(format_decimal(value, index % 19), index % 19).value, value);
  }
}

TEST(DecimalTest, ParsesTheWholeRangeOfABook) {
  for (const Int128 value : {std::numeric_limits<Int128>::min(), std::numeric_limits<Int128>::max()}) {
    EXPECT_EQ(parse_decimal<Int128>(format_decimal(value, 16), 16).value, value);
  }
  for (const char* text : {"17014118346046923173168.7303715884105728", "-17014118346046923173168.7303715884105729"}) {
    EXPECT_EQ(parse_decimal<Int128>(text, 16).error, DecimalError::kOutOfRange) << text;
  }
}

}  // namespace
}  // namespace rankscan::replay
