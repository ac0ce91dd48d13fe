#include "cli/input_options.hpp"

#include <fmt/core.h>

#include <map>
#include <string>

#include "cli/integer_range.hpp"
#include "replay/generator.hpp"
#include "replay/input/text.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::cli {
namespace {

constexpr const char* kGroup = "CSV options";

template <typename Value, typename Target>
void add_choice_option(CLI::App& command, const std::string& name, Target& target,
                       const std::map<std::string, Value>& choices, const std::string& description) {
  const auto assign = [&target, choices](const std::string& choice) { target = choices.at(choice); };
  command.add_option_function<std::string>(name, assign, description)->check(CLI::IsMember(choices))->group(kGroup);
}

CLI::Option* add_column_option(CLI::App& command, const std::string& column, std::string& target,
                               const std::string& effect = "") {
  const std::string description = fmt::format("Name of the {} column, or its number from 1{}", column, effect);
  return command.add_option("--" + column + "-column", target, description)->type_name("NAME")->group(kGroup);
}

CLI::Option* add_filter_option(CLI::App& command, const std::string& name, replay::CsvOptions& options,
                               bool is_excluding, const std::string& description) {
  const auto add_filters = [&options, name, is_excluding](const std::vector<std::string>& conditions) {
    for (const std::string_view condition : conditions) {
      const std::size_t separator = condition.find('=');
      if (separator == std::string::npos || separator == 0) {
        throw CLI::ValidationError(name, fmt::format("expected COLUMN=VALUE, got '{}'", condition));
      }
      options.filters.push_back({std::string(replay::trim_field(condition.substr(0, separator))),
                                 std::string(replay::trim_field(condition.substr(separator + 1))), is_excluding});
    }
  };
  return command.add_option_function<std::vector<std::string>>(name, add_filters, description)
      ->allow_extra_args(false)
      ->type_name("COLUMN=VALUE")
      ->group(kGroup);
}

void add_symbol_options(CLI::App& command, replay::CsvOptions& options, CLI::Option* generate) {
  const auto set_columns = [&options](const std::vector<std::string>& columns) {
    options.symbol_column = columns.front();
    options.extra_symbol_columns.assign(columns.begin() + 1, columns.end());
  };
  CLI::Option* const column =
      command
          .add_option_function<std::vector<std::string>>("--symbol-column", set_columns,
                                                         "Name of the symbol column, or its number from 1; repeat it "
                                                         "for columns that together identify an instrument")
          ->allow_extra_args(false)
          ->type_name("NAME")
          ->group(kGroup);
  const auto set_symbol = [&options](const std::string& symbol) { options.symbol = replay::trim_field(symbol); };
  command.add_option_function<std::string>("--symbol", set_symbol, "The symbol of a file that has no symbol column")
      ->type_name("NAME")
      ->excludes(column)
      ->excludes(generate)
      ->group(kGroup);
}

CLI::Option* add_side_value_option(CLI::App& command, replay::CsvOptions& options) {
  const auto add_values = [&options](const std::vector<std::string>& definitions) {
    for (const std::string_view definition : definitions) {
      const std::size_t separator = definition.rfind('=');
      const std::string_view value = replay::trim_field(definition.substr(0, separator));
      const std::string_view side =
          separator == std::string::npos ? "" : replay::trim_field(definition.substr(separator + 1));
      const bool is_sale = replay::equals_ignoring_case(side, "sell");
      if (value.empty() || (!is_sale && !replay::equals_ignoring_case(side, "buy"))) {
        throw CLI::ValidationError("--side-value",
                                   fmt::format("expected VALUE=buy or VALUE=sell, got '{}'", definition));
      }
      for (const replay::SideValue& earlier : options.side_values) {
        if (replay::equals_ignoring_case(earlier.value, value) && earlier.is_sale != is_sale) {
          throw CLI::ValidationError("--side-value", fmt::format("'{}' is given as both buy and sell", value));
        }
      }
      options.side_values.push_back({std::string(value), is_sale});
    }
  };
  return command
      .add_option_function<std::vector<std::string>>("--side-value", add_values,
                                                     "The meaning of a value of the side column; may be repeated")
      ->allow_extra_args(false)
      ->type_name("VALUE=buy|sell")
      ->group(kGroup);
}

void add_csv_options(CLI::App& command, replay::CsvOptions& options, CLI::Option* generate) {
  add_symbol_options(command, options, generate);
  CLI::Option* const side = add_column_option(command, "side", options.side_column);
  CLI::Option* const side_value = add_side_value_option(command, options)->excludes(generate);
  add_column_option(command, "quantity", options.quantity_column);
  add_column_option(command, "price", options.price_column);
  add_column_option(command, "account", options.account_column, "; gives one book for each account and symbol")
      ->excludes(generate);
  add_column_option(command, "time", options.time_column, "; used only to check the order of the rows");
  command.add_option("--ignore-column", options.ignored_columns, "Treat this column as absent; may be repeated")
      ->allow_extra_args(false)
      ->type_name("NAME")
      ->group(kGroup);
  command.add_flag("--signed-quantities", options.has_signed_quantities, "A negative quantity is a sale; read no side")
      ->excludes(side)
      ->excludes(side_value)
      ->group(kGroup);
  add_filter_option(command, "--where", options, false, "Read only rows with this value; may be repeated")
      ->excludes(generate);
  add_filter_option(command, "--where-not", options, true, "Skip rows with this value; may be repeated")
      ->excludes(generate);
  add_choice_option<replay::RowOrder>(
      command, "--row-order", options.row_order,
      {{"file", replay::RowOrder::kFile}, {"reverse", replay::RowOrder::kReverse}},
      "Apply rows as they are, or each file from its last row; by default, times that decrease are an error");
  add_choice_option<replay::DuplicatePolicy>(
      command, "--duplicates", options.duplicate_policy,
      {{"skip", replay::DuplicatePolicy::kSkip}, {"keep", replay::DuplicatePolicy::kKeep}},
      "Skip a row that repeats a trade and its identifier, or apply repeated rows and files again; an error by "
      "default");
  add_choice_option<char>(command, "--decimal-separator", options.decimal_separator, {{"point", '.'}, {"comma", ','}},
                          "Inferred from the numbers by default");
  add_choice_option<replay::SymbolCase>(
      command, "--symbol-case", options.symbol_case,
      {{"upper", replay::SymbolCase::kUpper}, {"distinct", replay::SymbolCase::kDistinct}},
      "Merge symbols that differ only in letter case, or keep them apart; an error by default");
}

}  // namespace

void add_event_options(CLI::App& command, CLI::App& source_group, replay::InputConfig& generated,
                       replay::TradeInput& files) {
  const CLI::Validator event_count_range = make_integer_range(std::uint64_t{0}, replay::kMaxEventCount);
  CLI::Option* const generate =
      source_group.add_option("--generate", generated.event_count, "Generate this many events")
          ->transform(event_count_range);
  command.add_option("--seed", generated.seed, "The seed of generated events")
      ->transform(make_integer_range(std::uint64_t{0}))
      ->needs(generate)
      ->capture_default_str();
  command.add_option("--books", generated.book_count, "The number of generated books; a file has one for each symbol")
      ->transform(make_integer_range(1U, replay::EventGenerator::kMaxBookCount))
      ->capture_default_str();
  command.add_option("--expect-events", files.expected_event_count, "Fail unless the input has this many events")
      ->transform(event_count_range)
      ->type_name("COUNT");
  add_csv_options(command, files.csv, generate);
  files.on_notice = [](std::string_view notice) { print_diagnostic(notice); };
}

}  // namespace rankscan::cli
