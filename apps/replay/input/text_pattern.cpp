#include "replay/input/text_pattern.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <cstring>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "base/instruction_set.hpp"
#include "replay/input/digit_words.hpp"
#include "replay/schema/key_reader.hpp"
#include "replay/schema/short_text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kFewPatternCount = 8;

// The `byte_count` bytes before `end`, at most a word, as the high bytes of a word. Memory is readable from `begin` on.
std::uint64_t load_last_bytes(const char* begin, const char* end, std::size_t byte_count) {
  std::uint64_t word = 0;
  byte_count = std::min(byte_count, kWordBytes);
  if (static_cast<std::size_t>(end - begin) < kWordBytes) [[unlikely]] {
    std::copy_n(end - byte_count, byte_count, reinterpret_cast<char*>(&word) + kWordBytes - byte_count);
    return word;
  }
  std::memcpy(&word, end - kWordBytes, kWordBytes);
  return word & ~(UINT64_MAX >> (4 * byte_count) >> (4 * byte_count));
}

// The high bit of each byte that is an ASCII digit.
std::uint64_t find_digits(std::uint64_t word) { return find_bytes_below(word ^ repeat_byte('0'), 10); }

// Of eight digits, of which leading ones may be zero bytes.
std::uint64_t parse_digits(std::uint64_t word) {
  word = (word & repeat_byte(0x0f)) * (1 + (10 << 8U)) >> 8U;
  word = (word & 0x00ff00ff00ff00ff) * (1 + (100 << 16U)) >> 16U;
  return (word & 0x0000ffff0000ffff) * (1 + (10'000ULL << 32U)) >> 32U;
}

// At the last number before the index `end`. `begin` is that of the column's bytes.
TextPattern split_value(std::string_view value, std::size_t end, const char* begin, std::int64_t& number) {
  const auto load_before = [&](std::size_t index, std::size_t byte_count) {
    return load_last_bytes(begin, value.data() + index, std::min(index, byte_count));
  };
  const auto count_digits_before = [&](std::size_t index) -> std::size_t {
    return std::countl_zero(find_digits(load_before(index, kWordBytes)) ^ repeat_byte(0x80)) / 8;
  };
  std::uint64_t digits = find_digits(load_before(end, kWordBytes));
  while (digits == 0) {
    if (end <= kWordBytes) return {value.substr(0, 0), 0, value};
    end -= kWordBytes;
    digits = find_digits(load_before(end, kWordBytes));
  }
  end -= std::countl_zero(digits) / 8;
  std::size_t digit_count = count_digits_before(end);
  number = static_cast<std::int64_t>(parse_digits(load_before(end, digit_count)));
  if (digit_count == kWordBytes) {
    const std::size_t high_count = count_digits_before(end - kWordBytes);
    number += static_cast<std::int64_t>(100'000'000 * parse_digits(load_before(end - kWordBytes, high_count)));
    digit_count += high_count;
  }
  return {{value.data(), end - digit_count}, digit_count, {value.data() + end, value.size() - end}};
}

// Texts of one pattern differ only in digits. A few rows of random keys thus prove that they have over
// `max_pattern_count` patterns, at a fraction of the cost of splitting them.
bool has_more_patterns(const TextColumn& column, EventRange rows, std::size_t max_pattern_count) {
  std::bitset<1024> shapes;
  std::size_t shape_count = 0;
  // Repeated shapes make that proof unlikely, so a few of them end the search.
  for (std::size_t row = rows.begin; row < rows.end && 4 * (row - rows.begin - shape_count) <= max_pattern_count;
       ++row) {
    const std::string_view text = column[row];
    std::uint64_t hash = 0;
    for (const std::size_t end : {std::min(text.size(), kWordBytes), text.size() / 2, text.size()}) {
      const std::uint64_t word = load_last_bytes(column.get_bytes().data(), text.data() + end, end);
      hash = (std::rotl(hash, 32) ^ (word & ~((find_digits(word) >> 7U) * 0x0f))) * 0x9e37'79b9'7f4a'7c15;
    }
    shape_count += shapes[hash >> 54U] ? 0 : 1;
    shapes[hash >> 54U] = true;
    if (shape_count > max_pattern_count) return true;
  }
  return false;
}

// A short text usually has its number where the previous one of its length has it. Its other bytes then select its
// pattern with one vector comparison.
class TextSplitter {
 public:
  TextSplitter(const TextColumn& column, std::span<TextPattern> patterns, bool searches_first_part)
      : column_(column), patterns_(patterns), searches_first_part_(searches_first_part) {}

  // Returns the pattern count, or 0 if it is too high.
  std::size_t split_rows(EventRange rows, std::int64_t* indices, std::int64_t* numbers) {
    for (std::size_t row = rows.begin; row < rows.end; ++row) {
#if defined(__x86_64__)
      if (has_avx2_)
        row = split_known_rows({row, rows.end}, indices + (row - rows.begin), numbers + (row - rows.begin));
      if (row == rows.end) break;
#endif
      const std::size_t index = row - rows.begin;
      numbers[index] = 0;
      indices[index] = add_text(column_[row], numbers[index]);
      if (indices[index] < 0) return 0;
    }
    return pattern_count_;
  }

 private:
  static constexpr std::size_t kShortBytes = 32;
  static constexpr unsigned kSlotBits = 10;
  using ShortText = std::array<char, kShortBytes>;
  struct ShortPattern {
    ShortText bytes;      // With zeros in its number, and after its end.
    std::uint32_t shape;  // The length, and the offset and the length of the number.
    std::uint8_t digit_offset;
    std::uint8_t digit_count;
  };

#if defined(__x86_64__)
  RANKSCAN_TARGET_AVX2 static std::size_t find_slot(__m256i bytes) noexcept {
    const __m256i factors = _mm256_setr_epi16(0x1e37, 0x79b9, 0x7f4b, 0x7c15, 0x42b3, 0x2e3d, 0x27d5, 0x6b4f, 0x3f59,
                                              0x476d, 0x1ce5, 0x65b9, 0x14d1, 0x49bb, 0x1331, 0x11eb);
    const __m256i products = _mm256_madd_epi16(bytes, factors);
    const __m128i half = _mm_add_epi32(_mm256_castsi256_si128(products), _mm256_extracti128_si256(products, 1));
    const auto sum = static_cast<std::uint64_t>(_mm_cvtsi128_si64(_mm_add_epi32(half, _mm_srli_si128(half, 8))));
    return sum * 0x9e37'79b9'7f4a'7c15 >> (64 - kSlotBits);
  }

  // Splits the first of `rows` while their patterns are known, and returns the next row.
  RANKSCAN_TARGET_AVX2 std::size_t split_known_rows(EventRange rows, std::int64_t* indices,
                                                    std::int64_t* numbers) const noexcept {
    const char* const bytes = column_.get_bytes().data();
    const std::size_t byte_count = column_.get_bytes().size();
    const std::uint32_t* const end_offsets = column_.get_end_offsets().data();
    std::size_t offset = column_[rows.begin].data() - bytes;
    std::size_t row = rows.begin;
    while (row < rows.end) {
      const std::size_t length = end_offsets[row] - offset;
      if (length > kShortBytes || latest_by_length_[length] == 0) return row;
      const ShortPattern& latest = short_patterns_[latest_by_length_[length] - 1];
      const std::uint32_t shape = latest.shape;
      const std::size_t digit_offset = latest.digit_offset;
      const __m256i mask =
          select_bytes(length) ^ select_bytes(digit_offset + latest.digit_count) ^ select_bytes(digit_offset);
      // It moves the digits to the end of a vector. A negative index gives 0.
      const __m128i digit_indices =
          _mm_add_epi8(_mm_setr_epi8(-16, -15, -14, -13, -12, -11, -10, -9, -8, -7, -6, -5, -4, -3, -2, -1),
                       _mm_set1_epi8(static_cast<char>(latest.digit_count)));
      for (; row < rows.end && end_offsets[row] == offset + length; ++row, offset += length) {
        if (offset + kShortBytes + kMaxPatternDigitCount > byte_count) return row;
        const __m256i masked = load_bytes(bytes + offset) & mask;
        const std::size_t entry = slots_[find_slot(masked)];
        if (entry == 0) return row;
        const ShortPattern& pattern = short_patterns_[entry - 1];
        const __m128i text = _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes + offset + digit_offset));
        const __m128i digits = _mm_shuffle_epi8(_mm_sub_epi8(text, _mm_set1_epi8('0')), digit_indices);
        const __m256i errors = (masked ^ load_bytes(pattern.bytes.data())) |
                               _mm256_zextsi128_si256(_mm_subs_epu8(digits, _mm_set1_epi8(9)));
        if (_mm256_testz_si256(errors, errors) == 0 || pattern.shape != shape) return row;
        const __m128i quads =
            _mm_madd_epi16(_mm_maddubs_epi16(digits, _mm_set1_epi16(1 << 8 | 10)), _mm_set1_epi32(1 << 16 | 100));
        const auto halves = static_cast<std::uint64_t>(
            _mm_cvtsi128_si64(_mm_madd_epi16(_mm_packus_epi32(quads, quads), _mm_set1_epi32(1 << 16 | 10'000))));
        *indices++ = static_cast<std::int64_t>(entry - 1);
        *numbers++ = static_cast<std::int64_t>((halves & UINT32_MAX) * 100'000'000 + (halves >> 32U));
      }
    }
    return row;
  }

  RANKSCAN_TARGET_AVX2 static __m256i load_bytes(const char* bytes) noexcept {
    return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(bytes));
  }
  // A mask of the first `count` bytes.
  RANKSCAN_TARGET_AVX2 static __m256i select_bytes(std::size_t count) noexcept {
    static constexpr std::array<std::uint64_t, 8> kMasks{UINT64_MAX, UINT64_MAX, UINT64_MAX, UINT64_MAX};
    return load_bytes(reinterpret_cast<const char*>(kMasks.data()) + kShortBytes - count);
  }

  RANKSCAN_TARGET_AVX2 void add_short_pattern(std::string_view text, const TextPattern& pattern, std::size_t shape) {
    ShortPattern& added = short_patterns_[pattern_count_ - 1];
    added = {{},
             static_cast<std::uint32_t>(shape),
             static_cast<std::uint8_t>(pattern.prefix.size()),
             static_cast<std::uint8_t>(pattern.digit_count)};
    text.copy(added.bytes.data(), text.size());
    std::fill_n(added.bytes.begin() + added.digit_offset, added.digit_count, '\0');
    slots_[find_slot(load_bytes(added.bytes.data()))] = static_cast<std::uint8_t>(pattern_count_);
  }
#endif

  // Returns the index of the text's pattern, or -1 if that is new and there is no room.
  int add_text(std::string_view text, std::int64_t& number) {
    const char* const begin = column_.get_bytes().data();
    const std::size_t end = std::min(searches_first_part_ ? text.find(kKeySeparator) : SIZE_MAX, text.size());
    const TextPattern pattern = split_value(text, end, begin, number);
    const std::size_t shape = text.size() << 16U ^ pattern.prefix.size() << 5U ^ pattern.digit_count;
    const std::uint64_t mixed = load_last_bytes(begin, pattern.prefix.end(), pattern.prefix.size()) ^
                                load_last_bytes(begin, pattern.suffix.end(), pattern.suffix.size()) >> 3U ^ shape;
    auto slot = static_cast<std::uint8_t>((mixed ^ mixed >> 32U) * 0x9e37'79b9'7f4a'7c15 >> 56U);
    for (; pattern_slots_[slot] != 0; ++slot) {
      const TextPattern& other = patterns_[pattern_slots_[slot] - 1];
      if (other.digit_count == pattern.digit_count && is_same_text(other.prefix, pattern.prefix) &&
          is_same_text(other.suffix, pattern.suffix)) {
        break;
      }
    }
    const bool is_short = has_avx2_ && text.size() <= kShortBytes;
    if (pattern_slots_[slot] == 0) {
      if (pattern_count_ == patterns_.size()) return -1;
      patterns_[pattern_count_] = pattern;
      pattern_slots_[slot] = static_cast<std::uint8_t>(++pattern_count_);
#if defined(__x86_64__)
      if (is_short) add_short_pattern(text, pattern, shape);
#endif
    }
    if (is_short) latest_by_length_[text.size()] = pattern_slots_[slot];
    return pattern_slots_[slot] - 1;
  }

  const TextColumn& column_;
  std::span<TextPattern> patterns_;
  bool searches_first_part_;
  bool has_avx2_ = has_instruction_set(InstructionSet::kAvx2);
  std::size_t pattern_count_ = 0;
  // Each of these three has the index of a pattern plus 1, or 0.
  std::array<std::uint8_t, 256> pattern_slots_{};                  // With open addressing.
  std::array<std::uint8_t, std::size_t{1} << kSlotBits> slots_{};  // A cache, by ShortPattern::bytes.
  std::array<std::uint8_t, kShortBytes + 1> latest_by_length_{};
  std::array<ShortPattern, kMaxSplitPatternCount> short_patterns_;  // Not initialized.
};

}  // namespace

void write_digits(std::uint64_t number, std::size_t digit_count, char* cursor) noexcept {
  const std::uint64_t low_digits = format_digits(number % 100'000'000);
  const std::size_t low_count = std::min(digit_count, kWordBytes);
  const std::size_t high_count = digit_count - low_count;
  if (high_count != 0) {
    const std::uint64_t word = format_digits(number / 100'000'000) >> (8 * (kWordBytes - high_count));
    std::memcpy(cursor, &word, kWordBytes);
  }
  const std::uint64_t word = low_digits >> (8 * (kWordBytes - low_count));
  std::memcpy(cursor + high_count, &word, kWordBytes);
}

std::string_view TextPattern::format_text(std::uint64_t number, std::string& text) const {
  text.resize(prefix.size() + kMaxPatternDigitCount + suffix.size());
  char* const digits = std::ranges::copy(prefix, text.data()).out;
  if (digit_count != 0) write_digits(number, digit_count, digits);
  return {text.data(), std::ranges::copy(suffix, digits + digit_count).out};
}

std::span<TextPattern> split_texts(const TextColumn& column, EventRange rows, std::span<TextPattern> patterns,
                                   std::int64_t* indices, std::int64_t* numbers) {
  if (has_more_patterns(column, rows, patterns.size())) return {};
  const auto split_rows = [&](bool searches_first_part) {
    return TextSplitter(column, patterns, searches_first_part).split_rows(rows, indices, numbers);
  };
  // A key's scope, such as a date, can have digits after the number that varies, and so can its first part before it.
  if (column[rows.begin].find(kKeySeparator) == std::string_view::npos) return patterns.first(split_rows(false));
  const std::size_t first_count = split_rows(true);
  if (first_count != 0 && first_count <= kFewPatternCount) return patterns.first(first_count);
  const std::size_t last_count = split_rows(false);
  const bool is_last_better = first_count == 0 || (last_count != 0 && last_count <= first_count);
  return patterns.first(is_last_better ? last_count : split_rows(true));
}

bool TextValues::try_split(const TextColumn& column) {
  patterns.resize(column.empty() ? 0 : kMaxSplitPatternCount);
  if (column.empty()) return false;
  pattern_indices.resize(column.size());
  numbers.resize(column.size());
  patterns.resize(split_texts(column, {0, column.size()}, patterns, pattern_indices.data(), numbers.data()).size());
  return !patterns.empty();
}

void TextValues::join_texts() {
  if (patterns.empty()) return;
  texts.clear();
  std::string buffer;
  for (std::size_t row = 0; row < numbers.size(); ++row) texts.push_back(get_text(row, buffer));
  patterns.clear();
}

}  // namespace rankscan::replay
