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

bool WordList::contains_word(std::string_view word) const {
  return has_word(words, [&](std::string_view entry) {
    return entry.ends_with('*') ? word.starts_with(entry.substr(0, entry.size() - 1)) : word == entry;
  });
}

bool WordList::contains_any(std::span<const std::string> candidates) const {
  return std::ranges::any_of(candidates, [&](const std::string& word) { return contains_word(word); });
}

std::vector<std::string> split_words(std::string_view text) {
  std::vector<std::string> words;
  char previous = ' ';
  const auto is_in_word = [](char character) {
    return is_letter(character) || is_digit(character) || static_cast<unsigned char>(character) > '\x7F';
  };
  for (const char character : text) {
    if (is_in_word(character)) {
      if (!is_in_word(previous) || (to_upper(previous) != previous && character >= 'A' && character <= 'Z')) {
        words.emplace_back();
      }
      words.back() += to_upper(character);
    }
    previous = character;
  }
  return words;
}

}  // namespace rankscan::replay
