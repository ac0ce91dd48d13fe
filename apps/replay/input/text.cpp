#include "replay/input/text.hpp"

#include <fmt/format.h>
#include <utf8proc.h>

#include <array>
#include <cstdlib>
#include <memory>
#include <new>

namespace rankscan::replay {
namespace {

// `text` is valid UTF-8. `map_code_point` applies first.
std::string map_unicode(const std::string& text, int options, utf8proc_custom_func map_code_point = nullptr) {
  utf8proc_uint8_t* bytes = nullptr;
  const utf8proc_ssize_t byte_count = utf8proc_map_custom(
      reinterpret_cast<const utf8proc_uint8_t*>(text.data()), std::ssize(text), &bytes,
      static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE | options), map_code_point, nullptr);
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> result(bytes, &std::free);
  if (byte_count < 0) {
    throw std::bad_alloc();
  }
  return {reinterpret_cast<const char*>(result.get()), static_cast<std::size_t>(byte_count)};
}

constexpr int kCompatibilityFolding = UTF8PROC_COMPAT | UTF8PROC_CASEFOLD | UTF8PROC_IGNORE;

bool is_visible_ascii(char character) { return character > ' ' && character <= '~'; }

// The apostrophe is among these, so that escaping is reversible.
bool needs_apostrophe(std::string_view text) { return text.find_first_of("=+-@'\t\r") == 0; }

// For the `text` after the byte `previous`. A spreadsheet that splits at semicolons
// ignores the quotes of a comma-delimited field, and so begins a cell after each semicolon and line break.
bool needs_inner_apostrophe(char previous, std::string_view text) {
  const bool follows_line_break = previous == '\n' || previous == '\r';
  return (previous == ';' || (follows_line_break && !text.starts_with('\r'))) &&
         (needs_apostrophe(text) || text.starts_with('"'));
}

}  // namespace

std::string_view trim_field(std::string_view text) noexcept {
  static constexpr std::array<std::string_view, 6> kPadding{" ", "\t", "\r", "\n", kNoBreakSpace, kByteOrderMark};
  while (!text.empty() && !(is_visible_ascii(text.front()) && is_visible_ascii(text.back()))) {
    const std::size_t previous_size = text.size();
    for (const std::string_view padding : kPadding) {
      text.remove_prefix(text.starts_with(padding) ? padding.size() : 0);
      text.remove_suffix(text.ends_with(padding) ? padding.size() : 0);
    }
    if (text.size() == previous_size) {
      break;
    }
  }
  return text;
}

std::string normalize_name(std::string_view text) {
  std::string name;
  for (const char character : text) {
    const char upper = to_upper(character);
    if (is_letter(upper) || is_digit(upper) || static_cast<unsigned char>(upper) > '\x7F') {
      name += upper;
    }
  }
  return name;
}

bool is_printable_utf8(std::string_view text) {
  if (std::ranges::all_of(text, is_visible_ascii)) {
    return true;
  }
  // fmt's debug format adds two quotes and escapes quotes, backslashes, unprintable characters and invalid UTF-8.
  const auto escape_count = std::ranges::count(text, '"') + std::ranges::count(text, '\\');
  return fmt::format("{:?}", text).size() == text.size() + 2 + escape_count;
}

std::string compose_unicode(const std::string& text) { return map_unicode(text, 0); }

std::string fold_unicode(const std::string& text) { return map_unicode(text, kCompatibilityFolding); }

std::string fold_letter_case(const std::string& text) { return map_unicode(text, UTF8PROC_CASEFOLD); }

std::string fold_similar_letters(const std::string& text) {
  return map_unicode(compose_unicode(text), kCompatibilityFolding,
                     [](utf8proc_int32_t code_point, void*) { return utf8proc_tolower(utf8proc_toupper(code_point)); });
}

bool equals_in_any_case(std::string_view left, std::string_view right) {
  if ((is_ascii(left) && is_ascii(right)) || !is_valid_utf8(left) || !is_valid_utf8(right)) {
    return equals_ignoring_case(left, right);
  }
  return fold_letter_case(std::string(left)) == fold_letter_case(std::string(right));
}

bool is_valid_utf8(std::string_view text) { return is_ascii(text) || escape_invalid_utf8(text).size() == text.size(); }

std::string escape_invalid_utf8(std::string_view text) {
  std::string escaped;
  while (!text.empty()) {
    utf8proc_int32_t code_point = 0;
    const utf8proc_ssize_t byte_count =
        utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(text.data()), std::ssize(text), &code_point);
    if (byte_count > 0) {
      escaped.append(text.substr(0, byte_count));
    } else {
      escaped.append(fmt::format("\\x{:02x}", static_cast<unsigned char>(text.front())));
    }
    text.remove_prefix(std::max<utf8proc_ssize_t>(byte_count, 1));
  }
  return escaped;
}

std::string quote_value(std::string_view text) {
  constexpr std::size_t kMaxQuotedBytes = 100;
  return fmt::format("{:?}{}", text.substr(0, kMaxQuotedBytes), text.size() > kMaxQuotedBytes ? "..." : "");
}

std::string format_csv_text(std::string_view text) {
  std::string field = needs_apostrophe(text) ? "'" : "";
  for (std::size_t index = 0; index < text.size(); ++index) {
    field.append(text[index] == '"' ? 2 : 1, text[index]);
    field.append(needs_inner_apostrophe(text[index], text.substr(index + 1)) ? "'" : "");
  }
  return text.find_first_of(",;\"\r\n") == std::string_view::npos ? field : fmt::format("\"{}\"", field);
}

std::string unescape_csv_text(std::string_view field) {
  field.remove_prefix(field.starts_with('\'') && needs_apostrophe(field.substr(1)) ? 1 : 0);
  std::string text;
  for (std::size_t index = 0; index < field.size(); ++index) {
    text += field[index];
    index += field.substr(index + 1).starts_with('\'') && needs_inner_apostrophe(field[index], field.substr(index + 2))
                 ? 1
                 : 0;
  }
  return text;
}

}  // namespace rankscan::replay
