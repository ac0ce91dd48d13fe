#include "replay/csv/chunker.hpp"

#include <algorithm>
#include <span>

#include "replay/input/input_error.hpp"

namespace rankscan::replay::csv {
namespace {

constexpr std::size_t kFirstLookaheadBytes = 512;

QuoteState scan_quotes(std::string_view text, Escape escape, QuoteState state) {
  if (state == QuoteState::kOutside && text.find('"') == std::string_view::npos) {
    return state;
  }
  for (std::size_t offset = 0; offset < text.size(); offset += kBlockBytes) {
    const Block block(text.substr(offset));
    static_cast<void>(block.find_quoted_bytes(block.find_bytes('"'), escape, state));
  }
  return state;
}

// The state after the first `byte_count` bytes of `text`, which has the rest of their last line too, since that may
// show a comment. `is_line_start` describes the first byte.
QuoteState scan_commented_text(std::string_view text, std::size_t byte_count, bool is_line_start,
                               const Dialect& dialect, QuoteState state) {
  const auto find_line_end = [&](std::size_t offset) -> std::size_t {
    return std::find_if(text.begin() + offset, text.end(), is_line_end) - text.begin();
  };
  std::size_t scanned_bytes = 0;
  if (state == QuoteState::kComment) {
    scanned_bytes = find_line_end(0);
    if (scanned_bytes >= byte_count) return state;
    state = QuoteState::kOutside;
  }
  for (std::size_t offset = scanned_bytes;
       (offset = text.find(dialect.comment_prefix, offset)) != std::string_view::npos;) {
    const std::size_t line_begin = text.substr(0, offset).find_last_of("\r\n") + 1;
    if (line_begin >= byte_count) break;
    const std::size_t line_end = find_line_end(offset);
    offset = line_end + 1;
    if ((line_begin == 0 && !is_line_start) || !dialect.is_comment(text.substr(line_begin, line_end - line_begin)))
      continue;
    state = scan_quotes(text.substr(scanned_bytes, line_begin - scanned_bytes), dialect.escape, state);
    if (state == QuoteState::kOutside && line_end >= byte_count) return QuoteState::kComment;
    scanned_bytes = state == QuoteState::kOutside ? line_end : line_begin;
  }
  return scan_quotes(text.substr(scanned_bytes, byte_count - scanned_bytes), dialect.escape, state);
}

QuoteTransition get_quote_transition(std::string_view text, Escape escape) {
  const QuoteState outside = scan_quotes(text, escape, QuoteState::kOutside);
  if (escape == Escape::kBackslash) {
    return {{outside, scan_quotes(text, escape, QuoteState::kInside), scan_quotes(text, escape, QuoteState::kEscaped)}};
  }
  return {{outside, outside == QuoteState::kOutside ? QuoteState::kInside : QuoteState::kOutside}};
}

// The index of the first byte of `text` that begins a row, or npos. `state` holds between `previous` and `text`.
std::size_t find_row_start(char previous, std::string_view text, QuoteState state, Escape escape) {
  for (std::size_t index = 0; index < text.size(); previous = text[index++]) {
    if (state == QuoteState::kOutside && (previous == '\n' || (previous == '\r' && text[index] != '\n'))) {
      return index;
    }
    state = advance_quote_state(state, text[index], escape);
  }
  return std::string_view::npos;
}

// The size of the rest of the row that continues after `previous`. peek_text(n) returns the next n bytes or fewer.
template <typename Peek>
std::size_t measure_row_rest(char previous, QuoteState state, Escape escape, const Peek& peek_text) {
  for (std::size_t byte_count = kFirstLookaheadBytes;; byte_count *= 4) {
    const std::string_view text = peek_text(byte_count);
    if (const std::size_t start = find_row_start(previous, text, state, escape); start != std::string_view::npos) {
      return start;
    }
    if (text.size() < byte_count || text.size() > kMaxRowBytes + 1) {
      return text.size();
    }
  }
}

// Of the lines that begin in `text` after its first byte. The loop has no branch, so that it is vectorised.
std::uint64_t count_later_line_starts(std::string_view text) {
  constexpr std::size_t kGroupBytes = 224;  // The count of a group fits into a byte.
  std::uint64_t count = 0;
  for (std::size_t begin = 1; begin < text.size(); begin += kGroupBytes) {
    std::uint8_t group_count = 0;
    for (std::size_t index = begin; index < std::min(begin + kGroupBytes, text.size()); ++index) {
      const char previous = text[index - 1];
      group_count += static_cast<std::uint8_t>((previous == '\n') | ((previous == '\r') & (text[index] != '\n')));
    }
    count += group_count;
  }
  return count;
}

std::span<std::byte> get_bytes(std::string& text, std::size_t offset) {
  return std::as_writable_bytes(std::span(text)).subspan(offset);
}

}  // namespace

QuoteTransition RangeReader::load_range(const File& file, ByteRange range, const Dialect& dialect, bool is_row_start) {
  range_ = range;
  is_row_start_ = is_row_start;
  escape_ = dialect.escape;
  buffer_.resize(1 + range.end - range.begin);
  const std::span<std::byte> bytes = get_bytes(buffer_, range.begin == 0 ? 1 : 0);
  if (file.read_at(range.end - bytes.size(), bytes) != bytes.size()) {
    throw InputError("the file was truncated while it was read");
  }
  if (dialect.comment_prefix.empty())
    return transition_ = get_quote_transition(std::string_view(buffer_).substr(1), escape_);
  const std::size_t byte_count = range.end - range.begin;
  append_row_rest(file, QuoteState::kOutside, Escape::kNone);
  transition_ = {};
  for (QuoteState& state : transition_.end_states) {
    state = scan_commented_text(std::string_view(buffer_).substr(1), byte_count,
                                is_row_start || is_line_end(buffer_.front()), dialect, state);
  }
  buffer_.resize(1 + byte_count);
  return transition_;
}

void RangeReader::append_row_rest(const File& file, QuoteState end_state, Escape escape) {
  const std::size_t range_end = buffer_.size();
  const auto peek_text = [&](std::size_t byte_count) {
    buffer_.resize(range_end + byte_count);
    return std::string_view(buffer_).substr(range_end, file.read_at(range_.end, get_bytes(buffer_, range_end)));
  };
  buffer_.resize(range_end + measure_row_rest(buffer_.back(), end_state, escape, peek_text));
}

std::uint64_t RangeReader::count_line_starts() const noexcept {
  return is_row_start_ ? 1 + count_later_line_starts(std::string_view(buffer_).substr(1))
                       : count_later_line_starts(buffer_);
}

std::string_view RangeReader::read_rows(const File& file, QuoteState start_state) {
  const std::size_t start =
      is_row_start_ ? 0 : find_row_start(buffer_.front(), std::string_view(buffer_).substr(1), start_state, escape_);
  skipped_line_count_ =
      count_later_line_starts(std::string_view(buffer_).substr(0, start == std::string_view::npos ? start : 1 + start));
  if (start == std::string_view::npos || range_.begin == range_.end) {
    return {};
  }
  append_row_rest(file, transition_.apply(start_state), escape_);
  return std::string_view(buffer_).substr(1 + start);
}

void read_stream_rows(InputStream& stream, std::size_t min_bytes, const Dialect& dialect, std::string& rows) {
  const auto read_into = [&](std::size_t offset, std::size_t byte_count) {
    rows.resize(offset + byte_count);
    rows.resize(offset + stream.read_next(get_bytes(rows, offset)));
  };
  const auto append_row_rest = [&](QuoteState state, Escape escape) {
    read_into(rows.size(), measure_row_rest(rows.back(), state, escape,
                                            [&](std::size_t byte_count) { return stream.peek_text(byte_count); }));
  };
  read_into(0, min_bytes);
  if (rows.empty()) return;
  if (dialect.comment_prefix.empty()) {
    append_row_rest(scan_quotes(rows, dialect.escape, QuoteState::kOutside), dialect.escape);
  } else {
    append_row_rest(QuoteState::kOutside, Escape::kNone);
    append_row_rest(scan_commented_text(rows, rows.size(), true, dialect, QuoteState::kOutside), dialect.escape);
  }
}

}  // namespace rankscan::replay::csv
