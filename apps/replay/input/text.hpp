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

constexpr bool is_letter(char character) noexcept { return to_upper(character) >= 'A' && to_upper(character) <= 'Z'; }

constexpr bool is_lower_case(char character) noexcept { return to_upper(character) != character; }

inline bool is_ascii(std::string_view text) noexcept {
  return std::ranges::all_of(text, [](char character) { return static_cast<unsigned char>(character) <= '\x7F'; });
}

inline bool looks_like_number(std::string_view text) noexcept {
  return std::ranges::any_of(text, is_digit) && std::ranges::none_of(text, is_letter);
}

// A spreadsheet writes a long number as in "1.23457E+11", and loses digits.
inline bool is_rounded_number(std::string_view text) noexcept {
  const std::size_t plus = text.find('+');
  return plus != std::string_view::npos && plus >= 2 && to_upper(text[plus - 1]) == 'E' && is_digit(text.front()) &&
         is_digit(text.back()) && text.find_first_not_of("0123456789.,Ee+") == std::string_view::npos;
}

// Statements print a dash for a value that does not apply.
constexpr bool is_empty_field(std::string_view text) noexcept {
  return text.empty() || text == "-" || text == "--" || text == "\u2013" || text == "\u2014";
}

inline bool equals_ignoring_case(std::string_view left, std::string_view right) noexcept {
  return std::ranges::equal(left, right, {}, to_upper, to_upper);
}

// "SUM" is a ticker.
inline bool is_total_label(std::string_view text) noexcept {
  return equals_ignoring_case(text, "total") || equals_ignoring_case(text, "totals") ||
         equals_ignoring_case(text, "grand total") || text == "Sum" || text == "Summe";
}

// A spreadsheet labels its subtotals as in "ACME Total".
inline bool is_subtotal_label(std::string_view symbol) {
  const std::string_view last_word = symbol.substr(symbol.rfind(' ') + 1);
  return last_word == "Total" || equals_ignoring_case(last_word, "subtotal");
}

inline constexpr std::string_view kNoBreakSpace = "\xC2\xA0";
inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Removes white space, no-break spaces and byte-order marks from both ends.
[[nodiscard]] std::string_view trim_field(std::string_view text) noexcept;

// Upper case without ASCII spaces and punctuation, so that "Trade Price" and "trade_price" are equal.
[[nodiscard]] std::string normalize_name(std::string_view text);

[[nodiscard]] bool is_printable_utf8(std::string_view text);

// `text` is valid UTF-8. The first gives its form NFC, and the second NFKC without letter case.
[[nodiscard]] std::string compose_unicode(const std::string& text);
[[nodiscard]] std::string fold_unicode(const std::string& text);

// The same for the form NFC without letter case, in which "MÜLLER" and "Müller" are equal.
[[nodiscard]] std::string fold_letter_case(const std::string& text);
// As fold_unicode(), and also equal for the dotted and dotless i, whose case depends on the language.
[[nodiscard]] std::string fold_similar_letters(const std::string& text);

// As equals_ignoring_case(), for any script. Text that is not UTF-8 is compared as ASCII.
[[nodiscard]] bool equals_in_any_case(std::string_view left, std::string_view right);

[[nodiscard]] bool is_valid_utf8(std::string_view text);
// Replaces each byte that is not a part of valid UTF-8 by `\xNN`.
[[nodiscard]] std::string escape_invalid_utf8(std::string_view text);

// Quotes a value for an error message, shortened and with control characters escaped.
[[nodiscard]] std::string quote_value(std::string_view text);

// A field of a comma-delimited file. Text that a spreadsheet would evaluate as a formula gets a leading apostrophe,
// also after a semicolon or a line break.
[[nodiscard]] std::string format_csv_text(std::string_view text);
// Removes those apostrophes from an unquoted field.
[[nodiscard]] std::string unescape_csv_text(std::string_view field);

}  // namespace rankscan::replay
