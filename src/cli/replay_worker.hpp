// The hidden subcommand that each rank of `rankscan replay` runs.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "replay/config.hpp"

namespace rankscan::cli {

struct ReplayWorkerOptions {
  replay::ReplayConfig config;
  std::string monitor_path;
  // Whether each host has its own launcher, and so its own reporting rank. Otherwise only rank 0 reports.
  bool reports_on_each_host = false;
};

// The command line of a rank.
std::vector<std::string> make_replay_worker_arguments(const ReplayWorkerOptions& options);

// The reporting rank writes a JSON object to the monitor: the result, or the key "error".
void add_replay_worker_command(CLI::App& app);

}  // namespace rankscan::cli
