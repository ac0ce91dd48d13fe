#include "replay/schema/currency.hpp"

#include <algorithm>
#include <utility>

#include "replay/input/text.hpp"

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

// Market data marks a price in cents by one lower-case letter at the end of the code, as in "USd" or "ZARc".
bool is_minor_unit(std::string_view code) {
  const auto is_upper_case = [](char character) { return character >= 'A' && character <= 'Z'; };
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

std::string_view find_named_currency(std::string_view column_name) {
  std::string_view currency;
  for (std::string_view rest = column_name; !rest.empty();) {
    const std::string_view word = rest.substr(0, rest.find_first_of(" _-/,()[]"));
    rest.remove_prefix(std::min(word.size() + 1, rest.size()));
    const auto is_word = [&](std::string_view code) { return equals_ignoring_case(word, code); };
    // "Try" and "Ron" are words.
    const bool is_capitalized = word.size() >= 3 && word[0] == to_upper(word[0]) && word[1] != to_upper(word[1]);
    const bool is_currency =
        std::ranges::count(kSigns, word, &std::pair<std::string_view, std::string_view>::first) > 0 ||
        std::ranges::count(kUnitCodes, word, &std::pair<std::string_view, std::string_view>::first) > 0 ||
        (!is_capitalized && std::ranges::any_of(kCommonCodes, is_word));
    if (!is_currency) continue;
    if (!currency.empty()) return "";  // As in "Rate EUR/USD".
    currency = word;
  }
  return currency;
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
