// Most keys are one of a few patterns with a number. In that form, they are stored, hashed and compared as integers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/input/event_batch.hpp"

namespace rankscan::replay {

inline constexpr std::size_t kMaxPatternDigitCount = 16;
inline constexpr std::size_t kMaxSplitPatternCount = 64;

// A text without one of its numbers: "XNYS-00042/B" has the prefix "XNYS-", 5 digits and the suffix "/B". A text
// without digits is all suffix, and has the number 0.
struct TextPattern {
  std::string_view prefix;
  std::size_t digit_count;
  std::string_view suffix;

  // The result is in `text`. `number` has at most `digit_count` digits.
  std::string_view format_text(std::uint64_t number, std::string& text) const;
};

// Stores kMaxPatternDigitCount bytes. `number` has at most `digit_count` digits, which is not 0.
void write_digits(std::uint64_t number, std::size_t digit_count, char* cursor) noexcept;

// Gives each of the `rows` an element of `indices` and of `numbers`. Returns the first elements of `patterns`, which
// refer to `column`, or none if they would be more. `patterns` has at most kMaxSplitPatternCount elements.
[[nodiscard]] std::span<TextPattern> split_texts(const TextColumn& column, EventRange rows,
                                                 std::span<TextPattern> patterns, std::int64_t* indices,
                                                 std::int64_t* numbers);

// A column of texts, as patterns if it has any. The patterns refer to bytes elsewhere.
struct TextValues {
  std::vector<TextPattern> patterns;
  std::vector<std::int64_t> pattern_indices;  // By row, like the next.
  std::vector<std::int64_t> numbers;
  TextColumn texts;  // Only without patterns.

  [[nodiscard]] bool empty() const noexcept { return patterns.empty() && texts.empty(); }
  // The result may be in `buffer`.
  [[nodiscard]] std::string_view get_text(std::size_t row, std::string& buffer) const {
    return patterns.empty() ? texts[row] : patterns[pattern_indices[row]].format_text(numbers[row], buffer);
  }
  // Returns false, and leaves no pattern, unless `column` has a value and few patterns. It does not change `texts`.
  bool try_split(const TextColumn& column);
  // Converts the patterns to texts.
  void join_texts();
};

}  // namespace rankscan::replay
