// Exact conversion between decimal text and scaled integers. Nothing is rounded unless the caller asks for it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "rankscan/affine.hpp"

namespace rankscan::replay {

enum class DecimalError : std::uint8_t { kNone, kNotANumber, kTooManyDecimals, kOutOfRange };

// What becomes of the digits after the last decimal. Only a value that is compared with a tolerance may lose them.
enum class ExcessDigits : std::uint8_t { kRefuse, kDrop };

// Integer is std::int64_t or Int128.
template <typename Integer>
struct ParsedDecimal {
  Integer value = 0;  // Never INT64_MIN for std::int64_t, so a quantity or a price can be negated.
  DecimalError error = DecimalError::kNone;
};

// Parses [sign] digits [separator digits] [e [sign] digits] into value * 10^decimals.
template <typename Integer = std::int64_t>
[[nodiscard]] ParsedDecimal<Integer> parse_decimal(std::string_view text, int decimals, char separator = '.',
                                                   ExcessDigits excess = ExcessDigits::kRefuse) noexcept;

// The predicate of a sentence whose subject is the value, such as "has more than 8 decimals".
[[nodiscard]] std::string describe_decimal_error(DecimalError error, int decimals, Int128 max_value);

// Formats value / 10^decimals without an exponent or trailing zeros: "-85.59277477", "12", "0". `decimals` is at
// most 38.
[[nodiscard]] std::string format_decimal(Int128 value, int decimals);
void append_decimal(std::string& text, Int128 value, int decimals);

}  // namespace rankscan::replay
