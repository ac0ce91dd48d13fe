// Locale-independent helpers for the fields of a CSV file.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace rankscan::replay {

constexpr bool is_digit(char character) noexcept { return character >= '0' && character <= '9'; }

constexpr char to_upper(char character) noexcept {
  return character >= 'a' && character <= 'z' ? static_cast<char>(character - 'a' + 'A') : character;
}

inline bool equals_ignoring_case(std::string_view left, std::string_view right) noexcept {
  return std::ranges::equal(left, right, {}, to_upper, to_upper);
}

inline constexpr std::string_view kNoBreakSpace = "\xC2\xA0";
inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Removes white space, no-break spaces and byte-order marks from both ends.
[[nodiscard]] std::string_view trim_field(std::string_view text) noexcept;

// Upper case without ASCII spaces and punctuation, so that "Trade Price" and "trade_price" are equal.
[[nodiscard]] std::string normalize_name(std::string_view text);

[[nodiscard]] bool is_printable_utf8(std::string_view text);

// Quotes a value for an error message, shortened and with control characters escaped.
[[nodiscard]] std::string quote_value(std::string_view text);

}  // namespace rankscan::replay
