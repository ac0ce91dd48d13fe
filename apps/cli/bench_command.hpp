// `rankscan bench`: times dependent collective calls, and checks their results.
#pragma once

#include <CLI/CLI.hpp>

namespace rankscan::cli {

// Also adds the hidden subcommand that the benchmark's ranks run.
void add_bench_command(CLI::App& app, int& exit_status);

}  // namespace rankscan::cli
