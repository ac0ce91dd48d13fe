#include "replay/input/number_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kGroupDigits = 3;
constexpr std::string_view kDigits = "0123456789";

char get_other_separator(char separator) { return separator == '.' ? ',' : '.'; }

// Removes `mark` from a number whose integer part it divides into groups of three digits.
std::optional<std::string> remove_grouping(std::string_view text, std::string_view mark) {
  const std::size_t sign_bytes = text.starts_with('-') || text.starts_with('+') ? 1 : 0;
  const std::size_t first_mark = text.find_first_not_of(kDigits, sign_bytes);
  if (first_mark == sign_bytes || first_mark > sign_bytes + kGroupDigits || text[sign_bytes] == '0') {
    return std::nullopt;
  }
  std::string plain(text.substr(0, first_mark));
  for (text.remove_prefix(first_mark); text.starts_with(mark); text.remove_prefix(kGroupDigits)) {
    text.remove_prefix(mark.size());
    if (std::min(text.find_first_not_of(kDigits), text.size()) != kGroupDigits) {
      return std::nullopt;
    }
    plain += text.substr(0, kGroupDigits);
  }
  return plain.append(text);
}

ParsedDecimal parse_grouped_decimal(std::string_view text, int decimals, char separator) {
  const std::array<std::string_view, 6> marks{
      separator == '.' ? "," : ".", " ", "'", kNoBreakSpace, "\u202F", "\u2019"};
  ParsedDecimal parsed = parse_decimal(text, decimals, separator);
  for (std::size_t index = 0; index < marks.size() && parsed.error == DecimalError::kNotANumber; ++index) {
    if (const std::optional<std::string> plain = remove_grouping(text, marks[index])) {
      parsed = parse_decimal(*plain, decimals, separator);
    }
  }
  return parsed;
}

}  // namespace

NumberReader::NumberReader(char delimiter, std::optional<char> decimal_separator)
    : delimiter_(delimiter),
      separator_(decimal_separator.value_or(delimiter == ';' ? ',' : '.')),
      is_confirmed_(decimal_separator.has_value()) {}

std::int64_t NumberReader::read_number(std::string_view text, int decimals, std::string_view name, std::uint64_t line) {
  ParsedDecimal parsed = parse_decimal(text, decimals, separator_);
  if (!is_confirmed_ && text.find_first_not_of(kDigits) != std::string_view::npos) {
    parsed = parse_and_infer(text, decimals, name, line);
  } else if (parsed.error == DecimalError::kNotANumber) {
    parsed = parse_grouped_decimal(text, decimals, separator_);
  }
  if (parsed.error == DecimalError::kNone) {
    return parsed.value;
  }
  if (parsed.error == DecimalError::kNotANumber &&
      parse_grouped_decimal(text, decimals, get_other_separator(separator_)).error != DecimalError::kNotANumber) {
    throw InputError(fmt::format("line {}: {} {} does not use this file's decimal separator, '{}'; use one throughout",
                                 line, name, quote_value(text), separator_));
  }
  throw InputError(
      fmt::format("line {}: {} {} {}", line, name, quote_value(text), describe_decimal_error(parsed.error, decimals)));
}

ParsedDecimal NumberReader::parse_and_infer(std::string_view text, int decimals, std::string_view name,
                                            std::uint64_t line) {
  const ParsedDecimal assumed = parse_grouped_decimal(text, decimals, separator_);
  const ParsedDecimal other = parse_grouped_decimal(text, decimals, get_other_separator(separator_));
  if (other.error == DecimalError::kNotANumber) {
    is_confirmed_ = true;
  } else if (assumed.error == DecimalError::kNotANumber) {
    finish();  // Earlier ambiguous values were read under the wrong assumption.
    separator_ = get_other_separator(separator_);
    is_confirmed_ = true;
    return other;
  } else if (assumed.value != other.value) {
    if (delimiter_ == ',' && text.find('.') != std::string_view::npos) {
      is_confirmed_ = true;
    } else if (ambiguity_message_.empty()) {
      ambiguity_message_ = fmt::format(
          "line {}: {} {} could be {} or {}; pass --decimal-separator point or --decimal-separator comma", line, name,
          quote_value(text), format_decimal(assumed.value, decimals), format_decimal(other.value, decimals));
    }
  }
  return assumed;
}

void NumberReader::finish() const {
  if (!is_confirmed_ && !ambiguity_message_.empty()) {
    throw InputError(ambiguity_message_);
  }
}

}  // namespace rankscan::replay
