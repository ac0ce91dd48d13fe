#include "replay/input/csv/symbol_table.hpp"

#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <new>

#include "replay/input/event.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

// `text` is valid UTF-8.
std::string map_unicode(decltype(&utf8proc_NFC) mapping, const std::string& text) {
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> result(
      mapping(reinterpret_cast<const utf8proc_uint8_t*>(text.c_str())), &std::free);
  if (!result) {
    throw std::bad_alloc();
  }
  return reinterpret_cast<const char*>(result.get());
}

// "55.50" becomes "55.5", and "55.00" becomes "55".
std::string remove_fraction_zeros(std::string text) {
  for (std::size_t point = text.find_first_of(".,", 1); point != std::string::npos;
       point = text.find_first_of(".,", point + 1)) {
    const std::size_t end = std::min(text.find_first_not_of("0123456789", point + 1), text.size());
    if (is_digit(text[point - 1]) && end > point + 1) {
      const std::size_t last = text.find_last_not_of('0', end - 1);
      const std::size_t begin = last == point ? point : last + 1;
      text.erase(begin, end - begin);
    }
  }
  return text;
}

// Removes what varies when a name is typed again or passes through a spreadsheet: letter case, the Unicode form,
// leading zeros, zeros at the end of a fraction and a final period.
std::string fold_spelling(std::string_view text) {
  std::string spelling = remove_fraction_zeros(map_unicode(utf8proc_NFKC_Casefold, std::string(text)));
  spelling.erase(spelling.find_last_not_of('.') + 1);
  return spelling.erase(0, spelling.find_first_not_of('0'));
}

// An accent that is composed in one row and decomposed in another is the same text.
bool is_canonically_equal(const std::string& left, const std::string& right) {
  return is_printable_utf8(left) && is_printable_utf8(right) &&
         map_unicode(utf8proc_NFC, left) == map_unicode(utf8proc_NFC, right);
}

[[noreturn]] void throw_similar_names(std::string_view name, std::string_view earlier_name) {
  throw InputError(
      fmt::format("{} differs from {} only in {} for one book, or pass --symbol-case distinct for two",
                  describe_book(split_book_name(name)), describe_book(split_book_name(earlier_name)),
                  equals_ignoring_case(name, earlier_name)
                      ? "letter case; read the CSV files with --symbol-case upper"
                      : "its Unicode form or case, leading or trailing zeros or a final period; spell both alike"));
}

}  // namespace

std::uint32_t SymbolTable::find_or_add_book(const BookName& name, std::optional<std::size_t> first_stored_book) {
  join_book_name(name, key_);
  if (symbol_case_ == SymbolCase::kUpper) {
    std::ranges::transform(key_, key_.begin(), to_upper);
  }
  if (const auto entry = books_.find(key_); entry != books_.end()) {
    return entry->second;
  }
  if (!is_valid_book_name(name)) {
    throw InputError(fmt::format("{} is invalid; expected 1 to {} bytes of UTF-8 without control characters",
                                 describe_book(name), kMaxSymbolBytes - (name.account.empty() ? 0 : 1)));
  }
  if (names_.size() == kMaxBookCount) {
    throw InputError(
        fmt::format("{} exceeds the limit of {} books; split the file by symbol", describe_book(name), kMaxBookCount));
  }
  const auto book = static_cast<std::uint32_t>(names_.size());
  if (symbol_case_ != SymbolCase::kDistinct) {
    std::string spelling = fold_spelling(name.account) + kAccountSeparator + fold_spelling(name.symbol);
    const std::uint32_t similar_book = books_by_spelling_.emplace(std::move(spelling), book).first->second;
    if (!first_stored_book && similar_book != book &&
        map_unicode(utf8proc_NFC, key_) == map_unicode(utf8proc_NFC, names_[similar_book])) {
      return books_[key_] = similar_book;
    }
    if (similar_book < first_stored_book.value_or(book)) {
      throw_similar_names(key_, names_[similar_book]);
    }
  }
  names_.push_back(key_);
  contracts_.emplace_back();
  return books_[key_] = book;
}

std::vector<std::uint32_t> SymbolTable::add_stored_books(const std::vector<std::string>& names) {
  const std::size_t first_new_book = names_.size();
  std::vector<std::uint32_t> books;
  books.reserve(names.size());
  for (const std::string& name : names) {
    books.push_back(find_or_add_book(split_book_name(name), first_new_book));
  }
  return books;
}

void SymbolTable::check_property(std::uint32_t book, BookProperty property, std::string_view column,
                                 std::string_view value) {
  if (value.empty()) {
    return;
  }
  auto entry = std::ranges::find_if(
      property_columns_, [&](const PropertyColumn& candidate) { return equals_ignoring_case(candidate.name, column); });
  if (entry == property_columns_.end()) {
    entry = property_columns_.insert(entry, {property, std::string(column), {}});
  }
  entry->values.resize(names_.size());
  std::string& first_value = entry->values[book];
  if (first_value.empty()) {
    first_value = value;
  } else if (!equals_ignoring_case(first_value, value) && !is_canonically_equal(first_value, std::string(value))) {
    const std::string advice =
        property == BookProperty::kOwner
            ? fmt::format("pass --account-column {0} for one book for each account, or --ignore-column {0} to net them",
                          quote_value(column))
            : fmt::format("a book has one currency, so select one with --where {}",
                          quote_value(fmt::format("{}={}", column, first_value)));
    throw InputError(fmt::format("column {} is {}, but {} in an earlier row of {}; {}", quote_value(column),
                                 quote_value(value), quote_value(first_value),
                                 describe_book(split_book_name(names_[book])), advice));
  }
}

std::string_view SymbolTable::record_contract(std::uint32_t book, std::string_view contract) {
  std::optional<std::string>& first_contract = contracts_[book];
  return first_contract ? *first_contract : first_contract.emplace(contract);
}

std::optional<std::vector<std::uint32_t>> SymbolTable::merge_table(const SymbolTable& other) {
  std::vector<std::uint32_t> books;
  books.reserve(other.names_.size());
  try {
    for (const std::string& name : other.names_) {
      books.push_back(find_or_add_book(split_book_name(name)));
    }
    for (const PropertyColumn& column : other.property_columns_) {
      for (std::size_t book = 0; book < column.values.size(); ++book) {
        check_property(books[book], column.property, column.name, column.values[book]);
      }
    }
  } catch (const InputError&) {
    return std::nullopt;
  }
  for (std::size_t book = 0; book < books.size(); ++book) {
    const std::optional<std::string>& contract = other.contracts_[book];
    if (contract && !equals_ignoring_case(record_contract(books[book], *contract), *contract)) {
      return std::nullopt;
    }
  }
  return books;
}

}  // namespace rankscan::replay
