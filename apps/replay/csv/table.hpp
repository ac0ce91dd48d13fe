// Reads a small CSV file other than a trade file, such as opening books, with the same syntax. Throws InputError,
// without the file's name.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rankscan/affine.hpp"
#include "replay/schema/currency.hpp"

namespace rankscan::replay {

struct TableRow {
  std::uint64_t line = 0;
  std::vector<std::string> fields;  // Unquoted and trimmed; as many as the header has.
};

struct Table {
  char delimiter = ',';
  std::vector<std::string> title_lines;  // Above the header, as they are.
  TableRow header;
  std::vector<TableRow> rows;           // Without empty rows, repeated headers and a footer.
  std::vector<TableRow> footer_rows{};  // With any number of fields.
};

// The header is the line with the most fields that `is_known_name` accepts. Returns nullopt if no line has one.
[[nodiscard]] std::optional<Table> parse_table(std::string_view text,
                                               const std::function<bool(std::string_view)>& is_known_name);

struct TableNumber {
  Int128 value = 0;
  Currency currency;  // Of a sign beside the number.
};

// Returns the numbers of the columns `column_indices`, row after row. `decimals` has the scale of each such column. A
// null value gives nullopt. Unless it is given, the decimal separator is the one that all these numbers fit.
[[nodiscard]] std::vector<std::optional<TableNumber>> parse_table_numbers(const Table& table,
                                                                          std::span<const std::size_t> column_indices,
                                                                          std::span<const int> decimals,
                                                                          std::optional<char> decimal_separator);

}  // namespace rankscan::replay
