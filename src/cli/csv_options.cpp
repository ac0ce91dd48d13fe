#include "cli/csv_options.hpp"

#include <map>
#include <string>

namespace rankscan::cli {
namespace {

constexpr const char* kGroup = "CSV options";

template <typename Value, typename Target>
void add_choice_option(CLI::App& command, const std::string& name, Target& target,
                       const std::map<std::string, Value>& choices, const std::string& description) {
  const auto assign = [&target, choices](const std::string& choice) { target = choices.at(choice); };
  command.add_option_function<std::string>(name, assign, description)->check(CLI::IsMember(choices))->group(kGroup);
}

void add_column_option(CLI::App& command, const std::string& column, std::string& target) {
  command.add_option("--" + column + "-column", target, "Header of the " + column + " column")
      ->type_name("NAME")
      ->group(kGroup);
}

}  // namespace

void add_csv_options(CLI::App& command, replay::CsvOptions& options) {
  add_column_option(command, "symbol", options.symbol_column);
  add_column_option(command, "side", options.side_column);
  add_column_option(command, "quantity", options.quantity_column);
  add_column_option(command, "price", options.price_column);
  add_choice_option<char>(command, "--decimal-separator", options.decimal_separator, {{"point", '.'}, {"comma", ','}},
                          "Inferred from the numbers by default");
  add_choice_option<replay::SymbolCase>(
      command, "--symbol-case", options.symbol_case,
      {{"upper", replay::SymbolCase::kUpper}, {"distinct", replay::SymbolCase::kDistinct}},
      "Merge symbols that differ only in letter case, or keep them apart; an error by default");
}

}  // namespace rankscan::cli
