// The AVX-512 kernel of the rounding affine map. One vector holds the coefficients of two rows of the result.
//
// With a = 2^32 a1 + a0 and b = 2^32 b1 + b0, where a0 and b0 are unsigned, a·b = 2^32 (a1·b + a0·b1) + a0·b0. The
// kernel sums the first terms modulo 2^64, and rounds the sum of the last. The same sums in doubles prove that none
// overflows.
#include "operators/affine_kernels.hpp"

#if defined(__x86_64__)
#include <immintrin.h>

#include <array>

// NOLINTBEGIN(portability-simd-intrinsics): compose_maps of single maps is the portable kernel.
namespace rankscan::operators {
namespace {

using Words = std::uint64_t __attribute__((vector_size(64)));
using SignedWords = std::int64_t __attribute__((vector_size(64)));
using Doubles = double __attribute__((vector_size(64)));

constexpr std::uint64_t kFractionMask = kQ32One - 1;
constexpr __mmask8 kTranslations = 0b1000'1000;
constexpr __mmask8 kFirstRow = 0b0000'1111;
constexpr __mmask8 kBothRows = 0b1111'1111;

// Stores the rows of `mask`. Returns false if a coefficient may not fit.
[[gnu::always_inline]] RANKSCAN_TARGET_AVX512 inline bool compose_rows(const RoundingAffineMap& lower,
                                                                       const std::int64_t* upper_rows,
                                                                       std::int64_t* result_rows,
                                                                       __mmask8 mask) noexcept {
  const __m512i upper = _mm512_maskz_loadu_epi64(mask, upper_rows);
  auto kept = reinterpret_cast<Words>(_mm512_maskz_mov_epi64(kTranslations, upper));
  Doubles magnitude = _mm512_abs_pd(_mm512_cvtepi64_pd(reinterpret_cast<__m512i>(kept))) * 0x1p32;
  Words remainder{};
  for (int term = 0; term < 3; ++term) {
    const __m512i indices = _mm512_setr_epi64(term, term, term, term, term + 4, term + 4, term + 4, term + 4);
    const __m512i factor = _mm512_maskz_permutexvar_epi64(kBothRows, indices, upper);
    const __m512i row = _mm512_maskz_broadcast_i64x4(
        kBothRows, _mm256_loadu_si256(reinterpret_cast<const __m256i*>(lower.rows[term].data())));
    const auto low_product = reinterpret_cast<Words>(_mm512_maskz_mul_epu32(kBothRows, factor, row));
    const auto factor_high = reinterpret_cast<Words>(reinterpret_cast<SignedWords>(factor) >> kQ32FractionBits);
    const auto row_high = reinterpret_cast<Words>(reinterpret_cast<SignedWords>(row) >> kQ32FractionBits);
    kept += factor_high * reinterpret_cast<Words>(row) + (reinterpret_cast<Words>(factor) & kFractionMask) * row_high +
            (low_product >> kQ32FractionBits);
    remainder += low_product & kFractionMask;
    magnitude += _mm512_abs_pd(_mm512_cvtepi64_pd(factor) * _mm512_cvtepi64_pd(row));
  }
  kept += remainder >> kQ32FractionBits;
  kept += ((remainder & kFractionMask) + kFractionMask / 2 + (kept & 1U)) >> kQ32FractionBits;
  _mm512_mask_storeu_epi64(result_rows, mask, reinterpret_cast<__m512i>(kept));
  // The limit is 2^63 after the shift. Half of it leaves room for all rounding errors.
  return _mm512_cmp_pd_mask(magnitude, _mm512_set1_pd(0x1p94), _CMP_GE_OQ) == 0;
}

}  // namespace

RANKSCAN_TARGET_AVX512 void compose_rounding_avx512(const RoundingAffineMap* lower, const RoundingAffineMap* upper,
                                                    RoundingAffineMap* result, std::size_t count) noexcept {
  for (const RoundingAffineMap* const end = result + count; result != end; ++lower, ++upper, ++result) {
    result->has_overflowed = lower->has_overflowed | upper->has_overflowed;
    if (!compose_rows(*lower, upper->rows[0].data(), result->rows[0].data(), kBothRows) ||
        !compose_rows(*lower, upper->rows[2].data(), result->rows[2].data(), kFirstRow)) {
      *result = compose_maps(*lower, *upper);
    }
  }
}

}  // namespace rankscan::operators
// NOLINTEND(portability-simd-intrinsics)
#endif
