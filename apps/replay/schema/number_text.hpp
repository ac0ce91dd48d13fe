// The spellings of a number: decimal points and commas, digit groups, signs and currencies.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

#include "replay/input/decimal.hpp"
#include "replay/input/event.hpp"
#include "replay/schema/currency.hpp"
#include "replay/schema/short_text.hpp"

namespace rankscan::replay {

// What a number shows about the decimal separator of its file.
enum class SeparatorEvidence : std::uint8_t {
  kNone,
  kPoint,
  kComma,
  kAmbiguous,  // As 1,234, whose value depends on the separator.
};

struct ParsedNumber {
  Int128 value = 0;  // Times 10^decimals.
  DecimalError error = DecimalError::kNone;
  SeparatorEvidence evidence = SeparatorEvidence::kNone;
  Currency currency;
};

// Those that may separate the groups of digits in a number with the decimal separator `separator`.
[[nodiscard]] std::array<std::string_view, 6> list_group_marks(char separator) noexcept;
[[nodiscard]] std::size_t count_leading_digits(std::string_view text) noexcept;

// An ambiguous number is read with `separator`, and any other with the separator that it fits.
[[nodiscard]] ParsedNumber parse_number(std::string_view text, int decimals, char separator,
                                        ExcessDigits excess = ExcessDigits::kRefuse);

[[nodiscard]] inline bool is_number(std::string_view text) {
  return parse_number(text, 0, '.').error != DecimalError::kNotANumber;
}

inline constexpr std::int64_t kNoPlainNumber = INT64_MIN;

// The usual spelling alone: an optional minus, up to 8 digits, and up to 8 more after `separator`. Returns the value
// with 8 decimals, or kNoPlainNumber. With a separator of '\0' it accepts only integers.
template <Padding kPadding = Padding::kAbsent>
[[nodiscard, gnu::always_inline]] inline std::int64_t parse_plain_number(std::string_view text,
                                                                         char separator) noexcept {
  static_assert(kQuantityDecimals == kWordBytes && kPriceDecimals == kWordBytes && kDeclaredFeeDecimals == kWordBytes);
  static constexpr std::array<std::uint64_t, kWordBytes + 1> kPowers{1,       10,        100,        1'000,      10'000,
                                                                     100'000, 1'000'000, 10'000'000, 100'000'000};
  const std::size_t sign_bytes = !text.empty() && text.front() == '-' ? 1 : 0;
  text.remove_prefix(sign_bytes);
  const std::uint64_t head = load_first_digits<kPadding>(text);
  const std::uint64_t marks = find_non_digits(head);
  const std::size_t digit_count = std::min<std::size_t>(std::countr_zero(marks) / 8, text.size());
  std::uint64_t magnitude = 0;
  if (digit_count == text.size()) {
    magnitude = join_digits(head) * kPowers[digit_count];
  } else {
    const std::string_view decimals(text.data() + digit_count + 1, text.size() - digit_count - 1);
    const std::uint64_t integer = head & load_word(get_prefix_mask(digit_count));
    const std::uint64_t fraction = load_first_digits<kPadding>(decimals);
    if (text[digit_count] != separator || separator == '\0' || decimals.size() - 1 >= kWordBytes ||
        find_non_digits(fraction) != 0) {
      return kNoPlainNumber;
    }
    // The digits of a short number share one word.
    magnitude = text.size() <= kWordBytes + 1
                    ? join_digits(integer | fraction << 8 * digit_count) * kPowers[digit_count]
                    : join_digits(integer) * kPowers[digit_count] + join_digits(fraction);
  }
  return digit_count == 0 ? kNoPlainNumber : static_cast<std::int64_t>(sign_bytes == 0 ? magnitude : -magnitude);
}

}  // namespace rankscan::replay
