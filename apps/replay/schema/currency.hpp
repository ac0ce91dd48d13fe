// The currency of a row: the value of its currency column, or else the sign beside its price.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace rankscan::replay {

// An upper-case code such as "USD", a minor unit such as "USd", or a sign that several currencies share: "$" or "¥".
struct Currency {
  std::array<char, 8> bytes{};  // Padded with zeros. All are zero if no currency is stated.

  [[nodiscard]] bool empty() const noexcept { return bytes[0] == '\0'; }
  [[nodiscard]] std::string_view get_text() const noexcept;
  // The default one calls memcmp.
  friend bool operator==(const Currency& left, const Currency& right) noexcept {
    return std::bit_cast<std::uint64_t>(left) == std::bit_cast<std::uint64_t>(right);
  }
};

// Returns nullopt unless `text` is a currency sign, or a code of up to 8 letters and digits.
[[nodiscard]] std::optional<Currency> parse_currency(std::string_view text);

// The currency sign or common code in the name of a column, as in "Price (GBp)" or "fee_usd", or an empty text.
// "Price (cents)" has the code CENTS, which equals no other currency.
[[nodiscard]] std::string find_named_currency(std::string_view column_name);

// Whether `text` is a common code whose last letter is in lower case, as "GBp" is.
[[nodiscard]] bool is_common_minor_unit(std::string_view text);

// The more specific of two currencies, or nullopt if they contradict each other. An empty one contradicts none.
[[nodiscard]] std::optional<Currency> merge_currencies(const Currency& left, const Currency& right) noexcept;

// Removes a currency sign or a common code from either end of `text`, and returns its currency, or an empty one.
[[nodiscard]] Currency remove_currency_sign(std::string_view& text);

}  // namespace rankscan::replay
