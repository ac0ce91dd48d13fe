#include "replay/input/text_pattern.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "replay/input/digit_words.hpp"
#include "replay/input/vectorized_call.hpp"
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

// A short text usually has its number where the previous one of its length has it. Its other bytes then select its
// pattern, which takes two vector comparisons.
class TextSplitter {
 public:
  TextSplitter(const TextColumn& column, std::span<TextPattern> patterns, bool searches_first_part)
      : column_(column), patterns_(patterns), searches_first_part_(searches_first_part) {}

  // Returns the pattern count, or 0 if it is too high.
  std::size_t split_rows(EventRange rows, std::int64_t* indices, std::int64_t* numbers) {
    const char* const bytes = column_.get_bytes().data();
    const std::size_t byte_count = column_.get_bytes().size();
    const std::uint32_t* const end_offsets = column_.get_end_offsets().data();
    std::size_t offset = column_[rows.begin].data() - bytes;
    for (std::size_t row = rows.begin; row < rows.end; offset = end_offsets[row++], ++indices, ++numbers) {
      const std::string_view text(bytes + offset, end_offsets[row] - offset);
      const bool is_short = text.size() <= kShortBytes && offset + kShortBytes + kWordBytes <= byte_count;
      if (is_short && match_known_pattern(text, *indices, *numbers)) [[likely]]
        continue;
      *numbers = 0;
      *indices = add_text(text, is_short, *numbers);
      if (*indices < 0) return 0;
    }
    return pattern_count_;
  }

 private:
  static constexpr std::size_t kShortBytes = 2 * sizeof(ByteVector);
  using ShortText = std::array<ByteVector, 2>;
  struct ShortPattern {
    ShortText mask;  // Of the bytes outside the number.
    ShortText bytes;
    std::size_t shape;  // The length, and the place of the number.
    std::size_t digit_offset;
    std::size_t digit_count;
  };

  static ShortText load_masked(const char* text, const ShortText& mask) noexcept {
    return {load_vector(text) & mask[0], load_vector(text + sizeof(ByteVector)) & mask[1]};
  }
  static std::size_t find_slot(const ShortText& text) noexcept {
    const auto words = std::bit_cast<std::array<std::uint64_t, 4>>(text);
    return ((words[0] + std::rotl(words[1], 19)) * 0x9e37'79b9'7f4a'7c15 +
            (words[2] + std::rotl(words[3], 19)) * 0xc2b2'ae3d'27d4'eb4f) >>
           (64 - kSlotBits);
  }

  bool match_known_pattern(std::string_view text, std::int64_t& index, std::int64_t& number) const noexcept {
    if (latest_by_length_[text.size()] == 0) return false;
    const ShortPattern& latest = short_patterns_[latest_by_length_[text.size()] - 1];
    const ShortText bytes = load_masked(text.data(), latest.mask);
    const std::size_t entry = slots_[find_slot(bytes)];
    if (entry == 0) return false;
    const ShortPattern& pattern = short_patterns_[entry - 1];
    if (pattern.shape != latest.shape ||
        !is_zero_vector((pattern.bytes[0] ^ bytes[0]) | (pattern.bytes[1] ^ bytes[1]))) {
      return false;
    }
    const char* const digits = text.data() + latest.digit_offset;
    const std::size_t low_count = std::min(latest.digit_count, kWordBytes);
    const std::size_t high_count = latest.digit_count - low_count;
    std::uint64_t low = 0;
    std::uint64_t high = 0;
    if (low_count != 0 && !parse_digit_word(load_word(digits + high_count), low_count, low)) return false;
    if (high_count != 0 && !parse_digit_word(load_word(digits), high_count, high)) return false;
    index = static_cast<std::int64_t>(entry - 1);
    number = static_cast<std::int64_t>(high * 100'000'000 + low);
    return true;
  }

  // Returns the index of the text's pattern, or -1 if that is new and there is no room.
  [[gnu::noinline]] int add_text(std::string_view text, bool is_short, std::int64_t& number) {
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
    if (pattern_slots_[slot] == 0) {
      if (pattern_count_ == patterns_.size()) return -1;
      patterns_[pattern_count_] = pattern;
      pattern_slots_[slot] = static_cast<std::uint8_t>(++pattern_count_);
      // The texts that are too near the column's end follow all others, so a pattern is short if its first text is.
      if (is_short) add_short_pattern(text, pattern, shape);
    }
    if (is_short) latest_by_length_[text.size()] = pattern_slots_[slot];
    return pattern_slots_[slot] - 1;
  }

  void add_short_pattern(std::string_view text, const TextPattern& pattern, std::size_t shape) {
    ShortPattern& added = short_patterns_[pattern_count_ - 1];
    for (std::size_t part = 0; part < added.mask.size(); ++part) {
      const auto select_before = [skipped_count = part * sizeof(ByteVector)](std::size_t end) {
        return load_vector(get_prefix_mask(std::min(end - std::min(end, skipped_count), sizeof(ByteVector))));
      };
      added.mask[part] = select_before(text.size()) ^ select_before(pattern.prefix.size() + pattern.digit_count) ^
                         select_before(pattern.prefix.size());
    }
    added.bytes = load_masked(text.data(), added.mask);
    added.shape = shape;
    added.digit_offset = pattern.prefix.size();
    added.digit_count = pattern.digit_count;
    slots_[find_slot(added.bytes)] = static_cast<std::uint8_t>(pattern_count_);
  }

  static constexpr unsigned kSlotBits = 10;

  const TextColumn& column_;
  std::span<TextPattern> patterns_;
  bool searches_first_part_;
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
  const auto split_rows = [&](bool searches_first_part) {
    return call_vectorized(
        [&] { return TextSplitter(column, patterns, searches_first_part).split_rows(rows, indices, numbers); });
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
