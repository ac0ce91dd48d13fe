// Splits CSV text into rows of trimmed fields, and tracks line numbers. libcsv parses all but the simplest lines.
#pragma once

#include <csv.h>

#include <cstddef>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/input/csv/csv_row.hpp"

namespace rankscan::replay {

inline constexpr std::size_t kMaxRowBytes = 1 << 20;

// Throws InputError for malformed text, and passes on what the handler throws. It is unusable afterwards.
class CsvTokenizer {
 public:
  using RowHandler = std::function<void(const CsvRow&)>;

  CsvTokenizer(char delimiter, std::uint64_t first_line, RowHandler on_row);
  CsvTokenizer(const CsvTokenizer&) = delete;
  CsvTokenizer& operator=(const CsvTokenizer&) = delete;
  ~CsvTokenizer();

  // `text` may end anywhere within a row.
  void parse_text(std::string_view text);
  void finish();

  // Whether the text so far ends with the line feed or the carriage return that ends a row.
  [[nodiscard]] bool is_between_rows() const noexcept { return is_between_rows_; }
  // Whether a new tokenizer would find the same rows and lines in `next_text` as this one.
  [[nodiscard]] bool is_line_start(std::string_view next_text) const noexcept;
  [[nodiscard]] std::uint64_t get_line() const noexcept { return line_; }
  [[nodiscard]] bool is_after_empty_row() const noexcept { return is_after_empty_row_; }
  // Accounts for `text`, whole rows of `line_count` lines that another tokenizer has parsed.
  void skip_rows(std::string_view text, std::uint64_t line_count, bool ends_with_empty_row) noexcept;

 private:
  static void on_field(void* data, std::size_t size, void* tokenizer) noexcept;
  static void on_row_end(int terminator, void* tokenizer) noexcept;
  void parse_with_libcsv(std::string_view text);
  [[nodiscard]] bool try_split_line(std::string_view line);
  void deliver_row(int terminator);
  void check_errors();

  csv_parser parser_{};
  char delimiter_;
  RowHandler on_row_;
  std::exception_ptr exception_;      // Exceptions must not unwind through libcsv.
  std::unique_ptr<char[]> row_text_;  // Of fixed size, so that fields_ stay valid.
  std::size_t row_bytes_ = 0;         // Counts one delimiter for each field.
  std::vector<std::string_view> fields_;
  std::uint64_t line_;
  bool is_between_rows_ = false;
  bool follows_carriage_return_ = false;
  bool is_after_empty_row_ = true;  // The text before the first row is unknown, and counts as empty.
};

}  // namespace rankscan::replay
