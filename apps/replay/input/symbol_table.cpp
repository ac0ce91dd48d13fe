#include "replay/input/symbol_table.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "replay/input/event.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {

std::uint32_t SymbolTable::find_or_add_book(const BookName& name, std::size_t first_exempt_book) {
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
  if (symbol_case_ == SymbolCase::kConsistent) {
    std::string upper_case_key = key_;
    std::ranges::transform(key_, upper_case_key.begin(), to_upper);
    const std::uint32_t similar_book = upper_case_books_.emplace(std::move(upper_case_key), book).first->second;
    if (similar_book < first_exempt_book) {
      throw InputError(
          fmt::format("{} differs from {} only in letter case; read the CSV files with --symbol-case upper for one "
                      "book, or with --symbol-case distinct for two",
                      describe_book(name), describe_book(split_book_name(names_[similar_book]))));
    }
  }
  names_.push_back(key_);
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
  } else if (!equals_ignoring_case(first_value, value)) {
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
  return books;
}

}  // namespace rankscan::replay
