#include "rankscan/padding.hpp"

#include <gtest/gtest.h>

#include <complex>
#include <cstdint>
#include <cstring>
#include <limits>
#include <optional>
#include <span>

#include "rankscan/operator.hpp"

namespace rankscan::detail {
namespace {

struct Leg {
  std::int64_t quantity;
  std::int32_t trade_count;
};

// GCC clears the padding of an array above 64 bytes with a loop.
struct Book {
  std::array<Leg, 8> legs;
  std::int32_t trade_count;
  std::int64_t cash;
};

TEST(Padding, IsFoundAfterAnArrayOfPaddedStructures) {
  Book book;
  std::memset(&book, 0xff, sizeof book);
  clear_padding(book);
  std::array<unsigned char, sizeof book> bytes{};
  std::memcpy(bytes.data(), &book, sizeof book);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const bool is_padding = index % 16 / 4 == (index < sizeof book.legs ? 3U : 1U);
    EXPECT_EQ(bytes[index], is_padding ? 0 : 0xff) << "byte " << index;
  }
}

struct Quote {
  std::int32_t position;
  double price;
  double cash;

  bool operator==(const Quote&) const = default;
};

TEST(ElementComparison, ANanHidesNoDifferenceOfOtherFields) {
  const double nan = std::numeric_limits<double>::quiet_NaN();
  const auto are_equal = [](Quote first, Quote second) {
    std::as_writable_bytes(std::span(&first, 1))[5] = std::byte{1};
    std::as_writable_bytes(std::span(&second, 1))[5] = std::byte{2};
    return is_equal<Quote>(&first, &second);
  };
  EXPECT_TRUE(are_equal({1, nan, 0.0}, {1, -nan, -0.0}));
  EXPECT_FALSE(are_equal({0, nan, 0}, {1, nan, 0}));
  EXPECT_FALSE(are_equal({0, nan, 0}, {128, nan, 0}));
  EXPECT_FALSE(are_equal({0, nan, 1}, {0, nan, -1}));
  EXPECT_FALSE(are_equal({0, nan, 0}, {0, 1, 0}));
}

TEST(Padding, IsFoundInAnElementAbove64KiB) {
#ifdef __clang__
  GTEST_SKIP() << "not applicable: under Clang, padding is found only in elements of up to 512 bytes";
#endif
  const auto* const mask = static_cast<const unsigned char*>(get_value_mask<std::array<Leg, 4097>>());
  ASSERT_NE(mask, nullptr);
  for (std::size_t index = 0; index < 4097 * sizeof(Leg); ++index)
    ASSERT_EQ(mask[index], index % 16 < 12 ? 0xff : 0) << "byte " << index;
}

template <typename Price>
void check_comparison_beside_nan() {
  struct Order {
    std::optional<std::int64_t> id;
    Price price;
    std::int32_t position;

    bool operator==(const Order&) const = default;
  };
  const Price nan = std::numeric_limits<Price>::quiet_NaN();
  const auto are_equal = [](Order first, Order second) {
    if (!first.id) std::as_writable_bytes(std::span(&first, 1))[0] = std::byte{1};
    if (!second.id) std::as_writable_bytes(std::span(&second, 1))[0] = std::byte{2};
    return is_equal<Order>(&first, &second);
  };
  EXPECT_TRUE(are_equal({{}, nan, -1}, {{}, -nan, -1}));
  EXPECT_FALSE(are_equal({1, nan, 0}, {2, nan, 0}));
  EXPECT_FALSE(are_equal({1, nan, 0}, {1, nan, INT32_MIN}));
  EXPECT_FALSE(are_equal({1, nan, -1}, {1, nan, INT32_MAX}));
  EXPECT_FALSE(are_equal({1, nan, -1}, {1, nan, -2}));
}

TEST(ElementComparison, BesideANanIgnoresAnEmptyOptionalButNotAnIntegersSign) {
  check_comparison_beside_nan<float>();
  check_comparison_beside_nan<double>();
  check_comparison_beside_nan<long double>();
}

template <typename Amount>
struct NonLiteralMoney {
  explicit NonLiteralMoney(Amount value = 0) : amount(value) {}
  Amount amount;
};

struct Flags {
  unsigned side : 1;
  bool is_open;
  long double price;
  std::complex<double> phase;
};

static_assert(!may_contain_union<NonLiteralMoney<std::int64_t>>() && !may_contain_union<NonLiteralMoney<double>>() &&
              !may_contain_union<std::array<NonLiteralMoney<double>, 2>>());
static_assert(!may_contain_union<Flags>() || !can_clear_padding<Flags>());  // Clang cannot cast a bit field.
static_assert(may_contain_union<std::optional<std::int64_t>>() && !may_contain_union<Book>() &&
              !may_contain_union<Quote>());

}  // namespace
}  // namespace rankscan::detail
