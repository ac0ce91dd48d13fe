#include "replay/csv/field_index.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace rankscan::replay::csv {
namespace {

// The bytes that follow those of `mask`. `carry` says whether the previous block's last byte is in the mask.
std::uint64_t find_next_bytes(std::uint64_t mask, std::uint64_t& carry) noexcept {
  return mask << 1U | std::exchange(carry, mask >> (kBlockBytes - 1));
}

// Writes whole groups, so that the usual block takes no branch that depends on its count.
std::uint32_t* write_offsets(std::uint64_t separators, std::uint32_t base, std::uint32_t* offsets) noexcept {
  constexpr int kGroupSize = 10;
  std::uint32_t* const end = offsets + std::popcount(separators);
  do {
#pragma GCC unroll 10
    for (int index = 0; index < kGroupSize; ++index, separators &= separators - 1) {
      *offsets++ = base + std::countr_zero(separators | std::uint64_t{1} << (kBlockBytes - 1));
    }
  } while (separators != 0);
  return end;
}

}  // namespace

[[gnu::flatten]] void FieldIndex::find_separators(std::string_view text, const Dialect& dialect,
                                                  std::size_t max_separator_count) noexcept {
  std::uint32_t* const first_offset = offsets_.data() + 1;
  std::uint32_t* next_offset = first_offset;
  QuoteState quote_state = QuoteState::kOutside;
  std::uint64_t separator_carry = 1;
  std::uint64_t opening_carry = 0;
  std::uint64_t closing_carry = 0;
  std::uint64_t return_carry = 0;
  std::uint64_t invisible_carry = 0;
  std::uint64_t all_quotes = 0;
  std::uint64_t padding = 0;
  std::uint64_t irregular = 0;
  std::size_t line_end_count = 0;
  const Dialect syntax = dialect;
  for (std::size_t offset = 0; offset + kBlockBytes + kPaddingBytes <= text.size() && irregular == 0 &&
                               next_offset < first_offset + max_separator_count;
       offset += kBlockBytes) {
    const Block block({text.data() + offset, kBlockBytes});
    const std::uint64_t line_feeds = block.find_bytes('\n');
    const std::uint64_t returns = block.find_bytes('\r');
    const std::uint64_t quotes = block.find_bytes('"');
    const std::uint64_t quoted = block.find_quoted_bytes(quotes, Escape::kDouble, quote_state);
    std::uint64_t separators = (line_feeds | block.find_bytes(syntax.delimiter)) & ~quoted;
    std::uint64_t value_ends = separators | returns;
    std::uint64_t value_starts = find_next_bytes(separators, separator_carry);
    const std::uint64_t invisible = block.find_invisible_bytes() & ~value_ends;
    irregular = find_next_bytes(returns, return_carry) & ~line_feeds;
    if ((quotes | quoted | closing_carry) != 0) {
      const std::uint64_t opening = quotes & quoted;
      const std::uint64_t closing = quotes & ~quoted;
      irregular |= (opening & ~value_starts) | (find_next_bytes(closing, closing_carry) & ~value_ends) |
                   ((line_feeds | returns) & quoted) | (syntax.escape == Escape::kNone ? quotes : 0) |
                   (syntax.escape == Escape::kBackslash ? block.find_bytes('\\') & quoted : 0);
      value_starts |= find_next_bytes(opening, opening_carry);
      value_ends |= closing;
      all_quotes |= quotes;
    }
    padding |= (invisible & value_starts) | (find_next_bytes(invisible, invisible_carry) & value_ends);
    separators &= (irregular - 1) & ~irregular;  // Those before the first irregular byte.
    line_end_count += std::popcount(separators & line_feeds);
    next_offset = write_offsets(separators, static_cast<std::uint32_t>(offset + 1), next_offset);
  }
  separator_count_ = next_offset - first_offset;
  line_end_count_ = line_end_count;
  has_quotes_ = all_quotes != 0;
  has_padding_ = padding != 0;
}

// If every field_count_-th separator is a line end, and there is no other, each row has that many fields.
std::size_t FieldIndex::count_regular_rows() const noexcept {
  const auto follows_line_end = [&](std::size_t index) { return text_[offsets_[index] - 1] == '\n'; };
  const std::size_t max_row_count = separator_count_ / field_count_;
  std::size_t row_count = 0;
  while (row_count < max_row_count && follows_line_end((row_count + 1) * field_count_)) ++row_count;
  if (row_count == line_end_count_) return row_count;
  for (std::size_t row = 0; row < row_count; ++row) {
    for (std::size_t field = 1; field < field_count_; ++field) {
      if (follows_line_end(row * field_count_ + field)) return row;
    }
  }
  return row_count;
}

std::size_t FieldIndex::index_rows(std::string_view text, const Dialect& dialect, std::size_t field_count,
                                   std::size_t max_row_count) {
  text_ = text.data();
  field_count_ = field_count;
  offsets_.resize(std::max(offsets_.size(), max_row_count * field_count + 2 * kBlockBytes));
  find_separators(text.substr(0, kMaxRowBytes), dialect, max_row_count * field_count);
  return std::min(count_regular_rows(), max_row_count);
}

void FieldIndex::copy_fields(std::size_t column, std::span<std::string_view> fields) const noexcept {
  const char* const text = text_;
  const std::size_t stride = field_count_;
  const std::uint32_t* offsets = offsets_.data() + column;
  for (std::string_view& field : fields) {
    field = {text + offsets[0], offsets[1] - offsets[0] - 1};
    offsets += stride;
  }
  if (column + 1 == field_count_) {
    // A separator precedes an empty field.
    for (std::string_view& field : fields) field.remove_suffix(*(field.data() + field.size() - 1) == '\r' ? 1 : 0);
  }
  if (has_quotes_) {
    for (std::string_view& field : fields) {
      const std::size_t quote_bytes = *field.data() == '"' ? 1 : 0;
      field = {field.data() + quote_bytes, field.size() - 2 * quote_bytes};
    }
  }
  if (has_padding_) std::ranges::transform(fields, fields.begin(), trim_padding);
}

}  // namespace rankscan::replay::csv
