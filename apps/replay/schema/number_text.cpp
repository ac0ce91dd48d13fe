#include "replay/schema/number_text.hpp"

#include <algorithm>
#include <array>
#include <string>

#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kGroupDigitCount = 3;

// Removes the sign of "-5", "−5", "(5)" or "5-". "5.-" means 5.00, and is not among these.
bool remove_negation(std::string_view& text) {
  constexpr std::string_view kMinusSign = "\u2212";
  if (text.size() < 2) {
    return false;
  }
  if (text.starts_with('-') || text.starts_with(kMinusSign)) {
    text.remove_prefix(text.starts_with('-') ? 1 : kMinusSign.size());
  } else if (text.starts_with('(') && text.ends_with(')')) {
    text = text.substr(1, text.size() - 2);
  } else if (text.ends_with('-') && is_digit(text[text.size() - 2])) {
    text.remove_suffix(1);
  } else {
    return false;
  }
  return true;
}

// `text` has no sign. A number with groups begins with a nonzero digit, and has one kind of mark and no exponent.
ParsedDecimal<Int128> parse_magnitude(std::string_view text, bool is_negative, int decimals, char separator,
                                      ExcessDigits excess) {
  const std::array marks = list_group_marks(separator);
  const std::size_t first_group_size = count_leading_digits(text);
  std::string plain = is_negative ? "-" : "";
  if (first_group_size >= 1 && first_group_size <= kGroupDigitCount && text.front() != '0' &&
      text.find_first_of("eE") == std::string_view::npos) {
    plain += text.substr(0, first_group_size);
    text.remove_prefix(first_group_size);
    const auto* const mark = std::ranges::find_if(marks, [&](std::string_view next) { return text.starts_with(next); });
    while (mark != marks.end() && text.starts_with(*mark) &&
           count_leading_digits(text.substr(mark->size())) == kGroupDigitCount) {
      plain += text.substr(mark->size(), kGroupDigitCount);
      text.remove_prefix(mark->size() + kGroupDigitCount);
    }
  }
  return parse_decimal<Int128>(plain.append(text), decimals, separator, excess);
}

}  // namespace

std::array<std::string_view, 6> list_group_marks(char separator) noexcept {
  return {separator == '.' ? "," : ".", " ", "'", kNoBreakSpace, "\u202F", "\u2019"};
}

std::size_t count_leading_digits(std::string_view text) noexcept {
  return std::ranges::find_if_not(text, is_digit) - text.begin();
}

ParsedNumber parse_number(std::string_view text, int decimals, char separator, ExcessDigits excess) {
  // The sign may be on either side of the currency, as in "-$5" and "$-5".
  const bool has_leading_dash = text.starts_with('-');
  bool is_negative = remove_negation(text);
  const Currency currency = remove_currency_sign(text);
  if (!currency.empty() && text == (has_leading_dash ? "" : "-")) {
    return {.currency = currency};  // The accounting format of a spreadsheet writes 0 as "$-" or "- €".
  }
  is_negative = is_negative || remove_negation(text);
  text.remove_prefix(!is_negative && text.starts_with('+') ? 1 : 0);
  if (text.empty() || !(is_digit(text.front()) || text.front() == '.' || text.front() == ',')) {
    return {.error = DecimalError::kNotANumber};
  }
  const ParsedDecimal<Int128> point = parse_magnitude(text, is_negative, decimals, '.', excess);
  const ParsedDecimal<Int128> comma = parse_magnitude(text, is_negative, decimals, ',', excess);
  const bool fits_point = point.error != DecimalError::kNotANumber;
  if (fits_point != (comma.error != DecimalError::kNotANumber)) {
    return fits_point ? ParsedNumber{point.value, point.error, SeparatorEvidence::kPoint, currency}
                      : ParsedNumber{comma.value, comma.error, SeparatorEvidence::kComma, currency};
  }
  const ParsedDecimal<Int128>& assumed = separator == '.' ? point : comma;
  const bool is_ambiguous = point.value != comma.value || point.error != comma.error;
  return {assumed.value, assumed.error, is_ambiguous ? SeparatorEvidence::kAmbiguous : SeparatorEvidence::kNone,
          currency};
}

}  // namespace rankscan::replay
