#include "replay/schema/currency.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "replay/input/text.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {
namespace {

// A sign precedes those with which it ends. "GBp" is pence.
constexpr auto kSigns = std::to_array<std::pair<std::string_view, std::string_view>>({{"GBp", "GBX"},
                                                                                      {"US$", "USD"},
                                                                                      {"HK$", "HKD"},
                                                                                      {"A$", "AUD"},
                                                                                      {"C$", "CAD"},
                                                                                      {"R$", "BRL"},
                                                                                      {"€", "EUR"},
                                                                                      {"£", "GBP"},
                                                                                      {"₹", "INR"},
                                                                                      {"₩", "KRW"},
                                                                                      {"$", "$"},
                                                                                      {"¥", "¥"}});

// Beside a number, not any three letters are a code: a spreadsheet may have turned a price into "12-DEC".
constexpr auto kCommonCodes = std::to_array<std::string_view>(
    {"USDT", "USDC", "USD", "EUR", "GBP", "GBX", "JPY", "CHF", "CAD", "AUD", "NZD", "CNY", "CNH", "HKD", "SGD",
     "TWD",  "KRW",  "INR", "IDR", "MYR", "THB", "PHP", "VND", "SEK", "NOK", "DKK", "ISK", "PLN", "CZK", "HUF",
     "RON",  "TRY",  "RUB", "UAH", "ILS", "AED", "SAR", "ZAR", "NGN", "EGP", "BRL", "MXN", "ARS", "CLP", "COP"});
constexpr auto kDollarCodes = std::to_array<std::string_view>(
    {"USD", "USDT", "USDC", "CAD", "AUD", "NZD", "HKD", "SGD", "TWD", "MXN", "ARS", "CLP", "COP", "BRL"});
constexpr auto kYenCodes = std::to_array<std::string_view>({"JPY", "CNY", "CNH"});

// Spellings that look like a minor unit, and have a code in upper case.
constexpr auto kUnitCodes = std::to_array<std::pair<std::string_view, std::string_view>>({{"GBx", "GBX"},
                                                                                          {"ZAc", "ZAC"},
                                                                                          {"ZAr", "ZAC"},
                                                                                          {"ILa", "ILA"},
                                                                                          {"ILs", "ILA"},
                                                                                          {"USc", "USC"},
                                                                                          {"USx", "USX"},
                                                                                          {"EUc", "EUC"},
                                                                                          {"KWf", "KWF"},
                                                                                          {"USDt", "USDT"}});

// Names of minor units, each with its code. Many currencies have cents.
constexpr auto kUnitNames = std::to_array<std::pair<std::string_view, std::string_view>>({{"PENCE", "GBX"},
                                                                                          {"PENNY", "GBX"},
                                                                                          {"PENNIES", "GBX"},
                                                                                          {"(P)", "GBX"},
                                                                                          {"AGOROT", "ILA"},
                                                                                          {"FILS", "FILS"},
                                                                                          {"CENT", "CENTS"},
                                                                                          {"CENTS", "CENTS"},
                                                                                          {"CENTAVOS", "CENTS"},
                                                                                          {"CENTIMES", "CENTS"},
                                                                                          {"CT", "CENTS"},
                                                                                          {"CTS", "CENTS"},
                                                                                          {"(C)", "CENTS"},
                                                                                          {"¢", "CENTS"}});

bool is_upper_case(char byte) { return is_letter(byte) && !is_lower_case(byte); }

// Market data marks a price in cents by one lower-case letter at the end of the code, as in "USd" or "ZARc".
bool is_minor_unit(std::string_view code) {
  return code.size() >= 3 && is_letter(code.back()) && !is_upper_case(code.back()) &&
         std::all_of(code.begin(), code.end() - 1, is_upper_case);
}

Currency make_currency(std::string_view code) {
  const auto* const unit = std::ranges::find(kUnitCodes, code, &std::pair<std::string_view, std::string_view>::first);
  code = unit == kUnitCodes.end() ? code : unit->second;
  Currency currency;
  std::ranges::transform(code, currency.bytes.begin(), to_upper);
  if (is_minor_unit(code)) currency.bytes[code.size() - 1] = code.back();
  return currency;
}

bool is_sign_of(std::string_view sign, std::string_view code) {
  return (sign == "$" && std::ranges::count(kDollarCodes, code) > 0) ||
         (sign == "¥" && std::ranges::count(kYenCodes, code) > 0);
}

bool remove_affix(std::string_view& text, std::string_view affix) {
  const bool is_prefix = text.starts_with(affix);
  if (!is_prefix && !text.ends_with(affix)) {
    return false;
  }
  text = trim_field(text.substr(is_prefix ? affix.size() : 0, text.size() - affix.size()));
  return true;
}

// Divides at ASCII punctuation, and where the case changes as in "priceGBp" and "USDPrice". A single letter keeps its
// brackets.
std::vector<std::string_view> split_name(std::string_view name) {
  const auto is_word_byte = [](char byte) { return is_letter(byte) || byte == '$' || !is_ascii({&byte, 1}); };
  std::vector<std::string_view> words;
  for (std::size_t begin = 0, end = 1; begin < name.size(); begin = end++) {
    if (!is_word_byte(name[begin])) continue;
    const auto begins_word = [&](std::size_t index) {
      const bool follows_code = index - begin >= 3 && index + 2 < name.size() && is_lower_case(name[index + 1]) &&
                                is_lower_case(name[index + 2]);
      return (is_upper_case(name[index]) && (is_lower_case(name[index - 1]) || follows_code));
    };
    while (end < name.size() && is_word_byte(name[end]) && !begins_word(end)) ++end;
    const bool keeps_brackets = end - begin == 1 && is_letter(name[begin]) && begin > 0 && name[begin - 1] == '(';
    words.push_back(keeps_brackets ? name.substr(begin - 1, 3) : name.substr(begin, end - begin));
  }
  return words;
}

bool is_currency_word(std::string_view word) {
  if (std::ranges::count(kSigns, word, &std::pair<std::string_view, std::string_view>::first) > 0) return true;
  // "Try" and "Ron" are words.
  const bool is_capitalized = word.size() >= 3 && is_upper_case(word[0]) && is_lower_case(word[1]);
  const std::string_view code = word.size() == 4 && is_minor_unit(word) ? word.substr(0, 3) : word;
  const auto is_code = [&](std::string_view other) { return equals_ignoring_case(code, other); };
  if (is_capitalized && contains_word("TRY RON COP RUB CAD SAR ARS ZAC ILA", normalize_name(word))) return false;
  return std::ranges::any_of(kCommonCodes, is_code) ||
         std::ranges::any_of(kUnitCodes, is_code, &std::pair<std::string_view, std::string_view>::second);
}

}  // namespace

std::string_view Currency::get_text() const noexcept { return {bytes.begin(), std::ranges::find(bytes, '\0')}; }

std::optional<Currency> parse_currency(std::string_view text) {
  for (const auto& [sign, code] : kSigns) {
    if (text == sign) {
      return make_currency(code);
    }
  }
  const auto is_code_character = [](char character) { return is_letter(character) || is_digit(character); };
  if (text.empty() || text.size() > Currency{}.bytes.size() || !std::ranges::all_of(text, is_code_character)) {
    return std::nullopt;
  }
  return make_currency(text);
}

std::string find_named_currency(std::string_view column_name) {
  const std::string name = replace_wide_marks(column_name);
  std::string_view currency;
  std::string_view unit_code;
  std::string_view previous_word;
  for (const std::string_view word : split_name(name)) {
    const bool follows_per = equals_ignoring_case(std::exchange(previous_word, word), "per");  // As in "per cent".
    for (const auto& [unit_name, code] : kUnitNames) {
      if (!follows_per && equals_ignoring_case(word, unit_name)) unit_code = code;
    }
    if (!is_currency_word(word)) continue;
    if (!currency.empty()) return "";  // As in "Rate EUR/USD".
    currency = word;
  }
  if (unit_code.empty()) return std::string(currency);
  // "USD cents" is "USDc".
  const bool is_code = currency.size() == 3 && std::ranges::all_of(currency, is_letter);
  return unit_code == "CENTS" && is_code ? normalize_name(currency) + 'c' : std::string(unit_code);
}

bool is_common_minor_unit(std::string_view text) {
  return is_minor_unit(text) &&
         std::ranges::any_of(kCommonCodes, [&](std::string_view code) { return equals_ignoring_case(text, code); });
}

std::optional<Currency> merge_currencies(const Currency& left, const Currency& right) noexcept {
  if (left == right || right.empty() || is_sign_of(right.get_text(), left.get_text())) {
    return left;
  }
  return left.empty() || is_sign_of(left.get_text(), right.get_text()) ? std::optional(right) : std::nullopt;
}

Currency remove_currency_sign(std::string_view& text) {
  if (text.empty() || (is_digit(text.front()) && is_digit(text.back()))) {
    return {};
  }
  for (const auto& [sign, code] : kSigns) {
    if (remove_affix(text, sign)) {
      return make_currency(code);
    }
  }
  for (const std::string_view code : kCommonCodes) {
    if (remove_affix(text, code)) {
      return make_currency(code);
    }
  }
  return {};
}

}  // namespace rankscan::replay
