// One row of a CSV file.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {

struct CsvRow {
  std::span<const std::string_view> fields;  // At least one is not empty.
  std::uint64_t line = 0;                    // Where the row starts, from 1.
  bool follows_empty_row = false;
};

// Empty if the row lacks the field, or has a dash in it.
[[nodiscard]] inline std::string_view get_field(const CsvRow& row, std::size_t field) noexcept {
  return field < row.fields.size() && !is_empty_field(row.fields[field]) ? row.fields[field] : std::string_view();
}

[[nodiscard]] inline bool has_nonzero_value(const CsvRow& row, std::span<const std::size_t> fields) noexcept {
  return std::ranges::any_of(fields, [&](std::size_t field) { return has_nonzero_digit(get_field(row, field)); });
}

// The argument of --where or --where-not, for a message.
[[nodiscard]] inline std::string quote_filter(std::string_view column, std::string_view value) {
  return quote_value(fmt::format("{}={}", column, value));
}

template <typename... Arguments>
[[noreturn]] void throw_row_error(const CsvRow& row, fmt::format_string<Arguments...> format,
                                  Arguments&&... arguments) {
  throw InputError(fmt::format("line {}: {}", row.line, fmt::format(format, std::forward<Arguments>(arguments)...)));
}

}  // namespace rankscan::replay
