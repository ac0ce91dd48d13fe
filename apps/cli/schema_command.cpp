#include "cli/schema_command.hpp"

#include <fmt/core.h>

#include <memory>
#include <string>
#include <vector>

#include "cli/schema_options.hpp"
#include "replay/csv/schema_draft.hpp"

namespace rankscan::cli {

void add_schema_command(CLI::App& app) {
  struct Arguments {
    std::vector<std::string> paths;
    replay::Schema syntax;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* const command = app.add_subcommand("schema", "Print a draft of the --schema for CSV trade files");
  command->add_option("FILE", arguments->paths, "The files or directories whose columns and codes to list")->required();
  add_syntax_options(*command, arguments->syntax);
  command->callback([arguments] {
    const auto is_stored_directory = [](const std::filesystem::path&) { return false; };
    fmt::print("{}", draft_schema(replay::list_input_files(arguments->paths, is_stored_directory), arguments->syntax));
  });
}

}  // namespace rankscan::cli
