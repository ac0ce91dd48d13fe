#include "replay/input/csv/csv_header.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "replay/csv/foreign_format.hpp"
#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/csv_tokenizer.hpp"
#include "replay/input/csv/number_reader.hpp"
#include "replay/input/csv/side.hpp"
#include "replay/input/csv/table_shape.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

// The first wins a tie. The comma is last, since values in files with the other delimiters often contain one.
constexpr std::string_view kDelimiters = "\t;|,";
constexpr std::size_t kHeaderSearchBytes = 256 << 10;
constexpr std::size_t kSampleRowCount = 20;

// The text before the first line break outside quotes.
std::string_view get_first_record(std::string_view text) {
  bool is_quoted = false;
  const auto* const end = std::ranges::find_if(text, [&](char character) {
    is_quoted = is_quoted != (character == '"');
    return !is_quoted && (character == '\r' || character == '\n');
  });
  return {text.begin(), end};
}

// The first row of `text`, or no fields if it is malformed, as a title may be.
CsvFields read_first_row(std::string_view text, char delimiter) {
  CsvFields fields;
  CsvTokenizer tokenizer(delimiter, 1, [&](const CsvRow& row) { fields.assign(row.fields.begin(), row.fields.end()); });
  try {
    tokenizer.parse_text(get_first_record(text));
    tokenizer.finish();
  } catch (const InputError&) {
    fields.clear();
  }
  return fields;
}

std::size_t find_next_line(std::string_view text, std::size_t offset) {
  const std::size_t end = std::min(text.find_first_of("\r\n", offset), text.size());
  return end + (text.substr(end).starts_with("\r\n") ? 2 : 1);
}

std::vector<CsvFields> read_sample_rows(std::string_view text, const CsvHeader& header) {
  const TableStart& start = header.start;
  std::vector<CsvFields> rows;
  for (std::size_t offset = start.offset; offset < text.size() && rows.size() < kSampleRowCount;
       offset = text.find_first_not_of("\r\n", offset + get_first_record(text.substr(offset)).size())) {
    CsvFields row = read_first_row(text.substr(offset), start.delimiter);
    if (!row.empty() && !(header.has_names && row == start.fields)) {
      row.resize(start.fields.size());
      rows.push_back(std::move(row));
    }
  }
  return rows;
}

bool is_event_row(const CsvFields& row, const CsvHeader& header) {
  const auto& fields = header.columns.fields;
  const auto get_field = [&](Column column) { return fields[column] < row.size() ? row[fields[column]] : ""; };
  if (fields[kSideColumn] == kNoField) {
    return looks_like_number(get_field(kQuantityColumn)) &&
           (!header.has_names || std::ranges::any_of(get_field(kPriceColumn), is_digit));
  }
  return find_side(get_field(kSideColumn), header.columns.side_values) != nullptr &&
         (!header.has_names || row.size() > std::ranges::max(fields));
}

// A statement may begin with a table of holdings. It has their value, and no time, side or negative number.
bool is_event_of_table(const CsvFields& names, const CsvFields& row) {
  const auto has_column = [&](const NamePattern& pattern) {
    return std::ranges::any_of(names, [&](const std::string& name) { return pattern.matches_name(name); });
  };
  bool may_be_holding = has_column(kHoldingNames) && !has_column(kDateNames) && !has_column(kTimeNames) &&
                        !has_column(kEventColumnNames[kSideColumn].certain);
  int number_count = 0;
  for (const std::string& field : row) {
    const bool is_number = estimate_magnitude(field) != 0;
    number_count += is_number ? 1 : 0;
    may_be_holding = may_be_holding && (is_number ? !has_negative_sign(field) : find_side(field, {}) == nullptr);
  }
  return number_count >= 2 && !may_be_holding;
}

}  // namespace

void check_no_row_precedes(std::string_view text, const TableStart& start, std::string_view noun, bool has_names,
                           const PrecedingRowTests& tests) {
  std::size_t offset = 0;
  CsvFields other_header;
  char other_delimiter = start.delimiter;
  std::uint64_t other_header_line = 0;
  for (std::uint64_t line = 1; line < start.line; ++line, offset = find_next_line(text, offset)) {
    const std::string_view record = get_first_record(text.substr(offset));
    if (other_header_line != 0 && tests.is_row_of_table(other_header, read_first_row(record, other_delimiter))) {
      throw InputError(fmt::format(
          "line {}: the {} {} belongs to the header in line {}, but line {} begins another table; put each table in a "
          "file of its own, or remove the one that has no {}s",
          line, noun, quote_value(record), other_header_line, start.line, noun));
    }
    if (tests.is_data_row(record.substr(0, record.find_first_of("\r\n")), read_first_row(record, start.delimiter))) {
      throw InputError(fmt::format(
          "line {}: the {} {} {}", line, noun, quote_value(record),
          has_names
              ? fmt::format("precedes the header in line {}; move the header above it, or remove it if it is a title",
                            start.line)
              : "lacks a selected column"));
    }
    for (const char delimiter : kDelimiters) {
      if (CsvFields fields = read_first_row(record, delimiter); tests.is_header(fields)) {
        other_header = std::move(fields);
        other_delimiter = delimiter;
        other_header_line = line;
      }
    }
  }
}

std::optional<TableStart> find_table_start(std::string_view text,
                                           const std::function<std::size_t(const CsvFields&)>& get_score) {
  text = text.substr(0, kHeaderSearchBytes);
  if (text.empty()) {
    throw InputError("the file is empty");
  }
  check_is_text(text);
  std::optional<TableStart> best;
  std::size_t best_score = 0;
  std::size_t offset = text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  for (std::uint64_t line = 1; line <= kMaxHeaderLine && offset < text.size(); ++line) {
    for (const char delimiter : kDelimiters) {
      CsvFields fields = read_first_row(text.substr(offset), delimiter);
      if (const std::size_t score = get_score(fields); score > best_score) {
        best = {delimiter, offset, line, std::move(fields)};
        best_score = score;
      }
    }
    offset = find_next_line(text, offset);
  }
  return best;
}

CsvHeader find_csv_header(std::string_view text, const CsvOptions& options) {
  text = text.substr(0, kHeaderSearchBytes);
  const auto start = find_table_start(text, [&](const CsvFields& row) { return count_named_columns(row, options); });
  if (!start) {
    throw InputError(
        fmt::format("no header in the first {} lines; expected UTF-8 text with the columns symbol, side, quantity and "
                    "price. Select "
                    "other columns by name or by number, as in --symbol-column 1 --side-column 2 --quantity-column 3 "
                    "--price-column 4",
                    kMaxHeaderLine));
  }
  CsvHeader header{.start = *start};
  CsvFields names = start->fields;
  const std::size_t greatest_number = get_greatest_column_number(options);
  header.has_names = greatest_number == 0 || greatest_number > names.size() || is_header_row(names, options);
  for (std::size_t field = 0; !header.has_names && field < names.size(); ++field) {
    names[field] = std::to_string(field + 1);
  }
  try {
    header.columns = resolve_columns(names, read_sample_rows(text, header), options);
  } catch (const InputError& error) {
    throw InputError(fmt::format("line {}: {}", start->line, error.what()));
  }
  const PrecedingRowTests tests{
      .is_data_row = [&](std::string_view record,
                         const CsvFields& row) { return is_event_row(row, header) || is_event_text(record); },
      .is_header =
          [&](const CsvFields& row) {
            return header.has_names && std::max(count_named_columns(row, options), count_named_columns(row, {})) >= 2;
          },
      .is_row_of_table = is_event_of_table};
  check_no_row_precedes(text, header.start, "event", header.has_names, tests);
  return header;
}

}  // namespace rankscan::replay
