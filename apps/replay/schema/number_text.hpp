// The spellings of a number: decimal points and commas, digit groups, signs and currencies. Nothing is rounded.
#pragma once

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

// An ambiguous number is read with `separator`, and any other with the separator that it fits.
[[nodiscard]] ParsedNumber parse_number(std::string_view text, int decimals, char separator);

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
  if (text.empty()) {
    return kNoPlainNumber;
  }
  const std::size_t sign_bytes = text.front() == '-' ? 1 : 0;
  text.remove_prefix(sign_bytes);
  const std::uint64_t head = load_first_word<kPadding>(text);
  const auto digit_count =
      static_cast<std::size_t>(std::countr_zero(~find_bytes_below(head ^ repeat_byte('0'), 10) & repeat_byte(0x80))) /
      8;
  std::uint64_t integer = 0;
  std::uint64_t fraction = 0;
  if (digit_count == 0 || !parse_digit_word(head, digit_count, integer)) {
    return kNoPlainNumber;
  }
  if (digit_count < text.size()) {
    const std::string_view decimals(text.data() + digit_count + 1, text.size() - digit_count - 1);
    // Zeros pad the decimals to a word.
    if (text[digit_count] != separator || separator == '\0' || decimals.empty() || decimals.size() > kWordBytes ||
        !parse_digit_word(load_first_word<kPadding>(decimals) | repeat_byte('0') << 8 << 8 * (decimals.size() - 1),
                          kWordBytes, fraction)) {
      return kNoPlainNumber;
    }
  }
  return static_cast<std::int64_t>(integer * kPriceScale + fraction) * (1 - 2 * static_cast<std::int64_t>(sign_bytes));
}

}  // namespace rankscan::replay
