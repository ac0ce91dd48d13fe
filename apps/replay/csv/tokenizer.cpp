#include "replay/csv/tokenizer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay::csv {
namespace {

bool is_quoted(std::string_view field) { return field.size() >= 2 && field.front() == '"' && field.back() == '"'; }

std::size_t count_line_ends(std::string_view text) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < text.size(); ++index) {
    count += text[index] == '\n' || (text[index] == '\r' && !text.substr(index + 1).starts_with('\n')) ? 1 : 0;
  }
  return count;
}

[[noreturn]] void throw_misplaced_quote(std::string_view field) {
  throw InputError(
      fmt::format("the field {} has a misplaced or unclosed quote; quote the field and double the quotes in it, or "
                  "pass --escape backslash or --escape none if the file is written so",
                  quote_value(field.substr(0, field.find_first_of("\r\n")))));
}

}  // namespace

bool Dialect::is_comment(std::string_view line) const noexcept {
  if (comment_prefix.empty()) return false;
  const std::string_view first_field = trim_field(line.substr(0, line.find(delimiter)));
  return line.starts_with(comment_prefix) ||
         (!first_field.empty() && line.substr(first_field.data() - line.data()).starts_with(comment_prefix));
}

[[gnu::flatten]] void Tokenizer::scan_next_block() noexcept {
  block_offset_ += kBlockBytes;
  const Block block({text_.data() + block_offset_, text_.size() - block_offset_});
  if (has_quotes_) {
    earlier_quote_count_ += std::popcount(quotes_);
  }
  quotes_ = block.find_bytes('"');
  has_quotes_ = has_quotes_ || quotes_ != 0;
  const std::uint64_t quoted = block.find_quoted_bytes(quotes_, dialect_.escape, quote_state_);
  const std::uint64_t line_ends = block.find_bytes('\n') | block.find_bytes('\r');
  has_quoted_line_end_ = has_quoted_line_end_ || (line_ends & quoted) != 0;
  separators_ = (line_ends | block.find_bytes(dialect_.delimiter)) & ~quoted;
  padding_end_ = (block.find_invisible_bytes() & ~separators_) != 0 ? block_offset_ + kBlockBytes : padding_end_;
}

// `offset` is in the current block, or at its end.
std::size_t Tokenizer::count_quotes_before(std::size_t offset) const noexcept {
  const std::size_t index = offset - block_offset_;
  const std::uint64_t quotes = index < kBlockBytes ? quotes_ & ((std::uint64_t{1} << index) - 1) : quotes_;
  return earlier_quote_count_ + std::popcount(quotes);
}

// `end` is the offset of the row's line end.
inline void Tokenizer::finish_row(std::size_t end) {
  if (row_text_.size() > kMaxRowBytes) {
    throw InputError(fmt::format("the row is longer than {} bytes", kMaxRowBytes));
  }
  offset_ = end + (end + 1 < text_.size() && text_[end] == '\r' && text_[end + 1] == '\n' ? 2 : 1);
  ++next_line_;
}

bool Tokenizer::try_read_comment(Fields& fields) {
  const std::string_view rest = text_.substr(offset_);
  const std::string_view line(rest.begin(), std::ranges::find_if(rest, is_line_end));
  if (!dialect_.is_comment(line)) return false;
  fields.push_back(row_text_ = line);
  finish_row(offset_ + line.size());
  // The current block was scanned with the comment's quotes, so the next one begins after the comment.
  block_offset_ = offset_ - kBlockBytes;
  separators_ = quotes_ = 0;
  quote_state_ = QuoteState::kOutside;
  earlier_quote_count_ = consumed_quote_count_ = 0;
  return true;
}

bool Tokenizer::read_row(Fields& fields) {
  if (offset_ >= text_.size()) {
    return false;
  }
  fields.clear();
  line_ = next_line_;
  if (!dialect_.comment_prefix.empty() && try_read_comment(fields)) [[unlikely]] {
    return true;
  }
  const char* const text = text_.data();
  const char delimiter = dialect_.delimiter;
  std::size_t begin = offset_;
  std::size_t end = 0;
  for (std::uint64_t separators = separators_;;) {
    while (separators == 0 && block_offset_ + kBlockBytes < text_.size()) {
      scan_next_block();
      separators = separators_;
    }
    end = separators == 0 ? text_.size() : block_offset_ + std::countr_zero(separators);
    separators &= separators - 1;
    if (end < begin) {
      continue;  // The line feed after the carriage return that has ended the previous row.
    }
    fields.emplace_back(text + begin, end - begin);
    if (end == text_.size() || text[end] != delimiter) {
      separators_ = separators;
      break;
    }
    begin = end + 1;
  }
  row_text_ = {text + offset_, end - offset_};
  if (padding_end_ > offset_) {
    std::ranges::transform(fields, fields.begin(), [](std::string_view field) { return trim_padding(field); });
  }
  if (const std::size_t quote_count = has_quotes_ ? count_quotes_before(end) : 0;
      quote_count != consumed_quote_count_) {
    unquote_fields(fields, quote_count - consumed_quote_count_);
    consumed_quote_count_ = quote_count;
    next_line_ += has_quoted_line_end_ && dialect_.counts_quoted_lines ? count_line_ends(row_text_) : 0;
  }
  finish_row(end);
  return true;
}

void Tokenizer::unquote_fields(Fields& fields, std::size_t quote_count) {
  if (dialect_.escape == Escape::kNone) {
    for (const std::string_view field : fields) {
      if (field.starts_with('"') && !dialect_.allows_leading_quote) {
        throw_misplaced_quote(field);
      }
    }
    return;
  }
  const bool has_escapes = 2 * static_cast<std::size_t>(std::ranges::count_if(fields, is_quoted)) != quote_count ||
                           (dialect_.escape == Escape::kBackslash && row_text_.find('\\') != std::string_view::npos);
  if (has_escapes) {
    unescaped_text_.clear();
    unescaped_text_.reserve(row_text_.size());
  }
  for (std::string_view& field : fields) {
    if (has_escapes && field.find('"') != std::string_view::npos) {
      field = trim_padding(unescape_field(field));
    } else if (is_quoted(field)) {
      field = trim_padding({field.data() + 1, field.size() - 2});
    }
  }
}

std::string_view Tokenizer::unescape_field(std::string_view field) {
  if (!is_quoted(field)) {
    throw_misplaced_quote(field);
  }
  const char escape = dialect_.escape == Escape::kBackslash ? '\\' : '"';
  const std::size_t begin = unescaped_text_.size();
  for (std::size_t index = 1; index + 1 < field.size(); ++index) {
    const bool escapes_next = field[index] == escape && (field[index + 1] == '"' || field[index + 1] == escape);
    if (escapes_next ? index + 2 == field.size() : field[index] == '"') {
      throw_misplaced_quote(field);
    }
    index += escapes_next ? 1 : 0;
    unescaped_text_ += field[index];
  }
  return std::string_view(unescaped_text_).substr(begin);
}

}  // namespace rankscan::replay::csv
