// The hidden subcommand that each rank of `rankscan replay` runs.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "replay/config.hpp"
#include "runtime/job_options.hpp"

namespace rankscan::cli {

struct ReplayWorkerOptions {
  replay::ReplayConfig config;
  std::string monitor_path;
  // Whether each host has its own launcher, and so its own reporting rank. Otherwise only rank 0 reports.
  bool reports_on_each_host = false;
};

// Returns the job's exit status.
int launch_replay_workers(const runtime::LaunchOptions& launch, const ReplayWorkerOptions& options);

// The workers write a JSON object to the monitor: the result, or the key "error".
void add_replay_worker_command(CLI::App& app, int& exit_status);

}  // namespace rankscan::cli
