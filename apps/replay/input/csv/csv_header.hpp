// Finds the table in a CSV file: its first row, its delimiter and its columns.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "replay/input/csv/csv_columns.hpp"
#include "replay/input/csv/csv_options.hpp"

namespace rankscan::replay {

inline constexpr std::uint64_t kMaxHeaderLine = 100;

struct TableStart {
  char delimiter = ',';
  std::size_t offset = 0;  // Of the table's first row in the text.
  std::uint64_t line = 1;
  CsvFields fields;
};

struct CsvHeader {
  TableStart start;
  CsvColumns columns;
  bool has_names = true;  // If false, the first row is an event.
};

// Returns the first row with the highest positive score under any delimiter. `text` is the start of the file.
// Throws InputError if it is empty or not text.
[[nodiscard]] std::optional<TableStart> find_table_start(std::string_view text,
                                                         const std::function<std::size_t(const CsvFields&)>& get_score);

struct PrecedingRowTests {
  // Of a line, and of its fields under the table's delimiter.
  std::function<bool(std::string_view, const CsvFields&)> is_data_row;
  // Of the header of another table, and of that header with a later row.
  std::function<bool(const CsvFields&)> is_header;
  std::function<bool(const CsvFields&, const CsvFields&)> is_row_of_table;
};

// Sorting, reversing or concatenating files puts rows above the header, and they must not be skipped as a title. Throws
// an InputError that calls such a row `noun`.
void check_no_row_precedes(std::string_view text, const TableStart& start, std::string_view noun, bool has_names,
                           const PrecedingRowTests& tests);

// The header of a trade file is the first row that names the most event columns. If `options` select all of them by
// number, the table needs none. Throws InputError if a column is missing or ambiguous, or an event precedes the table.
[[nodiscard]] CsvHeader find_csv_header(std::string_view text, const CsvOptions& options);

}  // namespace rankscan::replay
