// A book's name is its symbol or, with accounts, the account, a separator and the symbol.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace rankscan::replay {

inline constexpr char kAccountSeparator = '\x1F';  // Not printable, so no account or symbol contains it.

struct BookName {
  std::string_view account;  // Empty without accounts.
  std::string_view symbol;
};

[[nodiscard]] BookName split_book_name(std::string_view name) noexcept;
// Assigns to `joined`, which avoids an allocation for each row.
void join_book_name(const BookName& name, std::string& joined);
// The symbol is not empty, both parts are printable UTF-8, and the joined name has at most kMaxSymbolBytes bytes.
[[nodiscard]] bool is_valid_book_name(const BookName& name);
// Applies SymbolCase::kUpper to a joined name.
void convert_name_to_upper(std::string& name);
// For messages: symbol "ACME" of account "7".
[[nodiscard]] std::string describe_book(const BookName& name);

// The stored form of the names of all books: for each, a length byte and the text.
[[nodiscard]] std::string encode_book_names(std::span<const std::string> names);
// Returns false if `table` is malformed, or has an invalid name or too many. `names` then has those before the error.
[[nodiscard]] bool decode_book_names(std::string_view table, std::vector<std::string>& names);

}  // namespace rankscan::replay
