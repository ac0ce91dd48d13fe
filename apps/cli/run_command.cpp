#include "cli/run_command.hpp"

#include <memory>

#include "cli/export_job.hpp"
#include "cli/launch_options.hpp"
#include "job/command_identity.hpp"

namespace rankscan::cli {

void add_run_command(CLI::App& app, int& exit_status) {
  struct RunOptions {
    LaunchOptions launch;
    std::string job_name;
    std::string program;
  };
  const auto options = std::make_shared<RunOptions>();
  CLI::App* const command = app.add_subcommand("run", "Start a program as the ranks of a job");
  add_launch_options(*command, options->launch);
  command->add_flag("!--no-label", options->launch.is_output_labelled, "Do not prefix output lines with the rank");
  command
      ->add_option(
          "--job-name", options->job_name,
          "Identifies the job instead of the program and its arguments, which may then differ between machines")
      ->needs("--nodes");
  command->add_option("program", options->program, "The program and its arguments, after --")->required();
  // A list option would split an argument of the form [a,b].
  command->prefix_command();
  command->callback([command, options, &exit_status] {
    std::vector<std::string> arguments = command->remaining();
    const auto separator = std::ranges::find(arguments, "--");
    const bool has_separator = arguments.size() > command->remaining_size();
    if (has_separator && separator != arguments.begin()) throw CLI::ExtrasError({arguments.begin(), separator});
    if (!has_separator && !arguments.empty() && arguments.front().starts_with('-')) {
      throw CLI::ValidationError(arguments.front(),
                                 "unknown option; if it is the program's, put -- before the program");
    }
    if (has_separator) arguments.erase(separator);
    arguments.insert(arguments.begin(), options->program);
    options->launch.identity = job::make_command_identity(options->job_name, arguments);
    options->launch.may_reuse_identity = false;
    exit_status = launch_program(options->launch, arguments);
  });
}

}  // namespace rankscan::cli
