// The documented column names, codes and null markers, which need no declaration.
#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/schema/schema.hpp"

namespace rankscan::replay {

struct DocumentedName {
  Role role = Role::kIgnore;
  bool is_fallback = false;  // It has the role only if no other column has.
  bool is_general = false;   // A key, date or time that is ignored beside one with a specific name.
};

// `list` has words between single spaces.
[[nodiscard]] bool contains_word(std::string_view list, std::string_view word);

// Names and codes match regardless of letter case, spaces and punctuation.
[[nodiscard]] std::optional<DocumentedName> find_documented_name(std::string_view column_name);
[[nodiscard]] std::optional<SideMeaning> find_documented_side(std::string_view value);
// The letters of the FIX protocol count only in a column named ExecType.
[[nodiscard]] std::optional<RowAction> find_documented_action(std::string_view value, std::string_view column_name);
// `prefix` with the remaining letters of each longer documented side, action or null marker that begins with it.
[[nodiscard]] std::vector<std::string> complete_documented_codes(std::string_view prefix);

// The words of a schema file.
[[nodiscard]] std::string_view get_role_name(Role role);
// Whether the column is ignored, and has a documented name of an account.
[[nodiscard]] bool is_ignored_account(const ColumnDeclaration& column);
[[nodiscard]] std::string_view get_action_name(RowAction action);
[[nodiscard]] std::string_view get_side_name(const SideMeaning& side);
[[nodiscard]] std::map<std::string_view, char> get_separator_names();
[[nodiscard]] std::map<std::string_view, Escape> get_escape_names();
[[nodiscard]] std::map<std::string_view, DateLayout> get_date_layout_names();

inline constexpr std::size_t kMaxNullMarkerBytes = 6;  // Of a documented one.

// Whether `value` is a documented null marker. A name is never null for being a word such as "NA" or "NONE".
[[nodiscard]] bool is_documented_null(std::string_view value, bool is_name);

// Whether `value` stands for an absent value.
[[nodiscard]] inline bool is_null_value(std::string_view value, std::span<const std::string> declared_markers,
                                        bool is_name = false) {
  // The first byte of a documented marker is one of these, or is not ASCII.
  const auto may_begin_marker = [](char first) {
    return (first | 0x20) == 'n' || first == '-' || first == '\\' || first == '(' || first == '<' ||
           (first & 0x80) != 0;
  };
  return value.empty() ||
         (value.size() <= kMaxNullMarkerBytes && may_begin_marker(value.front()) &&
          is_documented_null(value, is_name)) ||
         (!declared_markers.empty() && std::ranges::count(declared_markers, value) > 0);
}

// The same for a symbol, an account or a key.
[[nodiscard]] inline bool is_null_name(std::string_view value, std::span<const std::string> declared_markers) {
  return is_null_value(value, declared_markers, true);
}

// Replaces the full-width brackets and signs and the no-break spaces of a column's name by those of ASCII.
[[nodiscard]] std::string replace_wide_marks(std::string_view name);

}  // namespace rankscan::replay
