// The tokenizer agrees with a scalar model, and byte ranges that are read by themselves divide a text at its rows.
#include <array>

#include "fuzz/fuzz_input.hpp"
#include "fuzz/input_error_filter.hpp"
#include "fuzz/token_text.hpp"
#include "replay/csv/chunker.hpp"
#include "replay/csv/tokenizer.hpp"
#include "replay/input/text.hpp"
#include "unit/replay/input/temporary_file.hpp"

namespace rankscan::replay::csv {
namespace {

constexpr auto kTokens =
    std::to_array<std::string_view>({",", "\n", "\r\n", "\r", "a", " ", "\\", ",\"b\",", ",\"c,\r\n\",", ", \"\" ,",
                                     ",\"d\\\\\"\n", "0123456789abcdefghij", "\n#", "\n#\""});

using Rows = std::vector<std::vector<std::string>>;

// The rows of a well-formed text, a byte at a time.
Rows split_rows(std::string_view text, const Dialect& dialect) {
  const Escape escape = dialect.escape;
  Rows rows;
  std::vector<std::string> row;
  std::string field;
  const auto end_field = [&] { row.emplace_back(trim_field(std::exchange(field, ""))); };
  bool is_quoted = false;
  bool is_row_open = false;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (const std::string_view line = is_row_open ? "" : text.substr(index, text.find_first_of("\r\n", index) - index);
        dialect.is_comment(line)) {
      rows.push_back({std::string(line)});
      index += line.size() + (text.substr(index + line.size()).starts_with("\r\n") ? 1 : 0);
      continue;
    }
    const char character = text[index];
    const char next = index + 1 < text.size() ? text[index + 1] : '\0';
    is_row_open = true;
    if (is_quoted && character == (escape == Escape::kBackslash ? '\\' : '"') && (next == '"' || next == character)) {
      field += text[++index];
    } else if (character == '"' && escape != Escape::kNone) {
      is_quoted = !is_quoted;
    } else if (is_quoted || (character != ',' && character != '\r' && character != '\n')) {
      field += character;
    } else {
      end_field();
      index += character == '\r' && next == '\n' ? 1 : 0;
      is_row_open = character == ',';
      if (!is_row_open) rows.push_back(std::exchange(row, {}));
    }
  }
  if (is_row_open) {
    end_field();
    rows.push_back(row);
  }
  return rows;
}

bool append_rows(std::string_view text, const Dialect& dialect, Rows& rows) {
  return fuzz::try_parse([&] {
    Tokenizer tokenizer(text, dialect);
    for (Fields fields; tokenizer.read_row(fields);) rows.emplace_back(fields.begin(), fields.end());
  });
}

void check_text(const std::string& text, const Dialect& dialect, std::size_t range_bytes) {
  Rows rows;
  const bool is_valid = append_rows(text, dialect, rows);
  fuzz::check_property(!is_valid || rows == split_rows(text, dialect), "the tokenizer agrees with the model");
  const File file = make_temporary_file(text);
  std::string joined_text;
  Rows range_rows;
  bool are_ranges_valid = true;
  QuoteState state = QuoteState::kOutside;
  for (std::size_t begin = 0; begin < text.size(); begin += range_bytes) {
    RangeReader reader;
    const QuoteTransition transition =
        reader.load_range(file, {begin, std::min(begin + range_bytes, text.size())}, dialect, begin == 0);
    const std::string_view range_text = reader.read_rows(file, std::exchange(state, transition.apply(state)));
    joined_text += range_text;
    are_ranges_valid = are_ranges_valid && append_rows(range_text, dialect, range_rows);
  }
  fuzz::check_property(joined_text == text, "each byte is in the rows of one range");
  fuzz::check_property(are_ranges_valid == is_valid && range_rows == rows, "the ranges have the rows of the text");
}

}  // namespace
}  // namespace rankscan::replay::csv

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace replay = rankscan::replay;
  if (size >= 3) {
    const std::string text = rankscan::fuzz::expand_tokens({data + 3, size - 3}, replay::csv::kTokens, data[2] / 2);
    replay::csv::check_text(text,
                            {.escape = static_cast<replay::Escape>(data[0] % 3),
                             .allows_leading_quote = true,
                             .comment_prefix = data[0] % 2 == 0 ? "" : "#"},
                            1 + text.size() / 64 + data[1]);
  }
  return 0;
}
