// The spellings of a number: decimal points and commas, digit groups, signs and currencies. Nothing is rounded.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "replay/input/decimal.hpp"
#include "replay/input/event.hpp"
#include "replay/schema/currency.hpp"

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

// The usual spelling alone: an optional minus, up to 10 digits, and up to 8 more after `separator`. The value has 8
// decimals. With a separator of '\0' it accepts only integers.
[[nodiscard]] inline std::optional<std::int64_t> parse_plain_number(std::string_view text, char separator) noexcept {
  static_assert(kQuantityDecimals == 8 && kPriceDecimals == 8 && kDeclaredFeeDecimals == 8);
  static constexpr std::array<std::uint64_t, 9> kScales{100'000'000, 10'000'000, 1'000'000, 100'000, 10'000,
                                                        1'000,       100,        10,        1};
  const bool is_negative = text.starts_with('-');
  text.remove_prefix(is_negative ? 1 : 0);
  std::uint64_t digits = 0;
  std::size_t separator_index = text.size();
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (const auto digit = static_cast<unsigned char>(text[index] - '0'); digit <= 9) {
      digits = digits * 10 + digit;
    } else if (text[index] == separator && separator != '\0' && separator_index == text.size()) {
      separator_index = index;
    } else {
      return std::nullopt;
    }
  }
  const std::size_t decimal_count = text.size() - std::min(separator_index + 1, text.size());
  if (separator_index == 0 || separator_index > 10 || decimal_count >= kScales.size()) {
    return std::nullopt;
  }
  const auto magnitude = static_cast<std::int64_t>(digits * kScales[decimal_count]);
  return is_negative ? -magnitude : magnitude;
}

}  // namespace rankscan::replay
