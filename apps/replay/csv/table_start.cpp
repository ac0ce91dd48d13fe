#include "replay/csv/table_start.hpp"

#include <algorithm>

#include "replay/csv/foreign_format.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/number_text.hpp"

namespace rankscan::replay::csv {
namespace {

struct Row {
  std::vector<std::string> fields;
  std::size_t byte_count = 0;
  std::uint64_t line_count = 0;
};

Row read_first_row(std::string_view text, char delimiter) {
  for (const Escape escape : {Escape::kDouble, Escape::kBackslash, Escape::kNone}) {
    Tokenizer tokenizer(text, {delimiter, escape, true}, 0);
    try {
      Fields fields;
      tokenizer.read_row(fields);
      return {{fields.begin(), fields.end()}, std::min(tokenizer.get_offset(), text.size()), tokenizer.get_next_line()};
    } catch (const InputError&) {
      continue;
    }
  }
  return {};
}

// The first escape under which the most text is well formed. The last row of `text` may be incomplete.
Escape detect_escape(std::string_view text, Dialect dialect) {
  Escape best_escape = Escape::kDouble;
  std::size_t best_offset = 0;
  for (const Escape escape : {Escape::kDouble, Escape::kBackslash, Escape::kNone}) {
    dialect.escape = escape;
    Tokenizer tokenizer(text, dialect);
    try {
      for (Fields fields; tokenizer.read_row(fields);) {
      }
      return escape;
    } catch (const InputError&) {
      best_escape = tokenizer.get_offset() > best_offset ? escape : best_escape;
      best_offset = std::max(best_offset, tokenizer.get_offset());
    }
  }
  return best_escape;
}

}  // namespace

std::optional<TableStart> find_table_start(std::string_view head, const Schema& schema,
                                           const std::function<std::size_t(const Fields&)>& get_score,
                                           std::size_t sufficient_score) {
  head = head.substr(0, kHeadBytes);
  if (head.empty()) {
    throw InputError("the file is empty");
  }
  check_is_text(head);
  const std::uint64_t declared_line = schema.header_line.value_or(0);
  const Dialect comment_dialect{.comment_prefix = schema.comment_prefix ? *schema.comment_prefix : std::string_view()};
  std::optional<TableStart> best;
  std::size_t best_score = 0;
  bool is_best_comment = false;
  std::vector<std::string> lines;
  std::size_t offset = head.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  for (std::uint64_t line = 1; line <= std::max(kMaxHeaderLine, declared_line); ++line) {
    const std::string_view text = head.substr(offset);
    const bool is_candidate = declared_line == 0 || line == declared_line;
    const std::size_t end = text.find_first_of("\r\n");
    const bool is_comment = comment_dialect.is_comment(text.substr(0, end));
    for (const char delimiter : schema.delimiter ? std::string_view(&*schema.delimiter, 1) : kDelimiters) {
      Row row = is_candidate ? read_first_row(text, delimiter) : Row{};
      const std::size_t score = get_score({row.fields.begin(), row.fields.end()});
      // A comment is the header only if no other line is.
      const bool replaces_comment =
          is_best_comment && !is_comment && score == best_score && std::ranges::none_of(row.fields, is_number);
      if (score > best_score || replaces_comment) {
        is_best_comment = is_comment;
        best = {
            {delimiter}, {}, std::move(row.fields), {offset, line}, {offset + row.byte_count, line + row.line_count}};
        best_score = score;
      }
    }
    if (end == std::string_view::npos || (best_score >= sufficient_score && !is_best_comment)) {
      break;
    }
    lines.emplace_back(text.substr(0, end));
    offset += end + (text.substr(end).starts_with("\r\n") ? 2 : 1);
  }
  if (!best) {
    return std::nullopt;
  }
  if (head.size() == kHeadBytes && best->second_row_position.offset == kHeadBytes) {
    throw InputError("the header does not end within the first 256 KiB");
  }
  lines.resize(best->first_row_position.line - 1);
  best->title_lines = std::move(lines);
  const std::string_view table = head.substr(best->first_row_position.offset);
  const bool is_detected = !schema.escape && table.find('"') != std::string_view::npos;
  best->dialect.comment_prefix = comment_dialect.comment_prefix;
  best->dialect.escape = is_detected ? detect_escape(table, best->dialect) : schema.escape.value_or(Escape::kDouble);
  best->dialect.allows_leading_quote = schema.escape.has_value();
  return best;
}

std::vector<std::string> split_line(std::string_view line, char delimiter) {
  return read_first_row(line, delimiter).fields;
}

}  // namespace rankscan::replay::csv
