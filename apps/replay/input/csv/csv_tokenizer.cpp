#include "replay/input/csv/csv_tokenizer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

// The size limit is checked after each slice, which bounds libcsv's buffer.
constexpr std::size_t kSliceBytes = 64 << 10;

}  // namespace

CsvTokenizer::CsvTokenizer(char delimiter, std::uint64_t first_line, RowHandler on_row)
    : delimiter_(delimiter),
      on_row_(std::move(on_row)),
      row_text_(std::make_unique_for_overwrite<char[]>(kMaxRowBytes)),
      line_(first_line) {
  // In lenient mode, a stray quote in an ignored column would silently swallow the following rows.
  csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(&parser_, static_cast<unsigned char>(delimiter));
  csv_set_blk_size(&parser_, kSliceBytes);
}

CsvTokenizer::~CsvTokenizer() { csv_free(&parser_); }

void CsvTokenizer::parse_text(std::string_view text) {
  for (std::size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
    if (!try_split_line(text.substr(0, end))) {
      parse_with_libcsv(text.substr(0, end + 1));
    }
    text.remove_prefix(end + 1);
  }
  parse_with_libcsv(text);
}

// Delivers a line that is one row and whose quotes only enclose whole fields, without the copy that libcsv makes byte
// by byte. A line feed follows `line`.
bool CsvTokenizer::try_split_line(std::string_view line) {
  line.remove_suffix(line.ends_with('\r') ? 1 : 0);
  if (!is_between_rows_ || line.size() > kSliceBytes || line.find_first_not_of(" \t") == std::string_view::npos ||
      line.find('\r') != std::string_view::npos) {
    return false;
  }
  const bool has_quote = line.find('"') != std::string_view::npos;
  while (true) {
    const bool is_quoted = line.starts_with('"');
    line.remove_prefix(is_quoted ? 1 : 0);
    const std::size_t end = line.find(is_quoted ? '"' : delimiter_);
    const std::string_view field = line.substr(0, end);
    line.remove_prefix(std::min(line.size(), field.size() + (is_quoted ? 1 : 0)));
    const bool is_simple = is_quoted ? end != std::string_view::npos && (line.empty() || line.front() == delimiter_)
                                     : !has_quote || field.find('"') == std::string_view::npos;
    if (!is_simple) {
      fields_.clear();
      return false;
    }
    fields_.push_back(trim_field(field));
    if (line.empty()) {
      break;
    }
    line.remove_prefix(1);
  }
  deliver_row('\n');
  return true;
}

void CsvTokenizer::parse_with_libcsv(std::string_view text) {
  // The last byte is a slice of its own, which shows whether it ends a row.
  while (!text.empty()) {
    const std::size_t slice_bytes = std::clamp<std::size_t>(text.size() - 1, 1, kSliceBytes);
    is_between_rows_ = false;
    csv_parse(&parser_, text.data(), slice_bytes, on_field, on_row_end, this);
    check_errors();
    text.remove_prefix(slice_bytes);
  }
}

void CsvTokenizer::finish() {
  csv_fini(&parser_, on_field, on_row_end, this);
  check_errors();
}

bool CsvTokenizer::is_line_start(std::string_view next_text) const noexcept {
  const bool may_complete_crlf = follows_carriage_return_ && next_text.find('\n') < next_text.find('\r');
  return is_between_rows_ && !may_complete_crlf;
}

void CsvTokenizer::skip_rows(std::string_view text, std::uint64_t line_count, bool ends_with_empty_row) noexcept {
  is_after_empty_row_ = ends_with_empty_row;
  line_ += line_count;
  follows_carriage_return_ = text.ends_with('\r');
}

void CsvTokenizer::check_errors() {
  if (exception_) {
    std::rethrow_exception(exception_);
  }
  if (row_bytes_ > kMaxRowBytes || csv_get_buffer_size(&parser_) > kMaxRowBytes + kSliceBytes) {
    throw InputError(fmt::format("line {}: the row exceeds the limit of {} bytes; check for a quote that is not closed",
                                 line_, kMaxRowBytes));
  }
  if (csv_error(&parser_) == CSV_EPARSE) {
    throw InputError(fmt::format(
        "line {}: field {} has a stray or unclosed quote; enclose the field in quotes and double each quote inside it",
        line_, fields_.size() + 1));
  }
  if (csv_error(&parser_) != CSV_SUCCESS) {
    throw std::bad_alloc();
  }
}

void CsvTokenizer::on_field(void* data, std::size_t size, void* tokenizer) noexcept {
  auto& self = *static_cast<CsvTokenizer*>(tokenizer);
  const std::size_t offset = self.row_bytes_;
  self.row_bytes_ += size + 1;
  if (self.row_bytes_ > kMaxRowBytes) {
    return;
  }
  char* const text = &self.row_text_[offset];
  std::copy_n(static_cast<const char*>(data), size, text);
  text[size] = ',';
  try {
    self.fields_.push_back(trim_field({text, size}));
  } catch (...) {
    self.exception_ = std::current_exception();
  }
}

void CsvTokenizer::on_row_end(int terminator, void* tokenizer) noexcept {
  auto& self = *static_cast<CsvTokenizer*>(tokenizer);
  if (self.exception_ || self.row_bytes_ > kMaxRowBytes) {
    return;
  }
  try {
    self.deliver_row(terminator);
  } catch (...) {
    self.exception_ = std::current_exception();
  }
}

void CsvTokenizer::deliver_row(int terminator) {
  const bool completes_crlf = follows_carriage_return_ && terminator == '\n' && fields_.empty();
  follows_carriage_return_ = terminator == '\r';
  is_between_rows_ = true;
  if (completes_crlf) {
    return;
  }
  const bool is_empty = std::ranges::all_of(fields_, &std::string_view::empty);
  if (!is_empty) {
    on_row_({.fields = fields_, .line = line_, .follows_empty_row = is_after_empty_row_});
  }
  is_after_empty_row_ = is_empty;
  ++line_;
  if (std::memchr(row_text_.get(), '\n', row_bytes_) != nullptr) {
    line_ += std::count(row_text_.get(), row_text_.get() + row_bytes_, '\n');
  }
  fields_.clear();
  row_bytes_ = 0;
}

}  // namespace rankscan::replay
