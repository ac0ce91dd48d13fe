#include "replay/schema/schema.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/field_codec.hpp"
#include "replay/hash.hpp"
#include "replay/input/option_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/time_text.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {
namespace {

// A column has at most one of these, because each reads the value in its own way.
constexpr std::array kExclusiveRoles{Role::kQuantity, Role::kPrice, Role::kMultiplier,   Role::kAmount,
                                     Role::kFee,      Role::kSide,  Role::kOriginalTime, Role::kTime,
                                     Role::kDate,     Role::kZone,  Role::kSequence};
constexpr std::array kKeyRoles{Role::kKey, Role::kReference, Role::kKeyScope};
// A schema has at most one column with each of these.
constexpr std::array kSingleRoles{Role::kQuantity, Role::kPrice,    Role::kMultiplier, Role::kAmount,      Role::kDate,
                                  Role::kTime,     Role::kSequence, Role::kZone,       Role::kOriginalTime};

void check_column(const ColumnDeclaration& column, const Schema& schema) {
  const auto require = [&](bool condition, std::string_view message) {
    if (!condition) {
      throw InputError(fmt::format("column {} {}", quote_value(column.name), message));
    }
  };
  const auto has_role = [&](Role role) { return column.roles.contains(role); };
  require(!column.roles.empty(), "has no role");
  require(std::ranges::count_if(kExclusiveRoles, has_role) <= 1 && std::ranges::count_if(kKeyRoles, has_role) <= 1,
          "has roles that exclude each other");
  require(!has_role(Role::kIgnore) || column.roles == RoleSet{Role::kIgnore} ||
              column.roles == RoleSet{Role::kIgnore, Role::kKeep},
          "is both ignored and used");
  require((column.codes.empty() && column.code_separator == '\0') || has_role(Role::kSide) || has_role(Role::kAction),
          "has codes, but neither the role side nor action");
  require(column.time_format.empty() || column.roles.intersects({Role::kDate, Role::kTime, Role::kOriginalTime}),
          "has a format, but neither the role date nor time");
  require(column.time_format.empty() || is_time_format(column.time_format),
          "has a format that is neither a whole date or time of day, such as %Y%m%d or %H%M%S, nor a unit from seconds "
          "to nanoseconds");
  require(
      column.sign == SignConvention::kUnsigned || column.roles.intersects({Role::kAmount, Role::kFee, Role::kCharge}),
      "has a sign, but is no amount, fee or charge");
  require(schema.find_column_unit(column, true) == nullptr ||
              column.roles.intersects({Role::kDate, Role::kTime, Role::kOriginalTime}),
          "has a zone, but neither the role date nor time");
  require(schema.find_column_unit(column, false) == nullptr || column.roles.intersects({Role::kPrice, Role::kFee}),
          "has a currency, but is no price or fee");
  require(!column.default_value || has_role(Role::kMultiplier), "has a default, but is no multiplier");
  require(column.tolerance == kHalfCent || has_role(Role::kAmount), "has a tolerance, but is no amount");
}

}  // namespace

bool Schema::declares_role(Role role) const noexcept {
  return std::ranges::any_of(columns, [&](const ColumnDeclaration& column) { return column.roles.contains(role); });
}

const ColumnUnit* Schema::find_column_unit(const ColumnDeclaration& column, bool is_zone) const noexcept {
  const auto unit = std::ranges::find_if(
      column_units, [&](const ColumnUnit& other) { return other.column == column.name && other.is_zone == is_zone; });
  return unit == column_units.end() ? nullptr : &*unit;
}

std::vector<std::string> Schema::get_kept_names() const {
  std::vector<std::string> names;
  for (const ColumnDeclaration& column : columns) {
    if (column.roles.contains(Role::kKeep)) {
      names.push_back(column.name);
    }
  }
  return names;
}

ColumnDeclaration& Schema::declare_column(std::string_view name, Role role) {
  const auto has_name = [&](const ColumnDeclaration& column) { return equals_ignoring_case(column.name, name); };
  const auto existing = std::ranges::find_if(columns, has_name);
  ColumnDeclaration& column =
      existing != columns.end() ? *existing : columns.emplace_back(ColumnDeclaration{std::string(name)});
  const bool is_passive = role == Role::kIgnore || role == Role::kKeep;
  column.is_optional = is_passive && (column.is_optional || column.roles.empty());
  column.roles.insert(role);
  return column;
}

std::uint64_t hash_schema(const Schema& schema) {
  const std::vector<std::byte> bytes = encode_fields(schema);
  const std::vector<std::byte> unit_bytes = encode_fields(schema.column_units);  // They end `bytes`.
  const std::uint64_t hash = hash_bytes(Bytes(bytes).first(bytes.size() - unit_bytes.size()));
  return schema.column_units.empty() ? hash : hash_bytes(unit_bytes, hash);
}

void check_schema(const Schema& schema) {
  for (const ColumnDeclaration& column : schema.columns) check_column(column, schema);
  for (const Role role : kSingleRoles) {
    const auto is_required = [&](const ColumnDeclaration& column) {
      return column.roles.contains(role) && !column.is_optional;
    };
    if (std::ranges::count_if(schema.columns, is_required) > 1) {
      throw InputError(fmt::format("several columns have the role {}", get_role_name(role)));
    }
  }
  if (schema.declares_role(Role::kCharge) && !schema.declares_role(Role::kAmount)) {
    throw InputError("a column has the role charge, but none has the role amount; use the role fee to book it");
  }
  if (!schema.date.empty() && !TimeParser({kIsoDateFormat}).parse_fields({.date = schema.date})) {
    throw OptionError(fmt::format("--date is {}; write it as in 2031-03-14", quote_value(schema.date)));
  }
  if (schema.multiplier <= 0) {
    throw InputError("the multiplier is not positive");
  }
}

}  // namespace rankscan::replay
