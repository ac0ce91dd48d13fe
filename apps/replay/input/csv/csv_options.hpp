#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// A value of the side column that means a purchase or a sale.
struct SideValue {
  std::string value;
  bool is_sale = false;
};

// What is left unset is inferred from the file, and is an error if the file is ambiguous. A column is selected by its
// name, or by its number from 1.
struct CsvOptions {
  std::string symbol_column;
  std::vector<std::string> extra_symbol_columns;  // Their values are appended to the symbol.
  std::string symbol;                             // Of the files without a symbol column.
  std::string side_column;
  std::string quantity_column;
  std::string price_column;
  std::string account_column;
  std::string time_column;
  std::optional<char> decimal_separator;
  SymbolCase symbol_case = SymbolCase::kConsistent;
  RowOrder row_order = RowOrder::kAscending;
  bool has_signed_quantities = false;  // The sign of the quantity is the side, and no side column is read.
  std::vector<std::string> ignored_columns;
  std::vector<RowFilter> filters;
  std::vector<SideValue> side_values;  // They take precedence over the known sides.
  DuplicatePolicy duplicate_policy = DuplicatePolicy::kRefuse;
};

}  // namespace rankscan::replay
