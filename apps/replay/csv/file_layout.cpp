#include "replay/csv/file_layout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "replay/csv/file_list.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/time_scanner.hpp"
#include "replay/schema/vocabulary.hpp"
#include "replay/schema/zone_name.hpp"

namespace rankscan::replay::csv {
namespace {

constexpr std::size_t kSampleRowCount = 200;
constexpr std::size_t kSampleValueCount = 3;
constexpr std::array kEventRoles{Role::kSymbol, Role::kSide, Role::kQuantity, Role::kPrice};

using Row = std::vector<std::string>;

// How many of the symbol, the side, the quantity and the price `row` has a column for, if it is the header.
std::size_t count_event_roles(const Row& row, const Schema& schema) {
  RoleSet roles;
  const bool is_numbered = has_numbered_columns(row, schema);
  const bool has_several_values = std::ssize(row) - std::ranges::count(row, "") >= 2;
  for (const Role role : kEventRoles) {
    for (const ColumnDeclaration& column : schema.columns) {
      if (column.roles.contains(role) && has_several_values && !find_columns(row, column.name, is_numbered).empty()) {
        roles.insert(role);
      }
    }
  }
  for (const std::string& field : row) {
    if (const std::optional<DocumentedName> name = find_documented_name(field);
        name && !schema.declares_role(name->role)) {
      roles.insert(name->role);
    }
  }
  return std::ranges::count_if(kEventRoles, [&](Role role) { return roles.contains(role); });
}

TableStart find_trade_table(std::string_view head, const Schema& schema) {
  const auto count_roles = [&](const Fields& row) { return count_event_roles({row.begin(), row.end()}, schema); };
  std::optional<TableStart> start = find_table_start(head, schema, count_roles, kEventRoles.size());
  if (!start || count_event_roles(start->first_row, schema) < 2) {
    // The widest row is then the best start for a message or a draft.
    const auto count_fields = [](const Fields& row) -> std::size_t {
      return std::ranges::count(row, "") == std::ssize(row) || row.size() < 2
                 ? 0
                 : row.size() * 2 + (std::ranges::count(row, "") * 2 < std::ssize(row) ? 1 : 0);
    };
    start = find_table_start(head, schema, count_fields, std::numeric_limits<std::size_t>::max());
  }
  if (!start) {
    throw InputError(
        fmt::format("no header in the first {} lines; expected UTF-8 text with the columns symbol, side, quantity and "
                    "price between commas, semicolons, tabs or |. Declare any other \"delimiter\" in a --schema",
                    kMaxHeaderLine));
  }
  return std::move(*start);
}

// A file has no header if the columns of the quantity and the price are selected by number, and its first row has
// a side, or a number or null in one of them. Without any selection, a header has no number.
bool is_header(const Row& row, const Schema& schema) {
  if (schema.header_line) {
    return *schema.header_line != 0;
  }
  std::size_t selected_count = 0;
  bool has_only_words = true;
  for (const ColumnDeclaration& column : schema.columns) {
    if (column.roles.intersects({Role::kQuantity, Role::kPrice}) && std::ranges::all_of(column.name, is_digit) &&
        has_numbered_columns(row, schema)) {
      for (const std::size_t index : find_columns(row, column.name, true)) {
        ++selected_count;
        has_only_words = has_only_words && !is_number(row[index]) && !is_null_value(row[index], schema.null_markers);
      }
    }
  }
  const auto is_side = [](const std::string& field) { return find_documented_side(field).has_value(); };
  return selected_count >= 2 ? has_only_words && std::ranges::none_of(row, is_side)
                             : count_event_roles(row, schema) >= 2 || std::ranges::all_of(row, is_number) ||
                                   std::ranges::none_of(row, is_number);
}

// The first data rows that are well formed, with the values of the path. Errors are left to the parser.
std::vector<Row> read_sample_rows(std::string_view head, const FileLayout& layout) {
  std::vector<Row> rows;
  std::string_view text = head.substr(layout.data_start.offset, kHeadBytes - layout.data_start.offset);
  text = head.size() < kHeadBytes ? text : text.substr(0, text.find_last_of("\r\n") + 1);
  Tokenizer tokenizer(text, layout.dialect);
  try {
    for (Fields fields; rows.size() < kSampleRowCount && tokenizer.read_row(fields);) {
      if (ParseState state; layout.shape.is_data_row(fields, tokenizer.get_row_text(), state) &&
                            fields.size() >= layout.shape.names.size()) {
        Row& row = rows.emplace_back(fields.begin(), fields.begin() + std::ssize(layout.shape.names));
        row.insert(row.end(), layout.path_values.begin(), layout.path_values.end());
      }
    }
  } catch (const InputError&) {
    return rows;
  }
  return rows;
}

// A title is skipped, so it must be neither a row of this table nor a part of another one.
void check_titles(const TableStart& start, const FileLayout& layout) {
  bool follows_numbers = false;
  for (std::size_t index = 0; index < start.title_lines.size(); ++index) {
    const std::string& line = start.title_lines[index];
    if (start.dialect.is_comment(line)) {
      continue;
    }
    const Row row = split_line(line, start.dialect.delimiter);
    const auto has_number = [&](Role role) {
      return layout.binding.get_column(role) < row.size() && is_number(row[layout.binding.get_column(role)]);
    };
    const bool has_numbers = row.size() >= 3 && std::ranges::count_if(row, is_number) >= 2;
    const std::size_t side_column = layout.binding.get_column(Role::kSide);
    const bool is_event = resembles_event(line) || (has_number(Role::kQuantity) && has_number(Role::kPrice)) ||
                          (has_numbers && follows_numbers) ||
                          (row.size() >= start.first_row.size() && side_column < row.size() && !row[0].empty() &&
                           side_column > 0 && find_documented_side(row[side_column]));
    const bool is_other_header =
        layout.shape.has_header && std::ranges::any_of(kDelimiters, [&](char delimiter) {
          const Row names = split_line(line, delimiter);
          return names.size() >= 3 && std::ranges::none_of(names, is_number) && count_event_roles(names, {}) >= 3;
        });
    if (is_event || is_other_header) {
      throw_line_error(index + 1, fmt::format("{} may be {}, but the table begins in line {}; put each table in a file "
                                              "of its own, below its header. If the line is a title, remove it, or "
                                              "declare \"header_line\" in a --schema",
                                              quote_value(line), is_event ? "an event" : "the header of another table",
                                              layout.header_line));
    }
    follows_numbers = has_numbers;
  }
}

// Adds a column with one value for all rows, as a segment of the path is.
void add_constant_column(Role role, std::string name, std::string value, ColumnDeclaration declaration,
                         FileLayout& layout) {
  declaration.roles = {role};
  layout.binding.columns_by_role[static_cast<std::size_t>(role)].push_back(layout.binding.columns.size());
  layout.binding.columns.push_back({.name = std::move(name), .declaration = std::move(declaration)});
  layout.path_values.push_back(std::move(value));
  ++layout.constant_column_count;
}

void add_default_date(const Schema& schema, FileLayout& layout) {
  if (!schema.date.empty() && layout.binding.get_columns(Role::kDate).empty()) {
    add_constant_column(Role::kDate, "--date", schema.date, {.time_format = kIsoDateFormat}, layout);
  }
}

// A currency in the name of a booked column counts as a sign beside each of its values does.
void add_named_currencies(const Schema& schema, FileLayout& layout) {
  for (const Role role : {Role::kPrice, Role::kFee}) {
    for (const std::size_t column : layout.binding.get_columns(role)) {
      const std::string name = layout.binding.columns[column].name;
      const ColumnUnit* const unit = schema.find_column_unit(layout.binding.columns[column].declaration, false);
      if (std::string currency = unit != nullptr ? unit->text : find_named_currency(name); !currency.empty()) {
        add_constant_column(Role::kCurrency, name, std::move(currency), {}, layout);
      }
    }
  }
}

// An optional multiplier that the file lacks is null in every row.
void add_default_multiplier(const Schema& schema, FileLayout& layout) {
  ColumnBinding& binding = layout.binding;
  if (!binding.get_columns(Role::kMultiplier).empty()) return;
  for (const ColumnDeclaration& column : schema.columns) {
    if (!column.default_value) continue;
    if (binding.get_columns(Role::kMultiplier).empty()) {
      add_constant_column(Role::kMultiplier, column.name + " (default)", "", {.default_value = column.default_value},
                          layout);
    } else if (binding.columns.back().declaration.default_value != column.default_value) {
      throw_line_error(layout.header_line, R"(the file has no multiplier column, and the schema declares several with )"
                                           R"(different "default" values; keep one)");
    }
  }
}

void bind_file_columns(const std::string& path, const Schema& schema, FileLayout& layout) {
  Row names = layout.shape.names;
  for (PathSegment& segment : parse_path_segments(path)) {
    // Some writers repeat the partition columns in their files.
    const std::vector<std::size_t> columns = find_columns(layout.shape.names, segment.name, false);
    for (const std::size_t column : columns) layout.repeated_path_values.emplace_back(column, segment.value);
    if (columns.empty()) {
      names.push_back(std::move(segment.name));
      layout.path_values.push_back(std::move(segment.value));
    }
  }
  try {
    layout.binding = bind_columns(names, schema);
  } catch (const InputError& error) {
    throw_line_error(layout.header_line, error.what());
  }
  std::erase_if(layout.repeated_path_values,
                [&](const auto& entry) { return !layout.binding.is_column_read(entry.first); });
  add_default_date(schema, layout);
  add_default_multiplier(schema, layout);
  add_named_currencies(schema, layout);
}

void add_sample_values(const std::vector<Row>& rows, ColumnBinding& binding) {
  for (const Row& row : rows) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      std::vector<std::string>& values = binding.columns[index].sample_values;
      if (values.size() < kSampleValueCount && !row[index].empty() && std::ranges::count(values, row[index]) == 0) {
        values.push_back(row[index]);
      }
    }
  }
}

NumberSyntax detect_number_syntax(const std::vector<Row>& rows, const FileLayout& layout, const Schema& schema) {
  std::vector<std::string> samples;
  for (const Row& row : rows) {
    for (const Role role : {Role::kQuantity, Role::kPrice, Role::kAmount, Role::kFee, Role::kCharge}) {
      for (const std::size_t column : layout.binding.get_columns(role)) {
        if (!layout.binding.columns[column].has_typed_numbers) samples.push_back(row[column]);
      }
    }
  }
  return {layout.dialect.delimiter, schema.decimal_separator, samples};
}

// Unless it is declared, a date layout is one that all sampled dates allow.
TimeSyntax detect_time_syntax(const std::vector<Row>& rows, const ColumnBinding& binding, const Schema& schema) {
  const std::size_t date = binding.get_column(Role::kDate);
  const std::size_t time = binding.get_column(Role::kTime);
  TimeSyntax syntax{date == kNoColumn ? "" : binding.columns[date].declaration.time_format,
                    time == kNoColumn ? "" : binding.columns[time].declaration.time_format,
                    schema.date_layout ? get_layout_bit(*schema.date_layout) : kAllDateLayouts};
  TimeParser parser(syntax);
  for (const Row& row : rows) {
    const auto get_text = [&](std::size_t column) { return column == kNoColumn ? "" : std::string_view(row[column]); };
    const unsigned layouts = parser.parse_fields({get_text(date), get_text(time)}).value_or(EventTime{}).date_layouts;
    if ((layouts & syntax.date_layouts) != 0) {
      syntax.date_layouts = static_cast<std::uint8_t>(layouts & syntax.date_layouts);
    }
  }
  return syntax;
}

// Digits may be a Unix timestamp, or a date and a time. One sample that cannot be the latter decides for the file.
std::string describe_ambiguous_counts(const std::vector<Row>& rows, const ColumnBinding& binding) {
  for (const Role role : {Role::kDate, Role::kTime, Role::kOriginalTime}) {
    const std::size_t column = binding.get_column(role);
    if (column == kNoColumn || !binding.columns[column].declaration.time_format.empty()) continue;
    const auto find_count = [&](CountReading reading) {
      return std::ranges::find(rows, reading, [&](const Row& row) { return classify_count(row[column]); });
    };
    if (const auto row = find_count(CountReading::kBoth);
        row != rows.end() && find_count(CountReading::kUnix) == rows.end()) {
      return fmt::format(
          R"({} in column {} may be a Unix timestamp, or a date and a time; declare the column's "format" in a --schema, )"
          R"(such as "microseconds" or "%Y%m%d%H%M%S%f")",
          quote_value((*row)[column]), quote_value(binding.columns[column].name));
    }
  }
  return "";
}

// Returns why the names are ambiguous, or an empty string.
std::string apply_named_zones(const Schema& schema, FileLayout& layout) {
  const ColumnBinding& binding = layout.binding;
  bool is_certain = false;
  for (const Role role : {Role::kTime, Role::kDate}) {
    if (binding.get_columns(role).empty()) continue;
    const BoundColumn& column = binding.columns[binding.get_column(role)];
    const std::string& name = column.name;
    NamedZone zone = find_column_zone(column, schema);
    if (zone.text.empty() || (is_certain && !zone.is_certain)) continue;
    const std::optional<Zone> value = scan_zone(zone.text);
    if (!value) {
      return fmt::format(
          R"(the name of column {} has no valid zone; write it as in UTC+05:30, or declare the column's "zone" in a --schema)",
          quote_value(name));
    }
    if (!zone.is_certain && !binding.get_columns(Role::kZone).empty()) {
      return fmt::format(
          "the name of column {} may state a zone, and so does column {}; declare \"zone\": \"none\" for the first in "
          "a --schema, or pass --ignore-column "
          "for the second",
          quote_value(name), quote_value(binding.columns[binding.get_column(Role::kZone)].name));
    }
    if (is_certain && value != scan_zone(layout.named_zone)) {
      return fmt::format(
          "the name of column {} states another zone than that of the time column; declare one \"zone\" for both in a "
          "--schema",
          quote_value(name));
    }
    if (zone.is_certain || layout.named_zone.empty()) layout.named_zone = std::move(zone.text);
    is_certain = zone.is_certain;
  }
  return "";
}

void apply_sample_rows(const std::vector<Row>& rows, const Schema& schema, FileLayout& layout) {
  add_sample_values(rows, layout.binding);
  layout.numbers = detect_number_syntax(rows, layout, schema);
  layout.times = detect_time_syntax(rows, layout.binding, schema);
  layout.time_error = apply_named_zones(schema, layout);
  if (layout.time_error.empty()) layout.time_error = describe_ambiguous_counts(rows, layout.binding);
}

}  // namespace

FileLayout detect_layout(std::string_view head, const std::string& path, const Schema& schema) {
  const TableStart start = find_trade_table(head, schema);
  const bool has_header = is_header(start.first_row, schema);
  FileLayout layout{start.dialect,
                    {start.dialect.delimiter, has_header ? start.first_row : Row(start.first_row.size()), has_header,
                     schema.comment_prefix, schema.trailer},
                    start.first_row_position.line,
                    has_header ? start.second_row_position : start.first_row_position};
  bind_file_columns(path, schema, layout);
  if (schema.header_line.value_or(0) == 0) {
    check_titles(start, layout);
  }
  apply_sample_rows(read_sample_rows(head, layout), schema, layout);
  return layout;
}

FileLayout make_typed_layout(const std::vector<TypedColumn>& columns, std::string_view sample_rows,
                             const std::string& path, const Schema& schema) {
  FileLayout layout{.dialect = {.counts_quoted_lines = false},
                    .shape = {.comment_prefix = "", .may_have_footer = false},
                    .header_line = 1};
  for (const TypedColumn& column : columns) layout.shape.names.push_back(column.name);
  bind_file_columns(path, schema, layout);
  for (std::size_t index = 0; index < columns.size(); ++index) {
    BoundColumn& column = layout.binding.columns[index];
    column.has_typed_numbers = columns[index].is_number;
    column.declaration.time_format = columns[index].time_format.value_or(column.declaration.time_format);
  }
  apply_sample_rows(read_sample_rows(sample_rows, layout), schema, layout);
  layout.typed_numbers = {layout.dialect.delimiter, schema.decimal_separator.value_or('.'), {}};
  const std::size_t date = layout.binding.get_column(Role::kDate);
  layout.times.has_typed_dates =
      date < columns.size() && columns[date].time_format && !layout.binding.get_columns(Role::kTime).empty();
  return layout;
}

}  // namespace rankscan::replay::csv
