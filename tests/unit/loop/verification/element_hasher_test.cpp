#include "loop/verification/element_hasher.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <cstring>
#include <limits>
#include <optional>
#include <vector>

namespace rankscan::loop {
namespace {

// It has padding after `count`.
struct Sample {
  double mean = 0;
  float deviation = 0;
  std::int16_t count = 0;

  bool operator==(const Sample&) const = default;
};

template <typename T>
Hash128 hash_values(const std::vector<T>& values) {
  const auto operation =
      make_operator("upper", T{}, [](const T& /*lower*/, const T& upper) { return upper; }, {.is_exact = true});
  return ElementHasher(operation.get_view(), {})
      .hash_elements(reinterpret_cast<const std::byte*>(values.data()), values.size());
}

// The vector has several chunks.
TEST(ElementHasher, EveryBitOfAValueCountsAndNoBitOfPadding) {
  const std::vector<Sample> values(1500, {-1.5, std::numeric_limits<float>::infinity(), -1});
  const Hash128 hash = hash_values(values);
  for (const std::size_t index : {0, 700, 1499}) {
    for (std::size_t bit = 0; bit < 8 * sizeof(Sample); ++bit) {
      std::vector<Sample> changed = values;
      reinterpret_cast<std::byte*>(&changed[index])[bit / 8] ^= std::byte{1} << bit % 8;
      const bool is_padding = bit / 8 >= offsetof(Sample, count) + sizeof(Sample::count);
      EXPECT_EQ(hash_values(changed) == hash, is_padding) << "element " << index << ", bit " << bit;
    }
  }
}

template <typename T>
void expect_different_special_numbers() {
  EXPECT_NE(hash_values<T>({-T{0}}), hash_values<T>({0}));
  EXPECT_NE(hash_values<T>({static_cast<T>(std::nan("4000000000"))}),
            hash_values<T>({std::numeric_limits<T>::quiet_NaN()}));
}

TEST(ElementHasher, TheSignOfZeroAndThePayloadOfANanCount) {
  expect_different_special_numbers<float>();
  expect_different_special_numbers<double>();
  EXPECT_NE(hash_values<Sample>({{0, -std::nanf(""), 3}}), hash_values<Sample>({{0, std::nanf(""), 3}}));
}

TEST(ElementHasher, OnlyTheUnusedBytesOfAUnionAreIgnored) {
  using Price = std::optional<double>;
  ElementHasher hasher({.element_bytes = sizeof(Price), .element_alignment = alignof(Price)},
                       {.are_elements_equal = &detail::is_equal<Price>, .may_have_unused_bytes = true});
  const auto hash_price = [&](const Price& price) {
    return hasher.hash_elements(reinterpret_cast<const std::byte*>(&price), 1);
  };
  Price empty_price;
  std::memset(static_cast<void*>(&empty_price), 0x80, sizeof(double));
  EXPECT_EQ(hash_price(empty_price), hash_price(std::nullopt));
  EXPECT_NE(hash_price(-0.0), hash_price(0.0));
}

TEST(ElementHasher, TheOrderAndTheIndexOfElementsCount) {
  EXPECT_NE(hash_values<std::uint64_t>({1, 2}), hash_values<std::uint64_t>({2, 1}));
  ElementHasher hasher({.element_bytes = 1}, {});
  const std::byte element{5};
  EXPECT_NE(hasher.hash_indexed_element(&element, 0), hasher.hash_indexed_element(&element, 1));
}

}  // namespace
}  // namespace rankscan::loop
