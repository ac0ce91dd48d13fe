// For the fuzzers of text parsers: lets random bytes reach deep states without a seed corpus.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace rankscan::fuzz {

// Each byte below `literal_count` stands for itself, and each other one for a token.
inline std::string expand_tokens(std::span<const std::uint8_t> bytes, std::span<const std::string_view> tokens,
                                 unsigned literal_count) {
  std::string text;
  for (const std::uint8_t byte : bytes) {
    text += byte < literal_count ? std::string(1, static_cast<char>(byte)) : std::string(tokens[byte % tokens.size()]);
  }
  return text;
}

}  // namespace rankscan::fuzz
