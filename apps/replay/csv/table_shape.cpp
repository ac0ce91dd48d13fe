#include "replay/csv/table_shape.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <functional>
#include <utility>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/number_text.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay::csv {
namespace {

bool is_side(std::string_view text) { return find_documented_side(text).has_value(); }

// A row may have one more empty field than the header.
bool is_repeated_header(const Fields& fields, const std::vector<std::string>& names) {
  return fields.size() >= names.size() &&
         std::equal(names.begin(), names.end(), fields.begin(), equals_ignoring_case) &&
         std::all_of(fields.begin() + std::ssize(names), fields.end(), std::mem_fn(&std::string_view::empty));
}

}  // namespace

bool resembles_event(std::string_view line) {
  constexpr int kMaxWordCount = 12;  // A disclaimer has more.
  int word_count = 0;
  int number_count = 0;
  bool has_side = false;
  bool has_side_after_symbol = false;
  while (!line.empty()) {
    const std::string_view word = line.substr(0, line.find_first_of(",;\t| \""));
    line.remove_prefix(std::min(word.size() + 1, line.size()));
    word_count += std::ranges::any_of(word, is_letter) ? 1 : 0;
    number_count += is_number(word) ? 1 : 0;
    has_side = has_side || is_side(word);
    has_side_after_symbol = has_side_after_symbol || (word_count == 2 && is_side(word));
  }
  // "ACME split 2" has one number, and so has the title "Dividend report 2031".
  return number_count >= 2 ? has_side && word_count <= kMaxWordCount
                           : has_side_after_symbol && word_count == 2 && number_count == 1;
}

void TableShape::reject_special_rows(FieldBlock& block, const ParseState& state) const noexcept {
  const auto reject_rows = [&](const auto& predicate) { block.reject_rows(block.columns.front(), predicate); };
  if (!comment_prefix) {
    const bool is_first = state.get_line(Convention::kNoCommentMark) == 0;
    reject_rows(
        [&](std::string_view field) { return !field.empty() && (is_first || field[0] == '#' || field[0] == '/'); });
  } else if (const std::string_view prefix = *comment_prefix; !prefix.empty()) {
    // The fields are already split, unquoted and trimmed.
    const std::string_view start = trim_field(prefix.substr(0, std::min(prefix.find(delimiter), prefix.find('"'))));
    reject_rows([&](std::string_view field) { return field.starts_with(start); });
  }
  if (trailer) reject_rows([&](std::string_view field) { return field == trailer->first_field; });
  if (const std::string_view name = names.front(); has_header) {
    reject_rows([&](std::string_view field) { return equals_ignoring_case(field, name); });
  }
}

bool TableShape::classify_row(const Fields& fields, std::string_view row_text, ParseState& state) const {
  const auto first_value = std::ranges::find_if_not(fields, &std::string_view::empty);
  if (first_value == fields.end()) {
    state.follows_empty_row = may_have_footer;
    return false;
  }
  const bool follows_empty_row = std::exchange(state.follows_empty_row, false);
  if (comment_prefix && Dialect{.delimiter = delimiter, .comment_prefix = *comment_prefix}.is_comment(row_text)) {
    return false;
  }
  if (state.trailer_line != 0) {
    throw InputError(fmt::format("the file continues after its trailer in line {}", state.trailer_line));
  }
  if (trailer && fields.front() == trailer->first_field) {
    read_trailer(fields, state);
    return false;
  }
  if (state.summary.footer_line != 0) {
    if (!is_text_row(fields, row_text)) {
      throw InputError(
          fmt::format("the table continues after the text in line {}, which may begin a section with another meaning; "
                      "remove that text or that section",
                      state.summary.footer_line));
    }
    return false;
  }
  // A footer begins with several words after an empty row, which distinguishes it from a truncated last row.
  if (follows_empty_row && first_value->find(' ') != std::string_view::npos && is_text_row(fields, row_text)) {
    state.summary.footer_line = state.line;
    return false;
  }
  return !may_be_header(fields) || !is_repeated_header(fields, names);
}

bool TableShape::is_text_row(const Fields& fields, std::string_view row_text) const {
  const bool has_one_value = std::ranges::count(fields, "") + 1 == std::ssize(fields);
  return (has_one_value || fields.size() < names.size()) && std::ranges::any_of(row_text, is_letter) &&
         std::ranges::count_if(fields, is_number) <= 1 && std::ranges::none_of(fields, is_side) &&
         !resembles_event(row_text);
}

void TableShape::read_trailer(const Fields& fields, ParseState& state) const {
  state.trailer_line = state.line;
  state.summary.has_trailer = true;
  if (const std::size_t number = trailer->row_count_field; number != 0) {
    const std::string_view text = number <= fields.size() ? fields[number - 1] : "";
    const auto [end, error] = std::from_chars(text.begin(), text.end(), state.trailer_row_count.emplace());
    if (error != std::errc{} || end != text.end()) {
      throw InputError(fmt::format("field {} of the trailer is {}, and not a row count", number, quote_value(text)));
    }
  }
}

// An unquoted delimiter or a missing field shifts the columns. A row may therefore lack only unnamed fields at its end,
// and may have one more empty field than the header only if all rows do.
void TableShape::fit_row_size(Fields& fields, std::string_view row_text) const {
  const bool has_trailing_delimiter = fields.size() == names.size() + 1 && fields.back().empty();
  const bool lacks_only_unnamed =
      has_header && fields.size() < names.size() &&
      std::all_of(names.begin() + std::ssize(fields), names.end(), std::mem_fn(&std::string::empty));
  if (!has_trailing_delimiter && !lacks_only_unnamed) {
    throw InputError(
        fmt::format("the row has {} fields, but the {} has {}; quote values that contain {}, or correct "
                    "the row {}",
                    fields.size(), has_header ? "header" : "first row", names.size(), quote_value({&delimiter, 1}),
                    quote_value(row_text)));
  }
  fields.resize(names.size());
}

// A mark alone is what commenting out leaves of an empty field, which follows neither convention.
void TableShape::check_marked_field(std::string_view field) {
  if (field == "#" || field == "//") {
    throw InputError(R"(the row may be commented out; remove it, or declare "comment_prefix" in a --schema)");
  }
}

void TableShape::check_is_no_header(const Fields& fields) const {
  const auto is_name = [&](std::string_view field) {
    return !field.empty() && is_letter(field.front()) &&
           (std::ranges::count(names, field) > 0 || find_documented_name(field).has_value());
  };
  const auto has_digit_first = [](std::string_view field) { return !field.empty() && is_digit(field.front()); };
  if (std::ranges::count_if(fields, has_digit_first) < 2 && std::ranges::count_if(fields, is_name) >= 3) {
    throw InputError("the row is a header with other columns than the first; put each table in a file of its own");
  }
}

void TableShape::check_trailer(const ParseState& state) const {
  if (trailer && state.trailer_line == 0) {
    throw InputError(fmt::format("the file ends without its trailer {}, so it may be truncated; copy it again",
                                 quote_value(trailer->first_field)));
  }
  const std::uint64_t row_count =
      state.summary.row_count + state.summary.skipped_row_count - state.summary.hidden_row_count;
  if (state.trailer_row_count.value_or(row_count) != row_count) {
    throw_line_error(state.trailer_line, fmt::format("the trailer counts {} rows, but the file has {}",
                                                     *state.trailer_row_count, row_count));
  }
}

}  // namespace rankscan::replay::csv
