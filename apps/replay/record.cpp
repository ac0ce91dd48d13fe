#include "replay/record.hpp"

#include "replay/kernel/word_vector.hpp"

namespace rankscan::replay {
namespace {

#if defined(__x86_64__)
// The part of XXH3's secret that each 16 bytes of a record are mixed with.
constexpr std::array<std::size_t, 4> kSecretOffsets = {0, 32, 48, 16};

struct WordMatrix {
  WordVector rows[kVectorWordCount];  // std::array would drop the vector attribute.
};

// Three perfect shuffles rotate the six bits of a word's position by three, which exchanges its row and column.
RANKSCAN_TARGET_AVX512 WordMatrix shuffle_words(const WordMatrix& matrix) {
  WordMatrix result;
  for (std::size_t row = 0; row < 4; ++row) {
    result.rows[2 * row] = __builtin_shufflevector(matrix.rows[row], matrix.rows[row + 4], 0, 8, 1, 9, 2, 10, 3, 11);
    result.rows[2 * row + 1] =
        __builtin_shufflevector(matrix.rows[row], matrix.rows[row + 4], 4, 12, 5, 13, 6, 14, 7, 15);
  }
  return result;
}

// The exclusive or of the two words of each 128-bit product.
RANKSCAN_TARGET_AVX512 WordVector fold_products(WordVector left, WordVector right) {
  const WordVector low = multiply_low_halves(left, right);
  const WordVector first_cross = multiply_low_halves(left >> 32U, right) + (low >> 32U);
  const WordVector second_cross = multiply_low_halves(left, right >> 32U) + (first_cross & UINT32_MAX);
  const WordVector high = multiply_low_halves(left >> 32U, right >> 32U) + (first_cross >> 32U) + (second_cross >> 32U);
  return high ^ (second_cross << 32U | (low & UINT32_MAX));
}

// XXH3-64 of 64 bytes, for eight records at a time. xxHash vectorizes only within one long input.
[[gnu::hot, gnu::flatten]] RANKSCAN_TARGET_AVX512 std::uint64_t hash_records_avx512(std::span<const Record> records,
                                                                                    std::uint64_t first_offset) {
  __m512i sums{};
  for (std::size_t first = 0; first < records.size(); first += kVectorWordCount) {
    WordMatrix words;
    for (std::size_t row = 0; row < kVectorWordCount; ++row)
      words.rows[row] = load_words(&records[std::min(first + row, records.size() - 1)]);
    words = shuffle_words(shuffle_words(shuffle_words(words)));
    const WordVector seeds = kWordIndices + (first_offset + first);
    WordVector hashes = WordVector{} + sizeof(Record) * XXH_PRIME64_1;
    for (std::size_t word = 0; word < kVectorWordCount; word += 2) {
      const auto* const secret = &XXH3_kSecret[kSecretOffsets[word / 2]];
      hashes += fold_products(words.rows[word] ^ (XXH_readLE64(secret) + seeds),
                              words.rows[word + 1] ^ (XXH_readLE64(secret + 8) - seeds));
    }
    hashes = (hashes ^ hashes >> 37U) * 0x165667919e3779f9U;
    sums = _mm512_mask_add_epi64(sums, make_prefix_mask(records.size() - first), sums, __m512i(hashes ^ hashes >> 32U));
  }
  std::uint64_t digest = 0;
  for (std::size_t word = 0; word < kVectorWordCount; ++word) digest += sums[word];
  return digest;
}
#endif

}  // namespace

[[gnu::hot]] std::uint64_t hash_records(std::span<const Record> records, std::uint64_t first_offset) noexcept {
#if defined(__x86_64__)
  if (has_instruction_set(InstructionSet::kAvx512)) return hash_records_avx512(records, first_offset);
#endif
  std::uint64_t digest = 0;
  for (const Record& record : records) digest += hash_object(record, first_offset++);
  return digest;
}

}  // namespace rankscan::replay
