// Finds the bytes of CSV text that are within quotes, 64 at a time.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#if defined(__SSE2__)
#include <emmintrin.h>
#endif

#include "replay/schema/schema.hpp"
#include "replay/schema/short_text.hpp"

namespace rankscan::replay::csv {

inline constexpr std::size_t kBlockBytes = 64;

// All that a parser must know of the text before an offset.
enum class QuoteState : std::uint8_t {
  kOutside,
  kInside,
  kEscaped,  // Inside, after a backslash.
  kComment,  // In a comment line, whose quotes are ordinary characters. Only the chunker has this state.
};
inline constexpr std::size_t kQuoteStateCount = 4;

constexpr bool is_line_end(char character) noexcept { return character == '\n' || character == '\r'; }

constexpr QuoteState advance_quote_state(QuoteState state, char character, Escape escape) noexcept {
  if (state == QuoteState::kEscaped) {
    return QuoteState::kInside;
  }
  if (state == QuoteState::kComment) {
    return is_line_end(character) ? QuoteState::kOutside : state;
  }
  if (character == '"' && escape != Escape::kNone) {
    return state == QuoteState::kInside ? QuoteState::kOutside : QuoteState::kInside;
  }
  return character == '\\' && escape == Escape::kBackslash && state == QuoteState::kInside ? QuoteState::kEscaped
                                                                                           : state;
}

// Bit i of the result is the parity of the bits 0 to i.
constexpr std::uint64_t compute_prefix_parity(std::uint64_t mask) noexcept {
#pragma GCC unroll 6
  for (unsigned shift = 1; shift < kBlockBytes; shift *= 2) {
    mask ^= mask << shift;
  }
  return mask;
}

// The first kBlockBytes bytes of a text, or all of a shorter one. Bit i of a mask describes byte i.
class Block {
 public:
  explicit Block(std::string_view text) noexcept : text_(text.data(), std::min(text.size(), kBlockBytes)) {
    if (text.size() < kBlockBytes) [[unlikely]] {
      padded_bytes_.fill('0');
      text.copy(padded_bytes_.data(), text.size());
      bytes_ = padded_bytes_.data();
    }
  }
  Block(const Block&) = delete;
  Block& operator=(const Block&) = delete;

#if defined(__SSE2__)
  // `character` is no digit.
  [[nodiscard]] std::uint64_t find_bytes(char character) const noexcept {
    return find_matches([=](__m128i part) { return _mm_cmpeq_epi8(part, _mm_set1_epi8(character)); });
  }
  // Spaces, control characters and bytes outside ASCII.
  [[nodiscard]] std::uint64_t find_invisible_bytes() const noexcept {
    return find_matches([](__m128i part) { return _mm_cmplt_epi8(part, _mm_set1_epi8('!')); });
  }
#else
  [[nodiscard]] std::uint64_t find_bytes(char character) const noexcept {
    return find_matches([=](std::uint64_t word) { return find_equal_bytes(word, character); });
  }
  [[nodiscard]] std::uint64_t find_invisible_bytes() const noexcept {
    return find_matches([](std::uint64_t word) { return find_bytes_below(word, '!') | (word & repeat_byte(0x80)); });
  }
#endif

  // Returns the bytes after which the state is not kOutside, and advances `state`. `quotes` is find_bytes('"').
  [[nodiscard]] std::uint64_t find_quoted_bytes(std::uint64_t quotes, Escape escape, QuoteState& state) const noexcept {
    if (escape == Escape::kNone || (quotes == 0 && state == QuoteState::kOutside)) {
      return 0;
    }
    std::uint64_t mask = 0;
    if (escape == Escape::kBackslash && (state == QuoteState::kEscaped || find_bytes('\\') != 0)) {
      for (std::size_t index = 0; index < text_.size(); ++index) {
        state = advance_quote_state(state, text_[index], escape);
        mask |= std::uint64_t{state != QuoteState::kOutside} << index;
      }
      return mask;
    }
    mask = compute_prefix_parity(quotes ^ (state == QuoteState::kInside ? 1 : 0));
    state = mask >> (kBlockBytes - 1) != 0 ? QuoteState::kInside : QuoteState::kOutside;
    return mask;
  }

 private:
  // `compare` sets the high bit of each byte that matches.
  template <typename Compare>
  [[nodiscard]] std::uint64_t find_matches(const Compare& compare) const noexcept {
    std::uint64_t mask = 0;
#if defined(__SSE2__)
#pragma GCC unroll 4
    for (std::size_t offset = 0; offset < kBlockBytes; offset += sizeof(__m128i)) {
      const __m128i part = _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes_ + offset));
      mask |= std::uint64_t{static_cast<unsigned>(_mm_movemask_epi8(compare(part)))} << offset;
    }
#else
    // The multiplication gathers the high bits of 8 bytes.
    for (std::size_t offset = 0; offset < kBlockBytes; offset += kWordBytes) {
      mask |= (compare(load_word(bytes_ + offset)) * 0x0002'0408'1020'4081 >> 56) << offset;
    }
#endif
    return mask;
  }

  std::string_view text_;
  const char* bytes_ = text_.data();
  std::array<char, kBlockBytes> padded_bytes_;  // Of a short text.
};

}  // namespace rankscan::replay::csv
