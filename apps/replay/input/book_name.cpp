#include "replay/input/book_name.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "replay/input/event.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {

BookName split_book_name(std::string_view name) noexcept {
  const std::size_t separator = name.find(kAccountSeparator, 1);
  return separator == std::string_view::npos ? BookName{{}, name}
                                             : BookName{name.substr(0, separator), name.substr(separator + 1)};
}

void join_book_name(const BookName& name, std::string& joined) {
  joined.clear();
  if (!name.account.empty()) {
    joined.append(name.account).push_back(kAccountSeparator);
  }
  joined.append(name.symbol);
}

bool is_valid_book_name(const BookName& name) {
  const std::size_t byte_count = name.symbol.size() + (name.account.empty() ? 0 : name.account.size() + 1);
  return !name.symbol.empty() && byte_count <= kMaxSymbolBytes && is_printable_utf8(name.symbol) &&
         is_printable_utf8(name.account);
}

void convert_name_to_upper(std::string& name) { std::ranges::transform(name, name.begin(), to_upper); }

std::string describe_book(const BookName& name) {
  return fmt::format("symbol {}{}", quote_value(name.symbol),
                     name.account.empty() ? "" : fmt::format(" of account {}", quote_value(name.account)));
}

std::string encode_book_names(std::span<const std::string> names) {
  std::string table;
  for (const std::string& name : names) {
    table += static_cast<char>(name.size());
    table += name;
  }
  return table;
}

bool decode_book_names(std::string_view table, std::vector<std::string>& names) {
  while (!table.empty()) {
    const std::size_t length = static_cast<unsigned char>(table.front());
    if (length >= table.size() || names.size() == kMaxBookCount ||
        !is_valid_book_name(split_book_name(table.substr(1, length)))) {
      return false;
    }
    names.emplace_back(table.substr(1, length));
    table.remove_prefix(1 + length);
  }
  return true;
}

}  // namespace rankscan::replay
