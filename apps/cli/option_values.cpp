#include "cli/option_values.hpp"

#include <algorithm>
#include <string>
#include <string_view>

namespace rankscan::cli {
namespace {

constexpr const char* kEmptyValueMessage = "the value is empty";

// `group` is `command` or one of its option groups.
void add_value_checks(CLI::App& group, const CLI::App& command) {
  for (CLI::Option* option : group.get_options()) {
    option->check([&command, is_named = option->nonpositional()](const std::string& text) -> std::string {
      if (is_named && text.starts_with('-') && command.get_option_no_throw(text.substr(0, text.find('='))) != nullptr) {
        return "the value is missing before the option " + text;
      }
      return text.empty() ? kEmptyValueMessage : "";
    });
  }
  for (CLI::App* nested_group : group.get_subcommands({})) add_value_checks(*nested_group, command);
}

}  // namespace

void reject_missing_values(CLI::App& app, std::span<char*> arguments) {
  for (CLI::App* command : app.get_subcommands({})) add_value_checks(*command, *command);
  // CLI11 takes the argument after "--name=" as the value, so no check of a value sees that form.
  app.parse_complete_callback([&app, arguments] {
    const std::size_t program_argument_count = std::min(app.remaining_size(true), arguments.size());
    for (const std::string_view argument : arguments.first(arguments.size() - program_argument_count)) {
      if (argument == "--") break;
      if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
        throw CLI::ValidationError(std::string(argument.substr(0, argument.size() - 1)), kEmptyValueMessage);
      }
    }
  });
}

}  // namespace rankscan::cli
