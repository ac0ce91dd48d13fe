// The AVX-512 kernel. A map is two vectors of 64-bit words, where mRC is linear[R][C] and tR is translation[R]:
//
//   head = m00 m01     m02    m10     m11    m12     m20    m21
//   tail = m22 counter t0.low t0.high t1.low t1.high t2.low t2.high
//
// Each word of the result is a sum of three products, plus a word of the upper map in the tail. Every product is
// computed twice: modulo 2^64, and approximately as a double. The doubles prove that nothing overflows, and also
// yield the carry from the low into the high word of a translation, for which there is no vector instruction.
#include "operators/affine_kernels.hpp"

#if defined(__x86_64__)
#include <immintrin.h>

#include <cstddef>

// NOLINTBEGIN(portability-simd-intrinsics): compose_scalar is the portable kernel.
namespace rankscan::operators {
namespace {

static_assert(offsetof(AffineMap, counter) == 72 && offsetof(AffineMap, translation) == 80);

constexpr __mmask8 kHighWords = 0b1010'1000;
constexpr __mmask8 kLowWords = 0b0101'0100;
constexpr __mmask8 kAllButCounter = 0b1111'1101;
constexpr __mmask8 kAllButM22 = 0b1111'1110;

// Four terms below this, and a carry below 2^49, fit a signed word.
constexpr double kWordLimit = 0x1p60;
// With four terms below this, the rounding errors in a low word's estimate total less than 2^63 in any rounding mode.
// The estimate less the wrapped sum is then nearer to the true multiple of 2^64 than to any other.
constexpr double kLowWordLimit = 0x1p110;

struct MapVectors {
  __m512i head;
  __m512i tail;
};

struct Sum {
  __m512i wrapped;
  __m512d estimate;
  __m512d largest_term;  // Its magnitude, once two terms have been added.
};

// Treats the low word of each translation as signed, and compensates in the high word. A high word that wraps here
// has magnitude 2^63, and so exceeds kWordLimit in any product that depends on it.
RANKSCAN_TARGET_AVX512 MapVectors load_map(const AffineMap& map) {
  const __m512i tail = _mm512_load_si512(&map.linear[2][2]);
  const __m512i low_word_signs = _mm512_maskz_srli_epi64(kHighWords, _mm512_bslli_epi128(tail, 8), 63);
  return {_mm512_load_si512(&map), _mm512_add_epi64(tail, low_word_signs)};
}

// Indices 0 to 7 are the head, and 8 to 15 the tail.
template <int... kIndices>
RANKSCAN_TARGET_AVX512 __m512i select_words(const MapVectors& map) {
  return __builtin_shufflevector(map.head, map.tail, kIndices...);
}

RANKSCAN_TARGET_AVX512 Sum make_term(__m512i words) {
  const __m512d estimate = _mm512_cvtepi64_pd(words);
  return {words, estimate, estimate};
}

RANKSCAN_TARGET_AVX512 Sum multiply_words(__m512i left, __m512i right) {
  const __m512d estimate = _mm512_mul_pd(_mm512_cvtepi64_pd(left), _mm512_cvtepi64_pd(right));
  return {_mm512_mullo_epi64(left, right), estimate, estimate};
}

RANKSCAN_TARGET_AVX512 Sum add_sums(const Sum& left, const Sum& right) {
  constexpr int kLargerMagnitude = 0b1011;
  return {_mm512_add_epi64(left.wrapped, right.wrapped), _mm512_add_pd(left.estimate, right.estimate),
          _mm512_range_pd(left.largest_term, right.largest_term, kLargerMagnitude)};
}

// upper.linear[row][K] * lower.linear[K][column] for each word of the head.
template <int K>
RANKSCAN_TARGET_AVX512 Sum compute_head_term(const MapVectors& lower, const MapVectors& upper) {
  constexpr int kRow = 3 * K;
  return multiply_words(select_words<K, K, K, 3 + K, 3 + K, 3 + K, 6 + K, 6 + K>(upper),
                        select_words<kRow, kRow + 1, kRow + 2, kRow, kRow + 1, kRow + 2, kRow, kRow + 1>(lower));
}

// The same for the tail. The lower counter enters once, with the factor 1.
template <int K>
RANKSCAN_TARGET_AVX512 Sum compute_tail_term(const MapVectors& lower, const MapVectors& upper) {
  constexpr int kLow = 10 + 2 * K;
  constexpr int kHigh = kLow + 1;
  const __m512i factors = select_words<6 + K, 0, K, K, 3 + K, 3 + K, 6 + K, 6 + K>(upper);
  return multiply_words(_mm512_mask_mov_epi64(_mm512_set1_epi64(K == 0 ? 1 : 0), kAllButCounter, factors),
                        select_words<3 * K + 2, 9, kLow, kHigh, kLow, kHigh, kLow, kHigh>(lower));
}

RANKSCAN_TARGET_AVX512 __m512i propagate_carries(const Sum& tail) {
  const __m512d excess = _mm512_sub_pd(tail.estimate, _mm512_cvtepu64_pd(tail.wrapped));
  const __m512i carries = _mm512_maskz_cvt_roundpd_epi64(kLowWords, _mm512_mul_pd(excess, _mm512_set1_pd(0x1p-64)),
                                                         _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC);
  return _mm512_add_epi64(tail.wrapped, _mm512_bslli_epi128(carries, 8));
}

RANKSCAN_TARGET_AVX512 bool is_within_limits(const Sum& head, const Sum& tail) {
  const __m512d head_limits = _mm512_set1_pd(kWordLimit);
  const __m512d tail_limits = _mm512_mask_mov_pd(head_limits, kLowWords, _mm512_set1_pd(kLowWordLimit));
  return _kortestz_mask8_u8(_mm512_cmp_pd_mask(head.largest_term, head_limits, _CMP_GE_OQ),
                            _mm512_cmp_pd_mask(tail.largest_term, tail_limits, _CMP_GE_OQ)) != 0;
}

// True for the map of trades alone, which is most of a rank's input.
RANKSCAN_TARGET_AVX512 bool is_translation(const AffineMap& map) {
  return map.linear[2][2] == 1 &&
         _mm512_cmpneq_epi64_mask(_mm512_load_si512(&map), _mm512_setr_epi64(1, 0, 0, 0, 1, 0, 0, 0)) == 0;
}

// True for a map that stands for a state, such as the carry of a step loop.
RANKSCAN_TARGET_AVX512 bool is_constant(const AffineMap& map) {
  const __m512i head = _mm512_load_si512(&map);
  return map.linear[2][2] == 0 && _mm512_test_epi64_mask(head, head) == 0;
}

// Requires is_translation(upper). Returns false if a sum overflows.
RANKSCAN_TARGET_AVX512 bool try_add_translation(const AffineMap& lower, const AffineMap& upper, AffineMap& result) {
  constexpr __mmask8 kSignedWords = kHighWords | static_cast<__mmask8>(~kAllButCounter);
  const __m512i left = _mm512_load_si512(&lower.linear[2][2]);
  const __m512i right = _mm512_maskz_load_epi64(kAllButM22, &upper.linear[2][2]);
  const __m512i wrapped = _mm512_add_epi64(left, right);
  const auto carries = static_cast<__mmask8>(_mm512_mask_cmplt_epu64_mask(kLowWords, wrapped, left) << 1U);
  const __m512i sum = _mm512_mask_add_epi64(wrapped, carries, wrapped, _mm512_set1_epi64(1));
  _mm512_store_si512(&result, _mm512_load_si512(&lower));
  _mm512_store_si512(&result.linear[2][2], sum);
  return (_mm512_movepi64_mask((left ^ sum) & (right ^ sum)) & kSignedWords) == 0;
}

}  // namespace

[[gnu::hot]] RANKSCAN_TARGET_AVX512 std::size_t compose_avx512(const AffineMap* lower, const AffineMap* upper,
                                                               AffineMap* result, std::size_t count) noexcept {
  for (std::size_t index = 0; index < count; ++index) {
    if (is_translation(upper[index]) && try_add_translation(lower[index], upper[index], result[index])) {
      continue;
    }
    const MapVectors first = load_map(lower[index]);
    const MapVectors second = load_map(upper[index]);
    const Sum head = is_constant(lower[index])
                         ? Sum{}
                         : add_sums(add_sums(compute_head_term<0>(first, second), compute_head_term<1>(first, second)),
                                    compute_head_term<2>(first, second));
    const Sum addend = make_term(_mm512_maskz_mov_epi64(kAllButM22, second.tail));
    const Sum tail = add_sums(add_sums(compute_tail_term<0>(first, second), compute_tail_term<1>(first, second)),
                              add_sums(compute_tail_term<2>(first, second), addend));
    if (!is_within_limits(head, tail)) {
      return index;
    }
    _mm512_store_si512(&result[index], head.wrapped);
    _mm512_store_si512(&result[index].linear[2][2], propagate_carries(tail));
  }
  return count;
}

}  // namespace rankscan::operators
// NOLINTEND(portability-simd-intrinsics)
#endif
