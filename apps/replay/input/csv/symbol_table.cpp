#include "replay/input/csv/symbol_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "replay/input/csv/book_properties.hpp"
#include "replay/input/csv/column_names.hpp"
#include "replay/input/event.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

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

// "1,001" and the formula ="1001", with which an export keeps a number as text, both become "1001".
std::string remove_number_format(std::string_view text) {
  if (text.size() > 3 && text.starts_with("=\"") && text.ends_with('"')) {
    text = text.substr(2, text.size() - 3);
  }
  std::string result(text);
  if (text.size() > 4 && text[text.size() - 4] == ',' &&
      text.find_first_not_of("0123456789,") == std::string_view::npos) {
    std::erase(result, ',');
  }
  return result;
}

// Removes those that follow a semicolon.
std::string remove_inner_apostrophes(std::string text) {
  for (std::size_t index = text.find(";'"); index != std::string::npos; index = text.find(";'", index)) {
    text.erase(index + 1, 1);
  }
  return text;
}

// Removes what varies when a name is typed again or passes through a spreadsheet: letter case, the Unicode form,
// leading zeros, apostrophes and number signs, zeros at the end of a fraction and a final period. Apostrophes after a
// semicolon count as leading, because a spreadsheet may begin a cell there.
std::string fold_spelling(std::string_view text) {
  std::string spelling = remove_inner_apostrophes(remove_fraction_zeros(fold_unicode(remove_number_format(text))));
  spelling.erase(spelling.find_last_not_of('.') + 1);
  return spelling.erase(0, spelling.find_first_not_of("0'#"));
}

// "A NULL NULL" becomes "A".
std::string remove_placeholders(std::string_view symbol) {
  std::string result(symbol.substr(0, symbol.find(' ')));
  for (std::size_t begin = result.size(); begin < symbol.size();) {
    const std::string_view word = symbol.substr(begin + 1, symbol.find(' ', begin + 1) - begin - 1);
    if (word.empty() || !(is_null_value(word) || word == "NaT")) {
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
         "format, or a final period; spell both alike";
}

[[noreturn]] void throw_similar_names(std::string_view name, std::string_view earlier_name) {
  throw InputError(fmt::format("{} differs from {} only in {} for one book, or pass --symbol-case distinct for two",
                               describe_book(split_book_name(name)), describe_book(split_book_name(earlier_name)),
                               describe_difference(name, earlier_name)));
}

[[noreturn]] void throw_other_owner(std::string_view book_name, std::string_view earlier_column,
                                    std::string_view earlier_value, std::string_view column, std::string_view value) {
  const bool is_renamed = earlier_column != column;
  throw InputError(fmt::format(
      "{0} belongs to another account in an earlier file: column {1} is {2} there, but {3}{4} here; read each CSV "
      "trade "
      "file with --account-column {5} for one book for each account, or with --ignore-column {5} to net them{6}",
      describe_book(split_book_name(book_name)), quote_value(earlier_column), quote_value(earlier_value),
      is_renamed ? fmt::format("column {} is ", quote_value(column)) : "", quote_value(value), quote_value(column),
      is_renamed ? " or if the two columns are numbered differently" : ""));
}

// Each side has the columns of one role, which may number an owner differently, so one equal pair suffices. A column
// such as "Client" may have a name where "Client no" has a number.
void check_owner_role(std::span<const OwnerColumn* const> earlier_columns, std::span<const OwnerColumn* const> columns,
                      std::size_t book, std::string_view book_name) {
  const auto get_value = [&](const OwnerColumn* column) {
    return book < column->values.size() && !is_absent_name(column->values[book])
               ? std::string_view(column->values[book])
               : "";
  };
  const auto has_digit = [&](const OwnerColumn* column) { return std::ranges::any_of(get_value(column), is_digit); };
  std::optional<std::pair<const OwnerColumn*, const OwnerColumn*>> conflict;
  for (const OwnerColumn* const earlier : earlier_columns) {
    for (const OwnerColumn* const later : columns) {
      if (get_value(earlier).empty() || get_value(later).empty()) {
        continue;
      }
      if (hash_owner(get_value(earlier)) == hash_owner(get_value(later))) {
        return;
      }
      if (has_digit(earlier) == has_digit(later) ||
          parse_owner_role((has_digit(later) ? earlier : later)->name).has_id_suffix) {
        conflict = {earlier, later};
      }
    }
  }
  if (conflict) {
    const auto [earlier, later] = *conflict;
    throw_other_owner(book_name, earlier->name, get_value(earlier), later->name, get_value(later));
  }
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
    if (!first_stored_book && similar_book != book && compose_unicode(key_) == compose_unicode(names_[similar_book])) {
      return books_[key_] = similar_book;
    }
    if (similar_book < first_stored_book.value_or(book)) {
      throw_similar_names(key_, names_[similar_book]);
    }
    check_legacy_names(first_stored_book);
  }
  names_.push_back(key_);
  contracts_.emplace_back();
  properties_.emplace_back();
  return books_[key_] = book;
}

// Closing files and converted files of earlier versions may have placeholders and rounded numbers in their names.
void SymbolTable::check_legacy_names(std::optional<std::size_t> first_stored_book) {
  const BookName name = split_book_name(key_);
  const std::string symbol = remove_placeholders(name.symbol);
  const bool is_legacy = first_stored_book && (symbol != name.symbol || key_.find("E+") != std::string::npos);
  if (!is_legacy && legacy_books_.empty()) {
    return;
  }
  std::string reduced_name;
  join_book_name({round_long_number(name.account), round_long_number(symbol)}, reduced_name);
  const auto& books = is_legacy && books_.contains(reduced_name) ? books_ : legacy_books_;
  if (const auto entry = books.find(reduced_name);
      entry != books.end() && entry->second < first_stored_book.value_or(names_.size())) {
    throw InputError(fmt::format(
        "{} differs from {} only in placeholders or a rounded number; rename the opening book or convert the files "
        "again for one book, or pass --symbol-case distinct for two",
        describe_book(name), describe_book(split_book_name(names_[entry->second]))));
  }
  if (is_legacy) {
    legacy_books_.emplace(std::move(reduced_name), static_cast<std::uint32_t>(names_.size()));
  }
}

std::vector<std::uint32_t> SymbolTable::add_stored_books(const std::vector<std::string>& names,
                                                         std::span<const BookProperties> properties) {
  const std::size_t first_new_book = names_.size();
  std::vector<std::uint32_t> books;
  books.reserve(names.size());
  for (const std::string& name : names) {
    books.push_back(find_or_add_book(split_book_name(name), first_new_book));
  }
  for (std::size_t book = 0; book < properties.size(); ++book) {
    merge_properties(books[book], properties[book]);
  }
  return books;
}

std::optional<std::string> SymbolTable::record_property(std::uint32_t book, BookProperty property,
                                                        std::string_view column, std::string_view value) {
  if (value.empty()) {
    return std::nullopt;
  }
  auto entry = std::ranges::find_if(property_columns_, [&](const PropertyColumn& candidate) {
    return candidate.property == property && equals_ignoring_case(candidate.name, column);
  });
  if (entry == property_columns_.end()) {
    entry = property_columns_.insert(entry, {property, std::string(column), {}});
  }
  entry->values.resize(names_.size());
  std::string& first_value = entry->values[book];
  if (first_value.empty()) {
    first_value = value;
  }
  const bool is_equal = first_value == value ||
                        (property == BookProperty::kCurrency ? encode_currency(first_value) == encode_currency(value)
                                                             : hash_owner(first_value) == hash_owner(value));
  return is_equal ? std::nullopt : std::optional(first_value);
}

void SymbolTable::merge_owner_columns(std::span<const OwnerColumn> columns, std::span<const std::uint32_t> books) {
  const std::vector<std::string> names = list_column_names(columns);
  std::vector<std::string> known_names(property_columns_.size());
  std::ranges::transform(property_columns_, known_names.begin(), &PropertyColumn::name);
  std::vector<std::string> merged_names;
  for (const OwnerColumn& column : columns) {
    const std::size_t index = find_same_column(column.name, names, known_names);
    const std::string& name = merged_names.emplace_back(index < known_names.size() ? known_names[index] : column.name);
    for (std::size_t book = 0; book < column.values.size(); ++book) {
      if (const auto first_value = record_property(books[book], BookProperty::kOwner, name, column.values[book])) {
        throw_other_owner(names_[books[book]], column.name, *first_value, column.name, column.values[book]);
      }
    }
  }
  check_owner_roles(merged_names);
}

void SymbolTable::check_owner_roles(std::span<const std::string> names) {
  std::vector<OwnerColumn> columns = get_owner_columns();
  std::map<std::string, std::array<std::vector<const OwnerColumn*>, 2>> columns_by_role;  // Earlier, and of this file.
  for (const OwnerColumn& column : earlier_owner_columns_) {
    columns_by_role[parse_owner_role(column.name).noun][0].push_back(&column);
  }
  for (const OwnerColumn& column : columns) {
    if (std::ranges::any_of(names, [&](const std::string& name) { return equals_ignoring_case(name, column.name); })) {
      columns_by_role[parse_owner_role(column.name).noun][1].push_back(&column);
    }
  }
  columns_by_role.erase("");
  for (const auto& [noun, sides] : columns_by_role) {
    for (std::size_t book = 0; book < names_.size(); ++book) {
      check_owner_role(sides[0], sides[1], book, names_[book]);
    }
  }
  earlier_owner_columns_ = std::move(columns);
}

std::vector<OwnerColumn> SymbolTable::get_owner_columns() const {
  std::vector<OwnerColumn> columns;
  for (const PropertyColumn& column : property_columns_) {
    if (column.property == BookProperty::kOwner) {
      columns.push_back({column.name, column.values});
    }
  }
  return columns;
}

bool InstrumentTable::has_valid_indices(std::size_t book_count) const {
  return contracts.size() <= book_count &&
         std::ranges::all_of(columns, [&](const PropertyColumn& column) { return column.values.size() <= book_count; });
}

void SymbolTable::merge_instruments(const InstrumentTable& table, std::span<const std::uint32_t> books) {
  for (const PropertyColumn& column : table.columns) {
    for (std::size_t book = 0; book < column.values.size(); ++book) {
      if (const auto first_value = record_property(books[book], column.property, column.name, column.values[book])) {
        throw InputError(
            fmt::format("column {} has {} for {}, but {} in an earlier file; convert the CSV files in one command to "
                        "get the line and the fix",
                        quote_value(column.name.substr(0, column.name.find('\n'))), quote_value(column.values[book]),
                        describe_book(split_book_name(names_[books[book]])), quote_value(*first_value)));
      }
    }
  }
  for (std::size_t book = 0; book < table.contracts.size(); ++book) {
    const std::optional<std::string>& contract = table.contracts[book];
    if (!contract) {
      continue;
    }
    if (const std::string_view first_contract = record_contract(books[book], *contract);
        !equals_ignoring_case(first_contract, *contract)) {
      throw InputError(fmt::format(
          "{} has the contract terms {}, but {} in an earlier file; convert the CSV files with one --symbol-column for "
          "each column "
          "that identifies an instrument, or with --ignore-column for those terms if it is one instrument",
          describe_book(split_book_name(names_[books[book]])), quote_value(*contract), quote_value(first_contract)));
    }
  }
}

InstrumentTable SymbolTable::get_instruments() const {
  InstrumentTable table{property_columns_, contracts_};
  std::erase_if(table.columns, [](const PropertyColumn& column) { return column.property == BookProperty::kOwner; });
  return table;
}

void SymbolTable::merge_properties(std::uint32_t book, const BookProperties& properties) {
  merge_book_properties(properties_[book], properties, names_[book]);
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
      merge_properties(books.back(), other.properties_[books.size() - 1]);
    }
    for (const PropertyColumn& column : other.property_columns_) {
      for (std::size_t book = 0; book < column.values.size(); ++book) {
        if (record_property(books[book], column.property, column.name, column.values[book])) {
          return std::nullopt;
        }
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
