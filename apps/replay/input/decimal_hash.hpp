// Hashes a text as a decimal numeral modulo 2^61 - 1, in which each other character is a large pseudorandom digit. The
// hash of a pattern's text is thus an affine function of its number, and needs no text.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/input/polynomial_hash.hpp"
#include "replay/input/text_pattern.hpp"

namespace rankscan::replay {

// Less than 2^36, so that the numeral of eight characters is less than kHashModulus.
inline constexpr auto kCharacterDigits = [] {
  std::array<std::uint64_t, 256> digits{};
  for (std::uint64_t byte = 0; byte < digits.size(); ++byte) {
    std::uint64_t bits = (byte + 1) * 0x9e37'79b9'7f4a'7c15;
    bits = (bits ^ bits >> 30U) * 0xbf58'476d'1ce4'e5b9;
    bits = (bits ^ bits >> 27U) * 0x94d0'49bb'1331'11eb;
    digits[byte] = byte >= '0' && byte <= '9' ? byte - '0' : bits >> 28U;
  }
  return digits;
}();

// Continues `hash`. get_term(byte) returns a factor of 1 or 10, and a digit.
template <typename Function>
[[nodiscard]] std::uint64_t hash_numeral(std::string_view text, std::uint64_t hash, const Function& get_term) noexcept {
  const auto append_group = [&](std::size_t byte_count) {
    std::uint64_t scale = 1;
    std::uint64_t numeral = 0;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < byte_count; ++index) {
      const auto [factor, digit] = get_term(static_cast<unsigned char>(text[index]));
      scale *= factor;
      numeral = numeral * factor + digit;
    }
    hash = multiply_add(hash, scale, numeral);
    text.remove_prefix(byte_count);
  };
  while (text.size() >= 8) append_group(8);
  append_group(text.size());
  return hash;
}

// Every byte counts. Only an empty text gives 0.
[[nodiscard]] inline std::uint64_t hash_exact_text(std::string_view text) noexcept {
  const auto get_term = [](unsigned char byte) { return std::pair(std::uint64_t{10}, kCharacterDigits[byte]); };
  return text.empty() ? 0 : hash_numeral(text, kHashBase, get_term);
}

struct AffineHash {
  std::uint64_t factor = 0;
  std::uint64_t addend = 0;

  [[nodiscard]] std::uint64_t hash_number(std::uint64_t number) const noexcept {
    return multiply_add(number, factor, addend);
  }
  friend bool operator==(const AffineHash&, const AffineHash&) = default;
};

// `hash_text` must be affine in the number of `pattern`.
template <typename Function>
[[nodiscard]] AffineHash derive_affine_hash(const TextPattern& pattern, const Function& hash_text) {
  std::string buffer;
  const std::uint64_t addend = hash_text(pattern.format_text(0, buffer));
  return {(hash_text(pattern.format_text(1, buffer)) + kHashModulus - addend) % kHashModulus, addend};
}

// Replaces `hashes` by that of each text. `hash_text` must be affine in the number of each pattern.
template <typename Function>
void hash_texts(const TextValues& values, const Function& hash_text, std::vector<std::uint64_t>& hashes) {
  if (values.patterns.empty()) {
    hashes.resize(values.texts.size());
    for (std::size_t row = 0; row < hashes.size(); ++row) hashes[row] = hash_text(values.texts[row]);
    return;
  }
  std::array<AffineHash, kMaxSplitPatternCount> functions;
  std::ranges::transform(values.patterns, functions.begin(),
                         [&](const TextPattern& pattern) { return derive_affine_hash(pattern, hash_text); });
  hashes.resize(values.numbers.size());
  std::ranges::transform(values.pattern_indices, values.numbers, hashes.begin(),
                         [&](std::size_t index, std::uint64_t number) { return functions[index].hash_number(number); });
}

}  // namespace rankscan::replay
