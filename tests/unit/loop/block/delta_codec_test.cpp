#include "loop/block/delta_codec.hpp"

#include <gtest/gtest.h>

#include <array>
#include <cstdint>
#include <random>
#include <vector>

namespace rankscan {
namespace {

std::vector<std::byte> make_random_bytes(std::mt19937_64& random, std::size_t byte_count) {
  std::vector<std::byte> bytes(byte_count);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  return bytes;
}

// The result has no spare capacity, so AddressSanitizer reports a read past its end.
std::vector<std::byte> encode_vector(const DeltaCodec& codec, Bytes vector) {
  std::vector<std::byte> output(2 * vector.size() + 64);
  const Bytes encoding = Bytes(output).first(codec.encode_vector(vector, output).value_or(0));
  return {encoding.begin(), encoding.end()};
}

TEST(DeltaCodec, RestoresVectorsOfAnyElementSizeAndDensity) {
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    std::mt19937_64 random(seed);
    const std::vector<std::byte> reference = make_random_bytes(random, 1 + random() % (seed % 2 == 0 ? 20 : 700));
    std::vector<std::byte> vector;
    for (std::uint64_t count = 1 + random() % 70; count > 0; --count) {
      vector.insert(vector.end(), reference.begin(), reference.end());
    }
    for (std::uint64_t count = 2 * vector.size() >> (random() % 12); count > 0; --count) {
      vector[random() % vector.size()] ^= static_cast<std::byte>(random() % 256 >> (random() % 8));
    }
    const DeltaCodec codec(reference);
    const std::vector<std::byte> encoding = encode_vector(codec, vector);

    std::vector<std::byte> decoded = make_random_bytes(random, vector.size());
    ASSERT_EQ(codec.decode_vector(encoding, decoded), encoding.size()) << "seed " << seed;
    ASSERT_EQ(decoded, vector) << "seed " << seed;
    ASSERT_EQ(codec.decode_vector(Bytes(encoding).first(encoding.size() - 1), decoded), std::nullopt);

    std::vector<std::byte> exact_output(encoding.size());
    ASSERT_EQ(codec.encode_vector(vector, exact_output), encoding.size());
    ASSERT_EQ(exact_output, encoding);
    std::vector<std::byte> short_output(encoding.size() - 1);
    ASSERT_EQ(codec.encode_vector(vector, short_output), std::nullopt);
  }
}

TEST(DeltaCodec, StoresOnlyTheSignificantBytesOfDifferences) {
  constexpr std::int64_t kReference = 1'000'000;
  const DeltaCodec codec(std::as_bytes(std::span(&kReference, 1)));
  const auto get_length = [&](std::int64_t difference) {
    std::vector<std::int64_t> words(64, kReference);
    words[17] += difference;
    return encode_vector(codec, std::as_bytes(std::span(words))).size();
  };
  EXPECT_EQ(get_length(0), 1U);
  EXPECT_EQ(get_length(-1), 3U);
  EXPECT_EQ(get_length(4), 3U);
  EXPECT_EQ(get_length(5), 4U);
  EXPECT_EQ(get_length(-128), 4U);
  EXPECT_EQ(get_length(128), 5U);
  EXPECT_EQ(get_length(INT64_MIN), 11U);
}

TEST(DeltaCodec, ReadsNoMoreThanArbitraryInput) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    const DeltaCodec codec(make_random_bytes(random, 1 + random() % 200));
    const std::vector<std::byte> input = make_random_bytes(random, random() % 900);
    std::vector<std::byte> vector(random() % 4000);
    ASSERT_LE(codec.decode_vector(input, vector).value_or(0), input.size());
  }
}

}  // namespace
}  // namespace rankscan
