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

// Only a part with a byte that a number format or an error has is examined.
template <Padding kPadding>
[[gnu::always_inline]] inline std::size_t KeyReader::write_part(std::string_view value, std::size_t column,
                                                                char* destination) const {
  if (is_null_name(value, schema_.null_markers)) return 0;
  const char* source = value.data();
  if constexpr (kPadding == Padding::kAbsent) {
    value.copy(destination, value.size());
    source = destination;
  }
  ByteVector marks{};
  for (std::size_t offset = 0; offset < value.size(); offset += sizeof(ByteVector)) {
    const ByteVector bytes = load_vector(source + offset);
    std::memcpy(destination + offset, &bytes, sizeof(bytes));
    marks |= ByteVector((bytes <= '.') & (bytes != '-')) &
             load_vector(get_prefix_mask(std::min(value.size() - offset, sizeof(bytes))));
  }
  return is_zero_vector(marks)
             ? value.size()
             : normalize_part({destination, value.size()}, binding_.columns[column], schema_.decimal_separator);
}

template <Padding kPadding, typename FieldGetter>
[[gnu::always_inline]] inline std::size_t KeyReader::write_key(Role role, const FieldGetter& get_field,
                                                               char* destination) const {
  char* end = destination;
  const auto append_parts = [&](const std::vector<std::size_t>& columns) __attribute__((always_inline)) {
    for (const std::size_t column : columns) {
      end += write_part<kPadding>(get_field(column), column, end);
      *end++ = kKeySeparator;
    }
  };
  append_parts(binding_.get_columns(role));
  if (end == destination + binding_.get_columns(role).size()) return 0;
  append_parts(binding_.get_columns(Role::kKeyScope));
  return end - destination - 1;
}

std::string_view KeyReader::read_key(std::span<const std::string_view> fields, Role role) {
  std::size_t capacity = kPaddingBytes;
  for (const Role part_role : {role, Role::kKeyScope}) {
    for (const std::size_t column : binding_.get_columns(part_role)) capacity += fields[column].size() + 1;
  }
  if (buffer_.size() < capacity) buffer_.resize(capacity);
  return {buffer_.data(), write_key<Padding::kAbsent>(
                              role, [&](std::size_t column) { return fields[column]; }, buffer_.data())};
}

void KeyReader::read_keys(FieldBlock& block, KeyColumn& keys) const {
  std::size_t capacity = kPaddingBytes;
  for (const Role role : {Role::kKey, Role::kKeyScope}) {
    for (const std::size_t column : binding_.get_columns(role)) {
      for (const std::string_view field : block.get_fields(column)) capacity += field.size() + 1;
    }
  }
  if (keys.bytes.size() < capacity) keys.bytes.resize(capacity);
  char* const bytes = keys.bytes.data();
  const BlockValues<std::string_view>* const columns = block.columns.data();
  std::size_t row = 0;
  try {
    for (std::size_t size = 0, row_count = block.row_count; row < row_count; ++row) {
      if (!block.is_rejected[row]) {
        size += write_key<Padding::kPresent>(
            Role::kKey, [&](std::size_t column) { return columns[column][row]; }, bytes + size);
      }
      keys.offsets[row + 1] = static_cast<std::uint32_t>(size);
    }
  } catch (const InputError&) {
    std::ranges::fill(std::span(block.is_rejected).subspan(row), true);
  }
}

}  // namespace rankscan::replay
