#include "replay/schema/key_reader.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {
namespace {

// Spreadsheets and data frames write the key 1102 as "'1102", "1102.0" or "1,102". Returns the new size.
std::size_t remove_number_format(std::span<char> part) {
  std::string_view text(part.data(), part.size());
  text.remove_prefix(text.starts_with('\'') ? 1 : 0);
  if (const std::size_t point = text.find('.');
      point != std::string_view::npos && text.find_first_not_of('0', point + 1) == std::string_view::npos) {
    text = text.substr(0, point);
  }
  for (std::size_t index = 0; index < text.size(); ++index) {
    const bool may_be_comma = index > 0 && (text.size() - index) % 4 == 0 && text.find(',') != std::string_view::npos;
    if (may_be_comma ? text[index] != ',' : !is_digit(text[index])) {
      return part.size();
    }
  }
  std::string digits(text);
  std::erase(digits, ',');
  return digits.empty() ? part.size() : digits.copy(part.data(), digits.size());
}

}  // namespace

bool KeyReader::append_part(std::string_view value, std::size_t column) {
  const bool is_null = is_null_name(value, schema_.null_markers);
  value = is_null ? "" : value;
  if (buffer_.size() <= size_ + value.size()) {
    buffer_.resize(2 * (size_ + value.size() + 1));
  }
  char* const part = buffer_.data() + size_;
  std::size_t size = value.size();
  bool has_mark = false;
  for (std::size_t index = 0; index < size; ++index) {
    part[index] = value[index];
    has_mark |= static_cast<unsigned char>(value[index]) <= '.' && value[index] != '-';
  }
  if (has_mark) {
    if (is_rounded_number(value) || value == "#N/A" || value.find(kKeySeparator) != std::string_view::npos) {
      throw InputError(fmt::format("the key {} in column {} is rounded, an error or not printable; write it in full",
                                   quote_value(value), quote_value(binding_.columns[column].name)));
    }
    size = remove_number_format({part, size});
  }
  part[size] = kKeySeparator;
  size_ += size + 1;
  return !is_null;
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
