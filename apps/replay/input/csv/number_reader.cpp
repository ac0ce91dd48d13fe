#include "replay/input/csv/number_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>

#include "replay/input/csv/column_names.hpp"
#include "replay/input/event.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kGroupDigits = 3;
constexpr std::string_view kDigits = "0123456789";
// Not any three letters, because a spreadsheet may have turned a price into a date such as "12-DEC".
constexpr auto kCurrencySigns = std::to_array<std::string_view>(
    {"US$", "HK$", "A$",  "C$",  "R$",  "$",   "€",   "£",   "¥",   "₹",   "₩",   "USDT", "USDC", "USD",
     "EUR", "GBP", "GBX", "JPY", "CHF", "CAD", "AUD", "NZD", "CNY", "CNH", "HKD", "SGD",  "TWD",  "KRW",
     "INR", "IDR", "MYR", "THB", "PHP", "VND", "SEK", "NOK", "DKK", "ISK", "PLN", "CZK",  "HUF",  "RON",
     "TRY", "RUB", "UAH", "ILS", "AED", "SAR", "ZAR", "NGN", "EGP", "BRL", "MXN", "ARS",  "CLP",  "COP"});

char get_other_separator(char separator) { return separator == '.' ? ',' : '.'; }

// Removes `mark` from a number whose integer part it divides into groups of three digits. A number with an exponent
// has no groups.
std::optional<std::string> remove_grouping(std::string_view text, std::string_view mark) {
  const std::size_t sign_bytes = text.starts_with('-') || text.starts_with('+') ? 1 : 0;
  const std::size_t first_mark = text.find_first_not_of(kDigits, sign_bytes);
  if (first_mark == sign_bytes || first_mark > sign_bytes + kGroupDigits || text[sign_bytes] == '0' ||
      text.find_first_of("eE") != std::string_view::npos) {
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

template <typename Integer>
ParsedDecimal<Integer> parse_grouped_decimal(std::string_view text, int decimals, char separator) {
  const std::array<std::string_view, 6> marks{
      separator == '.' ? "," : ".", " ", "'", kNoBreakSpace, "\u202F", "\u2019"};
  ParsedDecimal<Integer> parsed = parse_decimal<Integer>(text, decimals, separator);
  for (std::size_t index = 0; index < marks.size() && parsed.error == DecimalError::kNotANumber; ++index) {
    if (const std::optional<std::string> plain = remove_grouping(text, marks[index])) {
      parsed = parse_decimal<Integer>(*plain, decimals, separator);
    }
  }
  return parsed;
}

constexpr std::string_view kMinusSign = "\u2212";

// Returns the magnitude if `text` is negative as in "-5", "−5", "(5)" or "5-". "5.-" means 5.00, and is not among
// these.
std::optional<std::string_view> remove_negation(std::string_view text) {
  if (text.starts_with('-') || text.starts_with(kMinusSign)) {
    return text.substr(text.starts_with('-') ? 1 : kMinusSign.size());
  }
  if (text.starts_with('(') && text.ends_with(')')) {
    return text.substr(1, text.size() - 2);
  }
  if (text.size() > 1 && text.ends_with('-') && is_digit(text[text.size() - 2])) {
    return text.substr(0, text.size() - 1);
  }
  return std::nullopt;
}

struct MoneyText {
  std::string_view currency_sign;
  std::string number;
};

// Accepts "$5", "-$5", "$-5", "($5)", "5 $" and "USD 5".
std::optional<MoneyText> split_currency_sign(std::string_view text) {
  const std::optional<std::string_view> magnitude = remove_negation(text);
  text = magnitude.value_or(text);
  if (text.empty() || (is_digit(text.front()) && is_digit(text.back()))) {
    return std::nullopt;
  }
  for (const std::string_view sign : kCurrencySigns) {
    if (text.starts_with(sign) || text.ends_with(sign)) {
      const std::string_view number = text.substr(text.starts_with(sign) ? sign.size() : 0, text.size() - sign.size());
      return MoneyText{sign, fmt::format("{}{}", magnitude ? "-" : "", trim_field(number))};
    }
  }
  return std::nullopt;
}

}  // namespace

double estimate_magnitude(std::string_view text) {
  if (std::ranges::none_of(text, is_digit)) {
    return 0;
  }
  try {
    const std::int64_t value = NumberReader(',', std::nullopt).read_money(text, kPriceDecimals, "", 0);
    return std::abs(static_cast<double>(value)) / kPriceScale;
  } catch (const InputError&) {
    return 0;
  }
}

std::array<double, 2> estimate_magnitudes(std::string_view text) {
  double digits = 0;
  double divisor = 0;  // Until a separator is found.
  int exponent = 0;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (is_digit(character)) {
      digits = digits * 10 + (character - '0');
      divisor *= 10;
    } else if ((character == '.' || character == ',') && index + 1 < text.size() && is_digit(text[index + 1])) {
      divisor = 1;
    } else if (to_upper(character) == 'E' && index > 0 && is_digit(text[index - 1])) {
      text.remove_prefix(index + (text.substr(index + 1).starts_with('+') ? 2 : 1));
      std::from_chars(text.begin(), text.end(), exponent);
      break;
    }
  }
  const double magnitude = digits / std::max(divisor, 1.0) * (exponent == 0 ? 1 : std::pow(10.0, exponent));
  return {magnitude, divisor == 1000 && exponent == 0 ? digits : magnitude};
}

// Only a mark before exactly three digits has two readings.
double estimate_magnitude(std::string_view text, char separator) {
  const std::array<double, 2> magnitudes = estimate_magnitudes(text);
  return magnitudes[0] == magnitudes[1] || text[text.find_last_of(".,")] == separator ? magnitudes[0] : magnitudes[1];
}

std::string_view find_currency_sign(std::string_view text) {
  const std::optional<MoneyText> money = split_currency_sign(text);
  return money ? money->currency_sign : "";
}

bool is_currency_sign(std::string_view text) { return std::ranges::count(kCurrencySigns, text) > 0; }

bool names_currency(std::string_view column_name) {
  return WordList{"BASE LOCAL CURRENCY"}.occurs_in_name(column_name) ||
         std::ranges::any_of(kCurrencySigns, [&](std::string_view sign) {
           return is_letter(sign.back()) ? WordList{sign}.occurs_in_name(column_name)
                                         : column_name.find(sign) != std::string_view::npos;
         });
}

bool has_negative_sign(std::string_view text) {
  const std::optional<MoneyText> money = split_currency_sign(text);
  return remove_negation(money ? money->number : text).has_value();
}

NumberReader::NumberReader(char delimiter, std::optional<char> decimal_separator, std::string_view currency_sign)
    : delimiter_(delimiter),
      separator_(decimal_separator.value_or(delimiter == ';' ? ',' : '.')),
      is_confirmed_(decimal_separator.has_value()),
      currency_sign_(currency_sign) {}

template <typename Integer>
Integer NumberReader::read_money(std::string_view text, int decimals, std::string_view name, std::uint64_t line) {
  const auto amount = split_currency_sign(text);
  if (!amount) {
    return read_number<Integer>(text, decimals, name, line);
  }
  if (!currency_sign_.empty() && currency_sign_ != amount->currency_sign) {
    throw InputError(fmt::format("line {}: {} {} is not in {}, as earlier values are; replay each currency separately",
                                 line, name, quote_value(text), currency_sign_));
  }
  currency_sign_ = amount->currency_sign;
  // A spreadsheet's accounting format writes 0 as "$-".
  return amount->number == "-" ? 0 : read_number<Integer>(amount->number, decimals, name, line);
}

template <typename Integer>
Integer NumberReader::read_number(std::string_view text, int decimals, std::string_view name, std::uint64_t line) {
  if (const std::optional<std::string_view> magnitude = remove_negation(text); magnitude && !text.starts_with('-')) {
    return read_number<Integer>(fmt::format("-{}", *magnitude), decimals, name, line);
  }
  ParsedDecimal<Integer> parsed = parse_decimal<Integer>(text, decimals, separator_);
  if (!is_confirmed_ && text.find_first_not_of(kDigits) != std::string_view::npos) {
    parsed = parse_and_infer<Integer>(text, decimals, name, line);
  } else if (parsed.error == DecimalError::kNotANumber) {
    parsed = parse_grouped_decimal<Integer>(text, decimals, separator_);
  }
  if (parsed.error == DecimalError::kNone) {
    return parsed.value;
  }
  if (parsed.error == DecimalError::kNotANumber &&
      parse_grouped_decimal<Integer>(text, decimals, get_other_separator(separator_)).error !=
          DecimalError::kNotANumber) {
    throw InputError(fmt::format("line {}: {} {} does not use this file's decimal separator, '{}'; use one throughout",
                                 line, name, quote_value(text), separator_));
  }
  throw InputError(fmt::format("line {}: {} {} {}", line, name, quote_value(text),
                               describe_decimal_error(parsed.error, decimals, std::numeric_limits<Integer>::max())));
}

template <typename Integer>
ParsedDecimal<Integer> NumberReader::parse_and_infer(std::string_view text, int decimals, std::string_view name,
                                                     std::uint64_t line) {
  const ParsedDecimal<Integer> assumed = parse_grouped_decimal<Integer>(text, decimals, separator_);
  const ParsedDecimal<Integer> other = parse_grouped_decimal<Integer>(text, decimals, get_other_separator(separator_));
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

template std::int64_t NumberReader::read_number(std::string_view text, int decimals, std::string_view name,
                                                std::uint64_t line);
template Int128 NumberReader::read_number(std::string_view text, int decimals, std::string_view name,
                                          std::uint64_t line);
template std::int64_t NumberReader::read_money(std::string_view text, int decimals, std::string_view name,
                                               std::uint64_t line);
template Int128 NumberReader::read_money(std::string_view text, int decimals, std::string_view name,
                                         std::uint64_t line);

void NumberReader::finish() const {
  if (!is_confirmed_ && !ambiguity_message_.empty()) {
    throw InputError(ambiguity_message_);
  }
}

}  // namespace rankscan::replay
