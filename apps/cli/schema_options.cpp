#include "cli/schema_options.hpp"

#include <fmt/core.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "replay/input/text.hpp"
#include "replay/schema/schema_file.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::cli {
namespace {

using replay::Role;
using replay::Schema;

constexpr const char* kGroup = "CSV options";

template <typename Value, typename Target>
void add_choice_option(CLI::App& command, const std::string& name, Target& target,
                       const std::map<std::string_view, Value>& names, const std::string& description) {
  const std::map<std::string, Value> choices(names.begin(), names.end());
  const auto assign = [&target, choices](const std::string& choice) { target = choices.at(choice); };
  command.add_option_function<std::string>(name, assign, description)->check(CLI::IsMember(choices))->group(kGroup);
}

CLI::Option* add_repeatable_option(CLI::App& command, const std::string& name, const std::string& type_name,
                                   const std::string& description, std::function<void(std::string_view)> add_value) {
  const auto add_values = [add_value = std::move(add_value)](const std::vector<std::string>& values) {
    for (const std::string& value : values) {
      add_value(value);
    }
  };
  return command.add_option_function<std::vector<std::string>>(name, add_values, description + "; may be repeated")
      ->allow_extra_args(false)
      ->type_name(type_name)
      ->group(kGroup);
}

CLI::Option* add_column_option(CLI::App& command, Schema& schema, Role role, const std::string& effect = "") {
  const std::string_view name = replay::get_role_name(role);
  const auto declare = [&schema, role](const std::string& column) { schema.declare_column(column, role); };
  return command
      .add_option_function<std::string>(fmt::format("--{}-column", name), declare,
                                        fmt::format("Name of the {} column, or its number from 1{}", name, effect))
      ->type_name("NAME")
      ->group(kGroup);
}

CLI::Option* add_columns_option(CLI::App& command, Schema& schema, Role role, const std::string& description) {
  return add_repeatable_option(command, fmt::format("--{}-column", replay::get_role_name(role)), "NAME", description,
                               [&schema, role](std::string_view column) { schema.declare_column(column, role); });
}

CLI::Option* add_filter_option(CLI::App& command, const std::string& name, Schema& schema, bool is_excluding,
                               const std::string& description) {
  const auto add_filter = [&schema, name, is_excluding](std::string_view condition) {
    const std::size_t separator = condition.find('=');
    if (separator == std::string::npos || separator == 0) {
      throw CLI::ValidationError(name, fmt::format("expected COLUMN=VALUE, got '{}'", condition));
    }
    schema.filters.push_back({std::string(replay::trim_field(condition.substr(0, separator))),
                              std::string(replay::trim_field(condition.substr(separator + 1))), is_excluding});
  };
  return add_repeatable_option(command, name, "COLUMN=VALUE", description, add_filter);
}

void add_side_code(Schema& schema, std::string_view definition) {
  const std::size_t separator = definition.rfind('=');
  const std::string_view value = replay::trim_field(definition.substr(0, separator));
  const std::string_view side =
      separator == std::string::npos ? "" : replay::trim_field(definition.substr(separator + 1));
  const bool is_sale = replay::equals_ignoring_case(side, "sell");
  if (value.empty() || (!is_sale && !replay::equals_ignoring_case(side, "buy"))) {
    throw CLI::ValidationError("--side-value", fmt::format("expected VALUE=buy or VALUE=sell, got '{}'", definition));
  }
  const replay::SideMeaning meaning{replay::EventKind::kTrade, is_sale};
  for (const replay::Code& earlier : schema.side_codes) {
    if (replay::equals_ignoring_case(earlier.value, value) && earlier.side != meaning) {
      throw CLI::ValidationError("--side-value", fmt::format("'{}' is given as both buy and sell", value));
    }
  }
  schema.side_codes.push_back({std::string(value), meaning});
}

}  // namespace

// CLI11 applies options in the order of their definition, so all others add to the schema file.
void add_schema_options(CLI::App& command, Schema& schema, CLI::Option* generate) {
  const auto load_file = [&schema](const std::string& path) { schema = replay::read_schema_file(path); };
  CLI::Option* const file =
      command
          .add_option_function<std::string>("--schema", load_file,
                                            "What the columns and codes mean; `rankscan schema` prints a draft")
          ->type_name("FILE")
          ->group(kGroup);
  CLI::Option* const symbol_column = add_columns_option(
      command, schema, Role::kSymbol, "Name or number from 1 of the symbol column, or of a further part of the symbol");
  const auto set_symbol = [&schema](const std::string& symbol) { schema.symbol = replay::trim_field(symbol); };
  CLI::Option* const symbol =
      command
          .add_option_function<std::string>("--symbol", set_symbol, "The symbol of a file that has no symbol column")
          ->type_name("NAME")
          ->excludes(symbol_column)
          ->group(kGroup);
  CLI::Option* const side = add_column_option(command, schema, Role::kSide);
  CLI::Option* const side_value =
      add_repeatable_option(command, "--side-value", "VALUE=buy|sell", "The meaning of a value of the side column",
                            [&schema](std::string_view definition) { add_side_code(schema, definition); });
  add_column_option(command, schema, Role::kQuantity);
  add_column_option(command, schema, Role::kPrice);
  CLI::Option* const account =
      add_column_option(command, schema, Role::kAccount, "; gives one book for each account and symbol");
  add_column_option(command, schema, Role::kTime);
  CLI::Option* const date = command.add_option("--date", schema.date, "The date of a file that has no date column")
                                ->type_name("YYYY-MM-DD")
                                ->group(kGroup);
  command
      .add_flag_callback(
          "--single-owner", [&schema] { schema.has_single_owner = true; },
          "Only an account column names an owner, so equal splits, dividends and close-outs all apply")
      ->group(kGroup);
  command
      .add_flag_callback(
          "--allow-missing-line-end", [&schema] { schema.allows_missing_line_end = true; },
          "The last row of each file is complete, even without a line end")
      ->group(kGroup);
  add_columns_option(command, schema, Role::kIgnore, "A column that has no effect on the books");
  CLI::Option* const keep = add_columns_option(command, schema, Role::kKeep, "A column to store beside the events");
  command
      .add_flag_callback(
          "--signed-quantities", [&schema] { schema.has_signed_quantities = true; },
          "A negative quantity is a sale; read no side")
      ->excludes(side)
      ->excludes(side_value)
      ->group(kGroup);
  CLI::Option* const where = add_filter_option(command, "--where", schema, false, "Read only rows with this value");
  CLI::Option* const where_not = add_filter_option(command, "--where-not", schema, true, "Skip rows with this value");
  add_choice_option<replay::RowOrder>(
      command, "--row-order", schema.row_order,
      {{"file", replay::RowOrder::kFile}, {"reverse", replay::RowOrder::kReverse}},
      "Apply rows as they are, or each file from its last row; by default, times that decrease are an error");
  add_choice_option<bool>(command, "--merge-by", schema.merges_by_time, {{"time", true}},
                          "Interleave files that overlap in time; equal times keep the order of the files and rows");
  add_choice_option<replay::DuplicatePolicy>(
      command, "--duplicates", schema.duplicate_policy,
      {{"skip", replay::DuplicatePolicy::kSkip}, {"keep", replay::DuplicatePolicy::kKeep}},
      "Skip a row that repeats a trade and its key, or apply repeated rows and files again; an error by default");
  add_choice_option<replay::SymbolCase>(
      command, "--symbol-case", schema.symbol_case,
      {{"upper", replay::SymbolCase::kUpper}, {"distinct", replay::SymbolCase::kDistinct}},
      "Merge symbols that differ only in letter case, or keep them apart; an error by default");
  add_choice_option(command, "--decimal-separator", schema.decimal_separator, replay::get_separator_names(),
                    "Detected from the numbers by default");
  add_choice_option(command, "--date-order", schema.date_layout, replay::get_date_layout_names(),
                    "Of dates such as 03/04/2031; detected from the first rows by default");
  add_syntax_options(command, schema);
  for (CLI::Option* const option : {file, symbol, date, side_value, account, keep, where, where_not}) {
    if (generate != nullptr) {
      option->excludes(generate);
    }
  }
}

void add_syntax_options(CLI::App& command, Schema& schema) {
  add_choice_option(command, "--escape", schema.escape, replay::get_escape_names(),
                    "How a quoted field contains a quote, or none if no field is quoted; detected by default");
}

}  // namespace rankscan::cli
