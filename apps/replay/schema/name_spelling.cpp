#include "replay/schema/name_spelling.hpp"

#include <algorithm>

#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

// "55.50" becomes "55.5", and "55.00" becomes "55".
std::string remove_fraction_zeros(std::string text) {
  for (std::size_t point = text.find_first_of(".,", 1); point != std::string::npos;
       point = text.find_first_of(".,", point + 1)) {
    const std::size_t end = std::min(text.find_first_not_of("0123456789", point + 1), text.size());
    if (is_digit(text[point - 1]) && end > point + 1) {
      const std::size_t last = text.find_last_not_of('0', end - 1);
      const std::size_t begin = last == point ? point : last + 1;
      text.erase(begin, end - begin);
    }
  }
  return text;
}

// "1,001" and the formula ="1001", with which an export keeps a number as text, both become "1001".
std::string remove_number_format(std::string_view text) {
  text = remove_text_formula(text);
  std::string result(text);
  if (text.size() > 4 && text[text.size() - 4] == ',' &&
      text.find_first_not_of("0123456789,") == std::string_view::npos) {
    std::erase(result, ',');
  }
  return result;
}

// "A 2031-04-18T00:00:00.000 55" becomes "A 2031-04-18 55".
std::string remove_midnights(std::string text) {
  for (std::size_t index = 1; index < text.size(); ++index) {
    if (is_digit(text[index - 1])) text.erase(index, count_midnight_bytes(std::string_view(text).substr(index)));
  }
  return text;
}

}  // namespace

std::string_view remove_text_formula(std::string_view text) noexcept {
  const bool is_formula = text.size() > 3 && text.starts_with("=\"") && text.ends_with('"');
  return is_formula ? text.substr(2, text.size() - 3) : text;
}

std::size_t count_midnight_bytes(std::string_view text) noexcept {
  if (!text.starts_with("T00:00") && !text.starts_with(" 00:00")) return 0;
  const std::size_t end = std::min(text.find_first_not_of("0:.+Z", 1), text.size());
  return end == text.size() || text[end] == ' ' ? end : 0;
}

std::string remove_inner_apostrophes(std::string text) {
  for (std::size_t index = text.find(";'"); index != std::string::npos; index = text.find(";'", index)) {
    text.erase(index + 1, 1);
  }
  return text;
}

std::string fold_spelling(std::string_view name, SymbolCase symbol_case) {
  const std::string text = symbol_case == SymbolCase::kUpper && !is_ascii(name)
                               ? fold_similar_letters(std::string(name))
                               : std::string(name);
  std::string spelling =
      remove_inner_apostrophes(remove_fraction_zeros(fold_unicode(remove_midnights(remove_number_format(text)))));
  spelling.erase(spelling.find_last_not_of('.') + 1);
  return spelling.erase(0, spelling.find_first_not_of("0'#"));
}

}  // namespace rankscan::replay
