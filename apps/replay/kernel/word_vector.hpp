// Eight 64-bit words in an AVX-512 register, for the replay's vectorized loops.
#pragma once

#if defined(__x86_64__)
#include <immintrin.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/instruction_set.hpp"

namespace rankscan::replay {

inline constexpr std::size_t kVectorWordCount = 8;
// Its arithmetic operators are element-wise, and wrap.
using WordVector [[gnu::vector_size(64)]] = std::uint64_t;

inline constexpr WordVector kWordIndices = {0, 1, 2, 3, 4, 5, 6, 7};

// Selects the first `count` words, or all.
inline __mmask8 make_prefix_mask(std::size_t count) {
  return static_cast<__mmask8>((1U << std::min(count, kVectorWordCount)) - 1);
}

RANKSCAN_TARGET_AVX512 inline WordVector load_words(const void* address) {
  return WordVector(_mm512_loadu_si512(address));
}

RANKSCAN_TARGET_AVX512 inline void store_words(void* address, WordVector words) {
  _mm512_storeu_si512(address, __m512i(words));
}

// Returns table[index] for each index. A short table fits a register, which avoids a gather.
template <typename T>
RANKSCAN_TARGET_AVX512 WordVector look_up_words(std::span<const T> table, WordVector indices) {
  static_assert(sizeof(T) == sizeof(std::uint64_t));
  if (table.size() > kVectorWordCount)
    return WordVector(_mm512_mask_i64gather_epi64(__m512i{}, 0xff, __m512i(indices), table.data(), sizeof(T)));
  return WordVector(_mm512_maskz_permutexvar_epi64(
      0xff, __m512i(indices), _mm512_maskz_loadu_epi64(make_prefix_mask(table.size()), table.data())));
}

// The full products of the low 32 bits.
RANKSCAN_TARGET_AVX512 inline WordVector multiply_low_halves(WordVector left, WordVector right) {
  return WordVector(_mm512_maskz_mul_epu32(0xff, __m512i(left), __m512i(right)));
}

}  // namespace rankscan::replay
#endif
