#include "replay/csv/table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "replay/csv/number_syntax.hpp"
#include "replay/csv/table_shape.hpp"
#include "replay/csv/table_start.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {

std::optional<Table> parse_table(std::string_view text, const std::function<bool(std::string_view)>& is_known_name) {
  const auto count_known_names = [&](const csv::Fields& fields) -> std::size_t {
    return std::ranges::count_if(fields, std::cref(is_known_name));
  };
  std::optional<csv::TableStart> start =
      csv::find_table_start(text, {}, count_known_names, std::numeric_limits<std::size_t>::max());
  if (!start) {
    return std::nullopt;
  }
  // A book's name may begin with a comment mark.
  const csv::TableShape shape{.delimiter = start->dialect.delimiter, .names = start->first_row, .comment_prefix = ""};
  Table table{shape.delimiter, std::move(start->title_lines), {start->first_row_position.line, shape.names}};
  csv::Tokenizer tokenizer(text.substr(start->second_row_position.offset), start->dialect,
                           start->second_row_position.line);
  csv::ParseState state;
  try {
    for (csv::Fields fields; tokenizer.read_row(fields);) {
      state.line = tokenizer.get_line();
      if (!shape.is_data_row(fields, tokenizer.get_row_text(), state)) {
        if (state.summary.footer_line != 0) table.footer_rows.push_back({state.line, {fields.begin(), fields.end()}});
        continue;
      }
      shape.check_data_row(fields, tokenizer.get_row_text(), state);
      table.rows.push_back({state.line, {fields.begin(), fields.end()}});
    }
  } catch (const InputError& error) {
    csv::throw_line_error(tokenizer.get_line(), error.what());
  }
  return table;
}

std::vector<std::optional<TableNumber>> parse_table_numbers(const Table& table,
                                                            std::span<const std::size_t> column_indices,
                                                            std::span<const int> decimals,
                                                            std::optional<char> decimal_separator) {
  std::vector<std::string> texts;
  for (const TableRow& row : table.rows) {
    for (const std::size_t column : column_indices) {
      texts.push_back(row.fields[column]);
    }
  }
  const csv::NumberSyntax syntax(table.delimiter, decimal_separator, texts);
  std::vector<std::optional<TableNumber>> numbers(texts.size());
  csv::ParseState state;
  try {
    for (std::size_t index = 0; index < texts.size(); ++index) {
      const std::size_t column = index % column_indices.size();
      state.line = table.rows[index / column_indices.size()].line;
      if (!is_null_value(texts[index], {})) {
        const ParsedNumber number =
            syntax.read_number(texts[index], decimals[column], std::numeric_limits<Int128>::max(),
                               table.header.fields[column_indices[column]], state);
        numbers[index] = {number.value, number.currency};
      }
    }
  } catch (const InputError& error) {
    csv::throw_line_error(state.line, error.what());
  }
  csv::check_separator_is_confirmed(state);
  return numbers;
}

}  // namespace rankscan::replay
