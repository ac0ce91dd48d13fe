// rankscan replay: launches the trade replay, verifies it and prints its result.
#pragma once

#include <CLI/CLI.hpp>

namespace rankscan::cli {

void add_replay_command(CLI::App& app, int& exit_status);

}  // namespace rankscan::cli
