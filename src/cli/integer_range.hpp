// A validator for integer options. CLI::Range alone reports a malformed value, such as 1e6, as out of range.
#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <concepts>
#include <limits>
#include <string>

namespace rankscan::cli {

template <std::integral Integer>
CLI::Validator make_integer_range(Integer least, Integer greatest = std::numeric_limits<Integer>::max()) {
  const auto check = [=](const std::string& text) {
    // CLI11 wraps a negative value around to an unsigned one.
    const bool is_wrapped = std::unsigned_integral<Integer> && text.starts_with('-');
    if (!is_wrapped && CLI::Range(least, greatest)(text).empty()) return std::string();
    return fmt::format("expected an integer from {} to {}, got '{}'", least, greatest, text);
  };
  return {check, ""};
}

}  // namespace rankscan::cli
