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

// Copies a padded text in whole vectors. Returns false if it has a byte that normalize_part() may change or refuse.
[[gnu::always_inline]] inline bool copy_plain_part(std::string_view value, char* destination) noexcept {
  const auto copy_vector = [&](std::size_t offset) {
    const ByteVector bytes = load_vector(value.data() + offset);
    std::memcpy(destination + offset, &bytes, sizeof(bytes));
    return ByteVector((bytes <= '.') & (bytes != '-'));
  };
  ByteVector marks{};
  std::size_t offset = 0;
  for (; offset + sizeof(ByteVector) < value.size(); offset += sizeof(ByteVector)) marks |= copy_vector(offset);
  return is_zero_vector(marks | (copy_vector(offset) & load_vector(get_prefix_mask(value.size() - offset))));
}

}  // namespace

bool KeyReader::append_part(std::string_view value, std::size_t column) {
  if (buffer_.size() < size_ + value.size() + kPaddingBytes) buffer_.resize(2 * (size_ + value.size() + kPaddingBytes));
  char* const part = buffer_.data() + size_;
  std::size_t size = is_null_name(value, schema_.null_markers) ? 0 : value.copy(part, value.size());
  if (size != 0 && !copy_plain_part({part, size}, part)) {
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

std::optional<std::string_view> KeyReader::try_read_key(const FieldBlock& block, std::size_t row) try {
  block.copy_row(row, fields_);
  return read_key(fields_, Role::kKey);
} catch (const InputError&) {
  return std::nullopt;
}

template <typename Parts>
void KeyReader::copy_keys(const Parts parts, FieldBlock& block, KeyColumn& keys) {
  char* const bytes = keys.bytes.data();
  char* end = bytes;
  for (std::size_t row = 0, row_count = block.row_count; row < row_count; ++row) {
    char* const begin = end;
    bool is_plain = true;
#pragma GCC unroll 2
    for (const FieldColumn& part : parts) {
      const std::string_view value = part[row];
      is_plain &= copy_plain_part(value, end) && !is_null_name(value, {});
      end += value.size();
      *end++ = kKeySeparator;
    }
    --end;
    if (!is_plain) [[unlikely]] {  // The key can only become shorter.
      const std::optional<std::string_view> key = block.is_rejected[row] ? std::nullopt : try_read_key(block, row);
      block.is_rejected[row] = !key;
      end = std::ranges::copy(key.value_or(""), begin).out;
    }
    keys.offsets[row + 1] = static_cast<std::uint32_t>(end - bytes);
  }
}

void KeyReader::read_keys(FieldBlock& block, KeyColumn& keys) {
  std::vector<FieldColumn> parts;
  std::size_t capacity = kPaddingBytes;
  for (const Role role : {Role::kKey, Role::kKeyScope}) {
    for (const std::size_t column : binding_.get_columns(role)) {
      const FieldColumn& part = parts.emplace_back(block.columns[column]);
      capacity += part.bound_bytes(block.row_count) + block.row_count;
    }
  }
  if (keys.bytes.size() < capacity) keys.bytes.resize(capacity);
  if (parts.size() == 1) {
    copy_keys(std::array{parts[0]}, block, keys);
  } else if (parts.size() == 2) {
    copy_keys(std::array{parts[0], parts[1]}, block, keys);
  } else {
    copy_keys(std::span(parts), block, keys);
  }
}

}  // namespace rankscan::replay
