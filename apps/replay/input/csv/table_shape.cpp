#include "replay/input/csv/table_shape.hpp"

#include <algorithm>
#include <array>
#include <functional>

#include "replay/input/csv/number_reader.hpp"
#include "replay/input/csv/side.hpp"

namespace rankscan::replay {
namespace {

std::string_view get_first_value(const CsvRow& row) {
  return *std::ranges::find_if_not(row.fields, &std::string_view::empty);
}

// Whether `row` may hold an event of a table with other columns or another delimiter. A sentence has no side between
// delimiters, and at most one number, as in "Created on March 15, 2031".
bool has_event_values(const CsvRow& row) {
  int number_count = 0;
  bool has_phrase = false;
  for (std::string_view field : row.fields) {
    if (is_event_text(field)) {
      return true;
    }
    while (!field.empty()) {
      const std::string_view part = field.substr(0, field.find_first_of(",;\t|"));
      field.remove_prefix(std::min(part.size() + 1, field.size()));
      const std::string_view value = trim_field(part);
      if (find_side(value, {}) != nullptr) {
        return true;
      }
      const bool is_phrase = value.find(' ') != std::string_view::npos && std::ranges::any_of(value, is_letter);
      has_phrase = has_phrase || is_phrase;
      number_count += !is_phrase && looks_like_number(value) ? 1 : 0;
    }
  }
  return number_count > (has_phrase ? 1 : 0);
}

}  // namespace

bool is_event_text(std::string_view line) {
  constexpr int kMaxWordCount = 12;  // A disclaimer has more.
  // In lower case, since symbols are not. A sentence with one of them states a rule, and not an event.
  constexpr auto kRuleWords = std::to_array<std::string_view>({"are", "must", "subject", "cannot"});
  std::array<bool, 2> has_total_label{};  // "bought" and "sold". Two trades have four numbers.
  int word_count = 0;
  int number_count = 0;
  int required_number_count = 0;  // Until a side is found.
  while (!line.empty()) {
    const std::string_view word = line.substr(0, line.find_first_of(",;\t| \""));
    line.remove_prefix(std::min(word.size() + 1, line.size()));
    if (std::ranges::count(kRuleWords, word) > 0) {
      return false;
    }
    has_total_label[0] = has_total_label[0] || equals_ignoring_case(word, "bought");
    has_total_label[1] = has_total_label[1] || equals_ignoring_case(word, "sold");
    word_count += std::ranges::any_of(word, is_letter) ? 1 : 0;
    number_count += estimate_magnitude(word) != 0 ? 1 : 0;
    if (const Side* const side = find_side(word, {})) {
      // "ACME split 2" has one number, and so has the title "Dividend report 2031".
      required_number_count = side->kind != EventKind::kTrade && word_count == 2 && number_count == 0 ? 1 : 2;
    }
  }
  required_number_count = has_total_label[0] && has_total_label[1] ? 4 : required_number_count;
  return required_number_count > 0 && number_count >= required_number_count &&
         word_count <= (required_number_count == 1 ? 2 : kMaxWordCount);
}

bool TableShape::is_repeated_header(const CsvRow& row) const {
  return has_names_ && std::ranges::equal(row.fields, names_, equals_ignoring_case);
}

bool TableShape::is_text_row(const CsvRow& row) const {
  const bool has_one_value = std::ranges::count(row.fields, "") + 1 == std::ssize(row.fields);
  return (has_one_value || row.fields.size() < names_.size()) && std::ranges::any_of(get_first_value(row), is_letter) &&
         !has_event_values(row);
}

// A footer begins with several words after an empty row, which distinguishes it from the truncated last row of a table.
bool TableShape::skip_footer(const CsvRow& row, bool is_text) {
  if (footer_line_ != 0 && !is_text) {
    throw_row_error(row,
                    "the table continues after the text in line {}, which may begin a section with another meaning; "
                    "remove that text or that section",
                    footer_line_);
  }
  if (footer_line_ == 0 && is_text && row.follows_empty_row &&
      get_first_value(row).find(' ') != std::string_view::npos) {
    footer_line_ = row.line;
  }
  return footer_line_ != 0;
}

// An unquoted delimiter or a missing field shifts the columns. A row may therefore lack only unnamed fields at its end,
// and may have one more empty field than the header only if all rows do.
void TableShape::check_field_count(const CsvRow& row) {
  const std::string_view delimiter(&delimiter_, 1);
  const std::size_t field_count = row.fields.size();
  const bool has_trailing_delimiter = field_count == names_.size() + 1 && row.fields.back().empty();
  const bool is_complete = field_count <= names_.size() &&
                           std::all_of(names_.begin() + field_count, names_.end(), std::mem_fn(&std::string::empty));
  if (!is_complete && !has_trailing_delimiter) {
    throw_row_error(row,
                    "the row has {} fields, but the {} has {}; quote values that contain {}, or correct the row {}",
                    field_count, has_names_ ? "header" : "first row", names_.size(), quote_value(delimiter),
                    quote_value(fmt::format("{}", fmt::join(row.fields, delimiter))));
  }
  if (has_trailing_delimiter_.value_or(has_trailing_delimiter) != has_trailing_delimiter) {
    throw_row_error(row, "the row has {} fields, but the rows above it have {}; quote values that contain {}",
                    field_count, names_.size() + (has_trailing_delimiter ? 0 : 1), quote_value(delimiter));
  }
  has_trailing_delimiter_ = has_trailing_delimiter;
  if (names_.back().empty() && !get_field(row, names_.size() - 1).empty()) {
    throw_row_error(row, "the last field, {}, has no header; name its column, or quote values that contain {}",
                    quote_value(row.fields[names_.size() - 1]), quote_value(delimiter));
  }
}

}  // namespace rankscan::replay
