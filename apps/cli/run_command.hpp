// `rankscan run`: starts a program as the ranks of a job.
#pragma once

#include <CLI/CLI.hpp>

namespace rankscan::cli {

void add_run_command(CLI::App& app, int& exit_status);

}  // namespace rankscan::cli
