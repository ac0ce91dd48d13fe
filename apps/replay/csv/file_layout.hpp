// All that a parser must know of a trade file in order to parse any chunk of it. It follows from the file's path, its
// first kHeadBytes bytes and the schema.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "replay/csv/number_syntax.hpp"
#include "replay/csv/table_shape.hpp"
#include "replay/csv/table_start.hpp"
#include "replay/schema/column_binding.hpp"
#include "replay/schema/time_text.hpp"

namespace rankscan::replay::csv {

struct FileLayout {
  Dialect dialect;
  TableShape shape;
  std::uint64_t header_line = 0;  // Or that of the first row, without a header.
  TablePosition data_start;
  ColumnBinding binding;  // Of the columns of `shape`, and then those of the path.
  std::vector<std::string> path_values;
  std::size_t constant_column_count = 0;  // The last columns, whose values come from options and names.
  // The values of the path whose column the file has too, with its index. Ignored columns have none.
  std::vector<std::pair<std::size_t, std::string>> repeated_path_values;
  NumberSyntax numbers;
  NumberSyntax typed_numbers;  // Of the columns with BoundColumn::has_typed_numbers.
  TimeSyntax times;
  std::string named_zone;  // That of the time or date column's name, or empty.
  std::string time_error;  // Why the times of the file are ambiguous, or empty.

  [[nodiscard]] const NumberSyntax& get_number_syntax(std::size_t column) const noexcept {
    return binding.columns[column].has_typed_numbers ? typed_numbers : numbers;
  }
};

// What the type of a column says about its text.
struct TypedColumn {
  std::string name;
  bool is_number = false;
  std::optional<std::string> time_format{};  // It replaces a declared one. It is empty for ISO 8601.
};

// Columns may be unknown, and roles missing. Throws InputError, without the file's name.
[[nodiscard]] FileLayout detect_layout(std::string_view head, const std::string& path, const Schema& schema);

// The same for a file with typed columns, whose rows become text with commas and without a header, as `sample_rows`
// are.
[[nodiscard]] FileLayout make_typed_layout(const std::vector<TypedColumn>& columns, std::string_view sample_rows,
                                           const std::string& path, const Schema& schema);

}  // namespace rankscan::replay::csv
