// Splits CSV text into rows of unquoted and trimmed fields. It allocates only for the longest row so far.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "replay/csv/quote_scanner.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay::csv {

inline constexpr std::size_t kMaxRowBytes = 1 << 20;

struct Dialect {
  char delimiter = ',';
  Escape escape = Escape::kDouble;
  // With Escape::kNone. Unless that was declared, a field that begins with a quote disproves it.
  bool allows_leading_quote = false;
  bool counts_quoted_lines = true;    // Otherwise a line is a row.
  std::string_view comment_prefix{};  // Empty if no line is a comment. It refers to the schema.

  // Whether `line`, as it is written, begins with comment_prefix after any padding. A quoted value never does.
  [[nodiscard]] bool is_comment(std::string_view line) const noexcept;
};

using Fields = std::vector<std::string_view>;

// As trim_field(), without a call for the usual field.
[[nodiscard]] inline std::string_view trim_padding(std::string_view field) noexcept {
  const auto is_visible = [](char character) { return static_cast<signed char>(character) > ' '; };
  return field.empty() || (is_visible(field.front()) && is_visible(field.back())) ? field : trim_field(field);
}

class Tokenizer {
 public:
  // `text` begins at the start of a row, and outlives the tokenizer.
  Tokenizer(std::string_view text, const Dialect& dialect, std::uint64_t first_line = 1) noexcept
      : text_(text), dialect_(dialect), line_(first_line), next_line_(first_line) {}

  // Returns false at the end of the text. A row has at least one field, and its fields are valid until the next call.
  // A comment is a row with one field, and its quotes are ordinary characters.
  // Throws InputError, without the line, for a misplaced quote or a row of more than kMaxRowBytes.
  bool read_row(Fields& fields);

  // The line on which the last row begins, and that of the next one.
  [[nodiscard]] std::uint64_t get_line() const noexcept { return line_; }
  [[nodiscard]] std::uint64_t get_next_line() const noexcept { return next_line_; }
  // The last row as it is written, without its line end.
  [[nodiscard]] std::string_view get_row_text() const noexcept { return row_text_; }
  // Of the next row, or of the row that has failed. It exceeds the size of the text after a row without a line end.
  [[nodiscard]] std::size_t get_offset() const noexcept { return offset_; }

 private:
  [[nodiscard]] bool try_read_comment(Fields& fields);
  void finish_row(std::size_t end);
  void scan_next_block() noexcept;
  [[nodiscard]] std::size_t count_quotes_before(std::size_t offset) const noexcept;
  void unquote_fields(Fields& fields, std::size_t quote_count);
  [[nodiscard]] std::string_view unescape_field(std::string_view field);

  std::string_view text_;
  Dialect dialect_;
  std::uint64_t line_;
  std::uint64_t next_line_;
  std::size_t offset_ = 0;
  std::string_view row_text_;
  std::string unescaped_text_;  // Of the current row. It never grows while fields refer to it.

  // The current block.
  std::size_t block_offset_ = -kBlockBytes;
  std::uint64_t separators_ = 0;  // Delimiters and line ends outside quotes that have not been consumed.
  std::uint64_t quotes_ = 0;
  std::size_t padding_end_ = 0;                    // No field has a byte to trim between this offset and its end.
  QuoteState quote_state_ = QuoteState::kOutside;  // At its end.
  std::size_t earlier_quote_count_ = 0;            // Before it.
  std::size_t consumed_quote_count_ = 0;           // Before offset_.
  bool has_quotes_ = false;                        // Before its end.
  bool has_quoted_line_end_ = false;               // Before its end.
};

}  // namespace rankscan::replay::csv
