#include "replay/reconciliation/book_numbering.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "replay/input/book_name.hpp"
#include "replay/input/event.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/name_spelling.hpp"

namespace rankscan::replay {
namespace {

bool is_placeholder(std::string_view word) {
  constexpr auto kPlaceholders =
      std::to_array<std::string_view>({"-", "--", "\u2013", "\u2014", "N/A", "NA", "N.A.", "#N/A", "<NA>", "NAN", "NAT",
                                       "NONE", "NIL", "NULL", "(NULL)", "<NULL>", "[NULL]", "\\N"});
  return std::ranges::any_of(kPlaceholders, [&](std::string_view text) { return equals_ignoring_case(word, text); });
}

// "A NULL NULL" becomes "A".
std::string remove_placeholders(std::string_view symbol) {
  std::string result(symbol.substr(0, symbol.find(' ')));
  for (std::size_t begin = result.size(); begin < symbol.size();) {
    const std::string_view word = symbol.substr(begin + 1, symbol.find(' ', begin + 1) - begin - 1);
    if (word.empty() || !is_placeholder(word)) {
      result.append(" ").append(word);
    }
    begin += word.size() + 1;
  }
  return result;
}

// "123456789012" becomes "1.23457E+11", as in a spreadsheet.
std::string round_long_number(std::string_view text) {
  double number = 0;
  const bool is_number = std::from_chars(text.begin(), text.end(), number).ptr == text.end();
  return is_number && number >= 1e11 ? fmt::format("{:.5E}", number) : std::string(text);
}

// Describes the difference between two similar names, and how to remove it.
std::string_view describe_difference(std::string_view name, std::string_view earlier_name) {
  if (equals_ignoring_case(name, earlier_name)) {
    return "letter case; read the CSV files with --symbol-case upper";
  }
  if (remove_inner_apostrophes(std::string(name)) == remove_inner_apostrophes(std::string(earlier_name))) {
    return "a ' after a semicolon, which may be an escape in an opening file. If both files have the same text, it is "
           "one book: add another ' after that semicolon in the opening file. Otherwise, spell both alike";
  }
  return "its Unicode form or case, leading or trailing zeros, a leading ' or #, a ' after a semicolon, a number "
         "format, the time 00:00, or a final period; spell both alike";
}

[[noreturn]] void throw_similar_names(std::string_view name, std::string_view earlier_name) {
  throw InputError(fmt::format("{} differs from {} only in {} for one book, or pass --symbol-case distinct for two",
                               describe_book(split_book_name(name)), describe_book(split_book_name(earlier_name)),
                               describe_difference(name, earlier_name)));
}

}  // namespace

std::uint32_t BookNumbering::find_or_add_book(const std::string& name, std::optional<std::size_t> first_stored_book) {
  if (const std::optional<std::uint32_t> book = find_book(name)) return *book;
  const BookName parts = split_book_name(name);
  if (names_.size() == kMaxBookCount) {
    throw InputError(
        fmt::format("{} exceeds the limit of {} books; split the file by symbol", describe_book(parts), kMaxBookCount));
  }
  if (!names_.empty() && split_book_name(names_.front()).account.empty() != parts.account.empty()) {
    throw InputError(fmt::format("{} and {} cannot be in one replay; give all books an account, or none",
                                 describe_book(parts), describe_book(split_book_name(names_.front()))));
  }
  const auto book = static_cast<std::uint32_t>(names_.size());
  if (symbol_case_ != SymbolCase::kDistinct) {
    std::string spelling =
        fold_spelling(parts.account, symbol_case_) + kAccountSeparator + fold_spelling(parts.symbol, symbol_case_);
    const std::uint32_t similar_book = books_by_spelling_.emplace(std::move(spelling), book).first->second;
    if (similar_book < first_stored_book.value_or(book)) throw_similar_names(name, names_[similar_book]);
    check_legacy_name(name, first_stored_book);
  }
  names_.push_back(name);
  books_.insert(name, 0, book);
  return book;
}

// Closing files and converted files of earlier versions may have placeholders and rounded numbers in their names.
void BookNumbering::check_legacy_name(const std::string& joined_name, std::optional<std::size_t> first_stored_book) {
  const BookName name = split_book_name(joined_name);
  const std::string symbol = remove_placeholders(name.symbol);
  const bool is_legacy = first_stored_book && (symbol != name.symbol || joined_name.find("E+") != std::string::npos);
  if (!is_legacy && legacy_books_.size() == 0) {
    return;
  }
  std::string reduced_name;
  join_book_name({round_long_number(name.account), round_long_number(symbol)}, reduced_name);
  const TextIndex& books = is_legacy && find_book(reduced_name) ? books_ : legacy_books_;
  // An absent book is greater than any other.
  if (const std::uint32_t book = books.find(reduced_name); book < first_stored_book.value_or(names_.size())) {
    throw InputError(fmt::format(
        "{} differs from {} only in placeholders or a rounded number; rename the opening book or convert the files "
        "again for one book, or pass --symbol-case distinct for two",
        describe_book(name), describe_book(split_book_name(names_[book]))));
  }
  if (is_legacy && legacy_books_.find(reduced_name) == TextIndex::kAbsent) {
    legacy_books_.insert(reduced_name, 0, static_cast<std::uint32_t>(names_.size()));
  }
}

std::vector<std::uint32_t> BookNumbering::add_stored_books(std::span<const std::string> names) {
  const std::size_t first_new_book = names_.size();
  std::vector<std::uint32_t> books;
  books.reserve(names.size());
  for (const std::string& name : names) books.push_back(find_or_add_book(name, first_new_book));
  return books;
}

}  // namespace rankscan::replay
