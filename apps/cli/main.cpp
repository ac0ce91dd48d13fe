// The entry point of the rankscan command.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <string_view>
#include <system_error>

#include "agent/standalone_agent.hpp"
#include "agent/supervisor/signal_source.hpp"
#include "cli/bench_command.hpp"
#include "cli/convert_command.hpp"
#include "cli/error_report.hpp"
#include "cli/keygen_command.hpp"
#include "cli/option_values.hpp"
#include "cli/plan_command.hpp"
#include "cli/records_command.hpp"
#include "cli/replay_command.hpp"
#include "cli/replay_worker_command.hpp"
#include "cli/run_command.hpp"
#include "cli/schema_command.hpp"
#include "cli/shard_conversion.hpp"
#include "cli/status_command.hpp"
#include "cli/stop_command.hpp"
#include "job/rank_messages.hpp"
#include "rank/agent_spawner.hpp"
#include "system/error_stream.hpp"
#include "system/file_descriptor.hpp"
#include "system/process_info.hpp"
#include "transport/wire_format.hpp"

namespace rankscan::cli {
namespace {

// CLI11 reports a misspelt subcommand as a missing one. After a misspelt option of `run`, it names the program instead.
std::string describe_parse_error(const CLI::App* app, const CLI::Error& error) {
  if (app->get_subcommands().empty()) {
    const std::vector<std::string> unknown = app->remaining();
    return (unknown.empty() ? "" : fmt::format("Unknown subcommand or option '{}'\n\n", unknown.front())) + app->help();
  }
  const std::vector<std::string> unknown = app->get_subcommands().front()->remaining();
  const bool has_unknown_option = dynamic_cast<const CLI::ExtrasError*>(&error) != nullptr && !unknown.empty() &&
                                  unknown.front().starts_with('-') && unknown.front() != "--";
  return has_unknown_option ? CLI::FailureMessage::simple(app, CLI::ExtrasError({unknown.front()}))
                            : CLI::FailureMessage::simple(app, error);
}

// A result that a full disk has truncated is a failure.
void flush_standard_output() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
  }
}

// The kernel discards a signal to the first process of a container unless that process handles or blocks it. The
// launcher blocks these signals only while its agents run.
void handle_termination_as_init() {
  if (::getpid() != 1) return;
  for (int signal = 1; signal < NSIG; ++signal) {
    if (!agent::is_termination_signal(signal)) continue;
    const auto exit_process = [](int signal_number) { ::_exit(kSignalStatusOffset + signal_number); };
    if (std::signal(signal, exit_process) == SIG_IGN) std::signal(signal, SIG_IGN);
  }
}

int run_command(int argc, char** argv) {
  CLI::App app("Scans and reductions with an all-or-nothing outcome", "rankscan");
  app.set_version_flag("--version", fmt::format("rankscan {} (wire protocol {}, agent protocol {})", RANKSCAN_VERSION,
                                                transport::kProtocolVersion, job::kAgentProtocolVersion));
  app.require_subcommand(1);
  app.failure_message(describe_parse_error);

  int exit_status = EXIT_SUCCESS;
  // The other commands' options would take half of each rank's private memory.
  if (argc > 1 && std::string_view(argv[1]) == kReplayWorkerCommandName) {
    add_replay_worker_command(app, exit_status);
  } else if (argc > 1 && std::string_view(argv[1]) == kConvertWorkerCommandName) {
    add_convert_worker_command(app, exit_status);
  } else {
    add_run_command(app, exit_status);
    add_bench_command(app, exit_status);
    add_replay_command(app, exit_status);
    add_status_command(app);
    add_stop_command(app);
    add_schema_command(app);
    add_convert_command(app, exit_status);
    add_records_command(app);
    add_plan_command(app);
    add_keygen_command(app);
  }
  reject_missing_values(app, {argv, argv + argc});

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == EXIT_SUCCESS ? EXIT_SUCCESS : kUsageExitStatus;
  }
  flush_standard_output();
  return exit_status;
}

}  // namespace
}  // namespace rankscan::cli

int main(int argc, char** argv) {
  // A conversion in this process is a job of one rank, and the command is one self-contained file.
  if (argc > 0 && std::string_view(argv[0]) == rankscan::runtime::kEmbeddedAgentName) {
    return rankscan::agent::run_standalone_agent();
  }
  rankscan::runtime::use_embedded_agent();
  rankscan::cli::handle_termination_as_init();
  int exit_status = EXIT_FAILURE;
  try {
    rankscan::reserve_standard_descriptors();
    rankscan::enable_log_backlog();
    exit_status = rankscan::cli::run_command(argc, argv);
  } catch (const std::exception& error) {
    rankscan::cli::print_error(error);
    exit_status = rankscan::cli::get_exit_status(error);
  }
  rankscan::flush_log_backlog(rankscan::kLogFlushTimeoutNs);
  return exit_status;
}
