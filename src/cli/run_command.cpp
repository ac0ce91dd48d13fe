#include "cli/run_command.hpp"

#include <memory>

#include "cli/launch_options.hpp"

namespace rankscan::cli {

void add_run_command(CLI::App& app, int& exit_status) {
  struct RunOptions {
    LaunchOptions launch;
    std::vector<std::string> arguments;
  };
  const auto options = std::make_shared<RunOptions>();
  CLI::App* const command = app.add_subcommand("run", "Start a program as the ranks of a job");
  add_launch_options(*command, options->launch);
  command->add_flag("!--no-label", options->launch.is_output_labelled, "Do not prefix output lines with the rank");
  // Everything from the program's name on belongs to the program.
  command->positionals_at_end();
  command
      ->add_option_function<std::string>("program", [](const std::string&) {}, "The program and its arguments")
      ->required()
      ->expected(1, CLI::detail::expected_max_vector_size)
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeAll)
      ->each([options](const std::string& argument) { options->arguments.push_back(argument); });
  command->callback([options, &exit_status] { exit_status = launch_job(options->launch, options->arguments); });
}

}  // namespace rankscan::cli
