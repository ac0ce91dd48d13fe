#include "replay/input/csv/book_reader.hpp"

#include <algorithm>
#include <array>

#include "replay/input/csv/book_properties.hpp"
#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/number_reader.hpp"

namespace rankscan::replay {
namespace {

// Separates the values by spaces.
void append_values(const CsvRow& row, const CsvFields& names, std::span<const std::size_t> fields, std::string& text) {
  for (const std::size_t field : fields) {
    const std::string_view value = get_field(row, field);
    if (!is_placeholder(names[field], value)) {
      text.append(text.empty() ? "" : " ").append(value);
    }
  }
}

// "NA" may name a region.
bool is_absent_account(std::string_view value) { return is_null_value(value) && value != "NA"; }

// Empty for a placeholder that is no second currency or account of the book. A trade has both, so its placeholder may
// be a failed lookup.
std::string_view get_property(const CsvRow& row, std::size_t field, BookProperty property, bool is_trade) {
  const std::string_view value = get_field(row, field);
  if (!is_null_value(value)) {
    return value;
  }
  if (property != BookProperty::kOwner) {
    return is_trade && value.starts_with('#') ? value : "";
  }
  return is_trade || !is_absent_name(value) ? value : "";
}

std::string describe_contract(std::string_view contract) {
  return contract.empty() ? "no contract" : "the contract " + quote_value(contract);
}

}  // namespace

bool is_placeholder(std::string_view column_name, std::string_view value) {
  return value.find_first_not_of("0.,") == std::string_view::npos || is_absent_name(value) ||
         ((is_null_value(value) || (value.size() == 3 && NamePattern{"DAY GTC IOC FOK NAT"}.matches_name(value))) &&
          kContractNames.matches_name(column_name));
}

void check_name_is_intact(const BookName& name) {
  constexpr auto kErrors =
      std::to_array<std::string_view>({"#N/A", "#REF!", "#VALUE!", "#NAME?", "#NULL!", "#NUM!", "#DIV/0!", "#ERROR!"});
  for (const std::string_view part : {name.account, name.symbol}) {
    const bool is_rounded = part.find("E+") != std::string_view::npos && is_digit(part.front()) &&
                            is_digit(part.back()) && part.find_first_not_of("0123456789.,E+") == std::string_view::npos;
    if (is_rounded || std::ranges::count(kErrors, part) > 0) {
      throw InputError(
          fmt::format("{} is a spreadsheet's error or rounded number, so it may stand for several books; "
                      "write the symbol or account in full",
                      quote_value(part)));
    }
  }
}

std::uint32_t BookReader::read_book(const CsvRow& row, const Event& event, SymbolTable& symbols) {
  const bool is_trade = event.kind == EventKind::kTrade;
  const BookName name{get_field(row, columns_.account_field), read_symbol(row)};
  if (columns_.account_field != kNoField && (name.account.empty() || (!is_trade && is_absent_account(name.account)))) {
    throw_row_error(row, "column {} is {}; every row needs an account, so repeat a split or dividend for each",
                    quote_value(columns_.names[columns_.account_field]),
                    name.account.empty() ? "empty" : quote_value(name.account));
  }
  try {
    const std::size_t book_count = symbols.get_book_names().size();
    const std::uint32_t book = symbols.find_or_add_book(name);
    if (book == book_count) {
      check_name_is_intact(name);
      if (is_absent_name(name.symbol)) {
        throw InputError(fmt::format("symbol {} is a placeholder, so it may stand for several books; write the symbol",
                                     quote_value(name.symbol)));
      }
    }
    check_properties(row, name, book, is_trade, symbols);
    if (is_trade) {
      check_contract(row, name, book, symbols);
      check_security_ids(row, name, book, symbols);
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

void BookReader::check_properties(const CsvRow& row, const BookName& name, std::uint32_t book, bool is_trade,
                                  SymbolTable& symbols) const {
  for (const BookProperty property : {BookProperty::kOwner, BookProperty::kCurrency}) {
    const bool is_owner = property == BookProperty::kOwner;
    for (const std::size_t field : is_owner ? columns_.owner_fields : columns_.currency_fields) {
      const std::string& column = columns_.names[field];
      const std::string_view value = get_property(row, field, property, is_trade);
      const std::optional<std::string> first_value = symbols.record_property(book, property, column, value);
      if (!first_value) {
        continue;
      }
      std::string advice =
          fmt::format("a book has one currency, so select one with --where {}", quote_filter(column, *first_value));
      if (is_owner) {
        advice =
            fmt::format("pass --account-column {0} for one book for each account, or --ignore-column {0} to net them",
                        quote_value(column));
      } else if (field != columns_.currency_field) {
        advice = fmt::format(
            "a book has one currency, so replay each separately, or pass --ignore-column {} if it is not that of the "
            "prices",
            quote_value(column));
      } else if (equals_ignoring_case(value, *first_value)) {
        advice = "a book has one currency, so write all its prices in one unit";
      }
      throw InputError(fmt::format("column {} is {}, but {} in an earlier row of {}; {}", quote_value(column),
                                   quote_value(value), quote_value(*first_value), describe_book(name), advice));
    }
  }
  const bool has_unnamed_currency = columns_.currency_field == kNoField && columns_.currency_fields.size() == 1;
  const std::string_view code =
      get_property(row, has_unnamed_currency ? columns_.currency_fields[0] : columns_.currency_field,
                   BookProperty::kCurrency, is_trade);
  const std::string_view sign = find_currency_sign(get_field(row, columns_.fields[kPriceColumn]));
  symbols.merge_properties(book, {encode_price_currency(sign, code),
                                  hash_owner(get_property(row, columns_.owner_field, BookProperty::kOwner, is_trade))});
}

std::string BookReader::read_netted_account(const CsvRow& row) const {
  std::string account;
  for (const std::size_t field : columns_.netted_owner_fields) {
    const std::string_view value = get_property(row, field, BookProperty::kOwner, false);
    account.append(account.empty() ? "" : "\n").append(value.empty() ? "-" : value);
  }
  while (account.ends_with("\n-")) {  // Another file may lack those columns.
    account.resize(account.size() - 2);
  }
  return account.empty() && columns_.has_netted_accounts ? "-" : account;
}

void BookReader::check_security_ids(const CsvRow& row, const BookName& name, std::uint32_t book,
                                    SymbolTable& symbols) const {
  for (const std::size_t field : columns_.security_id_fields) {
    const std::string& column = columns_.names[field];
    std::string_view value = is_null_value(get_field(row, field)) ? "" : get_field(row, field);
    value.remove_prefix(std::min(value.find_first_not_of("'0"), value.size()));  // As a spreadsheet does.
    value.remove_suffix(value.ends_with(".0") ? 2 : 0);                          // A data frame adds it.
    if (const auto first_value = symbols.record_property(book, BookProperty::kType, column, value)) {
      throw InputError(
          fmt::format("column {0} is {1}, but {2} in an earlier trade of {3}; pass --symbol-column {0} if these are "
                      "two instruments, "
                      "or --ignore-column {0} if one instrument has changed its code",
                      quote_value(column), quote_value(value), quote_value(*first_value), describe_book(name)));
    }
  }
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
  if (has_nonzero_value(row, columns_.strike_fields) && std::ranges::none_of(name.symbol, is_digit)) {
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
  const bool has_options = !columns_.strike_fields.empty() || !columns_.extra_symbol_fields.empty();
  return has_options ? advice : advice + ", or --ignore-column for a column that describes only the order";
}

}  // namespace rankscan::replay
