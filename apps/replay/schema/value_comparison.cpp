#include "replay/schema/value_comparison.hpp"

#include <algorithm>
#include <charconv>
#include <optional>
#include <string>

#include "replay/input/text.hpp"
#include "replay/schema/currency.hpp"
#include "replay/schema/name_spelling.hpp"
#include "replay/schema/number_text.hpp"
#include "replay/schema/time_relation.hpp"
#include "replay/schema/time_text.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kDoubleDigitCount = 15;  // A spreadsheet or a data frame keeps these digits of a number.

// The value 0.digits * 10^exponent, with any number of digits. They neither begin nor end with 0.
struct LongNumber {
  bool is_negative = false;
  std::string digits{};
  std::int64_t exponent = 0;
};

// Removes a mark that precedes a group of digits. India's have two.
bool remove_group_mark(std::string_view& text, char separator) {
  for (const std::string_view mark : list_group_marks(separator)) {
    if (!text.starts_with(mark)) continue;
    const std::string_view rest = text.substr(mark.size());
    const std::size_t digit_count = count_leading_digits(rest);
    if (digit_count != 3 && !(digit_count == 2 && rest.substr(2).starts_with(mark))) return false;
    text = rest;
    return true;
  }
  return false;
}

std::optional<LongNumber> parse_long_number(std::string_view text, char separator) {
  // A spreadsheet keeps leading zeros as '0012 or ="0012".
  text = remove_text_formula(text);
  text.remove_prefix(text.starts_with('\'') ? 1 : 0);
  LongNumber number{text.starts_with('-')};
  text.remove_prefix(number.is_negative || text.starts_with('+') ? 1 : 0);
  const auto consume_digits = [&] {
    for (; !text.empty() && is_digit(text.front()); text.remove_prefix(1)) number.digits += text.front();
  };
  do {
    consume_digits();
  } while (!number.digits.empty() && remove_group_mark(text, separator));
  number.exponent = std::ssize(number.digits);
  text.remove_prefix(text.starts_with(separator) ? 1 : 0);
  consume_digits();
  int written_exponent = 0;
  if (text.size() > 1 && to_upper(text.front()) == 'E') {
    text = {std::from_chars(text.begin() + (text[1] == '+' ? 2 : 1), text.end(), written_exponent).ptr, text.end()};
  }
  if (number.digits.empty() || !text.empty()) return std::nullopt;
  const std::size_t zero_count = number.digits.find_first_not_of('0');
  if (zero_count == std::string::npos) return LongNumber{};
  number.exponent += written_exponent - static_cast<std::int64_t>(zero_count);
  number.digits = number.digits.substr(zero_count, number.digits.find_last_not_of('0') + 1 - zero_count);
  return number;
}

// Whether the two are equal, or `rounded` is what remains of `exact` with `digit_count` digits.
bool may_be_rounded_from(const LongNumber& rounded, const LongNumber& exact, std::size_t digit_count) {
  if (rounded.is_negative != exact.is_negative) return false;
  if (rounded.digits == exact.digits) return rounded.exponent == exact.exponent;
  if (exact.digits.size() <= digit_count || rounded.digits.size() > digit_count) return false;
  // Some writers truncate, and others round.
  std::string lower = exact.digits.substr(0, digit_count);
  std::string upper = lower.substr(0, lower.find_last_not_of('9') + 1);
  lower.resize(lower.find_last_not_of('0') + 1);
  if (upper.empty() && rounded.digits == "1") return rounded.exponent == exact.exponent + 1;
  if (!upper.empty()) ++upper.back();
  return rounded.exponent == exact.exponent && (rounded.digits == lower || rounded.digits == upper);
}

bool may_be_same_number(std::string_view field, std::string_view value) {
  if (std::ranges::any_of(field, [](char byte) { return is_letter(byte) && to_upper(byte) != 'E'; })) return false;
  const bool has_exponent = std::ranges::any_of(field, is_letter);
  for (const char value_separator : {'.', ','}) {
    const std::optional<LongNumber> exact = parse_long_number(value, value_separator);
    for (const char separator : {'.', ','}) {
      const std::optional<LongNumber> number = exact ? parse_long_number(field, separator) : std::nullopt;
      if (!number) continue;
      const std::size_t digit_count =
          has_exponent ? std::max<std::size_t>(number->digits.size(), 1) : kDoubleDigitCount;
      // Beyond those digits, two integers of a data frame may differ and yet stand for one number.
      const bool is_same_double = !has_exponent && field.ends_with(".0") && number->exponent == exact->exponent &&
                                  number->digits.size() > digit_count &&
                                  exact->digits.starts_with(number->digits.substr(0, digit_count));
      if (is_same_double || may_be_rounded_from(*number, *exact, digit_count)) return true;
      if (field.find_first_of(".,") == std::string_view::npos) break;
    }
    if (value.find_first_of(".,") == std::string_view::npos) break;
  }
  return false;
}

bool begins_with_iso_date(std::string_view text) {
  constexpr std::string_view kForm = "0000-00-00";
  return std::ranges::equal(text.substr(0, kForm.size()), kForm, {},
                            [](char byte) { return is_digit(byte) ? '0' : byte; });
}

bool may_be_same_date(std::string_view field, std::string_view value, const BoundColumn& column, const Schema& schema) {
  if (!column.declaration.roles.intersects({Role::kDate, Role::kTime}) && !begins_with_iso_date(field) &&
      !begins_with_iso_date(value)) {
    return false;
  }
  const std::uint8_t layouts = schema.date_layout ? get_layout_bit(*schema.date_layout) : kAllDateLayouts;
  const auto parse_date = [&](std::string_view text) {
    const std::optional<EventTime> date =
        TimeParser({column.declaration.time_format, "", layouts}).parse_fields({text});
    return date ? *date : TimeParser({"", "", layouts}).parse_fields({text}).value_or(EventTime{});
  };
  const EventTime field_date = parse_date(field);
  const EventTime date = parse_date(value);
  if (!field_date.has_value() || !date.has_value()) return false;
  if (!date.is_date() && !field_date.is_date()) return compare_times(field_date, date) == TimeRelation::kEqual;
  return date.is_ambiguous() && !field_date.is_ambiguous()   ? may_be_on_date(field_date, date)
         : field_date.is_ambiguous() && !date.is_ambiguous() ? may_be_on_date(date, field_date)
                                                             : get_local_day(date) == get_local_day(field_date);
}

bool has_similar_letters(std::string_view field, std::string_view value) {
  if (is_ascii(field) && is_ascii(value)) return false;
  const std::string left(field);
  const std::string right(value);
  // In another encoding, only the ASCII bytes can be compared.
  if (!is_valid_utf8(left) || !is_valid_utf8(right)) {
    const auto keep_ascii = [](std::string text) {
      if (is_valid_utf8(text)) text = compose_unicode(text);
      std::erase_if(text, [](char byte) { return !is_ascii({&byte, 1}); });
      return text;
    };
    return !is_ascii(left) && !is_ascii(right) && equals_ignoring_case(keep_ascii(left), keep_ascii(right));
  }
  return fold_similar_letters(left) == fold_similar_letters(right);
}

bool may_be_same_name(std::string_view field, std::string_view value, const BoundColumn& column, const Schema& schema) {
  if (!column.declaration.roles.intersects({Role::kSymbol, Role::kAccount}) ||
      schema.symbol_case == SymbolCase::kDistinct || field.empty() || !is_valid_utf8(field) || !is_valid_utf8(value)) {
    return false;
  }
  return fold_spelling(field, schema.symbol_case) == fold_spelling(value, schema.symbol_case);
}

// A code or a short integer, without its leading zeros. Only its letter case can vary otherwise. Empty for other texts.
std::string_view get_plain_code(std::string_view text) {
  const bool is_numeric = !text.empty() && is_digit(text.front());
  const auto is_plain_byte = [&](char byte) {
    return is_digit(byte) || (is_numeric ? is_letter(byte) && to_upper(byte) != 'E'
                                         : is_letter(byte) || byte == '-' || byte == '_' || byte == '/');
  };
  if (text.empty() || !(is_numeric || is_letter(text.front())) || !std::ranges::all_of(text, is_plain_byte)) return {};
  text.remove_prefix(std::min(text.find_first_not_of('0'), text.size()));
  return is_numeric && text.size() > kDoubleDigitCount ? std::string_view() : text;
}

// It decides most comparisons of a filter with the other accounts or symbols, without parsing either text.
bool are_different_codes(std::string_view field, std::string_view value, const BoundColumn& column) {
  if (column.declaration.roles.intersects({Role::kDate, Role::kTime})) return false;
  const std::string_view left = get_plain_code(field);
  const std::string_view right = get_plain_code(value);
  return !left.empty() && !right.empty() && !equals_ignoring_case(left, right);
}

// The two differ at most in their case and composition.
ValueRelation compare_letter_case(std::string_view field, std::string_view value, const BoundColumn& column,
                                  const Schema& schema) {
  const auto is_declared_code = [&](std::string_view text) {
    return std::ranges::count(column.declaration.codes, text, &Code::value) > 0;
  };
  if (is_declared_code(field) && is_declared_code(value)) return ValueRelation::kDifferent;
  if (!is_valid_utf8(field) || !is_valid_utf8(value)) return ValueRelation::kEqual;
  const bool may_differ = column.declaration.roles.intersects({Role::kSymbol, Role::kAccount})
                              ? schema.symbol_case == SymbolCase::kDistinct &&
                                    compose_unicode(std::string(field)) != compose_unicode(std::string(value))
                              : is_common_minor_unit(field) || is_common_minor_unit(value);
  return may_differ ? ValueRelation::kSimilar : ValueRelation::kEqual;
}

// Returns nullopt if the two are not equal, and only their spellings can show whether they are similar.
std::optional<ValueRelation> compare_values(std::string_view field, std::string_view value, const BoundColumn& column,
                                            const Schema& schema) {
  if (field == value) return ValueRelation::kEqual;
  value = trim_field(value);
  if (value.empty())
    return is_null_name(field, schema.null_markers) ? ValueRelation::kEqual : ValueRelation::kDifferent;
  if (field == value) return ValueRelation::kEqual;
  if (column.has_role(Role::kCurrency)) {
    const std::optional<Currency> left = parse_currency(field);
    const std::optional<Currency> right = parse_currency(value);
    if (left && right) {
      return left == right                     ? ValueRelation::kEqual
             : merge_currencies(*left, *right) ? ValueRelation::kSimilar
                                               : ValueRelation::kDifferent;
    }
  }
  if (equals_in_any_case(field, value)) return compare_letter_case(field, value, column, schema);
  return std::nullopt;
}

}  // namespace

bool is_equal_field(std::string_view field, std::string_view value, const BoundColumn& column, const Schema& schema) {
  return compare_values(field, value, column, schema) == ValueRelation::kEqual;
}

ValueRelation compare_field(std::string_view field, std::string_view value, const BoundColumn& column,
                            const Schema& schema) {
  if (const std::optional<ValueRelation> relation = compare_values(field, value, column, schema)) return *relation;
  value = trim_field(value);
  if (are_different_codes(field, value, column)) return ValueRelation::kDifferent;
  const bool is_similar = has_similar_letters(field, value) || may_be_same_number(field, value) ||
                          may_be_same_date(field, value, column, schema) ||
                          may_be_same_name(field, value, column, schema);
  return is_similar ? ValueRelation::kSimilar : ValueRelation::kDifferent;
}

}  // namespace rankscan::replay
