#include "replay/input/csv/column_names.hpp"

#include <algorithm>

#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

template <typename Predicate>
bool has_word(std::string_view list, const Predicate& predicate) {
  while (!list.empty()) {
    const std::string_view word = list.substr(0, list.find(' '));
    if (predicate(word)) {
      return true;
    }
    list.remove_prefix(std::min(word.size() + 1, list.size()));
  }
  return false;
}

}  // namespace

bool NamePattern::matches_name(std::string_view column_name) const {
  const std::string name = normalize_name(column_name);
  const auto is_part = [&](std::string_view word) { return name.find(word) != std::string::npos; };
  return has_word(names, [&](std::string_view word) { return word == name; }) ||
         (has_word(parts, is_part) && !has_word(excluded_parts, is_part));
}

}  // namespace rankscan::replay
