#include "replay/input/csv/book_reader.hpp"

#include <algorithm>

#include "replay/input/csv/column_names.hpp"

namespace rankscan::replay {
namespace {

// What a share has in the columns of an option. Its "expiration" may be the time in force of its order.
bool is_placeholder(std::string_view column_name, std::string_view value) {
  return value.find_first_not_of("0.,") == std::string_view::npos || equals_ignoring_case(value, "N/A") ||
         (value.size() == 3 && NamePattern{"DAY GTC IOC FOK"}.matches_name(value) &&
          kContractNames.matches_name(column_name));
}

// Separates the values by spaces.
void append_values(const CsvRow& row, const CsvFields& names, std::span<const std::size_t> fields, std::string& text) {
  for (const std::size_t field : fields) {
    const std::string_view value = get_field(row, field);
    if (!is_placeholder(names[field], value)) {
      text.append(text.empty() ? "" : " ").append(value);
    }
  }
}

std::string describe_contract(std::string_view contract) {
  return contract.empty() ? "no contract" : "the contract " + quote_value(contract);
}

}  // namespace

std::uint32_t BookReader::read_book(const CsvRow& row, bool is_trade, SymbolTable& symbols) {
  const BookName name{get_field(row, columns_.account_field), read_symbol(row)};
  if (columns_.account_field != kNoField && name.account.empty()) {
    throw_row_error(row, "column {} is empty; every row needs an account, so repeat a split or dividend for each",
                    quote_value(columns_.names[columns_.account_field]));
  }
  try {
    const std::uint32_t book = symbols.find_or_add_book(name);
    for (const std::size_t field : columns_.owner_fields) {
      symbols.check_property(book, BookProperty::kOwner, columns_.names[field], get_field(row, field));
    }
    for (const std::size_t field : columns_.currency_fields) {
      symbols.check_property(book, BookProperty::kCurrency, columns_.names[field], get_field(row, field));
    }
    if (is_trade) {
      check_contract(row, name, book, symbols);
    }
    return book;
  } catch (const InputError& error) {
    throw_row_error(row, "{}", error.what());
  }
}

std::string_view BookReader::read_symbol(const CsvRow& row) {
  const std::string_view symbol =
      columns_.symbol.empty() ? get_field(row, columns_.fields[kSymbolColumn]) : columns_.symbol;
  if (columns_.extra_symbol_fields.empty() || symbol.empty()) {
    return symbol;
  }
  symbol_ = symbol;
  append_values(row, columns_.names, columns_.extra_symbol_fields, symbol_);
  return symbol_;
}

void BookReader::check_contract(const CsvRow& row, const BookName& name, std::uint32_t book, SymbolTable& symbols) {
  contract_.clear();
  append_values(row, columns_.names, columns_.contract_fields, contract_);
  if (const std::string_view first_contract = symbols.record_contract(book, contract_);
      !equals_ignoring_case(first_contract, contract_)) {
    throw InputError(fmt::format("{} has {}, but {} in an earlier row, so it names several instruments; {}",
                                 describe_book(name), describe_contract(contract_), describe_contract(first_contract),
                                 get_contract_advice()));
  }
  // The underlying may be in the opening books or in another converted file.
  if (has_nonzero_digit(get_field(row, columns_.strike_field)) && std::ranges::none_of(name.symbol, is_digit)) {
    throw InputError(fmt::format("{} has {}, but names only its underlying; {}", describe_book(name),
                                 describe_contract(contract_), get_contract_advice()));
  }
}

std::string BookReader::get_contract_advice() const {
  if (columns_.contract_fields.empty()) {
    return "convert the earlier file by itself, with one --symbol-column for each column that identifies an instrument";
  }
  std::string advice =
      columns_.symbol.empty() ? "for one book for each instrument, pass" : "in place of --symbol, pass";
  for (const std::span<const std::size_t> fields :
       {std::span(columns_.fields).subspan(kSymbolColumn, columns_.symbol.empty() ? 1 : 0),
        std::span(columns_.extra_symbol_fields), std::span(columns_.contract_fields)}) {
    for (const std::size_t field : fields) {
      advice += " --symbol-column " + quote_value(columns_.names[field]);
    }
  }
  const bool has_options = columns_.strike_field != kNoField || !columns_.extra_symbol_fields.empty();
  return has_options ? advice : advice + ", or --ignore-column for a column that describes only the order";
}

}  // namespace rankscan::replay
