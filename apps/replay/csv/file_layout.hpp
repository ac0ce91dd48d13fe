// All that a parser must know of a trade file in order to parse any chunk of it. It follows from the file's path, its
// first kHeadBytes bytes and the schema.
#pragma once

#include <string>
#include <string_view>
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
  NumberSyntax numbers;
  TimeSyntax times;
};

// Columns may be unknown, and roles missing. Throws InputError, without the file's name.
[[nodiscard]] FileLayout detect_layout(std::string_view head, const std::string& path, const Schema& schema);

// The same for a file with typed columns, whose rows become text with commas and without a header, as `sample_rows`
// are.
[[nodiscard]] FileLayout make_typed_layout(std::vector<std::string> names, const std::vector<bool>& is_temporal,
                                           std::string_view sample_rows, const std::string& path, const Schema& schema);

}  // namespace rankscan::replay::csv
