// The transform of every integer option. CLI11 alone reads 010 as octal, wraps a negative value around to an unsigned
// one, saturates a value above 64 bits, and reports a malformed value, such as 1e6, as out of range.
#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <charconv>
#include <concepts>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

namespace rankscan::cli {

// The base is 10, or 16 after 0x.
template <std::integral Integer>
std::optional<Integer> parse_integer(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t+"), text.size()));
  const bool is_hexadecimal = text.starts_with("0x") || text.starts_with("0X");
  if (is_hexadecimal) text.remove_prefix(2);
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, is_hexadecimal ? 16 : 10);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

// For Option::transform: it rewrites the value in a form that CLI11 converts correctly.
template <std::integral Integer>
CLI::Validator make_integer_range(Integer least, Integer greatest = std::numeric_limits<Integer>::max()) {
  const auto normalize = [=](std::string& text) {
    const std::optional<Integer> value = parse_integer<Integer>(text);
    if (!value || *value < least || *value > greatest) {
      return fmt::format("expected an integer from {} to {}, got '{}'", least, greatest, text);
    }
    text = std::to_string(*value);
    return std::string();
  };
  return {normalize, ""};
}

}  // namespace rankscan::cli
