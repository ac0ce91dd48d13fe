// Gives each column of a file its roles, from a schema and from the documented names.
#pragma once

#include <array>
#include <cstddef>
#include <limits>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "replay/schema/schema.hpp"

namespace rankscan::replay {

inline constexpr std::size_t kNoColumn = std::numeric_limits<std::size_t>::max();

struct BoundColumn {
  std::string name;               // Or its number from 1, if it has none.
  bool has_name = true;           // A column with neither a name nor a role must be empty.
  ColumnDeclaration declaration;  // Its roles include a documented one.
  std::vector<RowFilter> filters;
  std::vector<std::string> sample_values;  // The first few distinct ones that are not empty.
  bool has_typed_numbers = false;          // Their text says nothing about the decimal separator of other columns.

  [[nodiscard]] bool has_role(Role role) const noexcept { return declaration.roles.contains(role); }
  // Whether nothing says what the column means. An including filter does, because it leaves only the listed values.
  [[nodiscard]] bool is_unknown() const noexcept;
};

struct ColumnBinding {
  std::vector<BoundColumn> columns;
  std::array<std::vector<std::size_t>, kRoleCount> columns_by_role;  // Each in the order of the declarations.
  std::vector<std::size_t> kept_columns;  // As in Schema::get_kept_names(); kNoColumn for one that the file lacks.
  // The columns that are ignored because another has their documented role, with that role.
  std::vector<std::pair<std::size_t, Role>> superseded_columns;
  std::size_t netted_account_column = kNoColumn;  // An ignored one with a documented name, if books have no accounts.

  [[nodiscard]] const std::vector<std::size_t>& get_columns(Role role) const noexcept {
    return columns_by_role[static_cast<std::size_t>(role)];
  }
  // The first column with `role`, or kNoColumn.
  [[nodiscard]] std::size_t get_column(Role role) const noexcept {
    return get_columns(role).empty() ? kNoColumn : get_columns(role).front();
  }
  // Whether a value of the column can change a result or fail a check.
  [[nodiscard]] bool is_column_read(std::size_t index) const noexcept;
};

// The indices of the columns that `name` selects: those with exactly that name, or else with the same letters and
// digits, or else the one with that number from 1. If `prefers_number`, a number is never taken as a name.
[[nodiscard]] std::vector<std::size_t> find_columns(std::span<const std::string> names, std::string_view name,
                                                    bool prefers_number);
// Whether the numbers in `schema` are the indices of columns, and not their names, as the tags of FIX are.
[[nodiscard]] bool has_numbered_columns(std::span<const std::string> names, const Schema& schema);

// `names` are empty for columns without one. Throws InputError if a declared column is missing or ambiguous.
[[nodiscard]] ColumnBinding bind_columns(std::span<const std::string> names, const Schema& schema);

// Throws one InputError that lists all unknown columns with their sample values, and all missing roles.
void check_binding(const ColumnBinding& binding, const Schema& schema);

// For a notice: symbol = "Ticker", quantity = "Qty"; ignored: "Note".
[[nodiscard]] std::string describe_binding(const ColumnBinding& binding);

}  // namespace rankscan::replay
