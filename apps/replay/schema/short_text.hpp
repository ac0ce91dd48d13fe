// Operations on texts of a few bytes as on integers, without a library call or a branch for each byte.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace rankscan::replay {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

[[nodiscard]] constexpr std::uint64_t repeat_byte(unsigned char byte) noexcept { return 0x0101'0101'0101'0101U * byte; }

template <typename Word = std::uint64_t>
[[nodiscard]] std::uint64_t load_word(const char* bytes) noexcept {
  Word word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

// The bytes of `text`, at most kWordBytes, padded with zeros. It reads nothing beyond them.
[[nodiscard]] inline std::uint64_t load_short_text(std::string_view text) noexcept {
  const std::size_t size = text.size();
  if (size >= 4) {
    return load_word<std::uint32_t>(text.data()) | load_word<std::uint32_t>(text.data() + size - 4) << 8 * (size - 4);
  }
  const auto load_byte = [&](std::size_t index) { return load_word<std::uint8_t>(text.data() + index) << 8 * index; };
  return size == 0 ? 0 : load_byte(0) | load_byte(size / 2) | load_byte(size - 1);
}

// A text is padded if this many bytes after its end can be read. Its size then decides no branch.
inline constexpr std::size_t kPaddingBytes = 64;
enum class Padding : std::uint8_t { kAbsent, kPresent };

using ByteVector = std::uint8_t __attribute__((vector_size(16)));

[[nodiscard]] inline ByteVector load_vector(const char* bytes) noexcept {
  ByteVector vector;
  std::memcpy(&vector, bytes, sizeof(vector));
  return vector;
}

[[nodiscard]] inline bool is_zero_vector(ByteVector vector) noexcept {
  const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(vector);
  return (words[0] | words[1]) == 0;
}

// 16 bytes, of which the first `count` have all bits set, and the others none. `count` is at most 16.
[[nodiscard]] inline const char* get_prefix_mask(std::size_t count) noexcept {
  static constexpr std::array<std::uint64_t, 4> kMasks{UINT64_MAX, UINT64_MAX, 0, 0};
  return reinterpret_cast<const char*>(kMasks.data()) + sizeof(ByteVector) - count;
}

// The first kWordBytes bytes of `text`, padded with zeros.
[[nodiscard]] inline std::uint64_t load_first_word(std::string_view text) noexcept {
  return text.size() >= kWordBytes ? load_word(text.data()) : load_short_text(text);
}

[[nodiscard]] inline bool is_same_text(std::string_view left, std::string_view right) noexcept {
  const std::size_t size = left.size();
  if (size != right.size() || size < kWordBytes) {
    return size == right.size() && load_short_text(left) == load_short_text(right);
  }
  std::uint64_t difference = load_word(left.end() - kWordBytes) ^ load_word(right.end() - kWordBytes);
  for (std::size_t offset = 0; offset + kWordBytes < size; offset += kWordBytes) {
    difference |= load_word(left.data() + offset) ^ load_word(right.data() + offset);
  }
  return difference == 0;
}

// The high bit of each byte of `word` that is below `limit`, which is at most 128.
[[nodiscard]] constexpr std::uint64_t find_bytes_below(std::uint64_t word, unsigned char limit) noexcept {
  return ~(((word & repeat_byte(0x7F)) + repeat_byte(0x80 - limit)) | word) & repeat_byte(0x80);
}

[[nodiscard]] constexpr std::uint64_t find_equal_bytes(std::uint64_t word, char character) noexcept {
  return find_bytes_below(word ^ repeat_byte(character), 1);
}

// The first kWordBytes bytes of `text`, with each digit as its value, and padded with zeros.
template <Padding kPadding>
[[nodiscard, gnu::always_inline]] inline std::uint64_t load_first_digits(std::string_view text) noexcept {
  const std::uint64_t word = kPadding == Padding::kPresent ? load_word(text.data()) : load_first_word(text);
  return (word ^ repeat_byte('0')) & load_word(get_prefix_mask(std::min(text.size(), kWordBytes)));
}

// The high bit of the first byte of `digits` that is above 9, and perhaps of later ones.
[[nodiscard]] constexpr std::uint64_t find_non_digits(std::uint64_t digits) noexcept {
  return ((digits + repeat_byte(0x80 - 10)) | digits) & repeat_byte(0x80);
}

// The number of 8 digits. Each product joins neighbours: into pairs of digits, into groups of four, and into the whole.
[[nodiscard]] constexpr std::uint64_t join_digits(std::uint64_t digits) noexcept {
  digits = (digits * (10 << 8 | 1)) >> 8 & 0x00FF'00FF'00FF'00FF;
  digits = (digits * (100 << 16 | 1)) >> 16 & 0x0000'FFFF'0000'FFFF;
  return (digits * (10'000ULL << 32 | 1)) >> 32;
}

// Whether the first `count` bytes of `word` are digits, and then their value. `count` is from 1 to kWordBytes.
[[nodiscard]] constexpr bool parse_digit_word(std::uint64_t word, std::size_t count, std::uint64_t& value) noexcept {
  word = (word ^ repeat_byte('0')) << 8 * (kWordBytes - count);
  value = join_digits(word);
  return find_non_digits(word) == 0;
}

}  // namespace rankscan::replay
