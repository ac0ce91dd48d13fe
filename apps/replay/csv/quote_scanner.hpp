// Finds the bytes of CSV text that are within quotes, 64 at a time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>

#if defined(__SSE2__)
#include <emmintrin.h>
#endif

#include "replay/schema/schema.hpp"

namespace rankscan::replay::csv {

inline constexpr std::size_t kBlockBytes = 64;

// All that a parser must know of the text before an offset.
enum class QuoteState : std::uint8_t {
  kOutside,
  kInside,
  kEscaped,  // Inside, after a backslash.
};
inline constexpr std::size_t kQuoteStateCount = 3;

constexpr QuoteState advance_quote_state(QuoteState state, char character, Escape escape) noexcept {
  if (state == QuoteState::kEscaped) {
    return QuoteState::kInside;
  }
  if (character == '"' && escape != Escape::kNone) {
    return state == QuoteState::kInside ? QuoteState::kOutside : QuoteState::kInside;
  }
  return character == '\\' && escape == Escape::kBackslash && state == QuoteState::kInside ? QuoteState::kEscaped
                                                                                           : state;
}

// The first kBlockBytes bytes of a text, or all of a shorter one. Bit i of a mask describes byte i.
class Block {
 public:
  explicit Block(std::string_view text) noexcept : text_(text.substr(0, kBlockBytes)) {
    if (text.size() >= kBlockBytes) [[likely]] {
      std::memcpy(bytes_, text.data(), kBlockBytes);
    } else {
      std::memset(bytes_, 0, kBlockBytes);
      text.copy(bytes_, text.size());
    }
  }

  // `character` is not NUL.
  [[nodiscard]] std::uint64_t find_bytes(char character) const noexcept {
    std::uint64_t mask = 0;
#if defined(__SSE2__)
#pragma GCC unroll 4
    for (std::size_t offset = 0; offset < kBlockBytes; offset += sizeof(__m128i)) {
      const __m128i part = _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes_ + offset));
      mask |= static_cast<std::uint64_t>(_mm_movemask_epi8(_mm_cmpeq_epi8(part, _mm_set1_epi8(character)))) << offset;
    }
#else
    // For each 8 bytes: set the high bit of those that are equal, and gather these bits with a multiplication.
    constexpr std::uint64_t kLowBits = 0x7F7F'7F7F'7F7F'7F7F;
    for (std::size_t offset = 0; offset < kBlockBytes; offset += sizeof(mask)) {
      std::uint64_t word = 0;
      std::memcpy(&word, bytes_ + offset, sizeof(word));
      word ^= 0x0101'0101'0101'0101U * static_cast<unsigned char>(character);
      mask |= (~(((word & kLowBits) + kLowBits) | word | kLowBits) * 0x0002'0408'1020'4081 >> 56) << offset;
    }
#endif
    return mask;
  }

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
    mask = quotes ^ (state == QuoteState::kInside ? 1 : 0);
#pragma GCC unroll 6
    for (unsigned shift = 1; shift < kBlockBytes; shift *= 2) {
      mask ^= mask << shift;
    }
    state = mask >> (kBlockBytes - 1) != 0 ? QuoteState::kInside : QuoteState::kOutside;
    return mask;
  }

 private:
  std::string_view text_;
  char bytes_[kBlockBytes];
};

}  // namespace rankscan::replay::csv
