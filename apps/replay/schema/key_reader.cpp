#include "replay/schema/key_reader.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/short_text.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {
namespace {

// Whether `text` is an integer both if its point is a decimal separator and if it groups digits, as "1.000" is.
bool has_ambiguous_point(std::string_view text) {
  constexpr std::string_view kSuffix = ".000";
  const std::string_view digits = text.substr(0, text.size() - kSuffix.size());
  return text.ends_with(kSuffix) && !digits.empty() && digits.size() <= 3 && digits[0] != '0' &&
         std::ranges::all_of(digits, is_digit);
}

// Spreadsheets and data frames write the key 1102 as "'1102", "1102.0", "1102,0" or "1,102". Returns the new size.
std::size_t normalize_part(std::span<char> part, const BoundColumn& column, std::optional<char> decimal_separator) {
  std::string_view text(part.data(), part.size());
  if (is_rounded_number(text) || text == "#N/A" || text.find(kKeySeparator) != std::string_view::npos) {
    throw InputError(fmt::format("the key {} in column {} is rounded, an error or not printable; write it in full",
                                 quote_value(text), quote_value(column.name)));
  }
  text.remove_prefix(text.starts_with('\'') ? 1 : 0);
  if (decimal_separator != '.' && has_ambiguous_point(text)) {
    if (decimal_separator) {
      return part.size();  // As for "1.001".
    }
    throw InputError(
        fmt::format("the point of the key {} in column {} may begin decimals or group thousands; pass "
                    "--decimal-separator point or comma, or write only the digits",
                    quote_value(text), quote_value(column.name)));
  }
  if (const std::size_t point = text.find('.');
      point != std::string_view::npos && text.find_first_not_of('0', point + 1) == std::string_view::npos) {
    text = text.substr(0, point);
  }
  // One or two zeros after a comma are no group of digits.
  const bool has_decimal_comma = text.ends_with(",0") || text.ends_with(",00");
  text = has_decimal_comma ? text.substr(0, text.rfind(',')) : text;
  const char group_mark = has_decimal_comma ? '.' : ',';
  const bool has_groups = text.find(group_mark) != std::string_view::npos;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const bool may_be_mark = has_groups && index > 0 && (text.size() - index) % 4 == 0;
    if (may_be_mark ? text[index] != group_mark : !is_digit(text[index])) {
      return part.size();
    }
  }
  std::string digits(text);
  std::erase(digits, group_mark);
  return digits.empty() ? part.size() : digits.copy(part.data(), digits.size());
}

}  // namespace

// Most parts are copied a word at a time. Those with a byte that a number format or an error has are examined.
[[gnu::always_inline]] inline bool KeyReader::append_part(std::string_view value, std::size_t column) {
  if (buffer_.size() <= size_ + value.size() + kWordBytes) [[unlikely]] {
    buffer_.resize(2 * (size_ + value.size() + kWordBytes));
  }
  char* const part = buffer_.data() + size_;
  std::uint64_t marks = 0;
  const auto copy_word = [&](std::uint64_t word, std::size_t offset) {
    std::memcpy(part + offset, &word, kWordBytes);
    marks |= find_bytes_below(word, '-') | find_equal_bytes(word, '.');
  };
  std::size_t size = value.size();
  if (size < kWordBytes) {
    copy_word(load_short_text(value) | repeat_byte('0') << 8 * size, 0);
  } else {
    for (std::size_t offset = 0; offset + kWordBytes < size; offset += kWordBytes) {
      copy_word(load_word(value.data() + offset), offset);
    }
    copy_word(load_word(value.end() - kWordBytes), size - kWordBytes);
  }
  if (is_null_name(value, schema_.null_markers)) {
    size = 0;
  } else if (marks != 0) {
    size = normalize_part({part, size}, binding_.columns[column], schema_.decimal_separator);
  }
  part[size] = kKeySeparator;
  size_ += size + 1;
  return size != 0;
}

std::string_view KeyReader::read_key(std::span<const std::string_view> fields, Role role) {
  size_ = 0;
  bool has_value = false;
  for (const std::size_t column : binding_.get_columns(role)) {
    has_value = append_part(fields[column], column) || has_value;
  }
  if (!has_value) {
    return {};
  }
  for (const std::size_t column : binding_.get_columns(Role::kKeyScope)) {
    append_part(fields[column], column);
  }
  return {buffer_.data(), size_ - 1};
}

}  // namespace rankscan::replay
