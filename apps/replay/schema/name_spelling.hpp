// The spellings of an account or a symbol that may mean one name. Books and filters both refuse to tell them apart.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// Removes what varies when a name is typed again or passes through a spreadsheet: letter case, the Unicode form,
// leading zeros, apostrophes and number signs, zeros at the end of a fraction, a date's midnight and a final period.
// Apostrophes after a semicolon count as leading, because a spreadsheet may begin a cell there.
// With SymbolCase::kUpper, it also removes the dots of the Turkish i, whose upper case depends on the language.
[[nodiscard]] std::string fold_spelling(std::string_view name, SymbolCase symbol_case);

// ="0012" becomes 0012.
[[nodiscard]] std::string_view remove_text_formula(std::string_view text) noexcept;

// Removes those that follow a semicolon.
[[nodiscard]] std::string remove_inner_apostrophes(std::string text);

// The length of the time 00:00 that begins `text` and ends a word, as a data frame appends it to a date, or 0.
[[nodiscard]] std::size_t count_midnight_bytes(std::string_view text) noexcept;

}  // namespace rankscan::replay
