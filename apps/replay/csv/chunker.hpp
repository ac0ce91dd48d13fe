// Divides CSV text into chunks of whole rows. A row belongs to the byte range in which it begins, so any range of a
// plain file can be read by itself, given the quote state at its start. That state is a prefix scan of the ranges'
// transitions.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "replay/csv/tokenizer.hpp"
#include "replay/input/input_stream.hpp"
#include "system/file.hpp"

namespace rankscan::replay::csv {

// The state after a text, for each state before it.
struct QuoteTransition {
  std::array<QuoteState, kQuoteStateCount> end_states{QuoteState::kOutside, QuoteState::kInside, QuoteState::kEscaped,
                                                      QuoteState::kComment};

  [[nodiscard]] QuoteState apply(QuoteState state) const noexcept {
    return end_states[static_cast<std::size_t>(state)];
  }
  void append_transition(const QuoteTransition& later) noexcept {
    for (QuoteState& state : end_states) state = later.apply(state);
  }
};

struct ByteRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// Reads ranges of plain files into one buffer.
class RangeReader {
 public:
  // The first phase, which needs no other range. `is_row_start` says that its first byte begins a row, as the first
  // after the header does. Throws InputError if the file ends before the range does.
  [[nodiscard]] QuoteTransition load_range(const File& file, ByteRange range, const Dialect& dialect,
                                           bool is_row_start);
  // The second phase, for the loaded range: returns the rows that begin in it. A row of more than kMaxRowBytes may be
  // truncated.
  [[nodiscard]] std::string_view read_rows(const File& file, QuoteState start_state);
  // Between the two phases: the number of lines that begin in the range. A quoted line end counts too.
  [[nodiscard]] std::uint64_t count_line_starts() const noexcept;
  // After the second phase: the number of lines that begin in the range before its first row.
  [[nodiscard]] std::uint64_t get_skipped_line_count() const noexcept { return skipped_line_count_; }

 private:
  // Appends the rest of the last row to buffer_, which ends with the range.
  void append_row_rest(const File& file, QuoteState end_state, Escape escape);

  std::uint64_t skipped_line_count_ = 0;
  std::string buffer_;  // The byte before the range, the range, and the rest of its last row.
  ByteRange range_;
  bool is_row_start_ = false;
  Escape escape_ = Escape::kDouble;
  QuoteTransition transition_;
};

// Reads the next whole rows, of at least `min_bytes` bytes unless the data ends. `stream` is at the start of a row.
void read_stream_rows(InputStream& stream, std::size_t min_bytes, const Dialect& dialect, std::string& rows);

}  // namespace rankscan::replay::csv
