// Compares the currency and the owner of a book across columns, files and notations.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "replay/input/book_table.hpp"

namespace rankscan::replay {

// `text` is a code, a sign or empty.
[[nodiscard]] std::array<char, 8> encode_currency(std::string_view text);
// A column may have the currency of the account, so its `code` counts only if it fits the `sign` of the price. Either
// may be empty.
[[nodiscard]] std::array<char, 8> encode_price_currency(std::string_view sign, std::string_view code);
// Ignores letter case and the Unicode form. 0 for empty text.
[[nodiscard]] std::uint64_t hash_owner(std::string_view text);

// Adds what `other` states to `properties`. Throws InputError, without a line number, if they contradict each other.
void merge_book_properties(BookProperties& properties, const BookProperties& other, std::string_view book_name);

}  // namespace rankscan::replay
