#include "replay/schema/code_set.hpp"

#include <algorithm>

#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

bool is_single_letter(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xC0) != 0x80; }) <= 1;
}

// It is equal for two texts if equals_in_any_case holds.
std::string fold_code(std::string_view text) {
  std::string folded(text);
  if (!is_ascii(text) && is_valid_utf8(text)) folded = fold_letter_case(folded);
  std::ranges::transform(folded, folded.begin(), to_upper);
  return folded;
}

}  // namespace

bool is_same_code(std::string_view value, std::string_view code) {
  return value == code || (!is_single_letter(value) && equals_in_any_case(value, code));
}

CodeSet::CodeSet(std::span<const std::string> codes) {
  for (const std::string& code : codes) codes_.emplace(fold_code(code), code);
}

bool CodeSet::has_code(std::string_view value) const {
  const auto [begin, end] = codes_.equal_range(fold_code(value));
  return std::any_of(begin, end, [&](const auto& entry) { return is_same_code(value, entry.second); });
}

}  // namespace rankscan::replay
