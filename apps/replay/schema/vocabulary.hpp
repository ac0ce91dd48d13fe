// The documented column names, codes and null markers, which need no declaration.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "replay/schema/schema.hpp"

namespace rankscan::replay {

struct DocumentedName {
  Role role = Role::kIgnore;
  bool is_fallback = false;  // It has the role only if no other column has.
};

// Names and codes match regardless of letter case, spaces and punctuation.
[[nodiscard]] std::optional<DocumentedName> find_documented_name(std::string_view column_name);
[[nodiscard]] std::optional<SideMeaning> find_documented_side(std::string_view value);
// The letters of the FIX protocol count only in a column named ExecType.
[[nodiscard]] std::optional<RowAction> find_documented_action(std::string_view value, std::string_view column_name);

// The words of a schema file.
[[nodiscard]] std::string_view get_role_name(Role role);
[[nodiscard]] std::string_view get_action_name(RowAction action);
[[nodiscard]] std::string_view get_side_name(const SideMeaning& side);
[[nodiscard]] std::map<std::string_view, char> get_separator_names();
[[nodiscard]] std::map<std::string_view, Escape> get_escape_names();
[[nodiscard]] std::map<std::string_view, DateLayout> get_date_layout_names();

// Whether `value` stands for an absent value.
[[nodiscard]] bool is_null_value(std::string_view value, std::span<const std::string> declared_markers);
// The same for a symbol, an account or a key, which may be a word such as "NA" or "NONE".
[[nodiscard]] bool is_null_name(std::string_view value, std::span<const std::string> declared_markers);

}  // namespace rankscan::replay
