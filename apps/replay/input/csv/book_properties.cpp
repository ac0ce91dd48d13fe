#include "replay/input/csv/book_properties.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <string>
#include <utility>

#include "replay/hash.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

// "GBp" is pence.
constexpr auto kCurrencyCodes = std::to_array<std::pair<std::string_view, std::string_view>>({{"GBp", "GBX"},
                                                                                              {"US$", "USD"},
                                                                                              {"HK$", "HKD"},
                                                                                              {"A$", "AUD"},
                                                                                              {"C$", "CAD"},
                                                                                              {"R$", "BRL"},
                                                                                              {"€", "EUR"},
                                                                                              {"£", "GBP"},
                                                                                              {"₹", "INR"},
                                                                                              {"₩", "KRW"}});

std::string_view decode_currency(const std::array<char, 8>& currency) {
  return {currency.begin(), std::ranges::find(currency, '\0')};
}

// Whether several currencies share `sign`, and `code` is one of them.
bool is_sign_of(std::string_view sign, std::string_view code) {
  const std::string_view codes = sign == "$"   ? "USD USDT USDC CAD AUD NZD HKD SGD TWD MXN ARS CLP COP BRL"
                                 : sign == "¥" ? "JPY CNY CNH"
                                               : "";
  return codes.find(code) != std::string_view::npos;
}

}  // namespace

std::array<char, 8> encode_currency(std::string_view text) {
  if (text.empty()) {
    return {};
  }
  for (const auto& [sign, code] : kCurrencyCodes) {
    text = text == sign ? code : text;
  }
  std::array<char, 8> currency{};
  std::ranges::transform(text.substr(0, currency.size()), currency.begin(), to_upper);
  return currency;
}

std::array<char, 8> encode_price_currency(std::string_view sign, std::string_view code) {
  const std::array<char, 8> currency = encode_currency(code);
  return sign.empty() || (!code.empty() && is_sign_of(sign, decode_currency(currency))) ? currency
                                                                                        : encode_currency(sign);
}

std::uint64_t hash_owner(std::string_view text) {
  if (text.empty()) {
    return 0;
  }
  std::string owner(text);
  if (!is_ascii(text) && is_printable_utf8(text)) {
    owner = compose_unicode(owner);
  }
  std::ranges::transform(owner, owner.begin(), to_upper);
  return hash_bytes(std::as_bytes(std::span(owner))) | 1U;
}

void merge_book_properties(BookProperties& properties, const BookProperties& other, std::string_view book_name) {
  if (properties.currency != other.currency) {
    const std::string_view currency = decode_currency(properties.currency);
    const std::string_view other_currency = decode_currency(other.currency);
    if (currency.empty() || (!other_currency.empty() && is_sign_of(currency, other_currency))) {
      properties.currency = other.currency;
    } else if (!other_currency.empty() && !is_sign_of(other_currency, currency)) {
      throw InputError(fmt::format(
          "{} is in {}, but in {} earlier in the input; a book has one currency, so replay each currency separately",
          describe_book(split_book_name(book_name)), quote_value(other_currency), quote_value(currency)));
    }
  }
  if (properties.owner_hash == 0) {
    properties.owner_hash = other.owner_hash;
  } else if (other.owner_hash != 0 && other.owner_hash != properties.owner_hash) {
    throw InputError(fmt::format(
        "{} belongs to another account in an earlier file; convert each CSV file with --account-column NAME for one "
        "book for each account, or with --ignore-column NAME to net them",
        describe_book(split_book_name(book_name))));
  }
}

}  // namespace rankscan::replay
