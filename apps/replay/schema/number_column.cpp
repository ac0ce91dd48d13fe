#include "replay/schema/number_column.hpp"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "base/instruction_set.hpp"
#include "replay/schema/number_text.hpp"

namespace rankscan::replay {
namespace {

#if defined(__x86_64__)
constexpr std::size_t kLaneCount = 4;
using Lanes = std::uint64_t __attribute__((vector_size(32)));
using LaneBytes = std::uint8_t __attribute__((vector_size(32)));

// Each lane has the first eight bytes of a field. Returns a bit for each lane whose result is not valid.
RANKSCAN_TARGET_AVX2 inline unsigned parse_short_numbers(Lanes words, Lanes sizes, char separator,
                                                         std::int64_t* numbers) {
  const auto is_long = Lanes(_mm256_cmpgt_epi64(__m256i(sizes), _mm256_set1_epi64x(kWordBytes)));
  const auto is_negative = Lanes((words & 0xFF) == '-') & Lanes(sizes != 0);
  sizes += is_negative;
  words = Lanes(_mm256_srlv_epi64(__m256i(words), __m256i(is_negative & 8)));
  // The last byte of the field becomes the highest.
  const auto shift = __m256i(64 - 8 * sizes);
  words = Lanes(_mm256_sllv_epi64(__m256i(words ^ repeat_byte('0')), shift));
  const auto first_byte = Lanes(_mm256_sllv_epi64(_mm256_set1_epi64x(1), shift));
  const Lanes marks =
      separator == '\0' ? Lanes{} : Lanes(LaneBytes(words) == static_cast<std::uint8_t>(separator ^ '0'));
  const Lanes point = marks & (0 - marks);  // The lowest bit of the first.
  const Lanes integer_mask = (point - 1) & Lanes(point != 0);
  const Lanes fraction_mask = ~(integer_mask | ((point << 8U) - point));
  const Lanes digits = (words & integer_mask) << 8U | (words & fraction_mask);
  const Lanes errors = is_long | Lanes(point == first_byte) | (point >> 56U) | Lanes(sizes == 0) |
                       Lanes(_mm256_subs_epu8(__m256i(digits), _mm256_set1_epi8(9)));

  const __m256i pairs = _mm256_maddubs_epi16(__m256i(digits), _mm256_set1_epi16(1 << 8 | 10));
  const auto quads = Lanes(_mm256_madd_epi16(pairs, _mm256_set1_epi32(1 << 16 | 100)));
  const Lanes magnitudes = Lanes(_mm256_mul_epu32(__m256i(quads), _mm256_set1_epi64x(10'000))) + (quads >> 32U);
  // Without a point, the count is 8, whose index wraps to 0.
  const __m256i decimal_counts = _mm256_sad_epu8(__m256i(fraction_mask & repeat_byte(1)), _mm256_setzero_si256());
  const __m256i scales = _mm256_permutevar8x32_epi32(
      _mm256_setr_epi32(100'000'000, 10'000'000, 1'000'000, 100'000, 10'000, 1'000, 100, 10), decimal_counts);
  const Lanes values = (Lanes(_mm256_mul_epu32(__m256i(magnitudes), scales)) ^ is_negative) - is_negative;
  std::memcpy(numbers, &values, sizeof values);
  return _mm256_movemask_pd(_mm256_castsi256_pd(__m256i(errors != 0)));
}

// Returns the count of the rows that it has read. It stops once most numbers are long.
RANKSCAN_TARGET_AVX2 std::size_t parse_with_avx2(const FieldColumn fields, std::size_t row_count, char separator,
                                                 std::int64_t* numbers) {
  std::size_t row = 0;
  for (std::size_t long_count = 0; row + kLaneCount <= row_count && 2 * long_count <= row + kLaneCount;
       row += kLaneCount) {
    const std::array texts{fields[row], fields[row + 1], fields[row + 2], fields[row + 3]};
    const Lanes words{load_word(texts[0].data()), load_word(texts[1].data()), load_word(texts[2].data()),
                      load_word(texts[3].data())};
    const Lanes sizes{texts[0].size(), texts[1].size(), texts[2].size(), texts[3].size()};
    for (unsigned lanes = parse_short_numbers(words, sizes, separator, numbers + row); lanes != 0; lanes &= lanes - 1) {
      const std::size_t long_row = row + std::countr_zero(lanes);
      numbers[long_row] = parse_plain_number<Padding::kPresent>(fields[long_row], separator);
      ++long_count;
    }
  }
  return row;
}
#endif

}  // namespace

void parse_plain_numbers(const FieldColumn fields, std::size_t row_count, char separator,
                         BlockValues<std::int64_t>& numbers) noexcept {
  std::size_t row = 0;
#if defined(__x86_64__)
  if (has_instruction_set(InstructionSet::kAvx2)) row = parse_with_avx2(fields, row_count, separator, numbers.data());
#endif
  for (; row < row_count; ++row) numbers[row] = parse_plain_number<Padding::kPresent>(fields[row], separator);
}

}  // namespace rankscan::replay
