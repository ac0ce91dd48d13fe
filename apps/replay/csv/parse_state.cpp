#include "replay/csv/parse_state.hpp"

#include <fmt/format.h>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {

void record_netted_account(std::string_view account, std::optional<std::string>& netted_account) {
  if (netted_account && *netted_account != account) {
    throw InputError(fmt::format(
        "the ignored accounts {} and {} both have splits, dividends, financing or close-outs, but each applies to the "
        "netted position; do not ignore the column, or list each such event once and without an account",
        quote_value(*netted_account), quote_value(account)));
  }
  netted_account = account;
}

}  // namespace rankscan::replay

namespace rankscan::replay::csv {
namespace {

// For each pair of conventions. The argument is the earlier line.
constexpr auto kConflictMessages = std::to_array<std::string_view>({
    "a number here and one in line {} have different decimal separators; use either points or commas throughout",
    "this row and line {} leave the decimal separator open; pass --decimal-separator point or --decimal-separator "
    "comma",
    "the quantities of this sale and of the one in line {} have different signs, so one may reverse a sale; give all "
    "sales one sign, and write a reversal as a buy",
    "only one of this row and line {} has a further delimiter at its end; quote values that contain the delimiter",
    "only one of this row and line {} begins with # or //, so it may be commented out; remove it, or declare "
    "\"comment_prefix\" in a --schema",
});

}  // namespace

void ParseState::record_first_use(Convention convention) {
  const auto index = static_cast<std::size_t>(convention);
  if (const std::uint64_t opposite_line = convention_lines[index ^ 1]; opposite_line != 0) {
    throw InputError(fmt::format(fmt::runtime(kConflictMessages[index / 2]), opposite_line));
  }
  convention_lines[index] = line;
}

bool ParseState::try_append(const ParseState& next) {
  if (next.line == next.first_line) {
    return true;  // It has no row.
  }
  // After an empty row, the first row of `next` may begin a footer.
  if (summary.footer_line != 0 || trailer_line != 0 || follows_empty_row) {
    return false;
  }
  if (summary.netted_account && next.summary.netted_account && summary.netted_account != next.summary.netted_account) {
    return false;
  }
  for (std::size_t index = 0; index < convention_lines.size(); ++index) {
    if (next.convention_lines[index] != 0 && convention_lines[index ^ 1] != 0) {
      return false;
    }
  }
  const auto shift_line = [&](std::uint64_t next_line) {
    return next_line == 0 ? 0 : line + next_line - next.first_line;
  };
  for (std::size_t index = 0; index < convention_lines.size(); ++index) {
    if (convention_lines[index] == 0) {
      convention_lines[index] = shift_line(next.convention_lines[index]);
    }
  }
  summary.footer_line = shift_line(next.summary.footer_line);
  summary.has_trailer = next.summary.has_trailer;
  trailer_line = shift_line(next.trailer_line);
  trailer_row_count = next.trailer_row_count;
  line = shift_line(next.line);
  ambiguity_message = ambiguity_message.empty() ? next.ambiguity_message : ambiguity_message;
  has_negative_quantity = has_negative_quantity || next.has_negative_quantity;
  follows_empty_row = next.follows_empty_row;
  summary.row_count += next.summary.row_count;
  summary.skipped_row_count += next.summary.skipped_row_count;
  summary.hidden_row_count += next.summary.hidden_row_count;
  summary.netted_account = summary.netted_account ? summary.netted_account : next.summary.netted_account;
  summary.unterminated_column = next.summary.unterminated_column;
  return true;
}

void throw_line_error(std::uint64_t line, std::string_view message) {
  throw InputError(fmt::format("line {}: {}", line, message));
}

}  // namespace rankscan::replay::csv
