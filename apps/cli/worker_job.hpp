// A job whose ranks run a hidden subcommand of this executable.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "agent/supervisor/job_extensions.hpp"
#include "job/job_options.hpp"
#include "launcher/stall_watchdog.hpp"

namespace rankscan::cli {

// Adds the hidden subcommand `name`, which sets `exit_status` to the result of `run_rank`. Most errors are the same on
// all ranks, so each distinct exception is printed once for each launcher. Every rank still exits with its status.
CLI::App* add_worker_command(CLI::App& app, const std::string& name, int& exit_status, std::function<int()> run_rank);

// The file descriptors of a rank that leads stages on files, and stores output. Its caches of open files adapt to the
// limit.
[[nodiscard]] std::size_t count_stage_descriptors(const job::LaunchOptions& options);

// Runs the subcommand `name` on every rank, with unlabelled output. Returns the job's exit status.
int launch_workers(job::LaunchOptions options, const std::string& name, std::vector<std::string> arguments,
                   const agent::JobExtensions& extensions = {});

// For the checks before launch_workers. They are not watched if one of `input_paths` is a pipe, whose writer may take
// any time.
void watch_preparation(launcher::StallWatchdog& watchdog, const std::vector<std::string>& input_paths);

}  // namespace rankscan::cli
