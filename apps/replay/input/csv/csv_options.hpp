#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace rankscan::replay {

enum class SymbolCase : std::uint8_t {
  kConsistent,  // Two symbols that look alike, as "bp" and "BP" do, are an error.
  kUpper,       // ASCII letters are changed to upper case first.
  kDistinct,    // Symbols are compared byte by byte.
};

enum class RowOrder : std::uint8_t {
  kAscending,  // The order of the file. A book whose times decrease is an error.
  kFile,       // The order of the file, whatever the times are.
  kReverse,    // From the last row to the first. A book whose times increase in the file is an error.
};

// The treatment of a row with the trade identifier of a recent row, and of a file with the events of an earlier file.
enum class DuplicatePolicy : std::uint8_t {
  kRefuse,
  kSkip,  // Skips such a row if its values are equal too, and refuses the other cases.
  kKeep,
};

// A value of the side column that means a purchase or a sale.
struct SideValue {
  std::string value;
  bool is_sale = false;
};

// A row is read if, in each column, it matches one of the including filters and none of the excluding ones.
struct RowFilter {
  std::string column;
  std::string value;
  bool is_excluding = false;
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
