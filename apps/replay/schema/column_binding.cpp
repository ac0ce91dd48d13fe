#include "replay/schema/column_binding.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {
namespace {

constexpr RoleSet kRepeatableRoles{Role::kSymbol, Role::kAccount,   Role::kSide,     Role::kFee,
                                   Role::kCharge, Role::kCurrency,  Role::kAction,   Role::kKey,
                                   Role::kKeep,   Role::kReference, Role::kKeyScope, Role::kIgnore};

// Returns 0 if `name` is no number.
std::size_t parse_column_number(std::string_view name) {
  std::size_t number = 0;
  return std::from_chars(name.begin(), name.end(), number).ptr == name.end() ? number : 0;
}

std::string join_quoted(std::span<const std::string> texts) {
  std::vector<std::string> quoted(texts.size());
  std::ranges::transform(texts, quoted.begin(), quote_value);
  return fmt::format("{}", fmt::join(quoted, ", "));
}

std::vector<std::string> list_names(const ColumnBinding& binding, std::span<const std::size_t> indices) {
  std::vector<std::string> names;
  for (const std::size_t index : indices) {
    names.push_back(binding.columns[index].name);
  }
  return names;
}

void add_role(ColumnBinding& binding, std::size_t index, Role role) {
  if (!binding.columns[index].has_role(role)) {
    binding.columns[index].declaration.roles.insert(role);
    binding.columns_by_role[static_cast<std::size_t>(role)].push_back(index);
  }
}

std::vector<std::size_t> select_columns(std::span<const std::string> names, std::string_view name, bool is_numbered,
                                        bool is_optional, bool allows_several) {
  std::vector<std::size_t> indices = find_columns(names, name, is_numbered);
  if (indices.empty() && !is_optional) {
    throw InputError(fmt::format("there is no column {}; the columns are {}", quote_value(name), join_quoted(names)));
  }
  if (indices.size() > 1 && !allows_several) {
    throw InputError(fmt::format("columns {} and {} are both named {}; select each by its number", indices[0] + 1,
                                 indices[1] + 1, quote_value(name)));
  }
  return indices;
}

void apply_declaration(ColumnBinding& binding, std::size_t index, const ColumnDeclaration& declaration) {
  ColumnDeclaration& bound = binding.columns[index].declaration;
  const RoleSet earlier_roles = bound.roles;
  if (earlier_roles.empty() || earlier_roles == RoleSet{Role::kKeep}) {
    bound = declaration;
    bound.roles = earlier_roles;
  } else if (declaration.roles != RoleSet{Role::kKeep}) {
    throw InputError(fmt::format("column {} is declared twice, as {} and as {}", index + 1, quote_value(bound.name),
                                 quote_value(declaration.name)));
  }
  for (std::size_t role = 0; role < kRoleCount; ++role) {
    if (declaration.roles.contains(static_cast<Role>(role))) {
      add_role(binding, index, static_cast<Role>(role));
    }
  }
}

// A further key, date or time changes no event, so it needs no option. Removes such columns from `candidates`.
void supersede_candidates(ColumnBinding& binding, Role role, std::vector<std::size_t>& candidates,
                          std::vector<std::size_t> superseded) {
  // That column refers to the trade identifier, which therefore must not yield to the identifier of an execution.
  const bool has_trade_reference =
      role == Role::kKey && std::ranges::any_of(binding.columns, [](const BoundColumn& column) {
        return normalize_name(column.name) == "ORIGINALTRADEID";
      });
  const auto first_general = std::stable_partition(candidates.begin(), candidates.end(), [&](std::size_t index) {
    const std::optional<DocumentedName> name = find_documented_name(binding.columns[index].name);
    return name && !name->is_general;
  });
  if (first_general - candidates.begin() == 1 && !has_trade_reference) {
    superseded.insert(superseded.end(), first_general, candidates.end());
    candidates.resize(1);
  }
  for (const std::size_t index : superseded) {
    if (candidates.size() == 1 && binding.columns[index].declaration.roles.empty()) {
      add_role(binding, index, Role::kIgnore);
      binding.superseded_columns.emplace_back(index, role);
    }
  }
}

// A documented name gives a role that the schema leaves open, if it is the only candidate. Codes of several action
// columns combine, and so do key scopes. A kept column keeps its documented role.
void add_documented_role(ColumnBinding& binding, Role role, const Schema& schema) {
  if (!binding.get_columns(role).empty() || (role == Role::kSide && schema.has_signed_quantities) ||
      (role == Role::kKeyScope && schema.has_global_keys())) {
    return;
  }
  std::array<std::vector<std::size_t>, 2> candidates;  // With a usual name, and with a fallback name.
  for (std::size_t index = 0; index < binding.columns.size(); ++index) {
    const RoleSet roles = binding.columns[index].declaration.roles;
    const std::optional<DocumentedName> name = find_documented_name(binding.columns[index].name);
    if (name && name->role == role && (roles.empty() || (roles == RoleSet{Role::kKeep} && !name->is_fallback))) {
      candidates[name->is_fallback ? 1 : 0].push_back(index);
    }
  }
  if (role == Role::kKey || role == Role::kDate || role == Role::kTime) {
    supersede_candidates(binding, role, candidates[0], candidates[1]);
  }
  const bool allows_fallback = candidates[0].empty() && (role != Role::kSymbol || schema.symbol.empty());
  const std::vector<std::size_t>& best = candidates[allows_fallback ? 1 : 0];
  if (best.size() == 1 || role == Role::kAction || role == Role::kKeyScope) {
    for (const std::size_t index : best) {
      add_role(binding, index, role);
    }
  }
}

void check_role_counts(const ColumnBinding& binding) {
  for (std::size_t index = 0; index < kRoleCount; ++index) {
    const auto role = static_cast<Role>(index);
    if (binding.get_columns(role).size() > 1 && !kRepeatableRoles.contains(role)) {
      throw InputError(fmt::format("the columns {} all have the role {}",
                                   join_quoted(list_names(binding, binding.get_columns(role))), get_role_name(role)));
    }
  }
  const std::size_t reference_count = binding.get_columns(Role::kReference).size();
  if (reference_count != 0 && reference_count != binding.get_columns(Role::kKey).size()) {
    throw InputError(fmt::format(
        "the file has {} key columns, and the references {}; declare one reference for each key column in a --schema",
        binding.get_columns(Role::kKey).size(),
        join_quoted(list_names(binding, binding.get_columns(Role::kReference)))));
  }
}

}  // namespace

bool BoundColumn::is_unknown() const noexcept {
  return declaration.roles.empty() && (has_name || !sample_values.empty()) &&
         std::ranges::all_of(filters, &RowFilter::is_excluding);
}

bool ColumnBinding::is_column_read(std::size_t index) const noexcept {
  const BoundColumn& column = columns[index];
  return column.declaration.roles != RoleSet{Role::kIgnore} || !column.filters.empty() ||
         column.declaration.allowed_values || index == netted_account_column ||
         std::ranges::count(superseded_columns, index, &std::pair<std::size_t, Role>::first) > 0;
}

std::vector<std::size_t> find_columns(std::span<const std::string> names, std::string_view name, bool prefers_number) {
  const auto find_all = [&](const auto& matches) {
    std::vector<std::size_t> indices;
    for (std::size_t index = 0; index < names.size(); ++index) {
      if (!names[index].empty() && matches(names[index])) {
        indices.push_back(index);
      }
    }
    return indices;
  };
  const std::size_t number = parse_column_number(name);
  std::vector<std::size_t> indices;
  if (number == 0 || !prefers_number) {
    const std::string normalized_name = normalize_name(name);
    indices = find_all([&](std::string_view other) { return other == name; });
    if (indices.empty() && !normalized_name.empty()) {
      indices =
          find_all([&](std::string_view other) { return equals_in_any_case(normalize_name(other), normalized_name); });
    }
  }
  return indices.empty() && prefers_number && number >= 1 && number <= names.size() ? std::vector{number - 1} : indices;
}

bool has_numbered_columns(std::span<const std::string> names, const Schema& schema) {
  bool has_numeric_name = false;
  for (const ColumnDeclaration& column : schema.columns) {
    if (parse_column_number(column.name) != 0) {
      const bool is_name = std::ranges::count(names, column.name) > 0;
      if (!is_name && !column.is_optional) {
        return true;
      }
      has_numeric_name = has_numeric_name || is_name;
    }
  }
  return !has_numeric_name;
}

ColumnBinding bind_columns(std::span<const std::string> names, const Schema& schema) {
  ColumnBinding binding;
  for (std::size_t index = 0; index < names.size(); ++index) {
    binding.columns.push_back({names[index].empty() ? std::to_string(index + 1) : names[index], !names[index].empty()});
  }
  const bool is_numbered = has_numbered_columns(names, schema);
  for (const ColumnDeclaration& declaration : schema.columns) {
    const std::vector<std::size_t> indices = select_columns(
        names, declaration.name, is_numbered, declaration.is_optional, declaration.roles == RoleSet{Role::kIgnore});
    for (const std::size_t index : indices) {
      apply_declaration(binding, index, declaration);
    }
    if (declaration.roles.contains(Role::kKeep)) {
      binding.kept_columns.push_back(indices.empty() ? kNoColumn : indices.front());
    }
  }
  for (const RowFilter& filter : schema.filters) {
    const bool is_name = std::ranges::count(names, filter.column) > 0;
    binding.columns[select_columns(names, filter.column, !is_name, false, false).front()].filters.push_back(filter);
  }
  for (std::size_t role = 0; role < kRoleCount; ++role) {
    add_documented_role(binding, static_cast<Role>(role), schema);
  }
  for (const std::size_t index : binding.get_columns(Role::kIgnore)) {
    const std::optional<DocumentedName> name = find_documented_name(binding.columns[index].name);
    if (name && name->role == Role::kAccount && binding.get_columns(Role::kAccount).empty()) {
      binding.netted_account_column = index;
    }
  }
  return binding;
}

void check_binding(const ColumnBinding& binding, const Schema& schema) {
  std::vector<std::string> problems;
  for (const Role role : {Role::kSymbol, Role::kQuantity, Role::kPrice}) {
    if (binding.get_columns(role).empty() && (role != Role::kSymbol || schema.symbol.empty())) {
      problems.push_back(fmt::format("no column is known to be the {0}; select it with --{0}-column{1}",
                                     get_role_name(role), role == Role::kSymbol ? ", or pass --symbol NAME" : ""));
    }
  }
  std::vector<std::string> unknown_columns;
  for (const BoundColumn& column : binding.columns) {
    if (column.is_unknown()) {
      unknown_columns.push_back(
          fmt::format("{} ({})", quote_value(column.name),
                      column.sample_values.empty() ? "empty" : join_quoted(column.sample_values)));
    }
  }
  if (!unknown_columns.empty()) {
    problems.push_back(
        fmt::format("unknown columns: {}. Such a column may cancel a trade, or change its book or its value. For each "
                    "that does not, pass --ignore-column NAME, or --keep-column NAME to copy it into the records. To "
                    "declare what the columns mean, edit the output of `rankscan schema FILE` and pass it as --schema",
                    fmt::join(unknown_columns, ", ")));
  }
  if (!problems.empty()) {
    throw InputError(fmt::format("{}", fmt::join(problems, "; ")));
  }
  check_role_counts(binding);
}

std::string describe_binding(const ColumnBinding& binding) {
  std::string text;
  for (std::size_t index = 0; index < kRoleCount; ++index) {
    const auto role = static_cast<Role>(index);
    const std::string names = join_quoted(list_names(binding, binding.get_columns(role)));
    if (names.empty()) {
      continue;
    }
    if (role == Role::kKeep || role == Role::kIgnore) {
      text += fmt::format("; {}: {}", role == Role::kKeep ? "kept" : "ignored", names);
    } else {
      text += fmt::format("{}{} = {}", text.empty() ? "" : ", ", get_role_name(role), names);
    }
  }
  return text;
}

}  // namespace rankscan::replay
