// What the rows of a file so far have shown. A chunk is parsed from an empty state, which is then appended to that of
// the chunks before it. If the two conflict, the chunk is parsed again from the true state, which gives the error.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>

namespace rankscan::replay {

// What is known after the last row of a file.
struct FileSummary {
  std::uint64_t row_count = 0;                // In the batches.
  std::uint64_t skipped_row_count = 0;        // By filters and by the action kSkip.
  std::uint64_t hidden_row_count = 0;         // The hidden amendments, which both counts include.
  std::uint64_t footer_line = 0;              // Where skipped text at the end begins, or 0.
  bool has_trailer = false;                   // The declared trailer shows that the file is complete.
  std::optional<std::string> netted_account;  // The ignored account of all events that depend on a position.
  // If the last row has no line end, and a longer value in its last field could change the result: that column's name.
  // The file may have been truncated within the value, or just before it.
  std::string unterminated_column;

  static auto get_fields(auto& self) {
    return std::tie(self.row_count, self.skipped_row_count, self.hidden_row_count, self.footer_line, self.has_trailer,
                    self.netted_account, self.unterminated_column);
  }
};

// Records that an event which depends on a position has the ignored account `account`. Throws InputError if an earlier
// one has another, because each would apply to the netted position.
void record_netted_account(std::string_view account, std::optional<std::string>& netted_account);

}  // namespace rankscan::replay

namespace rankscan::replay::csv {

// Conventions that hold for a whole file. Each excludes its neighbour in a pair.
enum class Convention : std::uint8_t {
  kDecimalPoint,
  kDecimalComma,
  kAssumedSeparator,  // An ambiguous number was read with the separator that the file's first rows suggest.
  kOtherSeparator,
  kPositiveSales,
  kNegativeSales,
  kTrailingDelimiter,
  kNoTrailingDelimiter,
  kCommentMark,
  kNoCommentMark,
};

struct ParseState {
  std::uint64_t line = 1;  // Of the current row, or between chunks of the next one.
  // The first line with each convention, or 0.
  std::array<std::uint64_t, static_cast<std::size_t>(Convention::kNoCommentMark) + 1> convention_lines{};
  std::string ambiguity_message;  // For the first line with kAssumedSeparator.
  bool has_negative_quantity = false;
  bool follows_empty_row = false;
  std::uint64_t trailer_line = 0;
  std::optional<std::uint64_t> trailer_row_count;
  FileSummary summary;
  std::uint64_t first_line = line;  // The value of `line` when the state was empty.

  static auto get_fields(auto& self) {
    return std::tie(self.line, self.convention_lines, self.ambiguity_message, self.has_negative_quantity,
                    self.follows_empty_row, self.trailer_line, self.trailer_row_count, self.summary, self.first_line);
  }

  [[nodiscard]] std::uint64_t get_line(Convention convention) const noexcept {
    return convention_lines[static_cast<std::size_t>(convention)];
  }
  // Throws InputError, without the line, if an earlier row has the opposite convention.
  void record_convention(Convention convention) {
    if (get_line(convention) == 0) [[unlikely]] {
      record_first_use(convention);
    }
  }
  // `next` has begun as an empty state. Returns false, without a change, if its rows must be parsed from this state.
  [[nodiscard]] bool try_append(const ParseState& next);

 private:
  void record_first_use(Convention convention);
};

// Prefixes `message` with the line.
[[noreturn]] void throw_line_error(std::uint64_t line, std::string_view message);

}  // namespace rankscan::replay::csv
